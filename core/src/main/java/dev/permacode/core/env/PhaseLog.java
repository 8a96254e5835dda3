package dev.permacode.core.env;

import java.lang.System.Logger.Level;

/**
 * Logs the end of each phase of a load, at debug level, for {@code bin/bench timeline}. The log
 * supplies the time, so protocol code reads no clock for it. See journal/where-the-time-goes.md.
 */
public final class PhaseLog {
  private static final System.Logger LOG = System.getLogger("dev.permacode.phases");

  private PhaseLog() {}

  public static void ended(String phase) {
    ended(phase, 0);
  }

  /** A phase may end several times. {@code work} is its rows or keys so far in this load. */
  public static void ended(String phase, long work) {
    if (LOG.isLoggable(Level.DEBUG)) {
      LOG.log(Level.DEBUG, phase + " " + work);
    }
  }
}
