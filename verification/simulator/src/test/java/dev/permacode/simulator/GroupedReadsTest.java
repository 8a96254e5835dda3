package dev.permacode.simulator;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Memory;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.storage.DirectDisk;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.CachedFile;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The cache on a real disk, whose reads go to the kernel in groups, as no seed's do. Checksums
 * would hide a wrong page behind a second read, so this looks at the bytes without them.
 */
class GroupedReadsTest {
  private static final int PAGE = Memory.PAGE_BYTES;
  private static final int PAGES = 4096;

  /** In threes, with small gaps that a read crosses. The threes are too far apart for that. */
  private static final int[] WANTED =
      IntStream.range(0, PAGES / 128)
          .flatMap(i -> IntStream.of(128 * i, 128 * i + 2, 128 * i + 4))
          .toArray();

  @TempDir Path folder;

  private static byte[] pageOf(CachedFile file, int page) {
    byte[] bytes = new byte[PAGE];
    file.read((long) page * PAGE, bytes, 0, PAGE);
    return bytes;
  }

  @Test
  void eachPageHasItsOwnBytesAndOnesThatAreCutOffHaveNone() throws IOException {
    byte[] bytes = new byte[PAGES * PAGE];
    new Random(1).nextBytes(bytes);
    Files.write(folder.resolve("a"), bytes);
    DirectDisk disk = new DirectDisk(folder, 0);
    Cache cache = new Cache(new SystemScheduler(), disk, 4 << 20);
    try (CachedFile file = cache.open("a");
        FileChannel writer = FileChannel.open(folder.resolve("a"), WRITE)) {
      assumeTrue(disk.mostReadsTogether() > 1, "The folder has no direct I/O.");
      fillMostOf(cache, file);
      int end = WANTED[WANTED.length - 1];
      writer.truncate((long) end * PAGE);
      Ranges ranges = new Ranges();
      // Backwards, so that the read which is cut short starts a full group.
      for (int i = WANTED.length - 1; i >= 0; i--) {
        ranges.add(file, (long) WANTED[i] * PAGE, PAGE);
      }

      cache.fetch(ranges, Priority.LOAD);

      for (int page : Arrays.copyOf(WANTED, WANTED.length - 3)) {
        assertThat(
                Arrays.mismatch(pageOf(file, page), 0, PAGE, bytes, page * PAGE, (page + 1) * PAGE))
            .as("the first wrong byte of page %d", page)
            .isNegative();
      }
      assertThatThrownBy(() -> pageOf(file, end)).isInstanceOf(PermacodeException.class);
    }
  }

  /** With pages that it is told to keep, so that it has no room for gaps. */
  private static void fillMostOf(Cache cache, CachedFile file) {
    Ranges kept = new Ranges();
    IntStream.range(0, PAGES / 128).forEach(i -> kept.add(file, (128L * i + 50) * PAGE, 40 * PAGE));
    cache.keep(List.of(), kept, () -> true);
  }
}
