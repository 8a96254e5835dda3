package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.records.Frame;
import java.lang.System.Logger.Level;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A small file that holds one record, and is replaced whole. */
public final class RecordFile<T> {
  private static final System.Logger LOG = System.getLogger(RecordFile.class.getName());
  private static final int MAX_BYTES = 16 << 20;

  private static final int TRIES_TO_OPEN = 6;
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final Disk disk;
  private final String name;
  private final Class<T> type;
  private final Permits turn;

  /** What the file should hold: the record that was last read or written. */
  private volatile @Nullable T known;

  public RecordFile(Scheduler scheduler, Disk disk, String name, Class<T> type) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.name = name;
    this.type = type;
    this.turn = new Permits(scheduler, 1);
  }

  public String name() {
    return name;
  }

  /** The record, or nothing if the file is missing or damaged. */
  public Optional<T> read() {
    return unlessDamaged(this::readOrFail);
  }

  /** As {@link #read}, but an error in reading is thrown: the record may well be intact. */
  public Optional<T> readOrFail() {
    Optional<T> found = readFromDisk();
    found.ifPresent(record -> known = record);
    return found;
  }

  /**
   * A file that keeps failing to open in a folder that works is as good as garbled. Not so one that
   * this user may not read, which is whole.
   */
  private Optional<T> readFromDisk() {
    for (int tries = 1; ; tries++) {
      try {
        return readOnce();
      } catch (PermacodeException e) {
        if (e.kind() != PermacodeException.Kind.UNAVAILABLE
            || e.getCause() instanceof AccessDeniedException) {
          throw e;
        } else if (!disk.list().contains(name) || tries == TRIES_TO_OPEN) {
          LOG.log(Level.WARNING, "File {0} counts as lost. {1}", name, e.getMessage());
          return Optional.empty();
        }
        scheduler.sleep(BETWEEN_TRIES);
      }
    }
  }

  private Optional<T> readOnce() {
    if (disk.size(name).isEmpty()) {
      return Optional.empty();
    }
    byte[] frame;
    try (Disk.File file = disk.openUncached(name)) {
      frame = new byte[(int) Math.min(file.size(), MAX_BYTES)];
      file.read(0, frame, 0, frame.length);
    }
    return unlessDamaged(() -> Optional.of(Frame.decode(type, frame, name)));
  }

  public boolean hasVanished() {
    return known != null && disk.size(name).isEmpty();
  }

  /** Writes the record again unless a restart would read it, and then says so. */
  public Optional<String> mend() {
    return turn.call(
        () -> {
          T record = known;
          if (record == null || unlessDamaged(this::readFromDisk).equals(Optional.of(record))) {
            return Optional.empty();
          }
          replace(record);
          return Optional.of("File " + name + " was lost or damaged.");
        });
  }

  private Optional<T> unlessDamaged(Supplier<Optional<T>> reading) {
    try {
      return reading.get();
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.DAMAGED);
      return Optional.empty();
    }
  }

  public void write(T record) {
    turn.run(
        () -> {
          replace(record);
          known = record;
        });
  }

  public void writeIfChanged(T record) {
    if (!record.equals(known)) {
      write(record);
    }
  }

  private void replace(T record) {
    String temporary = name + StoredFile.UNFINISHED;
    byte[] frame = Frame.encode(type, record);
    disk.delete(temporary);
    try (Disk.File file = disk.create(temporary)) {
      file.write(0, frame, 0, frame.length);
      file.sync();
      disk.rename(temporary, name);
    } catch (PermacodeException e) {
      disk.delete(temporary);
      throw e;
    }
    disk.syncDirectory();
  }
}
