package dev.permacode.bench.timeline;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A load's phases in order, by the names that the product logs at their ends. */
enum LoadPhase {
  /** The command has reached the worker, which has joined the load. */
  BEGIN(null),
  READ(BEGIN),
  /** The worker has sent its strings, and all have been answered. */
  OFFER(READ),
  /** The node has answered its last piece. */
  SEARCH(READ),
  /** The node has synced the copies that the commit waits for. */
  STAGE(SEARCH),
  /** The leader has heard that enough copies are staged. */
  MAJORITY(STAGE),
  /** The leader has the replicas' answers to its rebase. */
  REBASE(MAJORITY),
  /** The worker has heard of the commit. */
  COMMIT(OFFER),
  CODES(COMMIT),
  WRITE(CODES);

  /** The phase at whose end this one starts on the same machine, or null for the load's start. */
  final @Nullable LoadPhase follows;

  LoadPhase(@Nullable LoadPhase follows) {
    this.follows = follows;
  }

  /** The phase whose rows or keys tell how much work a machine had in this one. */
  LoadPhase measureOfWork() {
    return this == SEARCH || this == STAGE ? SEARCH : READ;
  }

  /** Whether a machine does it, and does not just wait for it. */
  boolean isOwnWork() {
    return switch (this) {
      case BEGIN, MAJORITY, REBASE, COMMIT -> false;
      case READ, OFFER, SEARCH, STAGE, CODES, WRITE -> true;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
