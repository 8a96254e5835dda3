package dev.permacode.server.replica;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;

/** The free space that loads and the catalog's log need, and that moving replicas must leave. */
final class Reserve {
  /** A disk is full once it has less free than this, or than this share of what the node stores. */
  static final long LEAST_FREE_BYTES = 1 << 20;

  private static final int STORED_PER_FREE_BYTE = 16;

  /** Longer than the pause between two batches of moves. */
  private static final Duration BETWEEN_MOVES = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private Deadline movesEnded;
  private long whenFull = LEAST_FREE_BYTES;
  private long freeBeforeMoves;

  Reserve(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.movesEnded = new Deadline(scheduler, Duration.ZERO);
  }

  /** Returns what the disk could take without becoming full, which is negative if it is. */
  synchronized long measure(long free, long stored, boolean isReceiving) {
    if (isReceiving) {
      movesEnded = new Deadline(scheduler, BETWEEN_MOVES);
    }
    freeBeforeMoves = movesEnded.passed() ? free : Math.max(free, freeBeforeMoves);
    whenFull = Math.max(LEAST_FREE_BYTES, stored / STORED_PER_FREE_BYTE);
    return free - whenFull;
  }

  /** A disk that was nearly full already gives half of its rest to replicas with no other home. */
  synchronized long bytes() {
    return Math.clamp(freeBeforeMoves / 2, whenFull / 4, whenFull);
  }
}
