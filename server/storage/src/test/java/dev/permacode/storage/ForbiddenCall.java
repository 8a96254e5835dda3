package dev.permacode.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Plays a container's seccomp profile, on one thread that ends with the work. */
final class ForbiddenCall {
  private static final int SET_SECCOMP = 22;
  private static final int SET_NO_NEW_PRIVILEGES = 38;
  private static final int MODE_FILTER = 2;

  // Instructions of the kernel's filters, each with its operand in the high half.
  private static final long LOAD_NUMBER_OF_CALL = 0x20;
  private static final long SKIP_ONE_UNLESS_EQUAL = 0x0100_0015;
  private static final long FAIL_WITH_EPERM = 0x0005_0001_0000_0006L;
  private static final long ALLOW = 0x7fff_0000_0000_0006L;

  @SuppressWarnings("restricted") // The JDK has no such call.
  private static final MethodHandle PRCTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("prctl"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private ForbiddenCall() {}

  static void runWithout(int call, Runnable work) throws Exception {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              boolean forbidden = forbid(call);
              work.run();
              return forbidden;
            });
    Thread.ofPlatform().daemon().start(task);
    assumeTrue(task.get(1, TimeUnit.MINUTES), "The kernel takes no filters.");
  }

  private static boolean forbid(long call) {
    long[] steps = {
      LOAD_NUMBER_OF_CALL, (call << Integer.SIZE) | SKIP_ONE_UNLESS_EQUAL, FAIL_WITH_EPERM, ALLOW
    };
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment program =
          arena.allocateFrom(
              JAVA_LONG, steps.length, arena.allocateFrom(JAVA_LONG, steps).address());
      return prctl(SET_NO_NEW_PRIVILEGES, 1, 0)
          && prctl(SET_SECCOMP, MODE_FILTER, program.address());
    }
  }

  private static boolean prctl(int option, long first, long second) {
    try {
      return (int) PRCTL.invokeExact(option, first, second, 0L, 0L) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
