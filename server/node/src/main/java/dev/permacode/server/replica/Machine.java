package dev.permacode.server.replica;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.WorkQueue;
import dev.permacode.server.lease.Leases;
import dev.permacode.storage.FoldPolicy;
import dev.permacode.storage.MergePolicy;
import dev.permacode.storage.cache.Cache;

/**
 * What every dictionary on a node shares.
 *
 * @param searches the threads that search for offered pieces, whichever load they belong to
 * @param merges a permit for each merge that may run, whichever load it belongs to
 * @param largeMerges a permit for each MiB that merges too large for one worker may take together
 */
record Machine(
    Scheduler scheduler,
    Disk disk,
    Cache cache,
    Membership membership,
    Leases leases,
    SeenVersions seenVersions,
    Throttle throttle,
    long memoryBytes,
    MergePolicy mergePolicy,
    FoldPolicy foldPolicy,
    HeapBudget heap,
    WorkQueue searches,
    Permits merges,
    Permits largeMerges,
    Copying copying,
    LastLoad lastLoad) {

  /** What one thread needs to build or copy a segment. */
  private static final long BYTES_PER_WORKER = 24 << 20;

  /** What one thread needs to look up a piece. */
  private static final long BYTES_PER_LOOKUP = 6 << 20;

  static Machine of(
      Scheduler scheduler,
      Disk disk,
      Membership membership,
      Leases leases,
      SeenVersions seenVersions,
      long memoryBytes,
      long cacheBytes,
      MergePolicy mergePolicy,
      FoldPolicy foldPolicy) {
    // Twice one load's workers, so that a backfill leaves as many for the others.
    int turns = 2 * workers(scheduler, memoryBytes);
    return new Machine(
        scheduler,
        disk,
        new Cache(scheduler, disk, cacheBytes),
        membership,
        leases,
        seenVersions,
        new Throttle(scheduler, membership::isInAShardWithNoMajority),
        memoryBytes,
        mergePolicy,
        foldPolicy,
        new HeapBudget(scheduler, memoryBytes, cacheBytes),
        new WorkQueue(scheduler::executeBulk, 2 * lookupThreads(scheduler, memoryBytes) + 1),
        new Permits(scheduler, turns),
        new Permits(scheduler, Math.clamp((memoryBytes / 4) >> 20, 1, Integer.MAX_VALUE)),
        new Copying(scheduler, memoryBytes / 16, turns),
        new LastLoad());
  }

  Spool newSpool() {
    return new Spool(scheduler, disk, heap.candidates);
  }

  /** A merge waits for a turn and, if it needs more than a worker's memory, for room (R12). */
  void merge(long bytes, Runnable work) {
    Runnable inRoom = () -> heap.merges.run(bytes, work);
    if (bytes <= BYTES_PER_WORKER) {
      merges.run(inRoom);
    } else {
      largeMerges.run(bytes >> 20, () -> merges.run(inRoom));
    }
  }

  /** The threads for one kind of heavy work: one a core, if there is memory for them. */
  int workers() {
    return workers(scheduler, memoryBytes);
  }

  private static int workers(Scheduler scheduler, long memoryBytes) {
    return Math.clamp(memoryBytes / 4 / BYTES_PER_WORKER, 1, scheduler.parallelism());
  }

  /** The threads for lookups, which with little memory spend much of their time on the disk. */
  int lookupThreads() {
    return lookupThreads(scheduler, memoryBytes);
  }

  private static int lookupThreads(Scheduler scheduler, long memoryBytes) {
    return Math.clamp(memoryBytes / 4 / BYTES_PER_LOOKUP, 1, scheduler.parallelism());
  }
}
