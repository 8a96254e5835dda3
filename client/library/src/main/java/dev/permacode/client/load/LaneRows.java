package dev.permacode.client.load;

import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedCodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;

/** The slot of each row that went into one lane, in pages, and after the commit the row's code. */
final class LaneRows {
  private static final long[][] NO_CODES = {};
  private static final int ROWS_TO_FIND_A_NEW_BLOCK = 64;
  private static final int CODES_PER_LINE = 8;

  private final Geometry geometry;
  private final List<Chunk> chunks = new ArrayList<>();
  private int count;

  // Each of these replaces the one before. The last is only for waves that can't stay in memory.
  private final List<int[]> filling = new ArrayList<>();
  private List<Supplier<int[]>> slots = List.of();
  private List<Supplier<byte[]>> storedCodes = List.of();

  private int slotLimit;
  private long[][] codesOfSlots = NO_CODES;
  private AtomicIntegerArray unreadRows = new AtomicIntegerArray(0);
  private final AtomicInteger unreadPages = new AtomicInteger();

  LaneRows(Geometry geometry) {
    this.geometry = geometry;
  }

  int count() {
    return count;
  }

  void add(int[] slotOfRow, int rows) {
    for (int done = 0, step; done < rows; done += step, count += step) {
      int at = count & (geometry.pageLength() - 1);
      if (at == 0) {
        filling.add(SpareArrays.INTS.take(geometry.pageLength()));
      }
      step = Math.min(rows - done, geometry.pageLength() - at);
      System.arraycopy(slotOfRow, done, filling.get(filling.size() - 1), at, step);
    }
  }

  /** An empty chunk after the last row. */
  Chunk newChunk() {
    Chunk chunk = new Chunk(this, count);
    chunks.add(chunk);
    return chunk;
  }

  boolean endsWith(Chunk chunk) {
    return chunk.equals(lastChunk());
  }

  Chunk lastChunk() {
    return chunks.get(chunks.size() - 1);
  }

  void giveBack() {
    SpareArrays.INTS.giveBack(filling);
    filling.clear();
  }

  void keep(int limitOfSlots, Spool spool) {
    slotLimit = limitOfSlots;
    slots = filling.stream().map(spool::keep).toList();
    filling.clear();
  }

  /** Pages for a code for each slot. */
  long[][] makeRoomForCodes() {
    long[][] codes = new long[geometry.pagesFor(slotLimit)][];
    Arrays.setAll(codes, page -> SpareArrays.LONGS.take(geometry.pageLength()));
    codes[0][Lane.NO_SLOT] = Codes.NONE;
    return codes;
  }

  void useCodes(long[][] codes) {
    unreadRows = new AtomicIntegerArray(slots.size());
    for (int page = 0; page < slots.size(); page++) {
      unreadRows.set(page, rowsIn(page));
    }
    unreadPages.set(slots.size());

    codesOfSlots = codes;
  }

  private int rowsIn(int page) {
    return Math.min(geometry.pageLength(), count - (page << geometry.pageBits()));
  }

  void findMisses() {
    long[] codes = new long[rowsIn(0)];
    for (int page = 0, chunk = 0; page < slots.size(); page++) {
      int[] slotOfRow = slots.get(page).get();
      gather(slotOfRow, 0, rowsIn(page), codes);
      for (int i = 0, rows = rowsIn(page); i < rows; i++) {
        if (codes[i] == Codes.NONE && slotOfRow[i] != Lane.NO_SLOT) {
          int row = (page << geometry.pageBits()) + i;
          while (!chunks.get(chunk).noteMiss(row)) {
            chunk++;
          }
        }
      }
    }
  }

  /** Looks the rows up now, so that the wave's codes need not be kept. */
  void storeCodes(Spool spool) {
    Reader reader = new Reader();
    List<Supplier<byte[]>> stored = new ArrayList<>();
    long[] codes = new long[0];
    for (int page = 0, pages = slots.size(); page < pages; page++) {
      codes = codes.length == rowsIn(page) ? codes : new long[rowsIn(page)];
      reader.read(page << geometry.pageBits(), codes);
      stored.add(spool.keep(PackedCodes.pack(codes)));
    }
    storedCodes = stored;
  }

  private void gather(int[] slotOfRow, int first, int rows, long[] into) {
    into[0] = fetchNewBlocks(slotOfRow, first, rows);
    long[][] codes = codesOfSlots;
    int pageBits = geometry.pageBits();
    for (int i = 0; i < rows; i++) {
      int slot = slotOfRow[first + i];
      into[i] = codes[slot >>> pageBits][slot & ((1 << pageBits) - 1)];
    }
  }

  /** Brings the codes of the blocks that these rows began into the cache. The sum means nothing. */
  private long fetchNewBlocks(int[] slotOfRow, int first, int rows) {
    int newest = 0;
    for (int i = Math.max(0, rows - ROWS_TO_FIND_A_NEW_BLOCK); i < rows; i++) {
      newest = Math.max(newest, slotOfRow[first + i]);
    }
    long sum = 0;
    for (int slot = newest, left = rows; left > 0 && slot >= 0; left -= CODES_PER_LINE) {

      long[] page = codesOfSlots[slot >>> geometry.pageBits()];
      sum += page[slot & (geometry.pageLength() - 1)];
      slot -= CODES_PER_LINE;
    }
    return sum;
  }

  int rowsLeftInPage(int row) {
    return geometry.pageLength() - (row & (geometry.pageLength() - 1));
  }

  /** Reads codes for one thread. No row may be read twice, since a page goes once all of it is. */
  final class Reader {
    private int pageInHand = -1;
    private int[] slotOfRow = new int[0];
    private byte[] packed = new byte[0];

    /** Fills the array with the codes of rows that are all in one page. */
    void read(int firstRow, long[] into) {
      int page = firstRow >>> geometry.pageBits();
      int first = firstRow & (geometry.pageLength() - 1);
      if (!storedCodes.isEmpty()) {
        packed = page == pageInHand ? packed : storedCodes.get(page).get();
        PackedCodes.unpackRange(packed, first, into, 0, into.length);
      } else if (codesOfSlots.length > 0 && unreadRows.get(page) >= into.length) {
        slotOfRow = page == pageInHand ? slotOfRow : slots.get(page).get();
        gather(slotOfRow, first, into.length, into);
        if (unreadRows.addAndGet(page, -into.length) == 0) {
          endPage(slotOfRow);
        }
      } else {
        throw new IllegalStateException(
            "Codes can be read only after a commit that asked for them.");
      }
      pageInHand = page;
    }
  }

  private void endPage(int[] slotOfRow) {
    SpareArrays.INTS.giveBack(List.of(slotOfRow));
    if (unreadPages.decrementAndGet() == 0) {
      SpareArrays.LONGS.giveBack(Arrays.asList(codesOfSlots));
      codesOfSlots = NO_CODES;
      slots = List.of();
    }
  }
}
