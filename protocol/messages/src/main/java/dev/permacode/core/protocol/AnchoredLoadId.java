package dev.permacode.core.protocol;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A random load id that names a version which came shortly before its load. The catalog can find
 * such an id among the next versions, so it keeps nothing of it in memory. A stream commits a
 * hundred million of them a year.
 */
public final class AnchoredLoadId {
  /** An id that commits later than this after its anchor is listed like any other. It is stored. */
  public static final int REACH = 1024;

  private static final Pattern FORM = Pattern.compile("after-([1-9][0-9]{0,17})-[0-9a-f]{32}");

  private AnchoredLoadId() {}

  /** Without an anchor if the writer has seen no version, since the first may be long ago. */
  public static String of(long anchor, long random, long moreRandom) {
    return (anchor == 0 ? "" : "after-" + anchor + "-")
        + "%016x%016x".formatted(random, moreRandom);
  }

  public static OptionalLong anchorOf(String loadId) {
    Matcher form = FORM.matcher(loadId);
    return form.matches() ? OptionalLong.of(Long.parseLong(form.group(1))) : OptionalLong.empty();
  }

  /** Whether a search from the id's anchor finds it in this version. */
  public static boolean leadsTo(String loadId, long version) {
    return anchorOf(loadId).stream().anyMatch(it -> it < version && version <= it + REACH);
  }
}
