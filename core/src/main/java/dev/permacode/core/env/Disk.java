package dev.permacode.core.env;

import dev.permacode.core.PermacodeException;
import java.util.List;
import java.util.OptionalLong;

/**
 * One flat folder. Failures are {@code PermacodeException}s: {@code DISK_FULL} for want of room,
 * {@code DAMAGED} for a read that fails or passes the end, and otherwise {@code UNAVAILABLE}.
 */
public interface Disk {
  /** The names of the files, sorted. */
  List<String> list();

  /** Makes a new, empty file. The name must be free. */
  File create(String name);

  /**
   * Like {@link #create}, for a file that may be large. Each byte is written once, no gap is left,
   * and one sync ends the writing.
   */
  default File createBulk(String name) {
    return create(name);
  }

  /** The same, for a file whose writes to the device go in their turns among other work. */
  default File createBulk(String name, Turns turns) {
    return createBulk(name);
  }

  /** Opens a file that is no longer written. */
  File open(String name);

  /** Like {@link #open}, for one thread, whose reads come from the device and not from a cache. */
  default File openUncached(String name) {
    return open(name);
  }

  /** Like {@link #open}, for a file that the caller caches. Reads come from the device. */
  default File openBulk(String name) {
    return open(name);
  }

  /**
   * A read of one of its files that fills an array.
   *
   * @param gaps a bit for each of its first 64 pages of {@link Memory#PAGE_BYTES} that is read only
   *     to reach the next, and is left out of the array
   */
  @SuppressWarnings("ArrayRecordComponent") // The caller reads the array afterwards.
  record Read(File file, long position, byte[] into, long gaps) {
    /** Copies so many of the bytes that were read, from an offset among them. */
    public interface Source {
      void copy(int from, byte[] into, int at, int length);
    }

    public Read(File file, long position, byte[] into) {
      this(file, position, into, 0);
    }

    /** With its gaps. */
    public int length() {
      return into.length + Long.bitCount(gaps) * Memory.PAGE_BYTES;
    }

    /** An array for {@link #attempt(byte[])}. */
    public byte[] roomForAll() {
      return gaps == 0 ? into : new byte[length()];
    }

    /** Returns whether it went well. */
    public boolean attempt() {
      return attempt(roomForAll());
    }

    public boolean attempt(byte[] all) {
      try {
        file.read(position, all, 0, all.length);
      } catch (PermacodeException e) {
        return false;
      }
      if (gaps != 0) {
        fillFrom((from, target, at, length) -> System.arraycopy(all, from, target, at, length));
      }
      return true;
    }

    public void fillFrom(Source all) {
      int from = 0;
      int at = 0;
      for (long left = gaps; left != 0; left &= left - 1) {
        int gap = Long.numberOfTrailingZeros(left) * Memory.PAGE_BYTES;
        all.copy(from, into, at, gap - from);
        at += gap - from;
        from = gap + Memory.PAGE_BYTES;
      }
      all.copy(from, into, at, into.length - at);
    }
  }

  /** How many reads {@link #readTogether} can have at the device at once. */
  default int mostReadsTogether() {
    return 1;
  }

  /** Does reads of files from {@link #openBulk} on this thread, and says which went well. */
  default boolean[] readTogether(List<Read> reads) {
    boolean[] done = new boolean[reads.size()];
    for (int i = 0; i < done.length; i++) {
      done[i] = reads.get(i).attempt();
    }
    return done;
  }

  /** Up to so many bytes, for a cache of this folder's files. */
  default Memory newCacheMemory(long bytes) {
    return new HeapMemory(bytes);
  }

  /** The size of the file that has this name now, if any has. */
  default OptionalLong size(String name) {
    if (!list().contains(name)) {
      return OptionalLong.empty();
    }
    try (File file = open(name)) {
      return OptionalLong.of(file.size());
    }
  }

  /** When a file was last written to, in any unit. A rename keeps it. */
  long modified(String name);

  /**
   * When a file of this process's own was made, in any unit, or 0 if that can't be told. A rename
   * keeps it, and a copy doesn't.
   */
  default long born(String name) {
    return 0;
  }

  /** Whether the file may be the very one of which {@link #born} said so. It may be anyone's. */
  default boolean wasBornAt(String name, long time) {
    long born = born(name);
    return born == 0 || born == time;
  }

  /** Renames atomically, over any file of that name. Open files stay open. */
  void rename(String from, String to);

  /** Removes the name, if it exists. An open file stays usable until it is closed. */
  void delete(String name);

  /** Makes every earlier create, rename and delete survive a power loss. */
  void syncDirectory();

  long freeBytes();

  /** Says when each of a file's writes goes to the device. */
  interface Turns {
    /** Waits for the turn, and runs the write. */
    void take(Runnable write);

    /** Whether turns can be long in coming, so that the file must leave buffers to others. */
    default boolean givesWay() {
      return false;
    }
  }

  /** An open file, which many threads may read and write at once. */
  interface File extends AutoCloseable {
    long size();

    void read(long position, byte[] into, int offset, int length);

    void write(long position, byte[] from, int offset, int length);

    /** Makes every earlier write survive a power loss. */
    void sync();

    @Override
    void close();
  }
}
