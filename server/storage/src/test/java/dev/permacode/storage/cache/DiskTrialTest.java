package dev.permacode.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.permacode.core.env.LocalDisk;
import dev.permacode.records.ReadPrice;
import dev.permacode.testkit.InlineScheduler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real cache and queue on a modelled disk, which charges for reads or for bytes. */
class DiskTrialTest {
  @TempDir Path folder;
  private final InlineScheduler clock = new InlineScheduler();
  private final Ranges whole = new Ranges();
  private Runnable atEachRead = () -> {};
  private boolean failing;
  private boolean limitsShareTime;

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
              long ofRead = 1_000_000_000 / readsASecond;
              long ofBytes = 1000L * read.length() / megabytesASecond;
              long nanos =
                  limitsShareTime
                      ? ofRead + ofBytes - 4_096_000 / megabytesASecond
                      : Math.max(ofRead, ofBytes);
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
    ReadPrice price = cache.triedPrice().orElseThrow();
    assertThat(price.bytesPerRead()).isCloseTo(megabytes * 1_000_000 / reads, withinPercentage(2));
    assertThat(price.longestGapBytes()).isGreaterThan(ReadPlan.MAX_BYTES);
    assertThat(clock.since(start)).isLessThan(Duration.ofSeconds(18));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 12_000, 16_500, 17_000, 24_000, 34_000})
  void onePauseDoesNotChangeThePrice(int pausedRead) throws IOException {
    Cache cache = cacheOn(7000, 70, 0, 1 << 30);
    int[] reads = {0};
    atEachRead = () -> clock.sleep(Duration.ofSeconds(reads[0]++ == pausedRead ? 1 : 0));
    assertThat(cache.tryDisk(whole, () -> true)).isTrue();
    ReadPrice price = cache.triedPrice().orElseThrow();
    assertThat(price.bytesPerRead()).isCloseTo(10_000, withinPercentage(2));
    assertThat(price.longestGapBytes()).isGreaterThan(ReadPlan.MAX_BYTES);
  }

  @Test
  void aLoadsReadsThenMeetBothLimitsAtOnce() throws IOException {
    assertThat(bytesInEachReadOfALoad()).isBetween(9_000L, 11_000L);
  }

  @Test
  void whereTheLimitsShareTheTimeOnlyTheShortestGapsAreRead() throws IOException {
    limitsShareTime = true;
    assertThat(bytesInEachReadOfALoad()).isBetween(5_000L, 6_000L);
  }

  private long bytesInEachReadOfALoad() throws IOException {
    Cache cache = cacheOn(7000, 70, 0, 1 << 28);
    cache.tryDisk(whole, () -> true);
    Cache.Usage before = cache.usage();
    Ranges scattered = new Ranges();
    new Random(1).ints(2000, 0, 1 << 26).forEach(at -> scattered.add(whole.file(0), at, 1));
    cache.fetch(scattered, Priority.LOAD);
    long bytes = cache.usage().bytesRead() - before.bytesRead();
    return bytes / (cache.usage().reads() - before.reads());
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
    ReadPrice last = ReadPrice.ofSeparateLimits(9000);
    cache.setTriedPrice(Optional.of(last));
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
    assertThat(cache.triedPrice()).contains(last);
  }
}
