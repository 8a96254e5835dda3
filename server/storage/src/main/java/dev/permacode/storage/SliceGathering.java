package dev.permacode.storage;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.LevelOutline;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.SliceSorter;
import dev.permacode.storage.index.Slicing;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the strings of one slice, from the part of each stretch that the outline's fences give it.
 * Each thread has one of these, and they take the batches in turn.
 */
final class SliceGathering {

  /** So many strings are asked of the disk together. */
  private static final int MOST_IN_A_BATCH = 1 << 18;

  /** So many are on the heap together, which is at most 16 MB. */
  private static final int STRINGS_PER_READ = 256;

  /** The ranks {@code from} to {@code to}, which are in one stretch. */
  private record Piece(int stretch, long from, long to) {}

  private final Cache cache;
  private final Ranks ranks;
  private final LevelOutline outline;
  private final Slicing slicing;
  private final int slice;
  private final SliceSorter sorter;
  private final KeyedHash hash;
  private final StringSearch stored;
  private final Strings strings = new Strings();
  private final long[] hashes = new long[STRINGS_PER_READ];

  SliceGathering(
      PackHoldings holdings, Ranks ranks, OldLevel level, int slice, SliceSorter sorter) {
    this.cache = holdings.cache();
    this.ranks = ranks;
    this.outline = level.outline();
    this.slicing = level.slicing(holdings.spec().shards());
    this.slice = slice;
    this.sorter = sorter;
    this.hash = holdings.spec().hash();
    this.stored = new StringSearch(holdings.spec(), hash, Slab::open, true);
  }

  /** Gives the sorter this thread's share of the strings. */
  void run(int thread, int threads) {
    long inBatch =
        Math.clamp(outline.end().rank() / slicing.slices() / threads, 1, MOST_IN_A_BATCH);
    LevelOutline.Reader reader = outline.new Reader();
    List<Piece> batch = new ArrayList<>();
    long passed = 0;
    for (int stretch = 0; stretch < outline.stretchCount(); stretch++) {
      long from = reader.cellOf(stretch, slicing.startOf(slice)).from();
      long to = reader.cellOf(stretch, slicing.startOf(slice + 1) - 1).to();
      for (long step; from < to; from += step, passed += step) {
        step = Math.min(to - from, inBatch - passed % inBatch);
        if (passed / inBatch % threads == thread) {
          batch.add(new Piece(stretch, from, from + step));
        }
        if ((passed + step) % inBatch == 0) {
          read(batch);
          batch.clear();
        }
      }
    }
    read(batch);
    sorter.endInput();
  }

  private void read(List<Piece> batch) {
    Ranges ranges = new Ranges();
    batch.forEach(piece -> stored.want(ranks, piece.from, piece.to, ranges));
    cache.fetch(ranges, Priority.LOAD);
    for (Piece piece : batch) {
      for (long rank = piece.from; rank < piece.to; rank += STRINGS_PER_READ) {
        strings.clear();
        stored.read(ranks, rank, Math.min(piece.to, rank + STRINGS_PER_READ), strings);
        hash.ofRange(strings, 0, strings.count(), hashes, 0);
        sorter.add(hashes, 0, keepOwn(strings.count()), piece.stretch);
      }
    }
  }

  /** A fence is not a slice's edge, so the first and last strings may be of other slices. */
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
