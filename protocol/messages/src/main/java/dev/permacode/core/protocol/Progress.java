package dev.permacode.core.protocol;

import java.util.Arrays;

/** A dictionary's head and open attempts at one moment of the catalog. */
public record Progress(long dictionary, Head head, long lastAttempt, long[] openAttempts) {
  /** Whether the attempt has a recorded outcome: aborted, or committed at or before the head. */
  public boolean isClosed(long attempt) {
    return attempt <= lastAttempt && Arrays.stream(openAttempts).noneMatch(id -> id == attempt);
  }
}
