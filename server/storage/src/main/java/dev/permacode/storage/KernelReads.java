package dev.permacode.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives the kernel several direct reads in one call, and waits for them in another (Linux's {@code
 * io_submit}). That saves waking a thread for each (journal/quick-disks.md). The JDK has no such
 * call, and containers often forbid io_uring. Reusable; not thread-safe.
 */
final class KernelReads {
  static final int MOST = 16;

  /** A descriptor's number, where a file could not be opened. */
  static final int NO_FILE = -1;

  /** What differs between processors: the numbers of the calls, and the flag O_DIRECT. */
  private record Calls(int open, int close, int setUp, int submit, int getEvents, int direct) {}

  private static final @Nullable Calls CALLS =
      switch (System.getProperty("os.arch")) {
        case "amd64" -> new Calls(257, 3, 206, 209, 208, 0x4000);
        case "aarch64" -> new Calls(56, 57, 0, 2, 4, 0x10000);
        default -> null;
      };

  private static final int AT_FDCWD = -100;
  private static final int O_CLOEXEC = 0x80000;

  // The kernel's struct iocb, whose operation 0 is a read, and its struct io_event.
  private static final int REQUEST_BYTES = 64;
  private static final int FILE_AT = 20;
  private static final int BUFFER_AT = 24;
  private static final int LENGTH_AT = 32;
  private static final int POSITION_AT = 40;
  private static final int EVENT_BYTES = 32;
  private static final int RESULT_AT = 16;

  @SuppressWarnings("restricted") // The C library has no functions of their own for these calls.
  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private final long context;
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment requests = arena.allocate(MOST * REQUEST_BYTES, Long.BYTES);
  private final MemorySegment pointers = arena.allocate(JAVA_LONG, MOST);
  private final MemorySegment events = arena.allocate(MOST * EVENT_BYTES, Long.BYTES);
  private int count;

  private KernelReads(long context) {
    this.context = context;
    for (int i = 0; i < MOST; i++) {
      requests.set(JAVA_LONG, (long) i * REQUEST_BYTES, i);
      pointers.setAtIndex(JAVA_LONG, i, requests.address() + (long) i * REQUEST_BYTES);
    }
  }

  /**
   * Empty if the kernel refuses, as it does past {@code fs.aio-max-nr}, or if a container forbids
   * any of the three calls. It lasts for the process.
   */
  static Optional<KernelReads> create() {
    try (Arena briefly = Arena.ofConfined()) {
      MemorySegment context = briefly.allocate(JAVA_LONG);
      return CALLS == null || call(calls().setUp, MOST, context.address(), 0, 0) < 0
          ? Optional.empty()
          : Optional.of(new KernelReads(context.get(JAVA_LONG, 0))).filter(KernelReads::works);
    }
  }

  /** Submits nothing and waits for nothing. Reads that can't be waited for would never end. */
  private boolean works() {
    return call(calls().submit, context, 0, pointers.address(), 0) == 0
        && call(calls().getEvents, context, 0, MOST, events.address()) == 0;
  }

  /** Returns a descriptor for direct reads, or {@link #NO_FILE}. The JDK doesn't show its own. */
  static int open(Path file) {
    try (Arena briefly = Arena.ofConfined()) {
      long path = briefly.allocateFrom(file.toString()).address();
      return (int) call(calls().open, AT_FDCWD, path, calls().direct | O_CLOEXEC, 0);
    }
  }

  static void close(int descriptor) {
    call(calls().close, descriptor, 0, 0, 0);
  }

  private static Calls calls() {
    return Objects.requireNonNull(CALLS);
  }

  /** The descriptor must stay open, and the memory mapped, until {@link #run} has returned. */
  void add(int descriptor, long position, MemorySegment into) {
    long at = (long) count++ * REQUEST_BYTES;
    requests.set(JAVA_INT, at + FILE_AT, descriptor);
    requests.set(JAVA_LONG, at + BUFFER_AT, into.address());
    requests.set(JAVA_LONG, at + LENGTH_AT, into.byteSize());
    requests.set(JAVA_LONG, at + POSITION_AT, position);
  }

  /** Does the reads that were added, and returns how many bytes each gave: under 0 if it failed. */
  long[] run() {
    long[] results = new long[count];
    Arrays.fill(results, -1);
    count = 0;
    int pending = 0;
    // The kernel stops at a request that it refuses.
    for (int next = 0; next < results.length; ) {
      long first = pointers.address() + (long) next * Long.BYTES;
      int taken = (int) call(calls().submit, context, results.length - next, first, 0);
      pending += Math.max(0, taken);
      next += Math.max(1, taken);
    }
    // With these arguments only a signal can fail the wait.
    for (long ended; pending > 0; pending -= (int) Math.max(0, ended)) {
      ended = call(calls().getEvents, context, pending, pending, events.address());
      for (long at = 0; at < ended * EVENT_BYTES; at += EVENT_BYTES) {
        results[(int) events.get(JAVA_LONG, at)] = events.get(JAVA_LONG, at + RESULT_AT);
      }
    }
    return results;
  }

  private static long call(long number, long first, long second, long third, long fourth) {
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
