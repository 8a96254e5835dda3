package dev.permacode.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process that stalls between its look at a file and its deletion. */
final class DeletionTest {
  @TempDir Path folder;

  @Test
  void aFileThatHasTakenAnothersPlaceStays() throws Exception {
    LocalFile file = new LocalFile(Files.writeString(folder.resolve("a.txt"), "old"));
    Location.Status seen = file.status();
    Files.writeString(file.path(), "newer");
    file.deleteSeen(seen);
    assertThat(file.path()).hasContent("newer");

    seen = file.status();
    file.deleteSeen(seen);
    file.deleteSeen(seen);
    assertThat(folder).isEmptyDirectory();
  }
}
