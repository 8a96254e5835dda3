package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.storage.PackFile;
import dev.permacode.storage.PackWriter;
import java.time.Duration;

/**
 * Finds out whether the disk is to blame for a failed staging, by writing a file as a load would.
 * It keeps trying for as long as that fails, so no load is needed to show that the disk has healed.
 */
final class WriteTrial {
  private static final String NAME = "trial" + PackFile.SUFFIX + PackWriter.UNFINISHED;
  private static final int BYTES = 4096;

  private final Disk disk;
  private final Chore trying;

  WriteTrial(Scheduler scheduler, Disk disk) {
    this.disk = disk;
    this.trying = new Chore(scheduler, Duration.ofSeconds(1), this::write);
  }

  void start() {
    trying.start();
  }

  void repeatIfFailing() {
    if (isFailing()) {
      start();
    }
  }

  boolean isFailing() {
    return !trouble().isEmpty();
  }

  String trouble() {
    return trying.trouble();
  }

  private void write() {
    try (Disk.File file = disk.createBulk(NAME)) {
      file.write(0, new byte[BYTES], 0, BYTES);
      file.sync();
      disk.syncDirectory();
    } catch (PermacodeException e) {
      throw new PermacodeException(e.kind(), "It can't write to its disk. " + e.getMessage());
    } finally {
      disk.delete(NAME);
    }
  }
}
