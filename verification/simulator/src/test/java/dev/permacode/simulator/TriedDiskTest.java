package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.permacode.records.ReadPrice;
import dev.permacode.simulator.world.DiskSpeed;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.CachedFile;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * A node's trial of its disk, with its queue's threads. The storms' slices are too small for one.
 */
class TriedDiskTest {
  private static final String NAME = "a.pack";
  private static final int FILE_BYTES = 4 << 20;
  private static final int READS_A_SECOND = 300;
  private static final int BYTES_PER_READ = 10_000;

  private final World world = new World(1, null);
  private final SimProcess process = new SimProcess(world, "a");
  private final Drive drive = new Drive(world);
  private final Ranges whole = new Ranges();
  private final Cache cache;
  private final CachedFile file;

  TriedDiskTest() {
    drive.restore(new Drive.Image(new TreeMap<>(Map.of(NAME, new byte[FILE_BYTES]))));
    drive.runAt(
        new DiskSpeed(READS_A_SECOND, READS_A_SECOND * BYTES_PER_READ, Duration.ZERO, 1 << 10));
    cache = call(() -> new Cache(process, drive.mount(process), 1 << 20));
    file = call(() -> cache.open(NAME));
    whole.add(file, 0, FILE_BYTES);
  }

  private <T> T call(Supplier<T> work) {
    var done = process.fork(work);
    assertThat(world.runUntil(done::isDone, Duration.ofMinutes(1))).isTrue();
    return done.join();
  }

  private Optional<ReadPrice> priceAfterATrial() {
    var _ = call(() -> cache.tryDisk(whole, () -> true));
    return cache.triedPrice();
  }

  @Test
  void itFindsWhatAReadIsWorth() {
    assertThat(priceAfterATrial().orElseThrow().bytesPerRead())
        .isCloseTo(BYTES_PER_READ, withinPercentage(5));
  }

  @Test
  void aTrialBesideALoadsReadsSetsNoPrice() {
    var _ =
        process.fork(
            () -> {
              byte[] into = new byte[256 << 10];
              for (int pass = 0; pass < 500; pass++) {
                file.forget(0, into.length);
                file.scan(0, into, 0, into.length, Priority.LOAD);
              }
              return true;
            });
    assertThat(priceAfterATrial()).isEmpty();
  }

  @Test
  void aTrialWhoseReadsFailSetsNoPrice() {
    drive.failReadsOf(NAME);
    assertThat(priceAfterATrial()).isEmpty();
  }
}
