package dev.permacode.client.load;

import dev.permacode.core.strings.KeyPacker;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Strides;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;

/**
 * Hashes and packs rows, and groups them by partition, a cacheful at a time. From here on a writer
 * handles only keys, which halves the memory that it touches. Reusable; not thread-safe.
 */
public final class ChunkBuilder {
  private static final int RECENT_BITS = 15;
  private static final int ROW_BITS = Integer.numberOfTrailingZeros(Chunk.MAX_ROWS);
  private static final int GUESS_BITS = Integer.numberOfTrailingZeros(Strings.STRIDE);

  private final KeyedHash hash;
  private final KeyPacker packer;
  private final int shards;
  private final int partitions;
  private final int maxRows;
  private final int maxBytes;

  /** Rows by hash, each with some more of its hash. A hot key is nearly always found here. */
  private final int[] recent;

  // The rows in hand. A guess is an earlier row, and then one of these that seems to repeat it.
  private final long[] hashes = new long[Strings.STRIDE];
  private final int[] guesses = new int[Strings.STRIDE];

  // For each row of the chunk.
  private final Strings keys = new Strings();
  private int[] places = new int[0];

  /** Its partition, or else the complement of the row that it repeats. A null repeats itself. */
  private int[] fates = new int[0];

  private int[] rowOfSlot = new int[0];
  private int rows;

  /** The keys of the rows that need no slot. */
  private int spareBytes;

  /** Whether the keys are all equally long, as most ids are. Such chunks share their offsets. */
  private boolean even = true;

  private int[] evenOffsets = new int[0];

  ChunkBuilder(
      KeyedHash hash, Shapes shapes, int shards, int partitions, int maxRows, int maxBytes) {
    this.hash = hash;
    this.packer = new KeyPacker(shapes, maxRows);
    this.shards = shards;
    this.partitions = partitions;
    this.maxRows = maxRows;
    this.maxBytes = maxBytes;
    this.recent = new int[Math.min(1 << RECENT_BITS, Integer.highestOneBit(maxRows))];
  }

  public boolean isEmpty() {
    return rows == 0;
  }

  public boolean isFull() {
    return rows == maxRows || keys.totalBytes() >= maxBytes;
  }

  /** Adds some of the batch's rows from {@code from} on, and returns where it stopped. */
  public int add(Strings batch, int from) {
    int to = Math.min(batch.count(), from + Math.min(Strings.STRIDE, maxRows - rows));
    while (to - from > 1 && batch.start(to) - batch.start(from) > maxBytes) {
      to = from + (to - from) / 2;
    }
    int count = to - from;
    if (places.length < rows + count) {
      grow(rows < 8 * Strings.STRIDE ? Math.min(maxRows, 2 * (rows + count)) : maxRows);
    }
    hash.ofRange(batch, from, to, hashes, 0);
    packer.pack(batch, from, to, keys);
    even &= keys.isEvenFrom(rows);
    place(count, shards, partitions);
    for (int row = batch.nextNull(from); row < to; row = batch.nextNull(row + 1)) {
      fates[rows + row - from] = ~(rows + row - from);
      spareBytes += keys.length(rows + row - from);
    }
    confirmRepeats(guessRepeats(count));
    rows += count;
    return to;
  }

  private void grow(int capacity) {
    places = Arrays.copyOf(places, capacity);
    fates = Arrays.copyOf(fates, capacity);
    rowOfSlot = new int[capacity];
    long bytesPerRow = 1L + keys.totalBytes() / Math.max(1, rows);
    keys.reserve(capacity - rows, (int) Math.min(maxBytes, bytesPerRow * (capacity - rows)));
  }

  private void place(int count, int shardCount, int partitionCount) {
    for (int i = 0, first = rows; i < count; i++) {
      long rowHash = hashes[i];
      places[first + i] = (int) KeyedHash.placeInRange(rowHash, shardCount);
      fates[first + i] = KeyedHash.range(rowHash, partitionCount);
    }
  }

