package dev.permacode.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.permacode.core.env.Scheduler;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Advice to the kernel about mapped files, and whether it is worth giving. */
final class PageCache {
  private static final MethodHandle MADVISE = function("madvise", ADDRESS, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MINCORE = function("mincore", ADDRESS, JAVA_LONG, ADDRESS);
  private static final MethodHandle GETRUSAGE = function("getrusage", JAVA_INT, ADDRESS);
  private static final int PAGE_BYTES = pageBytes();
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_READ = 22;
  static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int FILL_STEP_BYTES = 8 << 20;
  private static final int RUSAGE_SELF = 0;
  private static final int RUSAGE_BYTES = 144;
  private static final int RU_INBLOCK = 88;

  /** Enough to remember every page of a cache sixteen times the node's memory. */
  private static final long MEMORY_PER_REGION = 8 << 10;

  private static final int MAX_REGIONS = 1 << 20;

  private static final long LOOK_EVERY_NANOS = Duration.ofMillis(2).toNanos();
  private static final long COLD_FOR_NANOS = Duration.ofMillis(250).toNanos();

  /** The load that wrote the file is still committing, and other replicas may share the disk. */
  private static final long FILL_AFTER_NANOS = Duration.ofMillis(500).toNanos();

  /** In sectors. The file system makes a few reads of its own while it writes. */
  private static final int NOTABLE_READS = 512;

  private final MemorySegment usage = Arena.ofAuto().allocate(RUSAGE_BYTES, Long.BYTES);
  private long sectorsRead;
  private volatile long lookedNanos = System.nanoTime();
  private volatile long coldUntilNanos = lookedNanos;

  private final Residency residency;

  PageCache(long memoryBytes) {
    int regions = Math.clamp(memoryBytes / MEMORY_PER_REGION, 1, MAX_REGIONS);
    this.residency = new Residency(new Linux(), () -> lookedNanos, regions);
  }

  /** Whether this process has lately read from a disk. While all is cached, advice only costs. */
  boolean isCold() {
    long now = System.nanoTime();
    if (now - lookedNanos > LOOK_EVERY_NANOS) {
      lookedNanos = now;
      look(now);
    }
    return now - coldUntilNanos < 0;
  }

  private synchronized void look(long now) {
    try {
      int _ = (int) GETRUSAGE.invokeExact(RUSAGE_SELF, usage);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    long sectors = usage.get(JAVA_LONG, RU_INBLOCK);
    if (sectors - sectorsRead >= NOTABLE_READS) {
      sectorsRead = sectors;
      coldUntilNanos = now + COLD_FOR_NANOS;
    }
  }

  /** Makes a fault read its own page, and not the megabytes around it. */
  static void readOnlyWhatIsAsked(MemorySegment mapping) {
    advise(mapping.address(), mapping.byteSize(), MADV_RANDOM);
  }

  /** Starts reading part of a mapping, and doesn't wait. */
  void readAhead(MemorySegment mapping, long position, long length) {
    residency.want(
        mapping.address() / PAGE_BYTES,
        Math.ceilDiv(mapping.byteSize(), PAGE_BYTES),
        position / PAGE_BYTES,
        Math.ceilDiv(position + length, PAGE_BYTES));
  }

  private static final class Linux implements Residency.Kernel {
    /** If the file has been unmapped, the call fails and leaves the flags clear. */
    @Override
    public int cached(long firstPage, int pages) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment flags = arena.allocate(pages);
        MemorySegment start = MemorySegment.ofAddress(firstPage * PAGE_BYTES);
        int _ = (int) MINCORE.invokeExact(start, (long) pages * PAGE_BYTES, flags);
        int cached = 0;
        for (int page = 0; page < pages; page++) {
          cached |= (flags.get(JAVA_BYTE, page) & 1) << page;
        }
        return cached;
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }

    /** Linux ignores the part of a request that is beyond its read-ahead, by default 32 pages. */
    @Override
    public void read(long firstPage, int pages) {
      advise(firstPage * PAGE_BYTES, (long) pages * PAGE_BYTES, MADV_WILLNEED);
    }
  }

  /** Memory for direct I/O. A disk takes it twice as fast if it is in a few huge pages. */
  static ByteBuffer allocateBlock(int bytes) {
    MemorySegment block = Arena.ofAuto().allocate(bytes, Math.min(bytes, HUGE_PAGE_BYTES));
    if (bytes >= HUGE_PAGE_BYTES) {
      advise(block.address(), bytes, MADV_HUGEPAGE);
      // Allocating has filled small pages with zeros, which must make way.
      advise(block.address(), bytes, MADV_DONTNEED);
    }
    return block.asByteBuffer();
  }

  /** Starts reading a whole file, into huge pages, which are the cheapest to fill and to map. */
  @SuppressWarnings("MustBeClosedChecker") // The thread closes the arena.
  void fill(FileChannel file, Scheduler threads) throws IOException {
    Arena arena = Arena.ofShared();
    MemorySegment mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
    threads.execute(() -> fill(mapping, arena));
  }

  private void fill(MemorySegment mapping, Arena arena) {
    try (arena) {
      LockSupport.parkNanos(FILL_AFTER_NANOS);
      long size = mapping.byteSize();
      advise(mapping.address(), size, MADV_HUGEPAGE);
      for (long at = 0; at < size; at += FILL_STEP_BYTES) {
        advise(mapping.address() + at, Math.min(FILL_STEP_BYTES, size - at), MADV_POPULATE_READ);
        // Or these reads would be taken, at the next lookup, for a sign that the cache is cold.
        look(System.nanoTime());
      }
    }
  }

  /** Advice may fail. That about a file changes no data, so it may come after the unmapping. */
  private static void advise(long address, long length, int advice) {
    try {
      int _ = (int) MADVISE.invokeExact(MemorySegment.ofAddress(address), length, advice);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static int pageBytes() {
    try {
      return (int) function("getpagesize").invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted") // The JDK has no way to advise without waiting for the pages.
  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
