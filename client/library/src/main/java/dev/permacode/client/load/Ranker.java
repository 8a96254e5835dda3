package dev.permacode.client.load;

import static dev.permacode.core.strings.Slots.WORDS;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Deduplicator;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Slots;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;

/**
 * Sorts and deduplicates a few partitions in the cache, with neither a sort nor a hash table. Each
 * slot sets the bit that its hash names, and its rank is the number of set bits before that one. It
 * is then compared with the last slot that has this rank (R3). The few that differ <em>clash</em>,
 * and are merged in afterwards. Reusable; not thread-safe.
 */
final class Ranker {
  /** A hot key may fill a partition, so no more are copied at a time (R12). */
  private static final int MOST_IN_HAND = 1 << 17;

  private static final int MAP_BITS_PER_SLOT = 16;
  private static final int MOST_MAP_WORDS = 1 << 18;

  private final Geometry geometry;
  private final Shapes shapes;
  private final Partitions partitions;
  private final Deduplicator deduplicator = new Deduplicator();
  private final Strings keys = new Strings();

  /** Each word has 32 bits of the map, and above them the count of set bits in earlier words. */
  private long[] map = new long[0];

  private long leastPlace;
  private long bitsPerPlace;

  private long[] inHand = new long[0];
  private int blockInHand;
  private int differing;
  private int countInHand;
  private final int[] toCompare = new int[Strings.STRIDE];

  /** Pairs: the slot that has a rank, and another that wants it. */
  private long[] clashes = new long[2 * WORDS];

  private int[] clashIndexes = new int[1];
  private int clashCount;

  /** The slots that have ranks, and then the distinct ones of the clashes. */
  private long[] kept = new long[0];

  private int keptCount;
  private int[] finalRanks = new int[0];
  private int[] order = new int[0];
  private int[] ranks = new int[0];
  private int[] counting = new int[0];

  Ranker(Geometry geometry, Shapes shapes, Partitions partitions) {
    this.geometry = geometry;
    this.shapes = shapes;
    this.partitions = partitions;
  }

  /** Takes a range of one shard's partitions, and returns how many distinct keys they have. */
  int run(int from, int to) {
    int count = partitions.firstPosition(to) - partitions.firstPosition(from);
    int mapWords = prepare(from, to, count);
    int first = partitions.firstBlock(from);
    int end = partitions.firstBlock(to);
    int step = count <= MOST_IN_HAND ? end - first : MOST_IN_HAND >> geometry.blockBits();
    blockInHand = -1;
    forEachInHand(first, end, step, this::mark);
    keptCount = countBits(mapWords);
    makeRoomToKeep(keptCount);
    forEachInHand(first, end, step, this::rank);
    forEachInHand(
        first, end, step, (start, stop, before) -> confirm(compare(start, stop, before), before));
    return mergeClashes();
  }

  /** For a range of the slots in hand, which come after so many others. */
  private interface Pass {
    void over(int from, int to, int before);
  }

  private void forEachInHand(int firstBlock, int endBlock, int step, Pass pass) {
    for (int block = firstBlock, before = 0; block < endBlock; block += step) {
      if (block != blockInHand) {
        countInHand = partitions.copy(block, Math.min(endBlock, block + step), inHand);
        blockInHand = block;
      }
      for (int from = 0; from < countInHand; from += Strings.STRIDE) {
        pass.over(from, Math.min(countInHand, from + Strings.STRIDE), before);
      }
      before += countInHand;
    }
  }

  private int prepare(int from, int to, int count) {
    int perShard = geometry.partitions() / geometry.shards();
    long first = from % perShard;
    leastPlace = (first << 32) / perShard;
    long places = ((first + to - from) << 32) / perShard + 1 - leastPlace;
    int words = (int) Math.min(MOST_MAP_WORDS, 1 + (long) count * MAP_BITS_PER_SLOT / Integer.SIZE);
    bitsPerPlace = (((long) words * Integer.SIZE) << 32) / places;
    if (ranks.length < count || map.length < words) {
      ranks = new int[count + count / 8];
      map = new long[words + words / 8];
      inHand = new long[WORDS * Math.min(MOST_IN_HAND, ranks.length)];
    }
    Arrays.fill(map, 0, words, 0);
    clashCount = 0;
    return words;
  }

