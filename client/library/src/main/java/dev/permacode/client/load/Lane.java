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

  private static final long LOW_HALF = 0xFFFF_FFFFL;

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

  private int[] partitionOfBlock = {-1};
  private int nextBlock = 1;
  private final int[] blockCounts;
  private long bytes;

  /**
   * For each partition, its last slot and some of that key's hash. A hot key is nearly always it.
   */
  private final long[] lasts;

  // The rows in hand.
  private final Strings keys = new Strings();
  private final long[] hashes;
  private final long[] words;
  private final int[] slotOfRow;
  private final int[] longRows;

  /** Each is a slot, and a row that seems to have its key. */
  private final long[] repeats;

  private int repeatCount;

  Lane(Geometry geometry, Shapes shapes, int number, int mostLanes) {
    this.geometry = geometry;
    this.rows = new LaneRows(geometry);
    this.packer = new KeyPacker(shapes, geometry.stepRows());
    this.number = number;
    this.mostLanes = mostLanes;
    this.slotBits = geometry.pageBits() - 1;
    this.blockCounts = new int[geometry.partitions()];
    this.lasts = new long[geometry.partitions()];
    Arrays.fill(lasts, (long) lastInBlock() << 32);
    this.hashes = new long[geometry.stepRows()];
    this.words = Slots.roomFor(geometry.stepRows());
    this.repeats = new long[geometry.stepRows()];
    this.longRows = new int[geometry.stepRows()];

    this.slotOfRow = new int[geometry.stepRows()];
    addPage();
  }

  private int lastInBlock() {
    return (1 << geometry.blockBits()) - 1;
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
    if (partitionOfBlock.length <= nextBlock + to - from) {
      partitionOfBlock = Arrays.copyOf(partitionOfBlock, 2 * nextBlock + to - from);
    }
    repeatCount = 0;
    for (int row = from, end; row < to; row = end + 1) {
      end = Math.min(to, batch.nextNull(row));
      assignSlots(row - from, end - from);
      if (end < to) {
        slotOfRow[end - from] = NO_SLOT;
      }
    }
    addPages();
    if (hasLongKeys) {
      keepLongKeys(to - from);
    }
    fillSlots(0, to - from);
    confirmRepeats();
    rows.add(slotOfRow, to - from);
    return to;
  }

  // Each step is a tight loop of its own, with no call, so that it fits the registers and its
  // misses overlap.

  /** A row whose hash looks like its partition's last gets no slot yet, and is listed. */
  private void assignSlots(int from, int to) {
    long[] table = lasts;
    int inBlock = lastInBlock();
    for (int row = from; row < to; row++) {
      long hash = hashes[row];
      int partition = KeyedHash.range(hash, table.length);
      int slot = (int) (table[partition] >>> 32);
      if ((int) table[partition] == (int) hash) {
        repeats[repeatCount++] = (long) slot << 32 | row;
        slot = NO_SLOT;
      } else {
        if ((++slot & inBlock) == 0) {
          blockCounts[partition]++;
          partitionOfBlock[nextBlock] = partition;
          slot = nextBlock++ * (inBlock + 1);
        }
        table[partition] = (long) slot << 32 | (hash & LOW_HALF);
      }
      slotOfRow[row] = slot;
    }
  }

  private void fillSlots(int from, int to) {
    for (int row = from; row < to; row++) {
      int slot = slotOfRow[row];
      long[] page = pageOf(slot);
      int at = startOf(slot);
      page[at] = words[WORDS * row];
      page[at + 2] = words[WORDS * row + 2];
      page[at + 1] = words[WORDS * row + 1];
    }
  }

  private void confirmRepeats() {
    for (int i = 0; i < repeatCount; i++) {
      int row = (int) repeats[i];
      slotOfRow[row] = (int) (repeats[i] >>> 32);
      if (slotOfRow[row] <= lastInBlock() || !holds(slotOfRow[row], row)) {
        addAlone(row);
      }
    }
  }

  /** For a row that only looked like a repeat. */
  private void addAlone(int row) {
    int partition = KeyedHash.range(hashes[row], lasts.length);
    lasts[partition] = (lasts[partition] & ~LOW_HALF) | (~hashes[row] & LOW_HALF);
    assignSlots(row, row + 1);
    addPages();
    if (Slots.isLong(words[WORDS * row])) {
      words[WORDS * row + 2] = keepLong(row);
    }
    fillSlots(row, row + 1);
  }

  private void keepLongKeys(int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      longRows[count] = row;
      count += Slots.oneIfLong(words[WORDS * row]) & (-slotOfRow[row] >>> 31);
    }
    for (int i = 0; i < count; i++) {
      words[WORDS * longRows[i] + 2] = keepLong(longRows[i]);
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
      longPage = SpareArrays.BYTES.take(Math.max(length, Long.BYTES * geometry.pageLength()));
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

  private void addPages() {
    while (pageCount << slotBits < slotLimit()) {
      addPage();
    }
  }

  private void addPage() {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    long[] page = SpareArrays.LONGS.take(WORDS << slotBits);

    pages[pageCount++] = page;
    bytes += (long) Long.BYTES * (page.length + (3 << (slotBits - geometry.blockBits())));
    bytes += (long) Integer.BYTES << slotBits;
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
    int unused = ~(int) (lasts[partition] >>> 32) & lastInBlock();
    return (blockCounts[partition] << geometry.blockBits()) - unused;
  }

  /** For each block, by its first slot's number less the block's bits. -1 stands for no block. */
  int[] partitionsOfBlocks() {
    return Arrays.copyOf(partitionOfBlock, nextBlock);
  }

  void giveBackKeys() {
    SpareArrays.LONGS.giveBack(Arrays.asList(pages).subList(0, pageCount));
    SpareArrays.BYTES.giveBack(longKeys);
  }
}
