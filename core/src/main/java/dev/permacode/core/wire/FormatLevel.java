package dev.permacode.core.wire;

import dev.permacode.core.PermacodeException;

/**
 * Which records and requests a cluster may use. A release that adds some raises {@link #newest},
 * and holds them back until the cluster's own level has been raised as far.
 */
public final class FormatLevel {
  /** The level of every part that names none. Formats 1 to 3 are only ever read. */
  public static final int OLDEST = 4;

  /**
   * The level of the last release that took a full stop. No earlier release can talk to this one,
   * so nothing up to this level is held back, and a leader first raises its cluster this far.
   */
  public static final int LAST_FULL_STOP = 6;

  private FormatLevel() {}

  /** The highest that this release knows. */
  public static int newest() {
    return 7;
  }

  /** Refuses something that a later release made, under the name given. */
  public static void requireKnown(String name, int level) {
    if (level > newest()) {
      throw PermacodeException.tooNew(name, level, newest());
    }
  }

  /** Refuses a value that a cluster at this level may not use yet. */
  public static <T> void requireAllowed(Class<T> type, T value, int level) {
    int needed = level < newest() ? Codec.levelOf(type, value) : OLDEST;
    if (needed > Math.max(level, LAST_FULL_STOP)) {
      throw PermacodeException.invalid(
          "This needs format level %d, and the cluster is at level %d. Once every node runs the new release, run 'permacode upgrade'."
              .formatted(needed, level));
    }
  }
}
