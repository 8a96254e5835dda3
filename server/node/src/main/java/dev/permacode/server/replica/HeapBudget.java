package dev.permacode.server.replica;

import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import java.time.Duration;

/**
 * The one budget for what loads take of the heap (R12). Each use has a limit of its own, and those
 * add up to more, so that one use may have much. When the whole is spent, candidates go to disk,
 * and searches and merges run one at a time.
 */
final class HeapBudget {
  /** Even the least heap has this much to spare. */
  private static final long LEAST_PIECE_MEMORY = 16 << 20;

  private static final Duration PATIENCE_WITH_MERGES = Duration.ofSeconds(15);

  /** The cache's tables are on the heap. */
  private static final long CACHE_PER_TABLE_BYTE = 128;

  /** For loads' candidates, past which they go to disk. */
  final Budget candidates;

  /** For loads' {@link Allowance}s. They can neither spill nor wait, so they have first call. */
  final Budget pieces;

  /** For the get-or-assign calls that wait here. A large load must not turn a stream away. */
  final Budget joinedCalls;

  final Work searches = new Work();
  final Work merges = new Work();

  private final Budget whole;
  private final Signal freed;
  private volatile boolean hasTooManySlabs;

  /**
   * Six sixteenths of the heap are left out: one each for requests, answers, copies, version
   * records, the history's steps and its segments.
   */
  HeapBudget(Scheduler scheduler, long heapBytes, long cacheBytes) {
    long tables = Math.min(heapBytes / 16, cacheBytes / CACHE_PER_TABLE_BYTE);
    this.whole = new Budget(heapBytes / 16 * 10 - tables);
    this.candidates = whole.part(heapBytes / 5);
    this.pieces = whole.partWithFirstCall(Math.max(LEAST_PIECE_MEMORY, heapBytes / 2));
    this.joinedCalls = whole.partWithFirstCall(heapBytes / 8);
    this.freed = new Signal(scheduler);
  }

  void noteSlabs(boolean tooMany) {
    boolean relieved = hasTooManySlabs && !tooMany;
    hasTooManySlabs = tooMany;
    if (relieved) {
      freed.raise();
    }
  }

  /** Loads can add slabs faster than merges take them away. A full disk may allow no merge. */
  void awaitRoomForSlabs() {
    if (hasTooManySlabs) {
      freed.await(() -> !hasTooManySlabs, PATIENCE_WITH_MERGES);
    }
  }

  /** A kind of work that waits for room. One of a kind can always run, so none waits for ever. */
  final class Work {
    private int running;

    void run(long bytes, Runnable work) {
      Budget.Lease memory = whole.lease();
      freed.await(() -> tryToStart(memory, bytes), Scheduler.FOREVER);
      try (memory) {
        work.run();
      } finally {
        noteEnd();
        freed.raise();
      }
    }

    private synchronized boolean tryToStart(Budget.Lease memory, long bytes) {
      if (running == 0) {
        memory.overdraw(bytes);
      } else if (!memory.grow(bytes)) {
        return false;
      }
      running++;
      return true;
    }

    private synchronized void noteEnd() {
      running--;
    }
  }
}
