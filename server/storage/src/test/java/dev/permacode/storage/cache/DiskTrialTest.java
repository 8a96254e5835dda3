package dev.permacode.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.permacode.core.env.LocalDisk;
import dev.permacode.testkit.InlineScheduler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The real cache and queue on a modelled disk, which charges for reads or for bytes. */
class DiskTrialTest {
  @TempDir Path folder;
  private final InlineScheduler clock = new InlineScheduler();
  private final Ranges whole = new Ranges();
  private Runnable atEachRead = () -> {};
  private boolean failing;

  /** Its first so many reads take no time. */
  private Cache cacheOn(int readsASecond, int megabytesASecond, int burst, int fileBytes)
      throws IOException {
    try (RandomAccessFile sparse = new RandomAccessFile(folder.resolve("a").toFile(), "rw")) {
      sparse.setLength(fileBytes);
    }
    LocalDisk disk =
        new LocalDisk(folder) {
          private int credit = burst;

          @Override
          public boolean[] readTogether(List<Read> reads) {
            for (Read read : reads) {
              long nanos =
                  Math.max(
                      1_000_000_000 / readsASecond, 1000L * read.into().length / megabytesASecond);
              clock.sleep(Duration.ofNanos(credit-- > 0 ? 0 : nanos));
              atEachRead.run();
            }
            boolean[] done = new boolean[reads.size()];
            Arrays.fill(done, !failing);
            return done;
          }
        };
    Cache cache = new Cache(clock, disk, 64 << 20);
    whole.add(cache.open("a"), 0, fileBytes);
    return cache;
  }

  @ParameterizedTest
  @CsvSource({"3000, 125, 0", "3000, 125, 1000", "7000, 70, 700", "300, 3, 0", "50000, 500, 0"})
  void itFindsWhatAReadIsWorth(int reads, int megabytes, int burst) throws IOException {
    Cache cache = cacheOn(reads, megabytes, burst, 1 << 30);
    long start = clock.nanoTime();
    assertThat(cache.tryDisk(whole, () -> true)).isTrue();
    assertThat(cache.triedBytesPerRead())
        .isCloseTo(megabytes * 1_000_000 / reads, withinPercentage(2));
    assertThat(clock.since(start)).isLessThan(Duration.ofSeconds(8));
  }

  @Test
  void aLoadsReadsThenMeetBothLimitsAtOnce() throws IOException {
    Cache cache = cacheOn(7000, 70, 0, 1 << 28);
    cache.tryDisk(whole, () -> true);
    Cache.Usage before = cache.usage();
    Ranges scattered = new Ranges();
    new Random(1).ints(2000, 0, 1 << 26).forEach(at -> scattered.add(whole.file(0), at, 1));
    cache.fetch(scattered, Priority.LOAD);
    long bytes = cache.usage().bytesRead() - before.bytesRead();
    assertThat(bytes / (cache.usage().reads() - before.reads())).isBetween(9_000L, 11_000L);
  }

  @Test
  void smallFilesTellNothing() throws IOException {
    assertThat(cacheOn(3000, 125, 0, 1 << 20).tryDisk(whole, () -> true)).isFalse();
  }

  @Test
  void neitherDoFailedReads() throws IOException {
    failing = true;
    assertThat(cacheOn(3000, 125, 0, 1 << 30).tryDisk(whole, () -> true)).isFalse();
  }

  @Test
  void aTrialBesideOtherReadsLeavesTheLastFigure() throws IOException {
    Cache cache = cacheOn(3000, 125, 0, 1 << 30);
    cache.setTriedBytesPerRead(9000);
    boolean[] inside = {false};
    atEachRead =
        () -> {
          if (!inside[0]) {
            inside[0] = true;
            IntStream.range(0, 1000).forEach(_ -> cache.inTurn(Priority.LOAD, 4096, () -> {}));
            inside[0] = false;
          }
        };
    assertThat(cache.tryDisk(whole, () -> true)).isFalse();
    assertThat(cache.triedBytesPerRead()).isEqualTo(9000);
  }
}
