package dev.permacode.storage.index;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import org.jspecify.annotations.Nullable;

/**
 * A private, checked copy of one page of a run. Its entries are sorted by fingerprint and
 * Elias-Fano coded: the high bits of a fingerprint choose its <em>bucket</em>.
 *
 * <pre>
 * header    the lowest and highest fingerprint that it speaks for, and the number of its first
 *           entry in the run (u32 each); its entries and buckets (u16 each)
 * buckets   for each, a 0 bit and then a 1 for each entry; then two more 0s
 * lows      the low bits of each fingerprint
 * values    each entry's value, or in a slice their {@link ValueGroups}
 * checksum  the page's last 4 bytes
 * </pre>
 *
 * A page's highest fingerprint is the next one's lowest, so a page proves a miss by itself. Large
 * runs that name ranks have {@link TaggedPage}s.
 */
final class RunPage {

  static final int BYTES = 512;
  static final int CHECKSUM_AT = BYTES - Integer.BYTES;
  static final int HEADER_BYTES = 2 * Long.BYTES;
  static final int BUCKETS_AT = Byte.SIZE * HEADER_BYTES;
  static final int CLOSING_BITS = 2;
  static final int ROOM_BITS = Byte.SIZE * CHECKSUM_AT - BUCKETS_AT - CLOSING_BITS;
  static final long MAX_FINGERPRINT = 0xFFFF_FFFFL;

  /** How many of {@link #bitsAt}'s bits always count. */
  static final int SURE_BITS = Long.SIZE - 7;

  /** {@link #decode} may write so many too many. */
  static final int SPARE_ENTRIES = 3;

  final byte[] bytes = new byte[BYTES + Long.BYTES];

  long lowest;
  long highest;
  int firstEntry;
  int count;
  int buckets;
  int lowsAt;
  int valuesAt;
  int lowBits;
  private int valueBits;
  private boolean inPlace;
  private @Nullable ValueGroups groups;
  boolean tagged;

  void read(IndexRun run, int number) {
    run.read((long) number * BYTES, bytes, 0, BYTES);
    open(run, number);
  }

  /** Checks what has been put in {@link #bytes}. */
  void open(IndexRun run, int number) {
    if (!isSound(bytes, CHECKSUM_AT, run.header.salt(), number)) {
      run.readAgain((long) number * BYTES, bytes, BYTES);
      if (!isSound(bytes, CHECKSUM_AT, run.header.salt(), number)) {
        throw run.damaged("has a bad page");
      }
    }
    long bounds = Bytes.getLong(bytes, 0);
    long counts = Bytes.getLong(bytes, Long.BYTES);
    lowest = bounds & MAX_FINGERPRINT;
    highest = bounds >>> Integer.SIZE;
    firstEntry = (int) counts;
    count = (int) (counts >>> 32) & 0xFFFF;
    buckets = (int) (counts >>> 48);
    tagged = run.isTagged();
    lowsAt = lowsAt(tagged, buckets, count);
    lowBits = run.header.lowBits();
    valuesAt = lowsAt + count * storedLowBits(tagged, lowBits);
    valueBits = run.header.valueBits();
    inPlace = run.isInPlace();
    int radix = run.header.valueRadix();
    if (radix != (groups == null ? 0 : groups.radix)) {
      groups = radix == 0 ? null : new ValueGroups(radix);
    }
  }

  static void putHeader(
      long[] words, long lowest, long highest, int firstEntry, int count, int buckets) {
    words[0] = lowest | highest << Integer.SIZE;
    words[1] = firstEntry | (long) count << 32 | (long) buckets << 48;
  }

  static int lowsAt(boolean tagged, int buckets, int count) {
    return tagged
        ? Byte.SIZE * (TaggedPage.tagsAt(buckets) + count)
        : BUCKETS_AT + buckets + count + CLOSING_BITS;
  }

  static int storedLowBits(boolean tagged, int lowBits) {
    return tagged ? lowBits - Byte.SIZE : lowBits;
  }

  long bitsAt(int bit) {
    return Bytes.getLong(bytes, bit >>> 3) >>> (bit & 7);
  }

