package dev.permacode.client.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
  /** The command runs it in the background, where a failure would only make loads slower. */
  @Test
  void itRunsToItsEndAndWritesNothing(@TempDir Path folder) {
    Rehearsal.run(new SystemScheduler(), new LocalDisk(folder.resolve("absent")));
    assertThat(folder).isEmptyDirectory();
  }
}
