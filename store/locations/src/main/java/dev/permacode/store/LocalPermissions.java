package dev.permacode.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An {@link Audience} as a local file's mode and group. */
final class LocalPermissions {
  private static final String MODE = "unix:mode";
  private static final String GROUP = "unix:gid";

  /** With it, one user could not finish what another has begun. */
  private static final int STICKY = 01000;

  private static final int SET_GROUP = 02000;
  private static final Path OWN_PROCESS = Path.of("/proc/self");

  /** A folder takes one new file at a time, and in the kernel the others would spin. */
  private static final Object[] TURNS = Stream.generate(Object::new).limit(256).toArray();

  private LocalPermissions() {}

  static Audience of(Path file) throws IOException {
    Map<String, Object> found = Files.readAttributes(file, "unix:mode,gid");
    // Whoever makes a file from this one has read it.
    int mode = ((int) Objects.requireNonNull(found.get("mode")) & 0666) | 0400;
    Audience audience = new Audience(mode, (int) Objects.requireNonNull(found.get("gid")));
    return AccessLists.isOn(file) ? audience.inAnyGroup() : audience;
  }

  /** Makes a file that is at no moment open to others than the audience. */
  static FileChannel create(Path file, Audience audience) throws IOException {
    int safe = audience.inAnyGroup().mode();
    Set<PosixFilePermission> permissions =
        Stream.of(PosixFilePermission.values())
            .filter(permission -> (safe & ~audience.callersUmask() & bitOf(permission)) != 0)
            .collect(Collectors.toSet());
    FileChannel channel;
    synchronized (TURNS[Math.floorMod(Objects.hashCode(file.getParent()), TURNS.length)]) {
      channel =
          FileChannel.open(
              file, Set.of(CREATE_NEW, WRITE), PosixFilePermissions.asFileAttribute(permissions));
    }
    try {
      if (modeIn(audience, file, NOFOLLOW_LINKS) != safe) {
        Files.setAttribute(
            file, MODE, audience.mode() & ~umask() & ~audience.callersUmask(), NOFOLLOW_LINKS);
      }
    } catch (IOException storeHasNoModes) {
      // The narrower mode stands.
    }
    return channel;
  }

  /** The constants are declared in the order of the mode's bits. */
  @SuppressWarnings("EnumOrdinal")
  private static int bitOf(PosixFilePermission permission) {
    return 0400 >> permission.ordinal();
  }

  /** Shuts a folder to those who may not read its files. */
  static void restrict(Path folder, Audience audience) throws IOException {
    int shut = audience.callersUmask();
    if ((audience.mode() & 044) != 044) {
      int readers = modeIn(audience, folder) & 044;
      shut |= 077 & ~(readers | (readers >> 1) | (readers >> 2));
    }
    if (shut != 0 && ((int) Files.getAttribute(folder, MODE) & shut) != 0) {
      Files.setAttribute(folder, MODE, (int) Files.getAttribute(folder, MODE) & ~shut);
    }
  }

  /** Gives a new folder another's mode and group, as far as this user may. */
  static void copy(Path from, Path folder) {
    try {
      Files.setAttribute(folder, MODE, (int) Files.getAttribute(from, MODE) & ~STICKY);
      Files.setAttribute(folder, GROUP, Files.getAttribute(from, GROUP));
    } catch (IOException notThisUsers) {
      // The folder is another user's, or the store has no modes.
    }
  }

  static boolean passesOnItsWriters(Path folder, int umask) throws IOException {
    int mode = (int) Files.getAttribute(folder, MODE);
    if ((mode & 002) != 0) {
      return (umask & 077) == 0;
    }
    if (!Files.getOwner(folder).equals(Files.getOwner(OWN_PROCESS))) {
      return false;
    }
    int group = (int) Files.getAttribute(folder, GROUP);
    boolean keepsGroup =
        group == (int) Files.getAttribute(OWN_PROCESS, GROUP)
            || ((mode & SET_GROUP) != 0 && ownStatus("Groups").contains(String.valueOf(group)));
    return (mode & 020) == 0 || ((umask & 070) == 0 && keepsGroup && !AccessLists.isOn(folder));
  }

  /** Gives the file the audience's group, if that matters and this user may. */
  private static int modeIn(Audience audience, Path file, LinkOption... links) {
    int safe = audience.inAnyGroup().mode();
    try {
      if (audience.mode() != safe) {
        Files.setAttribute(file, GROUP, audience.group(), links);
        return (int) Files.getAttribute(file, GROUP) == audience.group() ? audience.mode() : safe;
      }
    } catch (IOException notAMember) {
      // Its own group gets what everyone does.
    }
    return safe;
  }

  static int umask() throws IOException {
    return Integer.parseInt(ownStatus("Umask").get(0), 8);
  }

  private static List<String> ownStatus(String field) throws IOException {
    String status = Files.readString(OWN_PROCESS.resolve("status"), ISO_8859_1);
    return List.of(status.replaceAll("(?s).*\n" + field + ":\\h*([\\d ]*).*", "$1").split(" "));
  }
}
