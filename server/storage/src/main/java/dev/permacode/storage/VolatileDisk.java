package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Memory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Files on the heap, for a rehearsal's made-up strings. Nothing in it outlasts the process. */
public final class VolatileDisk implements Disk {
  private final Map<String, Content> files = new TreeMap<>();

  @Override
  public synchronized List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized File create(String name) {
    if (files.putIfAbsent(name, new Content()) != null) {
      throw PermacodeException.unavailable(name + " exists.");
    }
    return open(name);
  }

  @Override
  public File open(String name) {
    return contentOf(name);
  }

  private synchronized Content contentOf(String name) {
    Content content = files.get(name);
    if (content == null) {
      throw PermacodeException.unavailable("There is no " + name + ".");
    }
    return content;
  }

  /** The kind that real disks have, since the compiler fits the searches to the kind it sees. */
  @Override
  public Memory newCacheMemory(long bytes) {
    return new NativeMemory(NativeMemory.allocate(bytes, NativeMemory.HUGE_PAGE_BYTES));
  }

  /** Files only grow. */
  @Override
  public long modified(String name) {
    return contentOf(name).size();
  }

  @Override
  public synchronized void rename(String from, String to) {
    Content content = contentOf(from);
    files.remove(from);
    files.put(to, content);
  }

  @Override
  public synchronized void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncDirectory() {}

  @Override
  public long freeBytes() {
    return 1L << 40;
  }

  private static final class Content implements File {
    private byte[] bytes = {};
    private int size;

    @Override
    public synchronized long size() {
      return size;
    }

    @Override
    public synchronized void read(long position, byte[] into, int offset, int length) {
      if (position + length > size) {
        throw PermacodeException.damaged("The file is cut short.");
      }
      System.arraycopy(bytes, (int) position, into, offset, length);
    }

    @Override
    public synchronized void write(long position, byte[] from, int offset, int length) {
      size = Math.max(size, Math.toIntExact(position + length));
      if (bytes.length < size) {
        bytes = Arrays.copyOf(bytes, size + size / 2);
      }
      System.arraycopy(from, offset, bytes, (int) position, length);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