  private void makeRoomToKeep(int count) {
    if (order.length < count) {
      order = new int[count + count / 8];
      finalRanks = new int[order.length];
      kept = Arrays.copyOf(kept, WORDS * order.length);
    }
  }

  private int bitOf(long head) {
    return (int) (((Slots.place(head) - leastPlace) * bitsPerPlace) >>> 32);
  }

  /** Leaves each slot's bit in place of its rank. */
  private void mark(int from, int to, int before) {
    for (int i = from; i < to; i++) {
      int bit = bitOf(inHand[WORDS * i]);
      ranks[before + i] = bit;
      map[bit >>> 5] |= 1L << (bit & 31);
    }
  }

  private int countBits(int words) {
    long[] bits = map;
    long sum = 0;
    for (int i = 0; i < words; i++) {
      long word = bits[i];
      bits[i] = sum << 32 | word;
      sum += Long.bitCount(word);
    }
    return (int) sum;
  }

  private int rankOf(int bit) {
    long word = map[bit >>> 5];
    return (int) (word >>> 32) + Integer.bitCount((int) word << ~bit) - 1;
  }

  private void rank(int from, int to, int before) {
    for (int i = before + from; i < before + to; i++) {
      ranks[i] = rankOf(ranks[i]);
    }
    for (int i = from; i < to; i++) {
      int at = WORDS * ranks[before + i];
      kept[at] = inHand[WORDS * i];
      kept[at + 2] = inHand[WORDS * i + 2];
      kept[at + 1] = inHand[WORDS * i + 1];
    }
  }

  /** Lists the slots that differ from the one that has their rank. */
  private int compare(int from, int to, int before) {
    differing = 0;
    for (int i = from; i < to; i++) {
      int at = WORDS * ranks[before + i];
      if (kept[at] != inHand[WORDS * i]
          || kept[at + 2] != inHand[WORDS * i + 2]
          || kept[at + 1] != inHand[WORDS * i + 1]) {
        toCompare[differing++] = i;
      }
    }
    return differing;
  }

  /** Equal long keys differ in their addresses, so their bytes decide. */
  private void confirm(int differing, int before) {
    int longOnes = 0;
    for (int next = 0; next < differing; next++) {
      int i = toCompare[next];
      int owner = WORDS * ranks[before + i];
      long head = inHand[WORDS * i];
      if (Slots.isLong(head) && head == kept[owner] && inHand[WORDS * i + 1] == kept[owner + 1]) {
        toCompare[longOnes++] = i;
      } else {
        addClash(i, before);
      }
    }
    int endsDiffer = 0;
    for (int next = 0; next < longOnes; next++) {
      int i = toCompare[next];
      endsDiffer |=
          Slots.ends(inHand, i, partitions.longKeys)
              ^ Slots.ends(kept, ranks[before + i], partitions.longKeys);
    }
    for (int next = 0; next < longOnes; next++) {
      int i = toCompare[next];
      if (endsDiffer != 0 || !sameLongKey(i, ranks[before + i])) {
        addClash(i, before);
      }
    }
  }

  private boolean sameLongKey(int slot, int owner) {
    long one = inHand[WORDS * slot + 2];
    long other = kept[WORDS * owner + 2];
    return Bytes.equal(
        partitions.longKeys[Slots.page(one)],
        Slots.start(one),
        partitions.longKeys[Slots.page(other)],
        Slots.start(other),
        Slots.longLength(inHand[WORDS * slot]));
  }

