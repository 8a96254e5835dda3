package dev.permacode.cli.support;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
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
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int POLL_FOR_INPUT = 1;

  /** While a thread sleeps in a native call, the JVM takes 0.3 s more to exit. */
  public static final int LOOKS_OF_A_COMMAND = 2000;

  /** Linking the calls that let a thread sleep would delay its start. */
  public static final int LOOKS_OF_A_SERVER = 100;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  private Signals() {}

  /** Apart, so that the watching thread pays for the linking and the command's doesn't. */
  @SuppressWarnings("restricted") // The JDK knows nothing of blocked signals.
  private static final class Libc {
    static final MethodHandle SIGPENDING = function("sigpending", ADDRESS);
    static final MemorySegment PENDING = Arena.global().allocate(JAVA_LONG, SIGNAL_SET_LONGS);

    static MethodHandle function(String name, MemoryLayout... arguments) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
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

  /** Runs the action once, on a thread of its own, which sleeps after so many looks. */
  public static void onStop(int looksBeforeSleep, Runnable action) {
    Runnable watch =
        () -> {
          for (int looks = 1; !askedToStop(); looks++) {
            if (looks % looksBeforeSleep == 0) {
              sleepUntilSignal();
            } else {
              LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            }
          }
          action.run();
        };
    Thread.ofPlatform().daemon().name("signals").start(watch);
  }

  /** It leaves the signal pending, and may return early. */
  private static void sleepUntilSignal() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment stops = arena.allocate(JAVA_LONG, SIGNAL_SET_LONGS);
      stops.set(JAVA_LONG, 0, STOPS);
      int descriptor =
          (int)
              Libc.function("signalfd", JAVA_INT, ADDRESS, JAVA_INT)
                  .invokeExact(-1, stops, CLOSE_ON_EXEC);
      if (descriptor >= 0) {
        MemorySegment watched = arena.allocateFrom(JAVA_INT, descriptor, POLL_FOR_INPUT);
        var _ =
            (int) Libc.function("poll", ADDRESS, JAVA_LONG, JAVA_INT).invokeExact(watched, 1L, -1);
        var _ = (int) Libc.function("close", JAVA_INT).invokeExact(descriptor);
      }
    } catch (Throwable fullHeap) {
      // The caller goes on looking, which allocates nothing.
    }
  }
}
