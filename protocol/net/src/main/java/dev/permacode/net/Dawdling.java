package dev.permacode.net;

/** Counts the seconds in a row in which bytes should have moved, and hardly any did. */
final class Dawdling {
  private static final int LEAST_BYTES_A_SECOND = 8 << 10;

  private long lastTotal;
  private int seconds;

  /** Call it once a second, with all the bytes that have moved so far. */
  int tick(boolean due, long total) {
    seconds = due && total - lastTotal < LEAST_BYTES_A_SECOND ? seconds + 1 : 0;
    lastTotal = total;
    return seconds;
  }

  void reset() {
    seconds = 0;
  }
}
