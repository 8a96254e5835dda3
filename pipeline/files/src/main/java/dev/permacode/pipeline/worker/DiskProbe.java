package dev.permacode.pipeline.worker;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Tells whether one of a worker's disks hangs, by a small operation on a thread of its own. A job's
 * {@link FileWaits} don't cover its spills, and only a probe makes a worker leave. A disk that
 * gives errors needs no probe, since the batch then fails and goes to another worker.
 */
final class DiskProbe {
  /** As for a node's disk. */
  private static final Duration HUNG_AFTER = Duration.ofSeconds(20);

  private static final Duration BETWEEN_TRIALS = Duration.ofSeconds(2);

  @FunctionalInterface
  interface Trial {
    void run() throws IOException;
  }

  private final Duration hungAfter;
  private final String place;
  private final Trial trial;
  private long beganNanos;
  private boolean isRunning;

  DiskProbe(String place, Duration hungAfter, Trial trial) {
    this.hungAfter = hungAfter;
    this.place = place;
    this.trial = trial;
    this.beganNanos = System.nanoTime() - BETWEEN_TRIALS.toNanos();
  }

  /** It doesn't sync, which on a sound disk may wait long behind a job's own spills. */
  static DiskProbe ofSpillFolder(Path folder) {
    return new DiskProbe(
        "spill folder " + folder,
        HUNG_AFTER,
        () -> Files.delete(Files.createTempFile(folder, "permacode-probe", "")));
  }

  /**
   * A root is the users', so nothing is written. A network mount asks its server, but a local disk
   * answers from memory, so only a job's {@link FileWaits} show its hang.
   */
  static DiskProbe ofRoot(Path root) {
    return new DiskProbe("root " + root, HUNG_AFTER, root.toFile()::getUsableSpace);
  }

  /** Throws if the disk hangs, and otherwise starts a trial if one is due. It never waits. */
  synchronized void check() {
    refuseIfHung();
    if (!isRunning && System.nanoTime() - beganNanos >= BETWEEN_TRIALS.toNanos()) {
      isRunning = true;
      beganNanos = System.nanoTime();
      Thread.ofPlatform().daemon().name("disk-probe").start(this::runTrial);
    }
  }

  synchronized void refuseIfHung() {
    if (isRunning && System.nanoTime() - beganNanos > hungAfter.toNanos()) {
      throw PermacodeException.unavailable(
          "Its %s hangs. Mend or replace that disk.".formatted(place));
    }
  }

  private void runTrial() {
    try {
      trial.run();
    } catch (IOException anErrorIsNoHang) {
      // A job that needs the disk meets the error itself, and one that doesn't goes on.
    } finally {
      synchronized (this) {
        isRunning = false;
      }
    }
  }
}
