package dev.permacode.cli.handoff;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What the JDK can't do to its own process. */
@SuppressWarnings("restricted")
public final class Libc {
  private static final Map<String, Long> SCHED_SETATTR =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  private Libc() {}

  static void setUmask(int mask) {
    call("umask", FunctionDescriptor.of(JAVA_INT, JAVA_INT), mask);
  }

  public static int niceness() {
    return (int) call("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT), 0);
  }

  public static int schedulingPolicy() {
    return (int) call("sched_getscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT), 0);
  }

  /**
   * Calls sched_setattr, which few C libraries have. Thread 0 is the caller, and slice 0 the usual.
   */
  public static void schedule(int thread, int policy, int niceness, Duration slice) {
    Long number =
        SCHED_SETATTR.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (number == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(JAVA_LONG, 6);
      attributes.set(JAVA_INT, 0, (int) attributes.byteSize());
      attributes.set(JAVA_INT, 4, policy);
      attributes.set(JAVA_INT, 16, niceness);
      attributes.set(JAVA_LONG, 24, slice.toNanos());
      call(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          number,
          (long) thread,
          attributes,
          0L);
    }
  }

  /** Becomes a new run of the launcher, with this process's id, streams and pending signals. */
  public static void relaunch(List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("env", "PERMACODE_LOCAL=1"));
    command.add(System.getProperty("permacode.launcher"));
    command.addAll(arguments);
    MemorySegment words = Arena.global().allocate(ADDRESS, command.size() + 1L);
    for (int i = 0; i < command.size(); i++) {
      words.setAtIndex(ADDRESS, i, Arena.global().allocateFrom(command.get(i)));
    }
    call("execvp", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS), words.get(ADDRESS, 0), words);
    throw new IOException(command.getFirst() + " can't be run");
  }

  private static Object call(String name, FunctionDescriptor type, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return linker
          .downcallHandle(linker.defaultLookup().findOrThrow(name), type)
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
