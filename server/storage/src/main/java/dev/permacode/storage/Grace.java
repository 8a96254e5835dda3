package dev.permacode.storage;

/**
 * How long the bytes of one erasure may stay in a node's files. Times are since 1970.
 *
 * @param version the erasure's
 * @param startMillis when the node begins to rewrite the files
 * @param deadlineMillis when it should have finished, or 0 if that is not known
 */
public record Grace(long version, long startMillis, long deadlineMillis) {
  /** For an erasure that has no time of its own, and is newer than any other. */
  public static final Grace NONE = new Grace(Long.MAX_VALUE, 0, 0);

  /** A later erasure's purge takes this one's bytes along, so it can wait no longer than that. */
  Grace noLaterThan(Grace later) {
    return new Grace(
        version,
        Math.min(startMillis, later.startMillis),
        Math.min(deadlineMillis, later.deadlineMillis));
  }

  public boolean hasStarted(long nowMillis) {
    return startMillis <= nowMillis;
  }

  /** Whether its erasure need no longer be told from earlier ones. */
  public boolean isOver(long nowMillis) {
    return startMillis == 0 || deadlineMillis <= nowMillis;
  }
}
