package dev.permacode.client.load;

import static dev.permacode.core.strings.Slots.WORDS;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.KeyPacker;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Slots;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One core's share of a wave, which one stream at a time adds to. It puts each row's key in a slot,
 * and keeps the slot's number for the row. Slots are handed out in blocks, each for one partition,
 * so rows are grouped by hash in one pass while memory is filled from front to back.
 */
final class Lane {
  /** The slot of a null. Its block belongs to no partition. */
  static final int NO_SLOT = 0;

  private static final int MOST_RECENT = 1 << 13;

  final LaneRows rows;

  private final Geometry geometry;
  private final KeyPacker packer;
  private final int number;
  private final int mostLanes;

  /** A slot's number is its page, and then so many bits for its place there. */
  private final int slotBits;

  private long[][] pages = new long[1][];
  private int pageCount;
  private final List<byte[]> longKeys = new ArrayList<>();
  private byte[] longPage = new byte[0];
  private int longEnd;
  private long longKeyBytes;

  private int[] partitionOfBlock = new int[0];
  private int nextBlock;
  private int blocksLeftInPage;
  private final int[] blockCounts;
  private final int[] nextSlots;
  private long bytes;

  /** Slots by hash, each with some more of its hash. A hot key is nearly always found here. */
  private final long[] recent;

  // The rows in hand.
  private final Strings keys = new Strings();
  private final long[] hashes;
  private final long[] words;
  private final int[] slotOfRow;
  private final int[] repeats;
  private final int[] fresh;
  private int freshCount;

  Lane(Geometry geometry, Shapes shapes, int number, int mostLanes) {
    this.geometry = geometry;
    this.rows = new LaneRows(geometry);
    this.packer = new KeyPacker(shapes, geometry.stepRows());
    this.number = number;
    this.mostLanes = mostLanes;
    this.slotBits = geometry.pageBits() - 1;
    this.blockCounts = new int[geometry.partitions()];
    this.nextSlots = new int[geometry.partitions()];
    this.recent = new long[Math.min(MOST_RECENT, geometry.pageLength())];
    this.hashes = new long[geometry.stepRows()];
    this.words = Slots.roomFor(geometry.stepRows());
    this.repeats = new int[geometry.stepRows()];
    this.fresh = new int[geometry.stepRows()];
    this.slotOfRow = new int[geometry.stepRows()];
    addPage();
    nextBlock++;
    blocksLeftInPage--;
  }

  /** The memory that its rows take, and will take while they are cut. */
  long bytes() {
    return bytes + (long) Integer.BYTES * rows.count();
  }

  long longKeyBytes() {
    return longKeyBytes;
  }

  /** Adds some of the batch's rows from {@code from} on, and returns where it stopped. */
  int add(Strings batch, int from) {
    int to = Math.min(batch.count(), from + hashes.length);
    while (to - from > 1 && batch.start(to) - batch.start(from) > geometry.stepBytes()) {
      to = from + (to - from) / 2;
    }
    geometry.hash().ofRange(batch, from, to, hashes, 0);
    boolean hasLongKeys = packer.packSlots(batch, from, to, hashes, geometry.shards(), keys, words);
    int guessed = 0;
    freshCount = 0;
    for (int row = from, end; row < to; row = end + 1) {
      end = Math.min(to, batch.nextNull(row));
      guessed = guessRepeats(row - from, end - from, guessed);
      if (end < to) {
        slotOfRow[end - from] = NO_SLOT;
      }
    }
    confirmRepeats(guessed);
    assignSlots();
    if (hasLongKeys) {
      keepLongKeys();
    }
    fillSlots();
    rows.add(slotOfRow, to - from);
    return to;
  }

  // Each step is a tight loop of its own, with no branch by chance, so that its misses overlap.

  /**
   * Goes by hash alone, and lists each row as fresh or as a repeat. Returns the count of repeats.
   */
  private int guessRepeats(int from, int to, int earlier) {
    long[] table = recent;
    int repeated = earlier;
    int others = freshCount;
    for (int row = from; row < to; row++) {
      long entry = table[bucketOf(hashes[row], table)];
      int matches = (int) ((((entry ^ hashes[row]) & 0xFFFF_FFFFL) - 1) >>> 63);
      slotOfRow[row] = (int) (entry >>> 32);
      repeats[repeated] = row;
      fresh[others] = row;
      repeated += matches;
      others += 1 - matches;
    }
    freshCount = others;
    return repeated;
  }

  private static int bucketOf(long hash, long[] table) {
    return (int) (hash >>> 32 ^ hash >>> 51) & (table.length - 1);
  }

  private void confirmRepeats(int count) {
    for (int i = 0; i < count; i++) {
      if (!holds(slotOfRow[repeats[i]], repeats[i])) {
        fresh[freshCount++] = repeats[i];
      }
    }
  }

