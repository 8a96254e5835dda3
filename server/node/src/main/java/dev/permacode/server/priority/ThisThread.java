package dev.permacode.server.priority;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.function.Consumer;

/** How Linux schedules the calling thread. It needs no privilege, and a refusal is ignored. */
final class ThisThread {
  /** That of {@code sched_setattr}, which older C libraries lack. The next is its getter's. */
  private static final long SET_CALL =
      Map.of("amd64", 314L, "aarch64", 274L).getOrDefault(System.getProperty("os.arch"), -1L);

  private static final long CALLER = 0;
  private static final long ATTRIBUTE_BYTES = 48;
  private static final int FLAGS_AT = 8;
  private static final int NICENESS_AT = 16;
  private static final int TURN_AT = 24;
  private static final long RESET_ON_FORK = 1;
  private static final long SHORT_TURN_NANOS = 100_000;
  private static final ThreadLocal<Boolean> HAS_SHORT_TURNS = ThreadLocal.withInitial(() -> false);

  private ThisThread() {}

  /** Apart, since linking takes time and most nodes start without needing it. */
  private static final class Libc {
    @SuppressWarnings("restricted") // The JDK sets priorities only for root.
    static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
  }

  static void beNicerBy(int steps) {
    makeNicerBy(CALLER, steps);
  }

  /** The same for another thread of this process, by the kernel's id. */
  static void makeNicerBy(long thread, int steps) {
    change(
        thread,
        attributes ->
            attributes.set(JAVA_INT, NICENESS_AT, attributes.get(JAVA_INT, NICENESS_AT) + steps));
  }

  /** From Linux 6.12 on, such a thread gets a core sooner when it wakes, but no larger share. */
  static void takeShortTurns(boolean wanted) {
    if (HAS_SHORT_TURNS.get() != wanted) {
      HAS_SHORT_TURNS.set(wanted);
      change(
          CALLER,
          attributes -> {
            attributes.set(JAVA_LONG, TURN_AT, wanted ? SHORT_TURN_NANOS : 0);
            attributes.set(JAVA_LONG, FLAGS_AT, RESET_ON_FORK);
          });
    }
  }

  private static void change(long thread, Consumer<MemorySegment> edit) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if (SET_CALL > 0 && call(SET_CALL + 1, thread, attributes, ATTRIBUTE_BYTES)) {
        edit.accept(attributes);
        call(SET_CALL, thread, attributes, 0);
      }
    }
  }

  private static boolean call(long number, long thread, MemorySegment attributes, long size) {
    try {
      return (long) Libc.SYSCALL.invokeExact(number, thread, attributes, size, 0L) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
