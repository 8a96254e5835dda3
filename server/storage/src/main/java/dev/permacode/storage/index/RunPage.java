package dev.permacode.storage.index;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;

/**
 * A private, checked copy of one page of a run. Its entries are sorted by fingerprint and
 * Elias-Fano coded: the high bits of a fingerprint choose its <em>bucket</em>.
 *
 * <pre>
 * header    the lowest and highest fingerprint that it speaks for, and the number of its first
 *           entry in the run (u32 each); its entries and buckets (u16 each)
 * buckets   for each, a 0 bit and then a 1 for each entry; then two more 0s
 * lows      the low bits of each fingerprint
 * values    each entry's value
 * checksum  the page's last 4 bytes
 * </pre>
 *
 * A page's highest fingerprint is the next one's lowest, so a page proves a miss by itself.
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

  final byte[] bytes = new byte[BYTES + Long.BYTES];

  long lowest;
  long highest;
  int firstEntry;
  int count;
  int buckets;
  int lowsAt;
  private int valuesAt;
  int lowBits;
  private int valueBits;
  private boolean inPlace;

  void read(Run run, int number) {
    run.read((long) number * BYTES, bytes, 0, BYTES);
    open(run, number);
  }

  /** Checks what has been put in {@link #bytes}. */
  void open(Run run, int number) {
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
    lowsAt = lowsAt(buckets, count);
    lowBits = run.header.lowBits();
    valuesAt = lowsAt + count * lowBits;
    valueBits = run.header.valueBits();
    inPlace = run.isInPlace();
  }

  static void putHeader(
      long[] words, long lowest, long highest, int firstEntry, int count, int buckets) {
    words[0] = lowest | highest << Integer.SIZE;
    words[1] = firstEntry | (long) count << 32 | (long) buckets << 48;
  }

  static int lowsAt(int buckets, int count) {
    return BUCKETS_AT + buckets + count + CLOSING_BITS;
  }

  long bitsAt(int bit) {
    return Bytes.getLong(bytes, bit >>> 3) >>> (bit & 7);
  }

  int valueOf(int entry) {
    return inPlace
        ? firstEntry + entry
        : (int) (bitsAt(valuesAt + entry * valueBits) & ((1L << valueBits) - 1));
  }

  /** Turns each entry's bucket into its pair of fingerprint and value. */
  void completeEntries(long[] entries) {
    long firstBucket = lowest >>> lowBits;
    long lowMask = (1L << lowBits) - 1;
    for (int i = 0, at = lowsAt; i < count; i++, at += lowBits) {
      entries[i] =
          Pairs.of((firstBucket + entries[i]) << lowBits | (bitsAt(at) & lowMask), valueOf(i));
    }
  }

  /** Whether the checksum that follows the first {@code length} bytes is theirs. */
  static boolean isSound(byte[] bytes, int length, long salt, int number) {
    return Bytes.getInt(bytes, length) == checksum(bytes, length, salt, number);
  }

  static void seal(byte[] bytes, int length, long salt, int number) {
    Bytes.setInt(bytes, length, checksum(bytes, length, salt, number));
  }

  /** The salt and the number catch a good page in the wrong place. */
  private static int checksum(byte[] bytes, int length, long salt, int number) {
    return Bytes.checksum(bytes, 0, length) ^ (int) Digests.mix(salt + number);
  }
}
