package dev.permacode.storage.index;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.storage.cache.Ranges;

/**
 * Probes runs for the fingerprints of <em>keys</em>, which are indexes into a list of hashes. It is
 * fastest when those rise, since each page is then checked once. Not thread-safe.
 */
public final class RunReader {

  /** With a key for every so many pages, nearly each block of the disk is wanted. */
  private static final int DENSE_PAGES = 4;

  private static final int KEYS_AT_ONCE = 128;

  /** Any bit or entry of a page is numbered in so many. */
  private static final int PLACE_BITS = 12;

  private final int shards;
  private final Run.Copy copy;
  private final RunPage page = new RunPage();

  /** The lowest bit of each of the lows that one word can test at once. */
  private long laneEnds;

  private int lowBits;
  private int lanes;

  /** The fingerprints of the keys that are being probed on one page. */
  private final long[] fingerprints = new long[KEYS_AT_ONCE];

  /** For each of those that may match: its place there, its bucket's first entry and bit. */
  private final int[] suspects = new int[KEYS_AT_ONCE + 1];

  public RunReader(int shards, Run.Copy copy) {
    this.shards = shards;
    this.copy = copy;
  }

  /** Adds the pages that {@link #probe} will read. */
  public void want(Run run, long[] hashes, int[] keys, int from, int to, Ranges ranges) {
    long lowest = RunPage.MAX_FINGERPRINT;
    long highest = 0;
    for (int i = from; i < to; i++) {
      long fingerprint = KeyedHash.placeInRange(hashes[keys[i]], shards);
      lowest = Math.min(lowest, fingerprint);
      highest = Math.max(highest, fingerprint);
    }
    Outline outline = run.outline(copy);
    if (((highest - lowest) * run.header.pages()) >> Integer.SIZE
        < (long) DENSE_PAGES * (to - from - 1)) {
      int first = outline.pageOf(lowest);
      run.want(ranges, first, outline.pageOf(highest) + 1 - first);
      return;
    }
    for (int i = from; i < to; i++) {
      run.want(ranges, outline.pageOf(KeyedHash.placeInRange(hashes[keys[i]], shards)), 1);
    }
  }

  /** Adds a pair of value and key for each entry that has the fingerprint of one of the keys. */
  public void probe(Run run, long[] hashes, int[] keys, int from, int to, Pairs matches) {
    Outline outline = run.outline(copy);
    setLanes(run.header.lowBits());
    try {
      for (int next = from; next < to; ) {
        long fingerprint = KeyedHash.placeInRange(hashes[keys[next]], shards);
        int number = outline.pageOf(fingerprint);
        page.read(run, number);
        if (fingerprint > page.highest || (number > 0 && fingerprint <= page.lowest)) {
          throw run.damaged("has changed in memory");
        }
        // Equal fingerprints may run on into the next pages.
        while (fingerprint == page.highest && number + 1 < run.header.pages()) {
          probePage(hashes, keys, next, next + 1, matches);
          page.read(run, ++number);
        }
        next = probePage(hashes, keys, next, to, matches);
      }
    } catch (IndexOutOfBoundsException e) {
      throw run.damaged("has changed in memory");
    }
  }

  private void setLanes(int bits) {
    lowBits = bits;
    lanes = RunPage.SURE_BITS / bits;
    laneEnds = 0;
    for (int lane = 0; lane < lanes; lane++) {
      laneEnds |= 1L << (lane * bits);
    }
  }

  /** Takes the first key, and some after it that can be on no other page. Returns their end. */
  private int probePage(long[] hashes, int[] keys, int from, int to, Pairs matches) {
    int count = gather(hashes, keys, from, Math.min(to, from + KEYS_AT_ONCE));
    int mask = (1 << PLACE_BITS) - 1;
    for (int i = 0, end = sift(count); i < end; i++) {
      int key = suspects[i] >>> (2 * PLACE_BITS);
      int entry = (suspects[i] >>> PLACE_BITS) & mask;
      collect(fingerprints[key], suspects[i] & mask, entry, keys[from + key], matches);
    }
    return from + count;
  }

  private int gather(long[] hashes, int[] keys, int from, int to) {
    fingerprints[0] = KeyedHash.placeInRange(hashes[keys[from]], shards);
    long least = Math.max(fingerprints[0], page.lowest + 1);
    int count = 1;
    for (; count < to - from; count++) {
      long fingerprint = KeyedHash.placeInRange(hashes[keys[from + count]], shards);
      if (fingerprint < least || fingerprint >= page.highest) {
        break;
      }
      fingerprints[count] = fingerprint;
      least = fingerprint;
    }
    return count;
  }

  /** Lists the suspects, with no branch on what it finds: the processor could not predict it. */
  private int sift(int count) {
    byte[] bytes = page.bytes;
    long firstBucket = page.lowest >>> lowBits;
    int word = RunPage.HEADER_BYTES;
    long starts = ~Bytes.getLong(bytes, word);
    int bucketsBefore = 0;
    int found = 0;
    for (int i = 0; i < count; i++) {
      // Those past the last bucket go to the empty one that closes the list.
      int bucket = Math.min((int) ((fingerprints[i] >>> lowBits) - firstBucket), page.buckets);
      while (bucket - bucketsBefore >= Long.bitCount(starts)) {
        bucketsBefore += Long.bitCount(starts);
        word += Long.BYTES;
        starts = ~Bytes.getLong(bytes, word);
      }
      int start =
          word * Byte.SIZE
              + Long.numberOfTrailingZeros(Long.expand(1L << (bucket - bucketsBefore), starts));
      int entry = start - RunPage.BUCKETS_AT - bucket;
      int size = Long.numberOfTrailingZeros(~page.bitsAt(start + 1));
      suspects[found] = (i << PLACE_BITS | entry) << PLACE_BITS | (start + 1);
      found += (int) ((-equalLanes(fingerprints[i], entry, size) | (lanes - size)) >>> 63);
    }
    return found;
  }

  private void collect(long fingerprint, int firstBit, int entry, int key, Pairs matches) {
    for (int done = 0, size = lanes; size == lanes; done += size) {
      size = Math.min(lanes, Long.numberOfTrailingZeros(~page.bitsAt(firstBit + done)));
      for (long equal = equalLanes(fingerprint, entry + done, size);
          equal != 0;
          equal &= equal - 1) {
        int lane = Long.bitCount(laneEnds & (equal ^ (equal - 1))) - 1;
        matches.add(Pairs.of(page.valueOf(entry + done + lane), key));
      }
    }
  }

  /** Compares the lows of a few entries in one word, and sets the top bit of those that match. */
  private long equalLanes(long fingerprint, int entry, int size) {
    long tops = laneEnds << (lowBits - 1);
    long rests = tops - laneEnds;
    long wanted = (fingerprint & ((1L << lowBits) - 1)) * laneEnds;
    long differing = page.bitsAt(page.lowsAt + entry * lowBits) ^ wanted;
    return ~(((differing & rests) + rests) | differing) & tops & ((1L << (size * lowBits)) - 1);
  }
}