  int valueOf(int entry) {
    if (groups != null) {
      return groups.valueOf(this, entry);
    }
    return inPlace
        ? firstEntry + entry
        : (int) (bitsAt(valuesAt + entry * valueBits) & ((1L << valueBits) - 1));
  }

  /**
   * Lists its entries as pairs of fingerprint and value. Returns whether its header counts them
   * right.
   */
  boolean decode(long[] entries) {
    boolean counted =
        tagged ? TaggedPage.decodeBuckets(this, entries) : decodeBuckets(entries) == count;
    long lastBucket = count == 0 ? 0 : entries[count - 1] - (lowest >>> lowBits) + 1;
    if (tagged) {
      appendTags(entries);
    }
    append(entries, lowsAt, storedLowBits(tagged, lowBits), storedLowBits(tagged, lowBits));
    if (inPlace) {
      for (int i = 0, first = firstEntry, end = count; i < end; i++) {
        entries[i] = Pairs.of(entries[i], first + i);
      }
    } else if (groups != null) {
      groups.appendTo(entries, this);
    } else {
      append(entries, valuesAt, valueBits, Pairs.SECOND_BITS);
    }
    return counted && lastBucket == buckets;
  }

  private int decodeBuckets(long[] entries) {
    int found = 0;
    for (int at = BUCKETS_AT, end = lowsAt; at < end; at += Long.SIZE) {
      long ones = bitsAt(at) & (-1L >>> Math.max(0, at + Long.SIZE - end));
      found = decodeWord(ones, (lowest >>> lowBits) + at - BUCKETS_AT - 1 - found, entries, found);
    }
    return found;
  }

  private static int decodeWord(long word, long firstBucket, long[] entries, int from) {
    long ones = word;
    long before = firstBucket;
    int to = from + Long.bitCount(ones);
    // Four at a time, which writes up to three too many.
    for (int i = from; ones != 0; i += 4, before -= 4) {
      long second = ones & (ones - 1);
      long third = second & (second - 1);
      long fourth = third & (third - 1);
      entries[i + 3] = before - 3 + Long.numberOfTrailingZeros(fourth);
      entries[i] = before + Long.numberOfTrailingZeros(ones);
      entries[i + 1] = before - 1 + Long.numberOfTrailingZeros(second);
      entries[i + 2] = before - 2 + Long.numberOfTrailingZeros(third);
      ones = fourth & (fourth - 1);
    }
    return to;
  }

  private void appendTags(long[] entries) {
    for (int i = 0, end = count, at = TaggedPage.tagsAt(buckets); i < end; i++) {
      entries[i] = entries[i] << Byte.SIZE | (bytes[at + i] & 0xFF);
    }
  }

  /** Shifts each entry up, and puts its field below. It takes two from a word where they fit. */
  private void append(long[] entries, int start, int width, int shift) {
    long mask = (1L << width) - 1;
    int end = count;
    if (2 * width > SURE_BITS) {
      for (int i = 0; i < end; i++) {
        entries[i] = entries[i] << shift | (bitsAt(start + i * width) & mask);
      }
      return;
    }
    for (int i = 0, at = start; i < end; i += 2, at += 2 * width) {
      long fields = bitsAt(at);
      entries[i] = entries[i] << shift | (fields & mask);
      entries[i + 1] = entries[i + 1] << shift | (fields >>> width & mask);
    }
  }

  /**
   * Whether the checksum that follows the first {@code length} bytes is theirs. Summed with them,
   * it leaves just the sum of its stamp. A whole page takes half the time of one that is 4 bytes
   * short.
   */
  static boolean isSound(byte[] bytes, int length, long salt, int number) {
    return Bytes.checksum(bytes, 0, length + Integer.BYTES) == Bytes.checksum(stamp(salt, number));
  }

  static void seal(byte[] bytes, int length, long salt, int number) {
    Bytes.setInt(bytes, length, Bytes.checksum(bytes, 0, length) ^ stamp(salt, number));
  }

  /** The salt and the number catch a good page in the wrong place. */
  private static int stamp(long salt, int number) {
    return (int) Digests.mix(salt + number);
  }
}
