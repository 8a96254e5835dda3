package dev.permacode.storage.index;

import dev.permacode.core.Bytes;
import dev.permacode.records.StoredRun.Target;
import java.util.Arrays;

/**
 * The other form of a {@link RunPage}'s entries. It takes two or three more bits for each, and a
 * third of the time for a probe. An entry's <em>tag</em> is the top byte of its low bits.
 *
 * <pre>
 * buckets   the number of each one's first entry, and then the count of entries (u8 each)
 * tags      each entry's tag
 * lows      the rest of each one's low bits
 * </pre>
 */
final class TaggedPage {
  static final int MOST_ENTRIES = 0xFF;

  /**
   * A load has so many keys for each entry of a smaller run that a {@link PageFilter} is quicker.
   */
  static final int LEAST_RUN = 740_000;

  /** The pages of larger ones would have more than the most entries. */
  private static final int LARGEST_RUN = 1 << 22;

  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long TOPS = ONES << (Byte.SIZE - 1);

  private TaggedPage() {}

  static boolean isFor(Target target, int count) {
    return target != Target.STRETCH && count >= LEAST_RUN && count <= LARGEST_RUN;
  }

  /** A bucket then has two to four entries on average, and seldom more than a word of tags. */
  static int lowBitsFor(int count) {
    return Integer.numberOfLeadingZeros(count - 1) + 2;
  }

  /** Adds a pair of value and key for each entry that has the fingerprint of one of the keys. */
  static void match(RunPage page, long[] keys, int from, int to, Pairs matches) {
    long endOfBuckets = ((page.lowest >>> page.lowBits) + page.buckets) << page.lowBits;
    int end = to;
    while (end > from && Pairs.first(keys[end - 1]) >= endOfBuckets) {
      end--;
    }
    for (int first = from; first < end; first += Long.SIZE) {
      for (long suspects = sift(page, keys, first, Math.min(end, first + Long.SIZE));
          suspects != 0;
          suspects &= suspects - 1) {
        collect(page, keys[first + Long.numberOfTrailingZeros(suspects)], matches);
      }
    }
  }

  /** A bit for each key that may match. It has no branch: the processor could not predict it. */
  private static long sift(RunPage page, long[] keys, int from, int to) {
    byte[] bytes = page.bytes;
    int tagsAt = tagsAt(page.buckets);
    int shift = Pairs.SECOND_BITS + page.lowBits - Byte.SIZE;
    int start = (int) ((page.lowest >>> page.lowBits) - RunPage.HEADER_BYTES) << Byte.SIZE;
    long suspects = 0;
    for (int i = to - 1; i >= from; i--) {
      int high = (int) (keys[i] >>> shift) - start;
      int bounds = (int) Bytes.getLong(bytes, high >>> Byte.SIZE);
      suspects =
          2 * suspects
              + ((firstWithTag(bytes, tagsAt, bounds & 0xFF, high) - (bounds >>> Byte.SIZE & 0xFF))
                  >>> 31);
    }
    return suspects;
  }

  /** The first entry from one on that has the low byte as its tag, or else the ninth. */
  private static int firstWithTag(byte[] bytes, int tagsAt, int from, int tag) {
    long differing = Bytes.getLong(bytes, tagsAt + from) ^ ((tag & 0xFF) * ONES);
    return from + (Long.numberOfTrailingZeros((differing - ONES) & ~differing & TOPS) >>> 3);
  }

  private static void collect(RunPage page, long key, Pairs matches) {
    long fingerprint = Pairs.first(key);
    int bucket = (int) ((fingerprint >>> page.lowBits) - (page.lowest >>> page.lowBits));
    int end = page.bytes[RunPage.HEADER_BYTES + bucket + 1] & 0xFF;
    int tagsAt = tagsAt(page.buckets);
    int restBits = page.lowBits - Byte.SIZE;
    int tag = (int) (fingerprint >>> restBits) & 0xFF;
    int entry =
        firstWithTag(page.bytes, tagsAt, page.bytes[RunPage.HEADER_BYTES + bucket] & 0xFF, tag);
    do {
      long rest =
          (page.bitsAt(page.lowsAt + entry * restBits) ^ fingerprint) & ((1L << restBits) - 1);
      if ((rest | ((page.bytes[tagsAt + entry] & 0xFF) ^ tag)) == 0) {
        matches.add(Pairs.of(page.valueOf(entry), Pairs.second(key)));
      }
      entry++;
      // One branch for both, which is nearly always the same.
    } while (((entry - end) & ((page.bytes[tagsAt + entry] & 0xFF) - tag - 1)) < 0);
  }

  static int tagsAt(int buckets) {
    return RunPage.HEADER_BYTES + buckets + 1;
  }

  /** Lists each entry's bucket. Returns whether the buckets are in order, and hold all entries. */
  static boolean decodeBuckets(RunPage page, long[] entries) {
    byte[] bytes = page.bytes;
    int count = page.count;
    Arrays.fill(entries, 0, count, 0);
    int falls = 0;
    int previous = 0;
    for (int bucket = 0, buckets = page.buckets; bucket <= buckets; bucket++) {
      int start = bytes[RunPage.HEADER_BYTES + bucket] & 0xFF;
      entries[start] = bucket;
      falls |= start - previous;
      previous = start;
    }
    long first = page.lowest >>> page.lowBits;
    for (int i = 0, bucket = 0; i < count; i++) {
      bucket = Math.max(bucket, (int) entries[i]);
      entries[i] = first + bucket;
    }
    return falls >= 0 && previous == count && bytes[RunPage.HEADER_BYTES] == 0;
  }

  /** Writes the buckets of sorted entries, the first of which is {@code firstBucket}. */
  static void putBuckets(
      long[] entries, int count, int lowBits, long firstBucket, int buckets, byte[] page) {
    int shift = Pairs.SECOND_BITS + lowBits - Byte.SIZE;
    int ends = RunPage.HEADER_BYTES + 1 - (int) firstBucket;
    int tagsAt = tagsAt(buckets);
    for (int i = 0; i < count; i++) {
      long high = entries[i] >>> shift;
      page[ends + (int) (high >>> Byte.SIZE)] = (byte) (i + 1);
      page[tagsAt + i] = (byte) high;
    }
    // An empty one ends where the one before it does.
    for (int at = RunPage.HEADER_BYTES, end = 0; at < tagsAt; at++) {
      end = Math.max(end, page[at] & 0xFF);
      page[at] = (byte) end;
    }
  }
}
