package dev.permacode.storage;

import dev.permacode.core.strings.BlockReader;
import dev.permacode.core.strings.IndexPairs;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Label;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.Pairs;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads strings in one slab at a time. Fastest in rising order. Not thread-safe. */
final class SlabReader {

  /** Enough for the headers of nearly all blocks. */
  private static final int HEADER_BYTES = 4 << 10;

  private static final int MOST_BYTES_TO_SKIP = 16 << 10;
  private static final int CLOSE_BYTES = 2 * SlabPages.DATA_BYTES;
  private static final int LEAST_COMPARED_TOGETHER = 8;
  private static final int[] NO_OFFSETS = {};

  private final PageWindow offsets = new PageWindow();
  private final PageWindow data = new PageWindow();
  private final Strings stored = new Strings(1, 128);
  private final Function<Slab, Slab.Opened> opener;
  private final boolean fromDisk;
  private @Nullable IndexPairs pairs;
  private byte[] scratch = {};
  private Slab slab;
  private Slab.Opened opened;
  private int stringBlock;

  // Of that block, once it has been entered.
  private @Nullable BlockReader entered;
  private int startOfBlock;
  private int endOfBlock;
  private long blockOffset;

  SlabReader(Slab slab) {
    this(slab, Slab::open, false);
  }

  /** {@code fromDisk}: it skips keys to find one, since its block's table would take a read. */
  SlabReader(Slab slab, Function<Slab, Slab.Opened> opener, boolean fromDisk) {
    this.fromDisk = fromDisk;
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

    offsets.moveTo(slab);
    data.moveTo(slab);
    startOfBlock = 0;
    endOfBlock = 0;
  }

  boolean holds(int ordinal, Strings strings, int index, KeyedHash hash) {
    return hash.same(readOne(ordinal), 0, strings, index);
  }

  /** If so it holds that string. If not it still may, in another form. */
  boolean holdsPacked(int ordinal, OpenBlock strings, int index) {
    BlockReader header = enterBlockOf(ordinal);
    return !(fromDisk && header.hasOffsets())
        && header.isPlainlyEqual(
            offsets, data, blockOffset, indexInBlock(ordinal), strings, index, stored);
  }

  /** The ordinal after the last of the block that has this one. */
  int endOfBlock(int ordinal) {
    moveToBlockOf(ordinal);
    return endOfBlock;
  }

  /**
   * A bit for some of the matches whose strings it holds: for all, if they lie so close that
   * reading the pages between them costs less than waiting for each.
   *
   * @param matches sorted pairs of an ordinal less {@code shift}, in one block, and an index
   */
  long holdsMany(long[] matches, int from, int to, long shift, OpenBlock strings) {
    if (fromDisk || to - from < LEAST_COMPARED_TOGETHER) {
      return 0;
    }
    pairs = pairs == null ? new IndexPairs() : pairs;
    BlockReader header = enterBlockOf((int) (Pairs.first(matches[from]) + shift));
    for (int i = from; i < to; i++) {
      long match = matches[i];
      pairs.setLast(
          i - from, indexInBlock((int) (Pairs.first(match) + shift)), Pairs.second(match));
    }
    return header.equalPairs(offsets, data, blockOffset, pairs, strings, (to - from) * CLOSE_BYTES);
  }

  /** Whether this is what the last {@link #holdsMany} compared for one of its bits (R4). */
  boolean compared(int bit, int ordinal, int index) {
    return pairs != null && pairs.has(bit, indexInBlock(ordinal), index);
  }

  long hashAt(int ordinal, KeyedHash hash) {
    return hash.of(readOne(ordinal), 0);
  }

  /** That of the string which {@link #holds} last compared. */
  Label lastLabel() {
    return stored.label(0);
  }

  private Strings readOne(int ordinal) {
    stored.clear();
    readWanted(ordinal, stored);
    return stored;
  }

  /** Adds a string to a list, from the bytes that {@link #want} names. */
  void readWanted(int ordinal, Strings into) {
    BlockReader header = enterBlockOf(ordinal);
    int index = indexInBlock(ordinal);
    if (fromDisk && header.hasOffsets()) {
      header.read(offsets, data, keyOffsets(), blockOffset, index, index + 1, into);
    } else {
      header.read(offsets, data, blockOffset, index, into);
    }
  }

  /** Adds the bytes that {@link #holds} and {@link #hashAt} need for these strings. */
  void want(int from, int to, Ranges ranges) {
    for (int ordinal = from, end; ordinal < to; ordinal = end) {
      BlockReader header = enterBlockOf(ordinal);
      end = Math.min(to, endOfBlock);
      BlockReader.Range keys =
          header.locate(
              offsets, keyOffsets(), blockOffset, indexInBlock(ordinal), indexInBlock(end));
      slab.want(ranges, keys.offset(), keys.length());
      if (!fromDisk && header.hasOffsets()) {
        long first = header.placeOfOffset(indexInBlock(ordinal));
        long last = header.placeOfOffset(indexInBlock(end - 1));
        slab.want(ranges, blockOffset + first, (int) (last - first) + Long.BYTES);
      }
    }
  }

