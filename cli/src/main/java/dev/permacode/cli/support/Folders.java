package dev.permacode.cli.support;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.permacode.core.PermacodeException;
import dev.permacode.store.LocalFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Small jobs on files and folders. */
public final class Folders {
  private Folders() {}

  public static Path parentOf(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  /** The path with its links resolved. It need not exist yet. */
  public static Path real(Path path) throws IOException {
    return new LocalFile(path).real().path();
  }

  /**
   * Writes a line so that readers see the old file or the new, and never a part, even after a power
   * failure.
   */
  public static void replace(Path file, String line) throws IOException {
    Path draft = file.resolveSibling("." + UUID.randomUUID() + ".tmp");
    try {
      Files.writeString(draft, line + "\n", CREATE_NEW, WRITE);
      sync(draft);
      Files.move(draft, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Flushes a file, or a folder's list of names, to disk. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  public static void delete(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** For a folder in a shared place such as /tmp, where another user may have made it first. */
  public static void makePrivate(Path folder) throws IOException {
    Set<PosixFilePermission> shut = PosixFilePermissions.fromString("rwx------");
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(shut));
    PosixFileAttributes found =
        Files.readAttributes(folder, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!found.owner().equals(Files.getOwner(Path.of("/proc/self")))
        || !found.permissions().equals(shut)) {
      throw PermacodeException.invalid(
          folder
              + " is for this user's workers, but is not a folder that only this user can open. Remove it.");
    }
  }
}
