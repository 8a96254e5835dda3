package dev.permacode.bench.data;

import java.util.Locale;

/** When an hour's returning ids first appeared. */
public enum Returning {
  /** At any time alike. */
  ANY,
  /** 60% of the distinct ones in the last day, 25% in the last month, and 15% at any time. */
  RECENT,
  /** There are none: their rows repeat the hour's new ids. */
  NONE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
