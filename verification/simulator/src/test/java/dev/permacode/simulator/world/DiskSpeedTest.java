package dev.permacode.simulator.world;

import static dev.permacode.simulator.world.DiskSpeed.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Disk;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A disk of one operation and ten pages a second, whose latency is a second. */
class DiskSpeedTest {
  private static final String NAME = "a.pack";
  private static final int CACHE_PAGES = 50;

  private final World world = new World(1, null);
  private final SimProcess process = new SimProcess(world, "a");
  private final Drive drive = new Drive(world);
  private final Disk disk = drive.mount(process);

  @BeforeEach
  void startCold() {
    drive.restore(new Drive.Image(new TreeMap<>(Map.of(NAME, new byte[100 * PAGE_BYTES]))));
    drive.runAt(new DiskSpeed(1, 10 * PAGE_BYTES, Duration.ofSeconds(1), CACHE_PAGES));
  }

  /** Whole seconds, which leaves out the delays of threads. */
  private long secondsFor(Consumer<Disk.File> work) {
    long start = world.nanos();
    var done = process.fork(() -> disk.open(NAME)).thenAccept(work);
    world.runUntil(done::isDone, Duration.ofHours(1));
    done.join();
    return Duration.ofNanos(world.nanos() - start).toSeconds();
  }

  private static byte[] read(Disk.File file, int page, int pages) {
    byte[] bytes = new byte[pages * PAGE_BYTES];
    file.read((long) page * PAGE_BYTES, bytes, 0, bytes.length);
    return bytes;
  }

  @Test
  void aReadPaysTheTighterCapUnlessItIsCached() {
    assertThat(secondsFor(file -> read(file, 0, 1))).isEqualTo(2);
    assertThat(secondsFor(file -> read(file, 10, 40))).isEqualTo(5);
    assertThat(secondsFor(file -> read(file, 0, 1))).isZero();
    assertThat(secondsFor(_ -> read(disk.openUncached(NAME), 0, 1))).isEqualTo(2);
    assertThat(secondsFor(file -> read(file, 50, CACHE_PAGES))).isEqualTo(6);
    drive.slowBy(10);
    assertThat(secondsFor(file -> read(file, 0, 1))).isEqualTo(20);
  }

  @Test
  void readsThatAreAskedForTogetherShareOnlyTheLatency() {
    Consumer<Disk.File> scattered =
        file -> IntStream.range(0, 5).forEach(i -> read(file, 2 * i, 1));
    assertThat(secondsFor(scattered)).isEqualTo(10);
    drive.emptyCache();
    Consumer<Disk.File> together = file -> process.parallel(5, 5, i -> read(file, 2 * i, 1));
    assertThat(secondsFor(together)).isEqualTo(6);
  }

  @Test
  void rotOnTheDeviceShowsOnceItsPageHasLeftTheCache() {
    secondsFor(file -> read(file, 0, 1));
    drive.files.get(NAME).damage(DiskSpeedTest::withAFirstByte, false);
    secondsFor(file -> assertThat(read(file, 0, 1)[0]).isZero());
    drive.emptyCache();
    secondsFor(file -> assertThat(read(file, 0, 1)[0]).isOne());
  }

  private static byte[] withAFirstByte(byte[] bytes) {
    bytes[0] = 1;
    return bytes;
  }

  @Test
  void readingInAMonitorFailsTheRun() {
    Consumer<Disk.File> locked =
        file -> {
          synchronized (this) {
            IntStream.range(0, 100).forEach(page -> read(file, page, 1));
          }
        };
    assertThatThrownBy(() -> secondsFor(locked)).hasMessageContaining("in a monitor");
  }
}
