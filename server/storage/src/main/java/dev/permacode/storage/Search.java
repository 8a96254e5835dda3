package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Looks for strings in slabs, a batch at a time. A lookup reads a filter line, then index entries,
 * then a string, and each says where the next is. The whole batch takes each step together, so the
 * loops are tight, and the waits for scattered pages or for the disk overlap. Not thread-safe.
 */
final class Search {
  /** Lookups closer together than this many strings read pages in order, which needs no help. */
  private static final int SCATTERED_GAP = 128;

  private final int shards;
  private final Function<Slab, SlabReader> readers;
  private final Prefetch pages;
  private final long size;
  private final Strings strings;
  private final long[] hashes;
  private final long[] codes;

  /** The lookups that are still going, and what is known of each so far. */
  private final int[] indexes;

  private final long[] ranges;
  private final int[] ordinals;
  private final List<Group> groups = new ArrayList<>();
  private final Glance glance = new Glance();
  private int count;
  private boolean glancing;

  /** The lookups {@code from} to {@code to}, which fall in one index block. */
  private static final class Group {
    final Link link;
    final IndexBlock block;
    final boolean prefetched;
    final int from;
    int to;

    Group(Link link, IndexBlock block, boolean prefetched, int from) {
      this.link = link;
      this.block = block;
      this.prefetched = prefetched;
      this.from = from;
    }
  }

  private interface Stage {
    /** Takes a group one step on, and drops the lookups that miss. */
    void advance(Search search, SlabReader slab, Group group);
  }

  private static final List<Stage> STAGES =
      List.of(
          Search::passFilters,
          Search::matchEntries,
          Search::wantOffsets,
          Search::wantStrings,
          Search::setCodes);

  /** The search will set those of the strings' codes that are at most {@code size}. */
  Search(
      int shards,
      Function<Slab, SlabReader> readers,
      Prefetch pages,
      int batch,
      long size,
      Strings strings,
      long[] hashes,
      long[] codes) {
    this.shards = shards;
    this.readers = readers;
    this.pages = pages;
    this.indexes = new int[batch];
    this.ranges = new long[batch];
    this.ordinals = new int[batch];
    this.size = size;
    this.strings = strings;
    this.hashes = hashes;
    this.codes = codes;
  }

  /** While set, only scattered strings are looked for, and some that are there may be missed. */
  void setGlancing(boolean on) {
    glancing = on;
  }

  /**
   * Looks for the strings {@code chosen[from]} to {@code chosen[to - 1]}, by {@link #finish}.
   * Returns whether it will.
   */
  boolean add(Link link, int[] chosen, int from, int to) {
    boolean scattered = to - from < link.slab().header().count() / SCATTERED_GAP;
    if (glancing && !scattered) {
      return false;
    }
    for (int next = from; next < to; ) {
      SlabReader slab = readers.apply(link.slab());
      List<IndexBlock> index = slab.contents().index();
      long fingerprint = fingerprintOf(chosen[next]);
      int number = slab.seek(fingerprint);
      if (number == index.size() || fingerprint < index.get(number).first()) {
        next++;
        continue;
      }
      Group group = new Group(link, index.get(number), scattered, count);
      next = gather(group, chosen, next, Math.min(to, next + indexes.length - count));
      groups.add(group);
      count = group.to;
      for (int i = group.from; group.prefetched && i < group.to; i++) {
        int filter = group.block.filterOf(fingerprintOf(indexes[i]));
        wantIndex(group, group.block.lineOffset(filter), IndexBlock.LINE_BYTES);
      }
      if (count == indexes.length) {
        finish();
      }
    }
    return true;
  }

  /** Takes the first string and those after it that belong to the block, and returns their end. */
  private int gather(Group group, int[] chosen, int from, int limit) {
    // A block's first fingerprint may have begun in the block before.
    long above = group.block.first();
    long last = group.block.last();
    int end = from + 1;
    for (; end < limit; end++) {
      long fingerprint = fingerprintOf(chosen[end]);
      if (fingerprint <= above || fingerprint > last) {
        break;
      }
    }
    System.arraycopy(chosen, from, indexes, group.from, end - from);
    group.to = group.from + end - from;
    return end;
  }

  /**
   * Follows the adding of one link for every shard. Finishing spares the later links the strings
   * that are found, but a cold disk had better be asked for all links at once.
   */
  void endOfLink() {
    finish();
  }

  void finish() {
    for (Stage stage : STAGES) {
      pages.run();
      for (Group group : groups) {
        if (group.from < group.to) {
          advance(stage, group);
        }
      }
    }
    groups.clear();
    count = 0;
  }

  private void advance(Stage stage, Group group) {
    try {
      stage.advance(this, readers.apply(group.link.slab()), group);
    } catch (IndexOutOfBoundsException e) {
      throw group.link.slab().markChanged();
    }
  }

  private void wantIndex(Group group, long offset, int length) {
    pages.add(group.link.slab(), offset, length);
  }

  private long fingerprintOf(int index) {
    return KeyedHash.placeInRange(hashes[index], shards);
  }

  private void passFilters(SlabReader slab, Group group) {
    IndexBlock block = group.block;
    int kept = group.from;
    for (int i = group.from, to = group.to; i < to; i++) {
      int index = indexes[i];
      long range =
          glancing
              ? glance.passFilter(group.link.slab(), block, fingerprintOf(index))
              : slab.passFilter(block, fingerprintOf(index));
      indexes[kept] = index;
      ranges[kept] = range;
      kept += (int) (-range >>> 63);
    }
    group.to = kept;
    for (int i = group.from; group.prefetched && i < kept; i++) {
      wantIndex(group, block.entryOffset((int) ranges[i]), block.bytesOf(ranges[i]));
    }
  }

  private void matchEntries(SlabReader slab, Group group) {
    int kept = group.from;
    for (int i = group.from, to = group.to; i < to; i++) {
      int index = indexes[i];
      int ordinal =
          glancing
              ? glance.firstMatch(group.link.slab(), group.block, ranges[i], fingerprintOf(index))
              : slab.firstMatch(group.block, ranges[i], fingerprintOf(index));
      if (ordinal != SlabReader.ABSENT) {
        indexes[kept] = index;
        ordinals[kept++] = ordinal;
      }
    }
    group.to = kept;
    for (int i = group.from; group.prefetched && i < kept; i++) {
      slab.wantHeader(ordinals[i], pages);
    }
  }

  private void wantOffsets(SlabReader slab, Group group) {
    for (int i = group.from; group.prefetched && i < group.to; i++) {
      slab.wantOffset(ordinals[i], pages);
    }
  }

  private void wantStrings(SlabReader slab, Group group) {
    for (int i = group.from; group.prefetched && i < group.to; i++) {
      slab.wantString(ordinals[i], pages);
    }
  }

  private void setCodes(SlabReader slab, Group group) {

    for (int i = group.from, to = group.to; i < to; i++) {
      int index = indexes[i];
      // Now and then a string shares its fingerprint with others, which must all be tried.
      int ordinal =
          slab.holds(ordinals[i], strings, index)
              ? ordinals[i]
              : slab.find(strings, index, fingerprintOf(index));
      long code = ordinal == SlabReader.ABSENT ? Codes.NONE : group.link.codeOf(ordinal);
      // Another slab of this batch may have given the code.
      codes[index] = Math.max(codes[index], code <= size ? code : Codes.NONE);
    }
  }
}
