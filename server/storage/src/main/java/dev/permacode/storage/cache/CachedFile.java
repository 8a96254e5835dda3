package dev.permacode.storage.cache;

import dev.permacode.core.env.Disk;
import java.util.ArrayList;
import java.util.List;

/** A file whose bytes never change once they are written, read through the {@link Cache}. */
public final class CachedFile implements Disk.File {
  private final Disk disk;
  private final String firstName;
  private final List<Disk.File> handles = new ArrayList<>();
  private volatile Disk.File stored;

  public CachedFile(Disk disk, String name, Disk.File stored) {
    this.disk = disk;
    this.firstName = name;
    this.stored = stored;
    handles.add(stored);
  }

  /** Its pages are to be the last to leave the cache. The kernel takes no such advice. */
  public void markAsIndex() {}

  @Override
  public long size() {
    return stored.size();
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    stored.read(position, into, offset, length);
  }

  /** Reads a long range, as one step of a pass through the file. */
  public void scan(long position, byte[] into, int offset, int length, Priority priority) {
    readAhead(position, length);
    read(position, into, offset, length);
  }

  /** For bytes that have failed their checksum. */
  public void forget(long position, long length) {
    stored = stored.unmapped();
  }

  @Override
  public void readAhead(long position, long length) {
    stored.readAhead(position, length);
  }

  @Override
  public int prefetch(long position, int length) {
    return stored.prefetch(position, length);
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    stored.write(position, from, offset, length);
  }

  @Override
  public void sync() {
    stored.sync();
    use(disk.open(firstName), false).forEach(Disk.File::close);
  }

  /** Reads whichever file has the name now. A read that is under way fails, and is tried again. */
  public void reopen(String name) {
    use(disk.open(name), true).forEach(Disk.File::close);
  }

  /** Returns the handles to close. */
  private synchronized List<Disk.File> use(Disk.File fresh, boolean alone) {
    if (handles.isEmpty()) {
      return List.of(fresh);
    }
    List<Disk.File> old = alone ? List.copyOf(handles) : List.of();
    handles.removeAll(old);
    handles.add(fresh);
    stored = fresh;
    return old;
  }

  @Override
  public synchronized void close() {
    handles.forEach(Disk.File::close);
    handles.clear();
  }
}