  /** Adds the string at an ordinal to a list. */
  void read(int ordinal, Strings into) {
    BlockReader header = enterBlockOf(ordinal);
    header.read(offsets, data, blockOffset, indexInBlock(ordinal), into);
  }

  /**
   * Adds strings of one block without unpacking them, if it allows that. Returns how many it took
   * of the rising ordinals from {@code from} on.
   */
  int copyPacked(int[] ordinals, int from, Decoded into) {
    BlockReader header = enterBlockOf(ordinals[from]);
    if (!header.canSelect()) {
      return 0;
    }
    int end = Spans.floor(Arrays.binarySearch(ordinals, from, ordinals.length, endOfBlock - 1)) + 1;
    int[] indexes = new int[Math.min(end - from, into.stringsLeft())];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = indexInBlock(ordinals[from + i]);
    }
    byte[] block = header.select(offsets, data, blockOffset, indexes, into.bytesLeft());
    into.add(block);
    return PackedBlock.countOf(block);
  }

  /** The label of the string at an ordinal. */
  Label label(int ordinal) {
    return enterBlockOf(ordinal).label(offsets, data, blockOffset, indexInBlock(ordinal));
  }

  /**
   * Adds the strings {@code from} to {@code to} to a list, in one read for each of their blocks.
   */
  void read(int from, int to, Strings into) {
    for (int ordinal = from, end; ordinal < to; ordinal = end) {
      BlockReader header = enterBlockOf(ordinal);
      end = Math.min(to, endOfBlock);
      header.read(
          offsets, data, keyOffsets(), blockOffset, indexInBlock(ordinal), indexInBlock(end), into);
    }
  }

  /** None if the keys are so long that reading the block's own table costs less than skipping. */
  private int[] keyOffsets() {
    int[] known = opened.contents().guide().keyOffsets(stringBlock);
    int length = opened.contents().blockLengths()[stringBlock];
    return length <= (known.length - 1) * MOST_BYTES_TO_SKIP ? known : NO_OFFSETS;
  }

  /** Asks the disk for the header of a string's block, unless that has been read. */
  void wantHeader(int ordinal, Ranges ranges) {
    moveToBlockOf(ordinal);
    if (opened.contents().guide().isEmpty() && opened.blocks().get(stringBlock) == null) {
      slab.want(ranges, blockOffset, HEADER_BYTES);
    }
  }

  /** Asks for the page that says where a string is, if there is one. */
  void wantOffset(int ordinal, Ranges ranges) {
    BlockReader header = enterBlockOf(ordinal);
    if (header.hasOffsets()) {
      slab.want(ranges, blockOffset + header.placeOfOffset(indexInBlock(ordinal)), Long.BYTES);
    }
  }

  void wantString(int ordinal, Ranges ranges) {
    BlockReader header = enterBlockOf(ordinal);
    BlockReader.Range packed = header.locate(offsets, blockOffset, indexInBlock(ordinal));
    slab.want(ranges, packed.offset(), packed.length());
  }

  private BlockReader enterBlockOf(int ordinal) {
    moveToBlockOf(ordinal);
    if (entered == null) {
      entered = opened.header(stringBlock, offsets);
    }
    return entered;
  }

  private void moveToBlockOf(int ordinal) {
    if (ordinal < startOfBlock || ordinal >= endOfBlock) {
      int[] firsts = opened.contents().blockOrdinals();
      stringBlock = blockOf(ordinal, firsts);
      entered = null;
      endOfBlock = 0;
      startOfBlock = firsts[stringBlock];
      blockOffset = opened.contents().blockOffsets()[stringBlock];
      endOfBlock =
          stringBlock + 1 < firsts.length ? firsts[stringBlock + 1] : slab.header().count();
    }
  }

  /** Most of a slab's blocks are about as long as each other. */
  private int blockOf(int ordinal, int[] firsts) {
    int guess = (int) ((long) ordinal * firsts.length / slab.header().count());
    int from = Math.max(0, guess - 1);
    int to = Math.min(firsts.length, guess + 2);
    boolean near = firsts[from] <= ordinal && (to == firsts.length || ordinal < firsts[to]);
    return Spans.floor(
        Arrays.binarySearch(firsts, near ? from : 0, near ? to : firsts.length, ordinal));
  }

  private int indexInBlock(int ordinal) {
    return ordinal - startOfBlock;
  }

  /** A whole block of strings, still packed. */
  byte[] block(int block, Priority priority) {
    byte[] packed =
        slab.scan(
            contents().blockOffsets()[block],
            contents().blockLengths()[block],
            priority,
            this::scratch);
    if (!opened.contents().guide().isTrueOf(block, packed)) {
      throw slab.markWrongStrings();
    }
    return packed;
  }

  private byte[] scratch(int bytes) {
    if (scratch.length < bytes) {
      scratch = new byte[bytes + bytes / 8];
    }
    return scratch;
  }

  Contents contents() {
    return opened.contents();
  }
}
