package dev.permacode.core.strings;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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

  /** The strings; or if there is a table, what its first shape has packed them to. */
  private Strings items = new Strings();

  private Strings spare = new Strings();
  private @Nullable Shapes table;
  private long[] hashes = new long[0];
  private int[] places = new int[0];

  public BlockUnion(int shards) {
    this.shards = shards;
  }

  public void clear() {
    items.clear();
  }

  /** How many have been added. */
  public int count() {
    return items.count();
  }

  /** Adds a block's strings {@code from} to {@code to}. */
  public void add(OpenBlock block, long[] itsHashes, int from, int to) {
    int first = count();
    if (from == to) {
      return;
    }
    addItems(block, from, to);
    if (hashes.length < count()) {
      hashes = Arrays.copyOf(hashes, 2 * count());
      places = Arrays.copyOf(places, hashes.length);
    }
    System.arraycopy(itsHashes, from, hashes, first, to - from);
    for (int i = first; i < count(); i++) {
      places[i] = (int) KeyedHash.placeInRange(hashes[i], shards);
    }
  }

  private void addItems(OpenBlock block, int from, int to) {
    EvenKeys even = block.even();
    if (count() == 0) {
      table = even == null ? null : even.table();
    }
    if (table != null && even != null && table.shapes[0].isSameAs(even.shape())) {
      int at = items.totalBytes();
      items.extendEvenly(to - from, even.shape().packedLength);
      System.arraycopy(
          even.block(), even.startOf(from), items.bytes(), at, items.totalBytes() - at);
      return;
    } else if (table != null) {
      Strings packed = items;
      items = spare;
      spare = packed;
      items.clear();
      blockOf(packed).unpack(items);
      table = null;
    }
    block.unpack(from, to, items);
  }

  private OpenBlock blockOf(Strings list) {
    return table == null
        ? OpenBlock.of(list)
        : OpenBlock.of(new EvenKeys(table, list.bytes(), 0, list.count()));
  }

  public Distinct distinct() {
    OpenBlock all = blockOf(items);
    int count =
        deduplicator.run(
            items,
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
    spare.clear();
    spare.addChosen(items, chosen, 0, count);
    return new Distinct(blockOf(spare), chosenHashes, deduplicator.ranks());
  }
}
