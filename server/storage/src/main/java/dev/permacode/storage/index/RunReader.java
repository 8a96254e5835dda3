package dev.permacode.storage.index;

import dev.permacode.core.Bytes;
import dev.permacode.storage.cache.Ranges;

/**
 * Probes runs for the <em>wanted</em>: sorted pairs of a fingerprint and a key, which names the
 * string that is looked for. Each page is checked once. Not thread-safe.
 */
public final class RunReader {
  /** With a key for every so many pages, nearly each block of the disk is wanted. */
  private static final int DENSE_PAGES = 4;

  /** With a key for every so many entries, a {@link PageFilter} pays for its making. */
  private static final int DENSE_ENTRIES = 6;

  private static final int KEYS_AT_ONCE = 128;

  /** Any bit or entry of a page is numbered in so many. */
  private static final int PLACE_BITS = 12;

  private final IndexRun.Copy copy;
  private final HeldPages held;
  private final RunPage page = new RunPage();

  private final PageFilter filter = new PageFilter();

  /** The lowest bit of each of the lows that one word can test at once. */
  private long laneEnds;

  private int lowBits;
  private int lanes;

  /** For each key that may match: its place among the keys, its bucket's first entry and bit. */
  private final int[] suspects = new int[KEYS_AT_ONCE + 1];

  public RunReader(IndexRun.Copy copy) {
    this(copy, new HeldPages(0));
  }

  public RunReader(IndexRun.Copy copy, HeldPages held) {
    this.held = held;
    this.copy = copy;
  }

  /** Adds what {@link #want} will read. Only a slice has no guide on the heap. */
  public static void wantGuide(IndexRun run, Pairs wanted, int from, int to, Ranges ranges) {
    if (run.isSlice()) {
      SliceGuide guide = new SliceGuide(run);
      for (int i = from; i < to; i++) {
        guide.want(Pairs.first(wanted.get(i)), ranges);
      }
    }
  }

  /** Adds the pages that {@link #probe} will read. */
  public void want(IndexRun run, Pairs wanted, int from, int to, Ranges ranges) {
    long lowest = Pairs.first(wanted.get(from));
    long highest = Pairs.first(wanted.get(to - 1));
    PageGuide guide = run.guide(copy);
    if (!held.hasRoomForAny()
        && ((highest - lowest) * run.header.pages()) >> Integer.SIZE
            < (long) DENSE_PAGES * (to - from - 1)) {
      int first = guide.pageOf(lowest);
      run.want(ranges, first, guide.pageOf(highest) + 1 - first);
      return;
    }
    for (int i = from; i < to; i++) {
      int number = guide.pageOf(Pairs.first(wanted.get(i)));
      if (!held.has(run, number, copy)) {
        run.want(ranges, number, 1);
      }
    }
  }

  /** Adds a pair of value and key for each entry that has one of the fingerprints. */
  public void probe(IndexRun run, Pairs wanted, int from, int to, Pairs matches) {
    PageGuide guide = run.guide(copy);
    setLanes(run.header.lowBits());
    long[] keys = wanted.array();
    try {
      for (int next = from; next < to; ) {
        int number = readPageOf(Pairs.first(keys[next]), run, guide);
        int end = probePage(keys, next, to, matches);
        // Equal fingerprints may run on into the next pages.
        while (Pairs.first(keys[end - 1]) == page.highest && number + 1 < run.header.pages()) {
          next = endThrough(page.highest - 1, keys, next, end);
          held.read(run, ++number, copy, page);
          end = probePage(keys, next, to, matches);
        }
        next = end;
      }
    } catch (IndexOutOfBoundsException e) {
      throw run.damaged("has changed in memory");
    }
  }

