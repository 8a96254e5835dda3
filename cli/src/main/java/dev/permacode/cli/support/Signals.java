package dev.permacode.cli.support;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * The signals that ask for a stop. The launcher blocks them, so one that has come stays pending,
 * and every thread can see it from that moment.
 */
public final class Signals {
  private static final int SIGHUP = 1;
  private static final int SIGINT = 2;
  private static final int SIGTERM = 15;
  public static final long STOPS = 1L << (SIGHUP - 1) | 1L << (SIGINT - 1) | 1L << (SIGTERM - 1);
  private static final int SIGNAL_SET_LONGS = 16;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  private Signals() {}

  /** Apart, so that the watching thread pays for the linking and the command's doesn't. */
  @SuppressWarnings("restricted") // The JDK knows nothing of blocked signals.
  private static final class Libc {
    static final MethodHandle SIGPENDING =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("sigpending"),
                FunctionDescriptor.of(JAVA_INT, ADDRESS));
    static final MemorySegment PENDING = Arena.global().allocate(JAVA_LONG, SIGNAL_SET_LONGS);
  }

  /** It allocates nothing, since it is also asked when the heap is full. */
  public static synchronized boolean askedToStop() {
    try {
      return (int) Libc.SIGPENDING.invokeExact(Libc.PENDING) == 0
          && (Libc.PENDING.get(JAVA_LONG, 0) & STOPS) != 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Runs the action once, on a thread of its own. */
  public static void onStop(Runnable action) {
    Runnable watch =
        () -> {
          while (!askedToStop()) {
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
          }
          action.run();
        };
    Thread.ofPlatform().daemon().name("signals").start(watch);
  }
}
