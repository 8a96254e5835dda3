package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Finds out whether the disk is to blame for a failure, by writing a file as a load would and
 * reading it back, and one as large as any that failed. It keeps trying for as long as that fails,
 * so no load is needed to show that the disk has healed.
 */
final class WriteTrial {
  private static final String NAME = "trial" + StoredFile.SUFFIX + StoredFile.UNFINISHED;
  private static final int BYTES = 4096;

  private final Disk disk;
  private final DiskWatch watch;
  private final LastLoad lastLoad;
  private final Chore trying;
  private final Deadline rest;

  /** The size of file that may not fit. */
  private long fileBytes;

  WriteTrial(Scheduler scheduler, Disk disk, DiskWatch watch, LastLoad lastLoad) {
    this.disk = disk;
    this.watch = watch;
    this.lastLoad = lastLoad;
    this.rest = new Deadline(scheduler, Duration.ofSeconds(2));
    this.trying = new Chore(scheduler, Duration.ofSeconds(1), this::tryAll);
  }

  void start() {
    trying.start();
  }

  /** For a suspicion that may last. */
  void startNowAndThen() {
    if (rest.passed()) {
      rest.restart();
      start();
    }
  }

  void startIfDue() {
    if (watch.hasFailure() || isFailing()) {
      start();
    }
  }

  boolean isFailing() {
    return !trouble().isEmpty();
  }

  String trouble() {
    return watch.hangs() ? "Its disk hangs. Mend or replace it." : trying.trouble();
  }

  private void tryAll() {
    fileBytes = Math.max(fileBytes, watch.takeFailedSize());
    write(disk::createBulk, 0, BYTES, "It can't write to its disk. ", this::readBack);
    if (fileBytes > BYTES) {
      // Only its end is written, so it takes no room.
      write(
          disk::create,
          fileBytes - BYTES,
          fileBytes,
          "It can't write large files. See its limit on their size (ulimit -f). ",
          () -> {});
    }
    fileBytes = 0;
    // A quota doesn't show in the free space, so only a write tells whether the disk is full.
    if (lastLoad.lackedRoom() && disk.freeBytes() > 2 * Reserve.LEAST_FREE_BYTES) {
      write(
          disk::createBulk,
          0,
          Reserve.LEAST_FREE_BYTES,
          "Loads do not fit, though its disk shows free space. See its user's quota. ",
          () -> {});
    }
  }

  private void write(
      Function<String, Disk.File> create, long from, long to, String ifItFails, Runnable check) {
    try (Disk.File file = create.apply(NAME)) {
      for (long position = from; position < to; position += BYTES) {
        file.write(position, contents(), 0, BYTES);
      }
      file.sync();
      disk.syncDirectory();
      check.run();
    } catch (PermacodeException e) {
      throw new PermacodeException(e.kind(), ifItFails + e.getMessage());
    } finally {
      disk.delete(NAME);
    }
  }

  private void readBack() {
    byte[] read = new byte[BYTES];
    try (Disk.File file = disk.openUncached(NAME)) {
      file.read(0, read, 0, BYTES);
    }
    if (!Arrays.equals(read, contents())) {
      throw PermacodeException.damaged("The disk changed what was written.");
    }
  }

  /** Not zeros, which a disk that loses writes would give back too. */
  private static byte[] contents() {
    byte[] bytes = new byte[BYTES];
    Arrays.fill(bytes, (byte) 0x5A);
    return bytes;
  }
}
