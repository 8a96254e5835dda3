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
  private static final int OTHERS = 7;
  private static final String MODE = "unix:mode";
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
    int mode = (int) Files.getAttribute(path, MODE);
    if ((mode >> GROUP_SHIFT & action) == 0) {
      return Audience.NOBODY;
    }
    if ((mode & action) != 0) {
      return Audience.EVERYONE;
    }
    return AccessLists.isOn(path) ? Audience.NOBODY : new Audience(groupOf(path));
  }

  private static long groupOf(Path path) throws IOException {
    return Integer.toUnsignedLong((int) Files.getAttribute(path, GROUP_ID));
  }

  /** The names in a folder can say as much as its files do, as those of groups' bitmaps do. */
  static void createFolder(Path folder, Audience audience) throws IOException {
    Files.createDirectories(folder);
    if (!audience.equals(Audience.EVERYONE)) {
      int mode = (int) Files.getAttribute(folder, MODE) & ~OTHERS;
      boolean shared = !audience.equals(Audience.NOBODY) && giveTo(audience, folder);
      Files.setAttribute(folder, MODE, shared ? mode : mode & ~(OTHERS << GROUP_SHIFT));
    }
  }

  /** Fails for a group that this user is not in. */
  private static boolean giveTo(Audience group, Path path) {
    try {
      Files.setAttribute(path, GROUP_ID, (int) group.group());
      return true;
    } catch (IOException notAMember) {
      return false;
    }
  }

  /** Makes a file that is at no moment open to others than the audience. The umask holds too. */
  static FileChannel create(Path file, Audience audience) throws IOException {
    if (audience.equals(Audience.EVERYONE)) {
      return FileChannel.open(file, CREATE_NEW, WRITE);
    }
    return audience.equals(Audience.NOBODY)
        ? create(file, "rw-------")
        : createForGroup(file, audience);
  }

  private static FileChannel createForGroup(Path file, Audience group) throws IOException {
    // Java can't ask for the umask, but a file that stays empty shows it.
    create(file, "rw-r-----").close();
    Set<PosixFilePermission> allowed = Files.getPosixFilePermissions(file);
    Files.delete(file);
    FileChannel channel = create(file, Audience.NOBODY);
    if (giveTo(group, file)) {
      Files.setPosixFilePermissions(file, allowed);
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
