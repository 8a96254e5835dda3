package dev.permacode.storage;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Label;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds and reads strings in one slab at a time. Fastest in rising order. Not thread-safe. */
final class SlabReader {
  static final int ABSENT = -1;

  /** Enough for the headers of nearly all blocks. */
  private static final int HEADER_BYTES = 4 << 10;

  private final PageWindow lines = new PageWindow();
  private final PageWindow entries = new PageWindow();
  private final PageWindow offsets = new PageWindow();
  private final PageWindow data = new PageWindow();
  private final Strings stored = new Strings(1, 128);
  private final Function<Slab, Slab.Opened> opener;
  private Slab slab;
  private Slab.Opened opened;
  private int stringBlock;

  SlabReader(Slab slab) {
    this(slab, Slab::open);
  }

  SlabReader(Slab slab, Function<Slab, Slab.Opened> opener) {
    this.opener = opener;
    this.slab = slab;
    this.opened = opener.apply(slab);
    rewind();
  }

  SlabReader moveTo(Slab next) {
    if (next != slab) {
      opened = opener.apply(next);
      slab = next;
      rewind();
    }
    return this;
  }

  private void rewind() {
    lines.moveTo(slab);
    entries.moveTo(slab);
    offsets.moveTo(slab);
    data.moveTo(slab);
    stringBlock = 0;
  }

  /** The lowest ordinal of a string equal to the given one, or {@link #ABSENT}. */
  int find(Strings strings, int index, long fingerprint) {
    List<IndexBlock> blocks = opened.contents().index();
    // Equal fingerprints may run on into the next block.
    for (int next = seek(fingerprint);
        next < blocks.size() && blocks.get(next).first() <= fingerprint;
        next++) {
      IndexBlock block = blocks.get(next);
      long range = passFilter(block, fingerprint);
      for (int number = (int) range; number < (int) (range >>> 32); number++) {
        long entry = entry(block, number);
        if (IndexBlock.fingerprintOf(entry) == fingerprint
            && holds(IndexBlock.ordinalOf(entry), strings, index)) {
          return IndexBlock.ordinalOf(entry);
        }
      }
    }
    return ABSENT;
  }

  /** The first index block that reaches a fingerprint. They are evenly spread, so it guesses. */
  int seek(long fingerprint) {
    List<IndexBlock> blocks = opened.contents().index();
    int block = (int) ((fingerprint * slab.header().count()) >>> 32) / IndexBlock.MAX_COUNT;
    while (block > 0 && blocks.get(block - 1).last() >= fingerprint) {
      block--;
    }
    while (block < blocks.size() && blocks.get(block).last() < fingerprint) {
      block++;
    }
    return block;
  }

  /** The ordinal of the first entry in a range that has the fingerprint, or {@link #ABSENT}. */
  int firstMatch(IndexBlock block, long range, long fingerprint) {
    int at = entries.show(block.entryOffset((int) range), block.bytesOf(range));
    return block.firstMatch(entries.bytes(), at, range, fingerprint);
  }

  boolean holds(int ordinal, Strings strings, int index) {
    stored.clear();
    read(ordinal, stored);
    return stored.equal(0, strings, index);
  }

  /** The entries to search, first in the low half and end in the high; 0 if none can match. */
  long passFilter(IndexBlock block, long fingerprint) {
    int filter = block.filterOf(fingerprint);
    int at = lines.show(block.lineOffset(filter), IndexBlock.LINE_BYTES);
    return IndexBlock.rangeIn(lines.bytes(), at, filter, fingerprint);
  }

  /** An index entry, in the form of {@link IndexBlock#entry}. */
  long entry(IndexBlock block, int number) {
    int at = entries.show(block.entryOffset(number), block.entryBytes());
    return IndexBlock.entry(
        Integer.toUnsignedLong(Bytes.getInt(entries.bytes(), at)),
        block.ordinalAt(entries.bytes(), at, number));
  }

