package dev.permacode.formats.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** An {@link Audience} as a local file's mode and group. */
final class LocalPermissions {
  private static final int READ = 4;
  private static final int SEARCH = 1;
  private static final int GROUP_SHIFT = 3;
  private static final String GROUP_ID = "unix:gid";

  private LocalPermissions() {}

  /** Those who may read the file, and enter the folders above it that are not above the other. */
  static Audience of(Path realFile, Path realOther) throws IOException {
    Audience audience = allowedTo(READ, realFile);
    for (Path folder = realFile.getParent();
        folder != null && !realOther.startsWith(folder);
        folder = folder.getParent()) {
      audience = audience.and(allowedTo(SEARCH, folder));
    }
    return audience;
  }

  private static Audience allowedTo(int action, Path path) throws IOException {
    int mode = (int) Files.getAttribute(path, "unix:mode");
    if ((mode >> GROUP_SHIFT & action) == 0) {
      return Audience.NOBODY;
    }
    return (mode & action) != 0 ? Audience.EVERYONE : new Audience(groupOf(path));
  }

  private static long groupOf(Path path) throws IOException {
    return Integer.toUnsignedLong((int) Files.getAttribute(path, GROUP_ID));
  }

  /** Makes a file that is at no moment open to others than the audience. The umask holds too. */
  static FileChannel create(Path file, Audience audience) throws IOException {
    if (audience.equals(Audience.EVERYONE)) {
      return FileChannel.open(file, CREATE_NEW, WRITE);
    }
    return audience.equals(Audience.NOBODY)
        ? create(file, "rw-------")
        : createForGroup(file, (int) audience.group());
  }

  private static FileChannel createForGroup(Path file, int group) throws IOException {
    // Java can't ask for the umask, but a file that stays empty shows it.
    create(file, "rw-r-----").close();
    Set<PosixFilePermission> allowed = Files.getPosixFilePermissions(file);
    Files.delete(file);
    FileChannel channel = create(file, Audience.NOBODY);
    try {
      Files.setAttribute(file, GROUP_ID, group);
      Files.setPosixFilePermissions(file, allowed);
    } catch (IOException notAMember) {
      // It stays its owner's alone.
    }
    return channel;
  }

  private static FileChannel create(Path file, String mode) throws IOException {
    return FileChannel.open(
        file,
        Set.of(CREATE_NEW, WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
  }
}