  /** It does no harm if the two turn out to be equal. */
  private void addClash(int slot, int before) {
    if (clashCount == clashIndexes.length) {
      clashIndexes = Arrays.copyOf(clashIndexes, 2 * clashCount);
      clashes = Arrays.copyOf(clashes, 2 * clashes.length);
    }
    System.arraycopy(kept, WORDS * ranks[before + slot], clashes, WORDS * 2 * clashCount, WORDS);
    System.arraycopy(inHand, WORDS * slot, clashes, WORDS * (2 * clashCount + 1), WORDS);
    clashIndexes[clashCount++] = before + slot;
  }

  /** Puts each rank's distinct keys in the place of its owner. */
  private int mergeClashes() {
    int ranked = keptCount;
    int merged = sortClashes();
    keptCount += merged;
    makeRoomToKeep(keptCount);
    int distinct = 0;
    int passed = 0;
    for (int i = 0; i < merged; i++) {
      int clash = WORDS * deduplicator.distinct()[i];
      System.arraycopy(clashes, clash, kept, WORDS * (ranked + i), WORDS);
      int rank = rankOf(bitOf(clashes[clash]));
      distinct = list(ranked + i, ranked + i + 1, list(passed, rank, distinct));
      passed = rank + 1;
    }
    distinct = list(passed, ranked, distinct);
    for (int i = 0; i < clashCount; i++) {
      finalRanks[ranks[clashIndexes[i]]] = finalRanks[ranked + deduplicator.ranks()[2 * i]];
      ranks[clashIndexes[i]] = ranked + deduplicator.ranks()[2 * i + 1];
    }
    return distinct;
  }

  /** Lists a range of the kept slots after so many others, and returns how many there then are. */
  private int list(int from, int to, int listed) {
    int count = Math.max(0, to - from);
    int[] numbers = counting(keptCount);
    System.arraycopy(numbers, from, order, listed, count);
    System.arraycopy(numbers, listed, finalRanks, from, count);
    return listed + count;
  }

  private int sortClashes() {
    int[] places = new int[2 * clashCount];
    for (int i = 0; i < places.length; i++) {
      places[i] = (int) Slots.place(clashes[WORDS * i]);
    }
    keys.clear();
    Slots.addKeys(
        shapes, clashes, counting(places.length), 0, places.length, partitions.longKeys, keys);
    return deduplicator.run(keys, places, this::compareKeys);
  }

  /** Segment order, for the few keys that have the same place. */
  private int compareKeys(int first, int second) {
    if (keys.equal(first, keys, second)) {
      return 0;
    }
    Strings pair = new Strings(2, 0);
    new Keys(shapes, keys).unpack(first, pair);
    new Keys(shapes, keys).unpack(second, pair);
    KeyedHash hash = geometry.hash();
    return KeyedHash.compare(hash.of(pair, 0), pair, 0, hash.of(pair, 1), pair, 1);
  }

  /** At least so many numbers, from 0 on. */
  int[] counting(int count) {
    if (counting.length < count) {
      counting = new int[count + count / 8];
      Arrays.setAll(counting, i -> i);
    }
    return counting;
  }

  /** Writes the ranks of some of the slots, counted from {@code first}. */
  void copyRanks(int from, int count, int first, int[] into, int at) {
    int[] provisional = ranks;
    int[] settled = finalRanks;
    for (int i = 0; i < count; i++) {
      into[at + i] = first + settled[provisional[from + i]];
    }
  }

  int commonShape() {
    return Slots.commonShape(kept, keptCount);
  }

  /** For a range of ranks, as are the next two. */
  byte[] blockOfOneShape(int tag, int from, int to) {
    return Slots.block(shapes, tag, kept, order, from, to);
  }

  int sumOfPlaces(int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += (int) Slots.place(kept[WORDS * order[i]]);
    }
    return sum;
  }

  Keys keys(int count) {
    keys.clear();
    Slots.addKeys(shapes, kept, order, 0, count, partitions.longKeys, keys);
    return new Keys(shapes, keys);
  }
}
