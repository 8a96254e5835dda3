package dev.permacode.store;

import java.io.IOException;

/**
 * Who may use a file, before the umask has had its say.
 *
 * @param mode POSIX bits for reading and writing
 * @param group the number of the group that the mode's middle bits are meant for
 * @param callersUmask of the command that this process acts for, if it does
 */
public record Audience(int mode, int group, int callersUmask) {
  private static final int ANY_GROUP = -1;
  public static final Audience EVERYONE = new Audience(0666, ANY_GROUP);
  public static final Audience OWNER = new Audience(0600, ANY_GROUP);

  public Audience(int mode, int group) {
    this(mode, group, 0);
  }

  public static int ownUmask() throws IOException {
    return LocalPermissions.umask();
  }

  /** It is the last step, as {@link #and} keeps no umask. */
  public Audience under(int umask) {
    return new Audience(mode, group, umask & 077);
  }

  /** Those who are certainly in both. */
  public Audience and(Audience other) {
    if (group == other.group || group == ANY_GROUP || other.group == ANY_GROUP) {
      return new Audience(mode & other.mode, group == ANY_GROUP ? other.group : group);
    }
    // Keep the group that has more than everyone, if only one has.
    return inAnyGroup().mode == mode ? inAnyGroup().and(other) : and(other.inAnyGroup());
  }

  /** For a file of another group, whose members may have only what everyone has. */
  Audience inAnyGroup() {
    int everyones = (mode >> 3) & mode & 07;
    return new Audience((mode & 0700) | (everyones << 3) | everyones, ANY_GROUP);
  }
}