  /** Reads the first page that may have the fingerprint, and returns its number. */
  private int readPageOf(long fingerprint, IndexRun run, PageGuide guide) {
    int number = guide.pageOf(fingerprint);
    for (int error = 0; ; error++) {
      held.read(run, number, copy, page);
      if (fingerprint <= page.highest && (number == 0 || fingerprint > page.lowest)) {
        return number;
      } else if (error == guide.mostError()) {
        throw run.damaged("has changed in memory");
      }
      number += fingerprint > page.highest ? 1 : -1;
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

  private static int endThrough(long fingerprint, long[] keys, int from, int to) {
    int end = from;
    while (end + Long.BYTES <= to && Pairs.first(keys[end + Long.BYTES - 1]) <= fingerprint) {
      end += Long.BYTES;
    }
    while (end < to && Pairs.first(keys[end]) <= fingerprint) {
      end++;
    }
    return end;
  }

  /** Takes the keys that the page speaks for, and returns their end. */
  private int probePage(long[] keys, int from, int to, Pairs matches) {
    int end = endThrough(page.highest, keys, from + 1, to);
    if (page.tagged) {
      TaggedPage.match(page, keys, from, end, matches);
    } else if ((end - from - 1) * DENSE_ENTRIES > page.count
        && lowBits >= PageFilter.LEAST_LOW_BITS) {
      Pairs passed = filter.pass(page, keys, from, end);
      match(passed.array(), 0, passed.count(), matches);
    } else {
      match(keys, from, end, matches);
    }
    return end;
  }

  private void match(long[] keys, int from, int to, Pairs matches) {
    int mask = (1 << PLACE_BITS) - 1;
    for (int first = from; first < to; first += KEYS_AT_ONCE) {
      int count = sift(keys, first, Math.min(to, first + KEYS_AT_ONCE));
      for (int i = 0; i < count; i++) {
        long key = keys[first + (suspects[i] >>> (2 * PLACE_BITS))];
        collect(key, suspects[i] & mask, (suspects[i] >>> PLACE_BITS) & mask, matches);
      }
    }
  }

  /** Lists the suspects, with no branch on what it finds: the processor could not predict it. */
  private int sift(long[] keys, int from, int to) {
    byte[] bytes = page.bytes;
    long firstBucket = page.lowest >>> lowBits;
    int word = RunPage.HEADER_BYTES;
    long starts = ~Bytes.getLong(bytes, word);
    int bucketsBefore = 0;
    int found = 0;
    for (int i = from; i < to; i++) {
      long fingerprint = Pairs.first(keys[i]);
      // Those past the last bucket go to the empty one that closes the list.
      int bucket = Math.min((int) ((fingerprint >>> lowBits) - firstBucket), page.buckets);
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
      suspects[found] = ((i - from) << PLACE_BITS | entry) << PLACE_BITS | (start + 1);
      found += (int) ((-equalLanes(fingerprint, entry) | (lanes - size)) >>> 63);
    }
    return found;
  }

  private void collect(long key, int firstBit, int entry, Pairs matches) {
    for (int done = 0, left = Integer.MAX_VALUE; left > lanes; done += lanes) {
      left = Long.numberOfTrailingZeros(~page.bitsAt(firstBit + done));
      long inBucket = (1L << (Math.min(lanes, left) * lowBits)) - 1;
      for (long equal = equalLanes(Pairs.first(key), entry + done) & inBucket;
          equal != 0;
          equal &= equal - 1) {
        int lane = Long.bitCount(laneEnds & (equal ^ (equal - 1))) - 1;
        matches.add(Pairs.of(page.valueOf(entry + done + lane), Pairs.second(key)));
      }
    }
  }

  /** Compares the lows of a few entries in one word, and sets the top bit of those that match. */
  private long equalLanes(long fingerprint, int entry) {
    long tops = laneEnds << (lowBits - 1);
    long rests = tops - laneEnds;
    long wanted = (fingerprint & ((1L << lowBits) - 1)) * laneEnds;
    long differing = page.bitsAt(page.lowsAt + entry * lowBits) ^ wanted;
    return ~(((differing & rests) + rests) | differing) & tops;
  }
}
