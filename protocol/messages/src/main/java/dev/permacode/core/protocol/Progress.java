package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.Arrays;

/**
 * A dictionary's head and open attempts at one moment of the catalog.
 *
 * @param mayLackHistory whether the catalog may have lost some of its history, and so can't be gone
 *     by
 */
public record Progress(
    @Tag(1) long dictionary,
    @Tag(2) Head head,
    @Tag(3) long lastAttempt,
    @Tag(4) long[] openAttempts,
    @Tag(5) boolean mayLackHistory,
    @Tag(600) boolean isRestoring,
    @Tag(Tag.SKIPPABLE) boolean isHeld) {
  public Progress(
      long dictionary, Head head, long lastAttempt, long[] openAttempts, boolean mayLackHistory) {
    this(dictionary, head, lastAttempt, openAttempts, mayLackHistory, false, false);
  }

  public Progress markedAsLackingHistory() {
    return new Progress(dictionary, head, lastAttempt, openAttempts, true, isRestoring, isHeld);
  }

  public boolean takesLoads() {
    return !mayLackHistory && !isRestoring && !isHeld;
  }

  /**
   * Whether the two are the same, with no attempt open. Other dictionaries' attempts don't count.
   */
  public boolean isQuietLike(Progress other) {
    return head.equals(other.head)
        && mayLackHistory == other.mayLackHistory
        && isRestoring == other.isRestoring
        && openAttempts.length + other.openAttempts.length == 0;
  }

  public boolean isClosedThrough(long attempt) {
    return attempt <= lastAttempt && Arrays.stream(openAttempts).allMatch(id -> id > attempt);
  }

  /** Whether the attempt has a recorded outcome: aborted, or committed at or before the head. */
  public boolean isClosed(long attempt) {
    for (long open : openAttempts) {
      if (open == attempt) {
        return false;
      }
    }
    return attempt <= lastAttempt;
  }
}
