package dev.permacode.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory outside the heap, in huge pages, which the kernel hands over as it is first used. An
 * {@link Arena} would fill all of it with zeros at once.
 */
record NativeMemory(MemorySegment bytes) implements Memory {
  static final int HUGE_PAGE_BYTES = 2 << 20;

  private static final int CACHE_LINE_BYTES = 64;
  private static final MethodHandle MMAP =
      function("mmap", ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = function("munmap", JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle MADVISE =
      function("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
  private static final long MAP_FAILED = -1;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;

  /** The garbage collector frees it. The alignment is a power of two. */
  @SuppressWarnings("restricted") // The size is the one that was just mapped.
  static MemorySegment allocate(long size, long alignment) {
    long padded = size + alignment;
    MemorySegment start =
        (MemorySegment)
            call(
                MMAP,
                MemorySegment.NULL,
                padded,
                PROT_READ_WRITE,
                MAP_PRIVATE_ANONYMOUS_NORESERVE,
                -1,
                0L);
    if (start.address() == MAP_FAILED) {
      throw PermacodeException.unavailable(
          "The system refuses this process "
              + (size >> 20)
              + " MiB more. Give a smaller --memory.");
    }
    MemorySegment whole =
        start.reinterpret(padded, Arena.ofAuto(), _ -> call(MUNMAP, start, padded));
    if (size >= HUGE_PAGE_BYTES) {
      call(MADVISE, start, padded, MADV_HUGEPAGE);
    }
    return whole.asSlice(-start.address() & (alignment - 1), size);
  }

  @Override
  public long size() {
    return bytes.byteSize();
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    MemorySegment.copy(bytes, JAVA_BYTE, position, into, offset, length);
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    MemorySegment.copy(from, offset, bytes, JAVA_BYTE, position, length);
  }

  /** In steps, since no other thread can map or unmap memory during one. */
  @Override
  public void prepare(long position, long length) {
    for (long done = 0, step; done < length; done += step) {
      step = Math.min(HUGE_PAGE_BYTES, length - done);
      call(MADVISE, bytes.asSlice(position + done, step), step, MADV_POPULATE_WRITE);
    }
  }

  /**
   * One byte of each comes first. The less there is between two loads, the more of them overlap.
   */
  @Override
  public int prefetch(long[] positions, int[] lengths, int count) {
    MemorySegment all = bytes;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += all.get(JAVA_BYTE, positions[i] + lengths[i] - 1);
    }
    for (int i = 0; i < count; i++) {
      long first = positions[i];
      for (int at = 0, last = lengths[i] - 1; at < last; at += CACHE_LINE_BYTES) {
        sum += all.get(JAVA_BYTE, first + at);
      }
    }
    return sum;
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted") // The JDK maps only files.
  private static MethodHandle function(
      String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }
}
