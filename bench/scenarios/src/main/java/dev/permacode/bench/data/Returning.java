package dev.permacode.bench.data;

import java.util.Locale;

/** Where an hour's returning ids come from. */
public enum Returning {
  /** All of history alike. The larger the dictionary, the more of them are distinct. */
  ANY,
  /**
   * As many, of which 60% first appeared in the last day, 25% in the last month, and 15% at any
   * time.
   */
  RECENT,
  /** The standard hour's 20 million distinct ones, from all of history alike. */
  WORST,
  /** As many, of which 60% were seen in the last day, 25% in the month before, and 15% ever. */
  STEADY,
  /** There are none: their rows repeat the hour's new ids. */
  NONE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
