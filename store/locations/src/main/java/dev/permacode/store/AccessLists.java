package dev.permacode.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** POSIX access control lists, which the JDK can't see on Linux. */
@SuppressWarnings("restricted")
final class AccessLists {
  private static final MethodHandle GETXATTR =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getxattr"),
              FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG));

  private AccessLists() {}

  /** If it has one, its mode's group bits are a mask, and say nothing of its group. */
  static boolean isOn(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment file = arena.allocateFrom(path.toString());
      MemorySegment attribute = arena.allocateFrom("system.posix_acl_access");
      return (long) GETXATTR.invokeExact(file, attribute, MemorySegment.NULL, 0L) > 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
