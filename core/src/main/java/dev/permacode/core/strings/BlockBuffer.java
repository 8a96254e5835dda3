package dev.permacode.core.strings;

import org.jspecify.annotations.Nullable;

/** Strings of several blocks, which stay packed while all have one shape. Not thread-safe. */
public final class BlockBuffer {
  /** The strings; or if there is a table, what its first shape has packed them to. */
  private Strings items = new Strings();

  private @Nullable Shapes table;

  public void clear() {
    items.clear();
  }

  public int count() {
    return items.count();
  }

  public long plainBytes() {
    return table == null ? items.totalBytes() : (long) count() * table.shapes[0].length;
  }

  /** Two of these are equal just if their strings are. */
  Strings items() {
    return items;
  }

  /** Adds a block's strings {@code from} to {@code to}. */
  public void add(OpenBlock block, int from, int to) {
    EvenKeys even = block.even();
    if (count() == 0) {
      table = even == null ? null : even.table();
    }
    if (table != null && even != null && table.shapes[0].isSameAs(even.shape())) {
      int at = items.totalBytes();
      items.extendEvenly(to - from, even.shape().packedLength);
      System.arraycopy(
          even.block(), even.startOf(from), items.bytes(), at, items.totalBytes() - at);
    } else if (from < to) {
      unpack();
      block.unpack(from, to, items);
    }
  }

  private void unpack() {
    if (table != null) {
      Strings plain = new Strings();
      asBlock().unpack(plain);
      items = plain;
      table = null;
    }
  }

  /** Replaces its strings with the first so many of those chosen from another's. */
  void choose(BlockBuffer from, int[] chosen, int count) {
    items.clear();
    table = from.table;
    if (table == null) {
      items.addChosen(from.items, chosen, 0, count);
    } else {
      items.extendEvenly(count, table.shapes[0].packedLength);
      new EvenKeys(table, from.items.bytes(), 0, from.count())
          .copyInSteps(chosen, 0, count, items.bytes(), 0);
    }
  }

  /** It lasts until the buffer changes. */
  public OpenBlock asBlock() {
    return table == null
        ? OpenBlock.of(items)
        : OpenBlock.of(new EvenKeys(table, items.bytes(), 0, count()));
  }
}
