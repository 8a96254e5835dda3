package dev.permacode.storage.index;

/**
 * How a slice's page packs its values: a few at a time, as the digits of one number. A year's 8,760
 * stretches then take 13.25 bits each, and not 14. A page's last group has only the bits that its
 * digits need.
 */
final class ValueGroups {
  private static final int MOST_DIGITS = 4;

  final int radix;
  final int digits;
  final int bits;

  /** 2^63 over the radix, rounded up. Older processors take 40 times as long to divide. */
  private final long reciprocal;

  /** For values under the radix, which is at least 2. */
  ValueGroups(int radix) {
    int bestDigits = 1;
    int bestBits = bitsBelow(radix);
    long limit = radix;
    for (int count = 2;
        count <= MOST_DIGITS && limit <= (1L << RunPage.SURE_BITS) / radix;
        count++) {
      limit *= radix;
      if (bitsBelow(limit) * bestDigits < bestBits * count) {
        bestDigits = count;
        bestBits = bitsBelow(limit);
      }
    }
    this.radix = radix;
    this.digits = bestDigits;
    this.bits = bestBits;
    this.reciprocal = Long.MAX_VALUE / radix + 1;
  }

  private static int bitsBelow(long limit) {
    return Long.SIZE - Long.numberOfLeadingZeros(limit - 1);
  }

  int bitsFor(int values) {
    return Math.ceilDiv(values * bits, digits);
  }

  /** The group that starts with one of so many entries. Its first value is its lowest digit. */
  long pack(long[] entries, int first, int count) {
    long group = 0;
    for (int i = Math.min(count, first + digits) - 1; i >= first; i--) {
      group = group * radix + Pairs.second(entries[i]);
    }
    return group;
  }

  int valueOf(RunPage page, int entry) {
    long group = read(page, entry / digits * bits, bitsFor(page.count));
    for (int skipped = entry % digits; skipped > 0; skipped--) {
      group = withoutLowest(group);
    }
    return (int) (group - withoutLowest(group) * radix);
  }

  /** Makes each of the page's fingerprints a pair with its value. */
  void appendTo(long[] entries, RunPage page) {
    int end = bitsFor(page.count);
    for (int i = 0, at = 0; i < page.count; at += bits) {
      long group = read(page, at, end);
      for (int last = Math.min(page.count, i + digits); i < last; i++) {
        long rest = withoutLowest(group);
        entries[i] = Pairs.of(entries[i], (int) (group - rest * radix));
        group = rest;
      }
    }
  }

  private long read(RunPage page, int at, int end) {
    return page.bitsAt(page.valuesAt + at) & ((1L << Math.min(bits, end - at)) - 1);
  }

  /** The product is the quotient, or one more. */
  private long withoutLowest(long group) {
    long quotient = Math.multiplyHigh(2 * group, reciprocal);
    return quotient + ((group - quotient * radix) >> 63);
  }
}
