package dev.permacode.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HardLinksTest {
  @TempDir Path folder;

  private boolean linkDespite(int failures, String reason) throws IOException {
    AtomicInteger left = new AtomicInteger(failures);
    return HardLinks.make(
        folder.resolve("name"),
        Files.writeString(folder.resolve("existing"), "x"),
        (name, existing) -> {
          if (left.getAndDecrement() > 0) {
            throw new FileSystemException(name.toString(), existing.toString(), reason);
          }
          Files.createLink(name, existing);
        });
  }

  @Test
  void aLinkThatFailsIsNoSignOfAFileSystemWithoutLinks() {
    assertThatThrownBy(() -> linkDespite(9, "Input/output error")).hasMessageContaining("Input");
    assertThatThrownBy(() -> linkDespite(1, "Operation not permitted"))
        .hasMessageContaining("permitted");
    assertThat(folder.toFile().list()).containsExactly("existing");
  }

  @Test
  void aMountWithoutLinksIsStillTold() throws Exception {
    assertThat(linkDespite(9, "Operation not permitted")).isFalse();
    assertThat(linkDespite(9, "Function not implemented")).isFalse();
    assertThat(linkDespite(0, "")).isTrue();
  }
}
