package dev.permacode.server.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.store.LocalFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaseNotesTest {
  @Test
  void aWitnessThatHasGoneIsNotMadeAgain(@TempDir Path share) throws IOException {
    Path folder = Files.createDirectory(share.resolve("witness"));
    Witness witness = Witness.named(new LocationStore(new LocalFile(folder)));
    LeaseNotes notes = witness.leaseNotes(new SystemScheduler());
    notes.add(7);

    Path away = Files.move(folder, share.resolve("away"));

    assertThatThrownBy(() -> notes.add(7)).hasMessageContaining("is not there");
    assertThat(witness.doubtOnFounding()).get().asString().contains("Mount it");
    Files.move(away, folder);
    notes.add(8);
    assertThat(notes.holders()).contains(8L);
  }
}
