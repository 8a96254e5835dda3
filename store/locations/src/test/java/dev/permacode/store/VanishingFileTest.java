package dev.permacode.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The parts of a restatement each look at the old files, while another removes them. */
final class VanishingFileTest {
  @Test
  void aFileHasItsRealPathWhileItIsDeleted(@TempDir Path folder) throws Exception {
    Path file = folder.toRealPath().resolve("a.txt");
    FutureTask<Boolean> rival =
        new FutureTask<>(
            () -> {
              for (int round = 0; round < 5_000; round++) {
                Files.delete(Files.createFile(file));
              }
              return true;
            });
    Thread thread = Thread.ofPlatform().start(rival);
    try {
      while (!rival.isDone()) {
        assertThat(new LocalFile(file).real()).isEqualTo(new LocalFile(file));
      }
    } finally {
      thread.join();
    }
    assertThat(rival.get()).isTrue();
  }
}