  /** Goes by hash alone, with no branch, and returns how many rows it has to offer. */
  private int guessRepeats(int count) {
    int[] table = recent;
    int guessed = 0;
    for (int i = 0, first = rows; i < count; i++) {
      int bucket = bucketOf(hashes[i], table);
      int own = entry(hashes[i], first + i);
      int difference = table[bucket] ^ own;
      int matches = ((difference >>> ROW_BITS) - 1) >> 31;
      table[bucket] = own ^ (difference & matches);
      guesses[guessed] = (own ^ difference) << GUESS_BITS | i;
      guessed -= matches;
    }
    return guessed;
  }

  private static int bucketOf(long rowHash, int[] table) {
    return (int) (rowHash >>> (Long.SIZE - RECENT_BITS)) & (table.length - 1);
  }

  private static int entry(long rowHash, int row) {
    return ((int) rowHash & -Chunk.MAX_ROWS) | row;
  }

  /** Compares the keys (R3). */
  private void confirmRepeats(int guessed) {
    for (int guess = 0; guess < guessed; guess++) {
      int inHand = guesses[guess] & (Strings.STRIDE - 1);
      int row = rows + inHand;
      int earlier = (guesses[guess] >>> GUESS_BITS) & (Chunk.MAX_ROWS - 1);
      if (fates[row] < 0) {
        continue;
      }
      if (earlier < row && fates[earlier] >= 0 && keys.equal(earlier, keys, row)) {
        fates[row] = ~earlier;
        spareBytes += keys.length(row);
      } else {
        recent[bucketOf(hashes[inHand], recent)] = entry(hashes[inHand], row);
      }
    }
  }

  /** Takes the rows out, and leaves the builder empty. */
  public Chunk.Contents take() {
    // The rows without a slot sort last, as one more partition.
    int[] starts = new int[partitions + 1];
    int[] slotOfRow = new int[rows];
    Strides.over(rows, (from, to) -> count(fates, from, to, starts));
    for (int partition = 0; partition < partitions; partition++) {
      starts[partition + 1] += starts[partition];
    }
    Strides.over(rows, (from, to) -> assignSlots(rows - to, rows - from, starts, slotOfRow));
    int slots = starts[partitions];
    Strides.over(rows - slots, (from, to) -> shareSlots(slots + from, slots + to, slotOfRow));

    Strings grouped = gatherKeys(slots);
    int[] placeOfSlot = Arrays.copyOf(rowOfSlot, slots);
    Strides.over(slots, (from, to) -> Chunk.follow(placeOfSlot, from, to, places));
    keys.clear();
    Arrays.fill(recent, 0);
    rows = 0;
    spareBytes = 0;
    even = true;
    return new Chunk.Contents(grouped, placeOfSlot, starts, slotOfRow);
  }

  private Strings gatherKeys(int slots) {
    if (even && slots > 0) {
      if (evenOffsets.length <= slots || evenOffsets[1] != keys.length(0)) {
        evenOffsets = Strings.evenOffsets(rows, keys.length(0));
      }
      return keys.chooseEven(rowOfSlot, slots, evenOffsets);
    }
    Strings grouped = new Strings(slots, keys.totalBytes() - spareBytes);
    Strides.over(slots, (from, to) -> grouped.addChosen(keys, rowOfSlot, from, to));
    return grouped;
  }

  private static int partitionOf(int fate, int[] partitions) {
    return Math.min(fate & Integer.MAX_VALUE, partitions.length - 1);
  }

  private static void count(int[] fates, int from, int to, int[] counts) {
    for (int row = from; row < to; row++) {
      counts[partitionOf(fates[row], counts)]++;
    }
  }

  /** Fills each partition from its end, which leaves its start in {@code ends}. */
  private void assignSlots(int from, int to, int[] ends, int[] slotOfRow) {
    int[] fateOfRow = fates;
    int[] order = rowOfSlot;
    for (int row = to - 1; row >= from; row--) {
      int slot = --ends[partitionOf(fateOfRow[row], ends)];
      order[slot] = row;
      slotOfRow[row] = slot;
    }
  }

  private void shareSlots(int from, int to, int[] slotOfRow) {
    for (int i = from; i < to; i++) {
      int row = rowOfSlot[i];
      int earlier = ~fates[row];
      slotOfRow[row] = earlier == row ? Chunk.NULL_ROW : slotOfRow[earlier];
    }
  }
}
