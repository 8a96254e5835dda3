package dev.permacode.cli.handoff;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** What the JDK can't do to its own process. */
@SuppressWarnings("restricted")
public final class Libc {
  private Libc() {}

  static void setUmask(int mask) {
    call("umask", FunctionDescriptor.of(JAVA_INT, JAVA_INT), mask);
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

  private static void call(String name, FunctionDescriptor type, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(linker.defaultLookup().findOrThrow(name), type)
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
