package dev.permacode.core.strings;

import java.util.Arrays;

/**
 * The distinct strings of several blocks of one shard, in segment order. While all have one shape,
 * they stay packed. Reusable; not thread-safe.
 */
public final class BlockUnion {
  /**
   * It lasts until the union is cleared.
   *
   * @param ranks for each string that was added, in turn, its index among the distinct
   */
  public record Distinct(OpenBlock strings, long[] hashes, int[] ranks) {}

  private final int shards;
  private final Deduplicator deduplicator = new Deduplicator();

  private final BlockBuffer added = new BlockBuffer();
  private final BlockBuffer distinct = new BlockBuffer();
  private long[] hashes = new long[0];
  private int[] places = new int[0];

  public BlockUnion(int shards) {
    this.shards = shards;
  }

  public void clear() {
    added.clear();
  }

  /** How many have been added. */
  public int count() {
    return added.count();
  }

  /** Adds a block's strings {@code from} to {@code to}. */
  public void add(OpenBlock block, long[] itsHashes, int from, int to) {
    int first = count();
    added.add(block, from, to);
    if (hashes.length < count()) {
      hashes = Arrays.copyOf(hashes, 2 * count());
      places = Arrays.copyOf(places, hashes.length);
    }
    System.arraycopy(itsHashes, from, hashes, first, to - from);
    for (int i = first; i < count(); i++) {
      places[i] = (int) KeyedHash.placeInRange(hashes[i], shards);
    }
  }

  public Distinct distinct() {
    OpenBlock all = added.asBlock();
    int count =
        deduplicator.run(
            added.items(),
            places,
            (a, b) ->
                hashes[a] == hashes[b]
                    ? all.compare(a, b)
                    : Long.compareUnsigned(hashes[a], hashes[b]));
    int[] chosen = deduplicator.distinct();
    long[] chosenHashes = new long[count];
    for (int i = 0; i < count; i++) {
      chosenHashes[i] = hashes[chosen[i]];
    }
    distinct.choose(added, chosen, count);
    return new Distinct(distinct.asBlock(), chosenHashes, deduplicator.ranks());
  }
}
