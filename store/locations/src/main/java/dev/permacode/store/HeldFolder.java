package dev.permacode.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A folder that was reached through no link, and is held open. Its {@link #path} leads there,
 * whatever is renamed or swapped meanwhile. A SecureDirectoryStream can make no folder or hard
 * link, and needs the right to list every folder above.
 */
@SuppressWarnings("restricted")
final class HeldFolder implements AutoCloseable {
  private static final MethodHandle OPEN =
      CLibrary.function(
          "open",
          FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT));
  private static final MethodHandle CLOSE =
      CLibrary.function("close", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
  private static final int O_PATH_AND_CLOEXEC = 012000000;
  private static final int O_DIRECTORY_AND_NOFOLLOW =
      System.getProperty("os.arch").matches("aarch64|ppc64.*") ? 0140000 : 0600000;

  private final int descriptor;
  private final Path real;

  private HeldFolder(int descriptor, Path real) {
    this.descriptor = descriptor;
    this.real = real;
  }

  /** Work on a path in or of a held folder. */
  interface Work<T> {
    T on(Path held) throws IOException;
  }

  /** With an audience, it makes the folders that are missing. */
  static HeldFolder of(Path real, @Nullable Audience toMakeFor) throws IOException {
    Path parent = real.getParent();
    if (parent == null) {
      return open(real, real);
    }
    try (HeldFolder above = of(parent, toMakeFor)) {
      return above.run(held -> enter(held.resolve(real.getFileName()), real, toMakeFor));
    }
  }

  private static HeldFolder enter(Path entry, Path real, @Nullable Audience toMakeFor)
      throws IOException {
    if (toMakeFor == null || Files.isDirectory(entry)) {
      return open(entry, real);
    }
    try (HeldFolder made = open(Files.createDirectories(entry), real)) {
      LocalPermissions.restrict(made.path(), toMakeFor);
    }
    return open(entry, real);
  }

  private static HeldFolder open(Path entry, Path real) throws IOException {
    // Another process may make the folder just after a try.
    for (int tries = 0; tries < 3; tries++) {
      try (Arena arena = Arena.ofConfined()) {
        int descriptor =
            (int)
                CLibrary.call(
                    OPEN,
                    arena.allocateFrom(entry.toString()),
                    O_PATH_AND_CLOEXEC | O_DIRECTORY_AND_NOFOLLOW);
        if (descriptor >= 0) {
          return new HeldFolder(descriptor, real);
        }
      }
      // Java has the words for what went wrong.
      try (var _ = Files.newDirectoryStream(entry)) {}
    }
    throw new FileSystemException(real.toString(), null, "a link has just taken its place");
  }

  private Path path() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  /** Failures name the real path. */
  <T> T run(Work<T> work) throws IOException {
    try {
      return work.on(path());
    } catch (FileSystemException failure) {
      String file = failure.getFile();
      if (file == null || !(file + "/").startsWith(path() + "/")) {
        throw failure;
      }
      String name = real.resolve(path().relativize(Path.of(file))).toString();
      throw switch (failure) {
        case NoSuchFileException _ -> new NoSuchFileException(name);
        case AccessDeniedException _ -> new AccessDeniedException(name);
        case FileAlreadyExistsException _ -> new FileAlreadyExistsException(name);
        case NotDirectoryException _ -> new NotDirectoryException(name);
        case DirectoryNotEmptyException _ -> new DirectoryNotEmptyException(name);
        default -> new FileSystemException(name, null, failure.getReason());
      };
    }
  }

  @Override
  public void close() {
    var _ = CLibrary.call(CLOSE, descriptor);
  }
}
