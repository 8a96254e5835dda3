package dev.permacode.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SeenElsewhereTest {
  @TempDir Path folder;

  @Test
  void anotherProcessesReadsCountAsOnesOwn() throws IOException {
    Path file = Files.writeString(folder.resolve("a.txt"), "ann\n");
    Source reader = new Source(file);
    long fingerprint = reader.fingerprint();
    Source writer = new Source(Files.writeString(file, "bob\n"));
    writer.addSeen(reader.seen());

    assertThat(writer.fingerprint()).isEqualTo(fingerprint);
    try (var channel = writer.open()) {
      assertThatThrownBy(() -> channel.read(ByteBuffer.allocate(4)))
          .hasMessageContaining("it changed");
    }
    Source third = new Source(file);
    assertThat(third.fingerprint()).isNotEqualTo(fingerprint);
    assertThatThrownBy(() -> writer.addSeen(third.seen())).hasMessageContaining("it changed");
  }
}
