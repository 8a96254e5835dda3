package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Disk;
import dev.permacode.records.ReadPrice;
import dev.permacode.storage.DirectDisk;
import dev.permacode.testkit.InlineScheduler;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The real plans and rates against a modelled disk, which charges for reads or for bytes. */
class ReadPriceTest {
  private static final int SEARCHES = 200;
  private static final int PAGES_IN_A_SEARCH = 2000;
  private static final int READS_TIMED_TOGETHER = 32;

  @TempDir Path folder;

  /** A page in 42 is wanted in a year's strings, and about one in 8 in its index. */
  @ParameterizedTest
  @CsvSource({"300000, 3000, 42, 0.6", "300000, 3000, 8, 0.7", "100000, 1000, 42, 0.8"})
  void withManyCoresAQuickDiskReadsFewerGaps(int reads, int megabytes, int spread, double share) {
    assertThat(seconds(12, reads, megabytes, spread))
        .isLessThan(share * seconds(1, reads, megabytes, spread));
  }

  @ParameterizedTest
  @CsvSource({"3000, 125", "16000, 1000", "7000, 70", "200, 150"})
  void aSlowDiskIsPricedAlikeOnAnyMachine(int reads, int megabytes) {
    assertThat(seconds(12, reads, megabytes, 42)).isEqualTo(seconds(1, reads, megabytes, 42));
  }

  private double seconds(int cores, int readsASecond, int megabytesASecond, int spread) {
    Disk disk = new DirectDisk(folder, 0);
    disk.delete("pages");
    disk.create("pages").close();
    Random random = new Random(1);
    DiskRates rates = new DiskRates(cores);
    double now = 0;
    long reads = 0;
    long bytes = 0;
    long unchargedBytes = 0;
    try (CachedFile file = new Cache(new InlineScheduler(), disk, 0).open("pages")) {
      for (int search = 0; search < SEARCHES; search++) {
        ReadPlan plan = new ReadPlan();
        random
            .longs(PAGES_IN_A_SEARCH, 0, (long) PAGES_IN_A_SEARCH * spread)
            .forEach(page -> plan.add(file, file.keyAt(page * PAGE_BYTES)));
        for (PageRead read :
            plan.reads(ReadPrice.ofSeparateLimits(rates.bytesPerOperation()), ReadPlan.MAX_PAGES)) {
          bytes += read.bytes();
          unchargedBytes += read.bytes();
          if (++reads % READS_TIMED_TOGETHER == 0) {
            now +=
                Math.max(
                    (double) READS_TIMED_TOGETHER / readsASecond,
                    (double) unchargedBytes / 1e6 / megabytesASecond);
            unchargedBytes = 0;
          }
          rates.noteReads(1, read.bytes(), (long) (now * 1e9), true);
        }
      }
    }
    System.out.printf(
        "%d cores, %d reads and %d MB a second, a page in %d: %d reads, %.2f GB, %.2f s, %d KiB%n",
        cores,
        readsASecond,
        megabytesASecond,
        spread,
        reads,
        (double) bytes / 1e9,
        now,
        rates.bytesPerOperation() >> 10);
    return now;
  }
}