  /** Adds the string at an ordinal to a list. */
  void read(int ordinal, Strings into) {
    PackedBlock header = enterBlockOf(ordinal);
    header.read(offsets, data, blockOffset(), indexInBlock(ordinal), into);
  }

  /** The label of the string at an ordinal. */
  Label label(int ordinal) {
    return enterBlockOf(ordinal).label(offsets, data, blockOffset(), indexInBlock(ordinal));
  }

  /**
   * Adds the strings {@code from} to {@code to} to a list, in one read for each of their blocks.
   */
  void read(int from, int to, Strings into) {
    for (int ordinal = from, end; ordinal < to; ordinal = end) {
      PackedBlock header = enterBlockOf(ordinal);
      end = Math.min(to, endOfBlock());
      header.read(
          offsets,
          data,
          keyOffsets(),
          blockOffset(),
          indexInBlock(ordinal),
          indexInBlock(end),
          into);
    }
  }

  /** Tells which bytes that takes. It reads nothing, unless the slab is from before format 4. */
  void locate(int from, int to, Consumer<PackedBlock.Range> ranges) {
    for (int ordinal = from, end; ordinal < to; ordinal = end) {
      PackedBlock header = enterBlockOf(ordinal);
      end = Math.min(to, endOfBlock());
      ranges.accept(
          header.locate(
              offsets, keyOffsets(), blockOffset(), indexInBlock(ordinal), indexInBlock(end)));
    }
  }

  private int[] keyOffsets() {
    return opened.contents().guide().keyOffsets(stringBlock);
  }

  private int endOfBlock() {
    int[] firsts = opened.contents().blockOrdinals();
    return stringBlock + 1 < firsts.length ? firsts[stringBlock + 1] : slab.header().count();
  }

  /** Asks the disk for the header of a string's block, unless that has been read. */
  void wantHeader(int ordinal, Prefetch pages) {
    moveToBlockOf(ordinal);
    if (opened.contents().guide().isEmpty() && opened.blocks().get(stringBlock) == null) {
      pages.add(slab, blockOffset(), HEADER_BYTES);
    }
  }

  /** Asks for the page that says where a string is, if there is one. */
  void wantOffset(int ordinal, Prefetch pages) {
    PackedBlock header = enterBlockOf(ordinal);
    if (header.hasOffsets()) {
      pages.add(slab, blockOffset() + header.placeOfOffset(indexInBlock(ordinal)), Long.BYTES);
    }
  }

  void wantString(int ordinal, Prefetch pages) {
    PackedBlock header = enterBlockOf(ordinal);
    PackedBlock.Range packed = header.locate(offsets, blockOffset(), indexInBlock(ordinal));
    pages.add(slab, packed.offset(), packed.length());
  }

  private PackedBlock enterBlockOf(int ordinal) {
    moveToBlockOf(ordinal);
    return opened.header(stringBlock, offsets);
  }

  private void moveToBlockOf(int ordinal) {
    int[] firsts = opened.contents().blockOrdinals();
    if (ordinal < firsts[stringBlock]
        || (stringBlock + 1 < firsts.length && ordinal >= firsts[stringBlock + 1])) {
      stringBlock = Spans.floor(Arrays.binarySearch(firsts, ordinal));
    }
  }

  private long blockOffset() {
    return opened.contents().blockOffsets()[stringBlock];
  }

  private int indexInBlock(int ordinal) {
    return ordinal - opened.contents().blockOrdinals()[stringBlock];
  }

  /** A whole block of strings, still packed. */
  byte[] block(int block, Priority priority) {
    byte[] packed =
        slab.scan(contents().blockOffsets()[block], contents().blockLengths()[block], priority);
    if (!opened.contents().guide().isTrueOf(block, packed)) {
      throw slab.markWrongStrings();
    }
    return packed;
  }

  Contents contents() {
    return opened.contents();
  }
}
