package dev.permacode.store;

import static dev.permacode.store.CLibrary.call;
import static dev.permacode.store.CLibrary.function;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Linux's syncfs, which flushes thousands of small files in the time that a few dozen take singly.
 */
@SuppressWarnings("restricted")
final class FileSystemFlush {
  /** On others, such as FUSE mounts, it may do less than a flush of each file. */
  private static final Set<String> TRUSTED = Set.of("ext4", "xfs", "btrfs");

  /** Before 5.8 it hid write errors. */
  private static final Pattern OLD_KERNEL = Pattern.compile("([0-4]\\.|5\\.[0-7]\\b).*");

  private static final MethodHandle OPEN =
      function("opendir", FunctionDescriptor.of(ADDRESS, ADDRESS));
  private static final MethodHandle DESCRIPTOR =
      function("dirfd", FunctionDescriptor.of(JAVA_INT, ADDRESS));
  private static final MethodHandle SYNC =
      function("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle CLOSE =
      function("closedir", FunctionDescriptor.ofVoid(ADDRESS));

  private final Path folder;
  private final MemorySegment opened;
  private boolean closed;

  private FileSystemFlush(Path folder, MemorySegment opened) {
    this.folder = folder;
    this.opened = opened;
  }

  /** The folder is opened now, since only errors that come after that are reported. */
  static @Nullable FileSystemFlush of(Path folder) {
    if (!isTrusted(folder)) {
      return null;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment opened = (MemorySegment) call(OPEN, arena.allocateFrom(folder.toString()));
      return opened.address() == 0 ? null : new FileSystemFlush(folder, opened);
    }
  }

  private static boolean isTrusted(Path folder) {
    try {
      return !OLD_KERNEL.matcher(System.getProperty("os.version")).matches()
          && TRUSTED.contains(Files.getFileStore(folder).type());
    } catch (IOException mountNotListed) {
      return false;
    }
  }

  synchronized void flush() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    } else if ((int) call(SYNC, call(DESCRIPTOR, opened)) != 0) {
      throw new FileSystemException(folder.toString(), null, "its disk failed a write");
    }
  }

  synchronized void close() {
    if (!closed) {
      closed = true;
      var _ = call(CLOSE, opened);
    }
  }
}
