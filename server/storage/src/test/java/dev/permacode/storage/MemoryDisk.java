package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.HeapMemory;
import dev.permacode.core.env.Memory;
import dev.permacode.storage.cache.Cache;
import dev.permacode.testkit.InlineScheduler;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Files in arrays, which a test may damage. For one thread. */
public final class MemoryDisk implements Disk {
  private static final class Content {
    byte[] bytes = new byte[0];
    int size;
    long modified;
  }

  private final Map<String, Content> files = new TreeMap<>();
  long cacheBytes;
  private Memory cached = new HeapMemory(0);
  int openFiles;
  long freeBytes = Long.MAX_VALUE;
  long bytesWritten;
  int longestRead;

  /** Changes what is written from now on, as a faulty disk would. */
  boolean garbleWrites;

  /** May change the array, as faulty memory would. */
  Consumer<byte[]> beforeWrite = _ -> {};

  Consumer<byte[]> beforeCaching = _ -> {};

  Runnable afterRename = () -> {};
  Runnable afterSync = () -> {};
  Runnable beforeRead = () -> {};

  /** Some tests' files fit its cache, and some don't. */
  Consumer<byte[]> afterReadingCache = _ -> {};

  MemoryDisk() {
    this(256 << 10);
  }

  public MemoryDisk(long cacheBytes) {
    this.cacheBytes = cacheBytes;
  }

  /** A new one, as after a restart. */
  public Cache newCache() {
    return new Cache(new InlineScheduler(), this, cacheBytes);
  }

  @Override
  public Memory newCacheMemory(long bytes) {
    cached = new HeapMemory(bytes);
    Memory memory = cached;
    return new Memory() {
      @Override
      public long size() {
        return memory.size();
      }

      @Override
      public void read(long position, byte[] into, int offset, int length) {
        memory.read(position, into, offset, length);
        afterReadingCache.accept(into);
      }

      @Override
      public void write(long position, byte[] from, int offset, int length) {
        byte[] page = Arrays.copyOfRange(from, offset, offset + length);
        beforeCaching.accept(page);
        memory.write(position, page, 0, length);
      }
    };
  }

  void flipInEveryCachedPage(Random random) {
    byte[] one = new byte[1];
    for (long page = 0; page < cached.size(); page += Memory.PAGE_BYTES) {
      long position = page + random.nextInt(Memory.PAGE_BYTES);
      cached.read(position, one, 0, 1);
      one[0] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      cached.write(position, one, 0, 1);
    }
  }

  byte[] bytesOf(String name) {
    return Arrays.copyOf(files.get(name).bytes, files.get(name).size);
  }

  /** Changes a file in place, under any who have it open. */
  void put(String name, byte[] bytes) {
    Content content = files.computeIfAbsent(name, _ -> new Content());
    content.modified++;
    content.bytes = bytes.clone();
    content.size = bytes.length;
  }

  void putKeepingTime(String name, byte[] bytes) {
    files.get(name).bytes = bytes.clone();
  }

  /** With its time of last change. */
  void moveFrom(MemoryDisk other, String name) {
    files.put(name, other.files.remove(name));
  }

  void flip(String name, long bit) {
    files.get(name).bytes[(int) (bit / 8)] ^= (byte) (1 << (bit % 8));
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File create(String name) {
    if (files.putIfAbsent(name, new Content()) != null) {
      throw PermacodeException.unavailable(name + " exists.");
    }
    return open(name);
  }

  @Override
  public File open(String name) {
    if (!files.containsKey(name)) {
      throw PermacodeException.unavailable("There is no " + name + ".");
    }
    return new Handle(files.get(name));
  }

  @Override
  public long modified(String name) {
    return files.get(name).modified;
  }

  @Override
  public void rename(String from, String to) {
    files.put(to, files.remove(from));
    afterRename.run();
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncDirectory() {}

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  private final class Handle implements File {
    private final Content content;
    private boolean closed;

    Handle(Content content) {
      this.content = content;
      openFiles++;
    }

    @Override
    public long size() {
      return content.size;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      beforeRead.run();
      if (closed) {
        throw PermacodeException.unavailable("The file is closed.");
      } else if (position + length > content.size) {
        throw PermacodeException.damaged("The file is cut short.");
      }
      longestRead = Math.max(longestRead, length);
      System.arraycopy(content.bytes, (int) position, into, offset, length);
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      beforeWrite.accept(from);
      content.size = Math.max(content.size, (int) position + length);
      if (content.bytes.length < content.size) {
        content.bytes = Arrays.copyOf(content.bytes, 2 * content.size);
      }
      System.arraycopy(from, offset, content.bytes, (int) position, length);
      if (garbleWrites && position == 0) {
        content.bytes[0] ^= 1;
      }
      bytesWritten += length;
    }

    @Override
    public void sync() {
      afterSync.run();
    }

    @Override
    public void close() {
      openFiles -= closed ? 0 : 1;
      closed = true;
    }
  }
}
