package dev.permacode.storage.index;

/**
 * Rules out most keys by the low bits of their fingerprints alone, which takes a fifth of the time
 * of finding their buckets. Not thread-safe.
 */
final class PageFilter {
  /** With fewer, too many keys pass. */
  static final int LEAST_LOW_BITS = 13;

  private static final int SLOTS = 1 << LEAST_LOW_BITS;

  /** The lows of the current page have its stamp. An old one that is equal only lets a key pass. */
  private byte[] stamps = new byte[0];

  private byte stamp;
  private final Pairs passed = new Pairs();

  /** Those of the keys {@code from} to {@code to} that may be on the page, until the next call. */
  Pairs pass(RunPage page, long[] keys, int from, int to) {
    stamps = stamps.length == 0 ? new byte[SLOTS] : stamps;
    stamp++;

    mark(page, stamps, stamp);
    passed.clear();
    passed.cutTo(test(keys, from, to, passed.extend(to - from)));
    return passed;
  }

  private static void mark(RunPage page, byte[] slots, byte stamp) {
    int width = page.lowBits;
    int end = page.lowsAt + page.count * width;
    boolean threeInAWord = 3 * width <= RunPage.SURE_BITS;
    int shift = threeInAWord ? width : 0;
    for (int at = page.lowsAt; at < end; at += width + 2 * shift) {
      long lows = page.bitsAt(at);
      slots[(int) lows & (slots.length - 1)] = stamp;
      slots[(int) (lows >>> shift) & (slots.length - 1)] = stamp;
      slots[(int) (lows >>> shift >>> shift) & (slots.length - 1)] = stamp;
    }
  }

  private int test(long[] keys, int from, int to, long[] into) {
    byte[] slots = stamps;
    byte current = stamp;

    int count = 0;
    for (int i = from; i < to; i++) {
      long key = keys[i];
      // So few pass that a branch costs less than doing without.
      if (slots[(int) Pairs.first(key) & (slots.length - 1)] == current) {
        into[count++] = key;
      }
    }
    return count;
  }
}
