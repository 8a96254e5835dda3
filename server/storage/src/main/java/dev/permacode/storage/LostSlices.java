package dev.permacode.storage;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.index.IndexFileWriter;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.SliceSorter;
import dev.permacode.storage.index.Slicing;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Builds a level's lost slice alone, from just its own strings. No digest covers those, so the
 * slice counts only if it has the sum that the outline recorded when all were read (R4). Searches
 * wait for it, so it is not paced.
 */
final class LostSlices {

  private static final System.Logger LOG = System.getLogger(LostSlices.class.getName());

  /** With more, the merge of their batches would take nearly all of the time. */
  private static final int MOST_THREADS = 6;

  /** A slice's entries all go to one pile, which takes this much more heap to sort. */
  private static final int HEAP_OF_ONE_PILE = 4;

  private final Scheduler scheduler;
  private final PackHoldings holdings;
  private final DictionarySpec spec;
  private final Indexes indexes;
  private final AtomicInteger underWay = new AtomicInteger();

  LostSlices(Scheduler scheduler, PackHoldings holdings, Indexes indexes) {
    this.scheduler = scheduler;
    this.holdings = holdings;
    this.spec = holdings.spec();
    this.indexes = indexes;
  }

  /** Whether the shard has lost a slice, and has all the strings to build it from. */
  static boolean canRebuild(ShardHolding shard) {
    IndexParts parts = shard.index.parts();
    return parts.lacksASlice()
        && Link.countThrough(shard.chain().links(), Long.MAX_VALUE) >= parts.endOfLevel().rank();
  }

  /**
   * Like {@link #rebuild}. A search is better off with no level than with one that stays useless.
   */
  void rebuildOrDrop(ShardHolding shard) {
    if (!canRebuild(shard) && shard.index.parts().lacksASlice() && !shard.isBehind()) {
      shard.index.dropFrom(0);
      indexes.noteChange();
    }
    rebuild(shard);
  }

  boolean isUnderWay() {
    return underWay.get() > 0;
  }

  /** Builds all that it can, or waits for the thread that is doing so. */
  void rebuild(ShardHolding shard) {
    while (canRebuild(shard) && indexes.isInUse(shard)) {
      underWay.incrementAndGet();
      try {
        shard.index.building(scheduler).run(() -> holdings.reading(() -> rebuildFirst(shard)));
      } finally {
        underWay.decrementAndGet();
      }
    }
  }

  /** Returns whether there was one to build. */
  private boolean rebuildFirst(ShardHolding shard) {
    Ranks ranks = new Ranks(shard.chain());
    OldLevel level = shard.index.parts().level().orElse(null);
    if (level == null || level.isWhole() || ranks.count() < level.end().rank()) {
      return false;
    }
    long began = scheduler.nanoTime();
    if (build(shard.shard(), ranks, level)) {
      LOG.log(
          Level.INFO,
          "Built a lost slice of the index of shard {0} of ''{1}'' in {2} ms.",
          String.valueOf(shard.shard()),
          spec.name(),
          String.valueOf(scheduler.since(began).toMillis()));
    } else {
      LOG.log(
          Level.WARNING,
          "The index of shard {0} of ''{1}'' is not of its strings. It will be built again.",
          String.valueOf(shard.shard()),
          spec.name());
      shard.index.dropFrom(0);
      indexes.noteChange();
    }
    return true;
  }

  /** Returns whether the strings gave the level's first lost slice. */
  private boolean build(int shard, Ranks ranks, OldLevel level) {
    int number = level.firstLostSlice();
    Slicing slicing = level.slicing(spec.shards());
    long entries = level.end().rank() / slicing.slices();
    int threads = Math.min(MOST_THREADS, scheduler.parallelism());
    int shares = HEAP_OF_ONE_PILE * threads;
    int batch = indexes.batchFor(entries / shares, shares);
    List<IndexFileWriter> files = new ArrayList<>();
    try {
      List<SliceSorter> sorters = new ArrayList<>();
      while (sorters.size() < threads) {
        files.add(newFile(2 * entries));
        sorters.add(new SliceSorter(files.getLast(), shard, slicing, level.end(), batch));
      }
      scheduler.parallel(
          threads,
          threads,
          i -> new SliceGathering(holdings, ranks, level, number, sorters.get(i)).run(i, threads));
      files.add(newFile(entries));
      IndexFileWriter output = files.getLast();
      List<IndexRun> others =
          sorters.stream().skip(1).flatMap(sorter -> sorter.runsOf(number).stream()).toList();
      IndexRun slice =
          sorters.getFirst().merge(number, others, level.outline().stretchCount(), output, _ -> {});
      if (level.matches(slice)) {
        output.finish(List.of(slice));
        indexes.publish(List.of(slice));
      }
      return level.matches(slice);
    } finally {
      closeAll(files);
    }
  }

  /** A failure to delete one doesn't keep the others. */
  private static void closeAll(List<IndexFileWriter> files) {
    if (!files.isEmpty()) {
      try (var _ = files.getFirst()) {
        closeAll(files.subList(1, files.size()));
      }
    }
  }

  private IndexFileWriter newFile(long entries) {
    return indexes.newFile(entries * Indexes.BYTES_PER_ENTRY, Priority.LOAD);
  }
}
