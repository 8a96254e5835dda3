package dev.permacode.storage;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.IndexFileWriter;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.LevelOutline;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.SliceSorter;
import dev.permacode.storage.index.Slicing;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds a level's lost slice alone, from the part of each stretch that the outline's fences give
 * it. No digest covers those parts. The slice counts because it has the sum that the outline
 * recorded when all the strings were read (R4). Searches wait for it, so it is not paced.
 */
final class LostSlices {

  private static final System.Logger LOG = System.getLogger(LostSlices.class.getName());

  /** So many strings are asked of the disk together. */
  private static final int STRINGS_PER_FETCH = 1 << 18;

  /** So many are on the heap together, which is at most 16 MB. */
  private static final int STRINGS_PER_READ = 256;

  /** The ranks {@code from} to {@code to}, which are in one stretch. */
  private record Piece(int stretch, long from, long to) {}

  private final Scheduler scheduler;
  private final PackHoldings holdings;
  private final DictionarySpec spec;
  private final Indexes indexes;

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

  /** Builds all that it can, or waits for the thread that is doing so. */
  void rebuild(ShardHolding shard) {
    while (canRebuild(shard) && indexes.isInUse(shard)) {
      shard.index.building(scheduler).run(() -> holdings.reading(() -> rebuildFirst(shard)));
    }
  }

  /** Returns whether there was one to build. */
  private boolean rebuildFirst(ShardHolding shard) {
    Ranks ranks = new Ranks(shard.chain());
    OldLevel level = shard.index.parts().level().orElse(null);
    if (level == null || level.isWhole() || ranks.count() < level.end().rank()) {
      return false;
    }
    int number = level.firstLostSlice();
    Slicing slicing = level.slicing(spec.shards());
    long entries = level.end().rank() / slicing.slices();
    IndexRun slice;
    try (IndexFileWriter scratch = newFile(2 * entries)) {
      SliceSorter sorter =
          new SliceSorter(
              scratch, shard.shard(), slicing, level.end(), indexes.batchFor(entries / 4));
      new Gathering(ranks, slicing, number, sorter).readAll(level.outline());
      sorter.endInput();
      try (IndexFileWriter file = newFile(entries)) {
        slice = sorter.merge(number, List.of(), level.outline().stretchCount(), file, _ -> {});
        if (level.matches(slice)) {
          file.finish(List.of(slice));
        }
      }
    }
    if (level.matches(slice)) {
      indexes.publish(List.of(slice));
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

  private IndexFileWriter newFile(long entries) {
    return indexes.newFile(entries * Indexes.BYTES_PER_ENTRY, Priority.LOAD);
  }

  /** Gives a sorter the strings of one slice. */
  private final class Gathering {
    private final Ranks ranks;
    private final Slicing slicing;
    private final int slice;
    private final SliceSorter sorter;
    private final KeyedHash hash = spec.hash();
    private final StringSearch stored = new StringSearch(spec, hash, Slab::open, true);
    private final Strings strings = new Strings();
    private final long[] hashes = new long[STRINGS_PER_READ];

    Gathering(Ranks ranks, Slicing slicing, int slice, SliceSorter sorter) {
      this.ranks = ranks;
      this.slicing = slicing;
      this.slice = slice;
      this.sorter = sorter;
    }

    void readAll(LevelOutline outline) {
      LevelOutline.Reader reader = outline.new Reader();
      List<Piece> pieces = new ArrayList<>();
      long waiting = 0;
      for (int stretch = 0; stretch < outline.stretchCount(); stretch++) {
        long from = reader.cellOf(stretch, slicing.startOf(slice)).from();
        long to = reader.cellOf(stretch, slicing.startOf(slice + 1) - 1).to();
        for (long step; from < to; from += step) {
          step = Math.min(to - from, STRINGS_PER_FETCH - waiting);
          pieces.add(new Piece(stretch, from, from + step));
          waiting += step;
          if (waiting == STRINGS_PER_FETCH) {
            read(pieces);
            pieces.clear();
            waiting = 0;
          }
        }
      }
      read(pieces);
    }

    private void read(List<Piece> pieces) {
      Ranges ranges = new Ranges();
      pieces.forEach(piece -> stored.want(ranks, piece.from, piece.to, ranges));
      holdings.cache().fetch(ranges, Priority.LOAD);
      for (Piece piece : pieces) {
        for (long rank = piece.from; rank < piece.to; rank += STRINGS_PER_READ) {
          strings.clear();
          stored.read(ranks, rank, Math.min(piece.to, rank + STRINGS_PER_READ), strings);
          hash.ofRange(strings, 0, strings.count(), hashes, 0);
          sorter.add(hashes, 0, keepOwn(strings.count()), piece.stretch);
        }
      }
    }

    private int keepOwn(int count) {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        if (slicing.sliceOf(hashes[i]) == slice) {
          hashes[kept++] = hashes[i];
        }
      }
      return kept;
    }
  }
}
