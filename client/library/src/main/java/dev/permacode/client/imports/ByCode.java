package dev.permacode.client.imports;

import dev.permacode.core.strings.Label;
import dev.permacode.core.strings.UniformSort;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** An import's second sort. It lists the new codes, which shows gaps, and codes with two values. */
final class ByCode {
  /** A pile has under 2^23 rows, and a 256th of the 2^47 codes at most. */
  private static final int INDEX_BITS = 23;

  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

  private final Workspace workspace;
  private final long sizeBefore;
  private final long size;
  private final Faults faults;
  private final boolean allowGaps;
  private final Piles piles;
  private final LongAdder digest = new LongAdder();

  ByCode(Workspace workspace, long sizeBefore, long size, Faults faults, boolean allowGaps) {
    this.workspace = workspace;
    this.sizeBefore = sizeBefore;
    this.size = size;
    this.faults = faults;
    this.allowGaps = allowGaps;
    this.piles = new Piles(workspace, sizeBefore, size);
  }

  /** Takes the codes of one pile of values in order. Their ranks are not known until all are in. */
  final class Feed {
    private final Rows hand = new Rows(0, 0);
    private long place;

    Feed(int pile) {
      place = (pile + 1L) << INDEX_BITS;
    }

    void add(long code) {
      hand.add(code, place++);
      piles.dealIfFull(hand);
    }

    void end() {
      piles.deal(hand);
    }
  }

  private static long rankOf(long place, Blocks blocks) {
    return blocks.firstRankOfPile((int) (place >>> INDEX_BITS) - 1) + (place & INDEX_MASK);
  }

  /** The sum of the listing's digest terms. */
  long digest() {
    return digest.sum();
  }

  Listing sort(Blocks blocks) {
    List<Piles.Pile> all = piles.inOrder();
    Listing listing = new Listing(workspace.newSpool());
    long[] starts = new long[all.size() + 1];
    for (int i = 0; i < all.size(); i++) {
      starts[i + 1] = starts[i] + all.get(i).count;
    }
    workspace.parallel(
        all.size(),
        i ->
            sort(
                all.get(i),
                i == 0 ? sizeBefore : all.get(i - 1).mostKey,
                starts[i],
                blocks,
                listing));
    long last = all.isEmpty() ? sizeBefore : all.get(all.size() - 1).mostKey;
    if (last < size && all.isEmpty()) {
      faults.add(Faults.Kind.ONLY_GAPS, size, () -> "up to " + size);
    } else if (last < size && !allowGaps) {
      noteGap(last + 1, size);
    }
    return listing;
  }

  private void sort(
      Piles.Pile pile, long codeBefore, long firstRank, Blocks blocks, Listing listing) {
    // One that doesn't fit has a single code, so its first rows are enough to refuse it.
    Rows rows = new Rows(pile.weight() <= workspace.pileWeight ? (int) pile.count : 0, 0);
    for (int page = 0;
        page < pile.pages() && (rows.count < 2 || rows.weight() <= workspace.pileWeight);
        page++) {
      pile.read(page, rows);
    }
    pile.free();
    for (int row = 0; row < rows.count; row++) {
      rows.keys[row] = ((rows.keys[row] - pile.leastKey) << INDEX_BITS) | row;
    }
    long[] sorted = new UniformSort().sort(rows.keys, rows.count);
    long[] targets = new long[rows.count];
    for (int i = 0; i < rows.count; i++) {
      targets[i] = sizeBefore + 1 + rankOf(rows.numbers[(int) sorted[i] & INDEX_MASK], blocks);
      sorted[i] = (sorted[i] >>> INDEX_BITS) + pile.leastKey;
    }
    long terms = 0;
    for (int i = 0; i < rows.count; i++) {
      long previous = i == 0 ? codeBefore : sorted[i - 1];
      if (sorted[i] == previous && (i < 2 || sorted[i - 2] != previous)) {
        noteRepeat(previous, targets[i - 1], targets[i], blocks);
      } else if (sorted[i] > previous + 1 && !allowGaps) {
        noteGap(previous + 1, sorted[i] - 1);
      }
      terms += Label.termOfListing(sorted[i] - (sizeBefore + 1 + firstRank + i), targets[i]);
    }
    digest.add(terms);
    listing.add(firstRank, sorted, targets);
  }

  private void noteRepeat(long code, long position, long other, Blocks blocks) {
    faults.add(
        Faults.Kind.TWO_VALUES,
        code,
        () ->
            "%d is for %s and %s"
                .formatted(
                    code,
                    blocks.show(position - sizeBefore - 1),
                    blocks.show(other - sizeBefore - 1)));
  }

  private void noteGap(long first, long last) {
    faults.add(
        Faults.Kind.GAP,
        first,
        () -> "no value has " + first + (first == last ? "" : " to " + last));
  }
}