  private void assignSlots() {
    long[] table = recent;
    int[] next = nextSlots;
    int inBlock = (1 << geometry.blockBits()) - 1;
    for (int i = 0, count = freshCount; i < count; i++) {
      long hash = hashes[fresh[i]];
      int partition = KeyedHash.range(hash, next.length);
      int slot = next[partition];
      if ((slot & inBlock) == 0) {
        slot = addBlock(partition);
      }
      next[partition] = slot + 1;
      table[bucketOf(hash, table)] = (long) slot << 32 | (hash & 0xFFFF_FFFFL);
      slotOfRow[fresh[i]] = slot;
    }
  }

  private void fillSlots() {
    for (int i = 0, count = freshCount; i < count; i++) {
      int row = fresh[i];
      long[] page = pageOf(slotOfRow[row]);
      int at = startOf(slotOfRow[row]);
      page[at + 2] = words[WORDS * row + 2];
      page[at + 1] = words[WORDS * row + 1];
      page[at] = words[WORDS * row];
    }
  }

  private void keepLongKeys() {
    int count = 0;
    for (int i = 0; i < freshCount; i++) {
      repeats[count] = fresh[i];
      count += Slots.oneIfLong(words[WORDS * fresh[i]]);
    }
    for (int i = 0; i < count; i++) {
      words[WORDS * repeats[i] + 2] = keepLong(repeats[i]);
    }
  }

  /** Compares all of the key (R3). */
  private boolean holds(int slot, int row) {
    long[] page = pageOf(slot);
    int at = startOf(slot);
    long head = words[WORDS * row];
    if (page[at] != head || page[at + 1] != words[WORDS * row + 1]) {
      return false;
    }
    return Slots.isLong(head)
        ? holdsLong(page[at + 2], row)
        : page[at + 2] == words[WORDS * row + 2];
  }

  private boolean holdsLong(long address, int row) {
    byte[] page = longKeys.get(Slots.page(address) / mostLanes);
    return Bytes.equal(page, Slots.start(address), keys.bytes(), keys.start(row), keys.length(row));
  }

  private long keepLong(int row) {
    int length = keys.length(row);
    if (length > longPage.length - longEnd) {
      longPage = Pages.BYTES.take(Math.max(length, Long.BYTES * geometry.pageLength()));
      longKeys.add(longPage);
      longEnd = 0;
      bytes += longPage.length;
    }
    System.arraycopy(keys.bytes(), keys.start(row), longPage, longEnd, length);
    longEnd += length;
    longKeyBytes += length;
    return Slots.address(numberOfLongPage(longKeys.size() - 1), longEnd - length);
  }

  private int numberOfLongPage(int own) {
    return own * mostLanes + number;
  }

  /** The pages of long keys, by the numbers that their slots have for them. */
  static byte[][] longKeysOf(List<Lane> lanes) {
    int count = 0;
    for (Lane lane : lanes) {
      count = Math.max(count, lane.numberOfLongPage(lane.longKeys.size()));
    }
    byte[][] all = new byte[count][];
    for (Lane lane : lanes) {
      for (int own = 0; own < lane.longKeys.size(); own++) {
        all[lane.numberOfLongPage(own)] = lane.longKeys.get(own);
      }
    }
    return all;
  }

  /** Returns its first slot. */
  private int addBlock(int partition) {
    if (blocksLeftInPage == 0) {
      addPage();
    }
    blocksLeftInPage--;
    blockCounts[partition]++;
    partitionOfBlock[nextBlock] = partition;
    return nextBlock++ << geometry.blockBits();
  }

  private void addPage() {
    int numbersPerPage = 1 << (slotBits - geometry.blockBits());
    nextBlock = pageCount * numbersPerPage;
    if (nextBlock == partitionOfBlock.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount + 1);
      partitionOfBlock = Arrays.copyOf(partitionOfBlock, pages.length * numbersPerPage);
    }
    Arrays.fill(partitionOfBlock, nextBlock, nextBlock + numbersPerPage, -1);
    long[] page = Pages.LONGS.take(geometry.pageLength());
    // This also brings it into the cache in order, where the rows would fetch it line by line.
    Arrays.fill(page, 0);
    pages[pageCount++] = page;
    blocksLeftInPage = (page.length / WORDS) >> geometry.blockBits();
    bytes += (long) Long.BYTES * (page.length + blocksLeftInPage + numbersPerPage);
    bytes += (long) Integer.BYTES * (page.length / WORDS);
  }

  long[] pageOf(int slot) {
    return pages[slot >>> slotBits];
  }

  int startOf(int slot) {
    return WORDS * (slot & ((1 << slotBits) - 1));
  }

  /** Above the number of every slot. */
  int slotLimit() {
    return nextBlock << geometry.blockBits();
  }

  int blocksIn(int partition) {
    return blockCounts[partition];
  }

  int slotsIn(int partition) {
    int unused = -nextSlots[partition] & ((1 << geometry.blockBits()) - 1);
    return (blockCounts[partition] << geometry.blockBits()) - unused;
  }

  /** For each block, by its first slot's number less the block's bits. -1 stands for no block. */
  int[] partitionsOfBlocks() {
    return Arrays.copyOf(partitionOfBlock, nextBlock);
  }

  void giveBackKeys() {
    Pages.LONGS.giveBack(Arrays.asList(pages).subList(0, pageCount));
    Pages.BYTES.giveBack(longKeys);
  }
}
