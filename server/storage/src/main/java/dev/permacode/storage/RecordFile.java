package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.records.Frame;
import java.util.Optional;
import java.util.function.Supplier;

/** A small file that holds one record, and is replaced whole. */
public final class RecordFile<T> {
  private static final int MAX_BYTES = 16 << 20;

  private final Disk disk;
  private final String name;
  private final Class<T> type;

  public RecordFile(Disk disk, String name, Class<T> type) {
    this.disk = disk;
    this.name = name;
    this.type = type;
  }

  /** The record, or nothing if the file is missing or damaged. */
  public Optional<T> read() {
    return unlessDamaged(this::readOrFail);
  }

  /** As {@link #read}, but an error from the disk is thrown: the record may well be intact. */
  public Optional<T> readOrFail() {
    if (!disk.list().contains(name)) {
      return Optional.empty();
    }
    byte[] frame;
    try (Disk.File file = disk.open(name)) {
      frame = new byte[(int) Math.min(file.size(), MAX_BYTES)];
      file.read(0, frame, 0, frame.length);
    }
    return unlessDamaged(() -> Optional.of(Frame.decode(type, frame, name)));
  }

  private Optional<T> unlessDamaged(Supplier<Optional<T>> reading) {
    try {
      return reading.get();
    } catch (PermacodeException e) {
      if (e.kind() != PermacodeException.Kind.DAMAGED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  public void write(T record) {
    String temporary = name + PackWriter.UNFINISHED;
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
