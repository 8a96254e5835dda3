package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A new file that finds the disk full while some space is still free. */
final class BoundedFile implements Disk.File {
  /** The disk may have yet to see this much of a file's end. */
  private static final long MOST_BUFFERED_BYTES = 64 << 20;

  private final Disk.File file;
  private final LongSupplier room;
  private final Supplier<PermacodeException> full;
  private final long roomAtStart;

  /** {@code room} is what may still be taken, and is negative once too much has been. */
  BoundedFile(Disk.File file, LongSupplier room, Supplier<PermacodeException> full) {
    this.file = file;
    this.room = room;
    this.full = full;
    this.roomAtStart = room.getAsLong();
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    long end = position + length;
    if (end > roomAtStart && room.getAsLong() < Math.min(end, MOST_BUFFERED_BYTES)) {
      throw full.get();
    }
    file.write(position, from, offset, length);
  }

  /** Files that are written side by side may each have fitted alone. Its writer then deletes it. */
  @Override
  public void sync() {
    file.sync();
    if (room.getAsLong() < 0) {
      throw full.get();
    }
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    file.read(position, into, offset, length);
  }

  @Override
  public void close() {
    file.close();
  }
}
