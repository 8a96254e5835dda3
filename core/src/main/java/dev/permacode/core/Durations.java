package dev.permacode.core;

/** Lengths of time as people read them. */
public final class Durations {
  private Durations() {}

  /** Such as "45 s", "12 min" or "30 h". */
  public static String rough(long seconds) {
    if (seconds < 120) {
      return seconds + " s";
    }
    return seconds < 7200 ? seconds / 60 + " min" : seconds / 3600 + " h";
  }
}
