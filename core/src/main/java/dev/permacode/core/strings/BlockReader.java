package dev.permacode.core.strings;

import static dev.permacode.core.strings.PackedBlock.GROUP;
import static dev.permacode.core.strings.PackedBlock.PADDING;

import dev.permacode.core.Bytes;
import java.util.Arrays;

/**
 * Reads some strings of a {@link PackedBlock} by their indexes, without having all of its bytes.
 */
public final class BlockReader {
  /** How many keys lie between two {@link #keyOffsets}. */
  private static final int KEYS_PER_OFFSET = 256;

  private static final int MOST_RUN_BYTES = 128 << 10;

  private static final int[] NO_OFFSETS = {};

  /** Shows part of a longer sequence of bytes. */
  public interface Window {
    /** Returns where the range starts in {@link #bytes}, with at least 4 spare bytes after it. */
    int show(long offset, int length);

    byte[] bytes();
  }

  private final BlockHeader header;

  private BlockReader(BlockHeader header) {
    this.header = header;
  }

  /** Reads the header of the block that starts at the offset. */
  public static BlockReader at(Window window, long offset) {
    int start = window.show(offset, BlockHeader.FIXED_BYTES);
    start = window.show(offset, Bytes.getInt(window.bytes(), start + 1));
    return new BlockReader(new BlockHeader(window.bytes(), start));
  }

  /**
   * All of a block's header that reading by index needs: the header with both counts zero, and then
   * its real length. Most of a shard's blocks have the same.
   */
  public static byte[] outline(byte[] block) {
    byte[] header = BlockHeader.withCounts(block, 0, 0);
    byte[] outline = Arrays.copyOf(header, header.length + Integer.BYTES);
    Bytes.setInt(outline, header.length, Bytes.getInt(block, 1));
    return outline;
  }

  /** Like {@link #at}, for any block that has this {@link #outline}. */
  public static BlockReader ofOutline(byte[] outline) {
    int length = Bytes.getInt(outline, outline.length - Integer.BYTES);
    return new BlockReader(new BlockHeader(new BlockHeader(outline, 0), length));
  }

  /** Adds one string of the block at the offset to a list. Two windows keep scans sequential. */
  public void read(Window offsets, Window data, long offset, int index, Strings into) {
    int at = show(offsets, data, offset, index);
    add(data.bytes(), at, into);
  }

  /** Whether one string equals one of another block. With labels it says no, though they may. */
  public boolean isPlainlyEqual(
      Window offsets,
      Window data,
      long offset,
      int index,
      OpenBlock other,
      int otherIndex,
      Strings room) {
    int at = show(offsets, data, offset, index);
    return header.labels == null
        && (isPackedAs(data.bytes(), at, other, otherIndex)
            || (!other.hasLabels() && unpacksAs(data.bytes(), at, other, otherIndex, room)));
  }

  private boolean isPackedAs(byte[] bytes, int at, OpenBlock other, int otherIndex) {
    return header.uniform
        ? other.isPackedAs(otherIndex, header.table.shapes[0], bytes, at)
        : other.hasKey(otherIndex, header.table, bytes, at);
  }

  /**
   * A bit for each pair of equal strings. It reads all that lies between them in one step, and
   * gives no bit if that is over {@code maxBytes}, or if they have labels.
   */
  public long equalPairs(
      Window offsets, Window data, long offset, IndexPairs pairs, OpenBlock other, int maxBytes) {
    int first = pairs.own[0];
    int last = pairs.own[pairs.count - 1];
    if (header.labels != null || other.hasLabels() || (last - first) * Integer.BYTES > maxBytes) {
      return 0;
    }

    Range range = locate(offsets, NO_OFFSETS, offset, first, last + 1);
    if (range.length > maxBytes) {
      return 0;
    }
    int block = data.show(range.offset, range.length) - (int) (range.offset - offset);
    byte[] bytes = data.bytes();
    if (header.uniform) {
      pairs.placeEvenly(block + header.length, header.stride());
    } else {
      int table = showOffsets(offsets, offset, first, last);
      pairs.placeByOffsets(offsets.bytes(), table, header.table, bytes, block);
    }
    EvenKeys even = other.even();
    if (header.uniform
        && even != null
        && even.isFewWords()
        && even.shape().isSameAs(header.table.shapes[0])) {
      return pairs.equalWords(bytes, even);
    }
    long equal = 0;
    for (int i = pairs.count - 1; i >= 0; i--) {
      int at = pairs.starts[i];
      int index = pairs.others[i];
      equal =
          2 * equal
              + (isPackedAs(bytes, at, other, index)
                      || unpacksAs(bytes, at, other, index, pairs.unpacked)
                  ? 1
                  : 0);
    }
    return equal;
  }

  private boolean unpacksAs(byte[] bytes, int at, OpenBlock other, int otherIndex, Strings room) {
    room.clear();
    add(bytes, at, room);
    return other.equal(otherIndex, room, 0);
  }

  /** Shows the offsets that two strings lie between, and returns where the table would start. */
  private int showOffsets(Window offsets, long offset, int first, int last) {
    int from = header.placeOfOffset(first);
    int length = header.placeOfOffset(last) + 2 * Integer.BYTES - from;
    return offsets.show(offset + from, length) - from + header.length;
  }

  /** One string's label. Its code is {@link Codes#NONE} if it has none. */
  public Label label(Window offsets, Window data, long offset, int index) {
    if (header.labels == null) {
      return new Label(Codes.NONE, 0, 0);
    }
    int at = show(offsets, data, offset, index);
    return header.labels.read(data.bytes(), skip(data.bytes(), at, 1) - header.labelBytes);
  }

  /** Whether {@link #select} takes it. It takes none that may have a tombstone. */
  public boolean canSelect() {
    return header.labels == null || (header.uniform && !header.labels.mayHaveErased());
  }

  /** A block of the strings at rising indexes, until it has {@code maxBytes} of them. */
  public byte[] select(Window offsets, Window data, long offset, int[] indexes, int maxBytes) {
    if (header.uniform) {
      int fit = (maxBytes - 1) / Math.max(1, header.table.shapes[0].length) + 1;
      return selectUniform(data, offset + header.length, indexes, Math.min(indexes.length, fit));
    }
    int usualKeyBytes = locate(offsets, offset, indexes[0]).length() / PackedBlock.GROUP + 1;
    Strings keys =
        new Strings(
            indexes.length, Math.min(usualKeyBytes, Slots.LONGEST_SHORT_KEY) * indexes.length);
    for (int from = 0, to; from < indexes.length && keys.totalBytes() < maxBytes; from = to) {
      to = endOfRun(indexes, from);
      Range range = locate(offsets, NO_OFFSETS, offset, indexes[from], indexes[to - 1] + 1);
      if (range.length > MOST_RUN_BYTES) {
        to = Math.min(to, from + GROUP - indexes[from] % GROUP);
        range = locate(offsets, offset, indexes[from]);
      }
      int group = data.show(range.offset, range.length);
      header.table.addKeys(
          data.bytes(), skip(data.bytes(), group, indexes[from] % GROUP), to - from, keys);
    }
    long shapesUsed = 0;
    for (int i = 0;
        i < keys.count() && Long.bitCount(shapesUsed) < header.table.shapes.length;
        i++) {
      int tag = keys.bytes()[keys.start(i)] & 0xFF;
      shapesUsed |= tag < Shapes.FIRST_PLAIN_TAG ? 1L << tag : 0;
    }
    byte[] block = Packer.ofAll(new Keys(header.table, keys), maxBytes).block();
    // Any other shape tells of other strings, which may have been erased.
    return Long.bitCount(shapesUsed) == header.table.shapes.length
        ? block
        : Packer.pack(PackedBlock.unpack(block));
  }

  /** Of rising indexes that follow one another. */
  private static int endOfRun(int[] indexes, int from) {
    int most = Math.min(indexes.length, from + KEYS_PER_OFFSET);
    int to = indexes[most - 1] - indexes[from] == most - 1 - from ? most : from + 1;
    while (to < most && indexes[to] == indexes[to - 1] + 1) {
      to++;
    }
    return to;
  }

  private byte[] selectUniform(Window data, long firstKey, int[] indexes, int count) {
    byte[] block =
        header.labels == null
            ? Packer.emptyUniform(header.table, 0, count)
            : LabelledBlock.emptyUniform(header.table, header.labels, count);
    int stride = header.stride();
    int start = block.length - PADDING - count * stride;
    for (int from = 0, to; from < count; from = to) {
      to = Math.min(count, endOfRun(indexes, from));
      int at = data.show(firstKey + (long) indexes[from] * stride, (to - from) * stride);
      Bytes.copy(data.bytes(), at, block, start + from * stride, (to - from) * stride);
    }
    return block;
  }

  /** Returns where a key starts in the data's bytes. */
  private int show(Window offsets, Window data, long offset, int index) {
    Range range = locate(offsets, offset, index);
    int at = data.show(range.offset, range.length);
    return header.uniform ? at : skip(data.bytes(), at, index % GROUP);
  }

  private int skip(byte[] bytes, int start, int keys) {
    if (header.uniform) {
      return start + keys * header.stride();
    }
    int at = start;
    for (int left = keys; left > 0; left--) {
      at += header.table.keyLength(bytes, at) + header.labelBytes;
    }
    return at;
  }

  private void add(byte[] bytes, int at, Strings into) {
    if (header.uniform) {
      Shape shape = header.table.shapes[0];
      int start = into.extend(shape.length);
      shape.unpack(bytes, at, into.bytes(), start);
    } else {
      header.table.unpack(bytes, at, into);
    }
    if (header.labels != null) {
      into.setLabel(
          into.count() - 1, header.labels.read(bytes, skip(bytes, at, 1) - header.labelBytes));
    }
  }

  /**
   * Where every 256th key of a block starts, and where the last ends. Kept in memory, they spare a
   * read of the block's own table. Keys of one length need none.
   */
  public static int[] keyOffsets(byte[] block) {
    BlockHeader header = new BlockHeader(block, 0);
    if (header.uniform) {
      return NO_OFFSETS;
    }
    int[] offsets = new int[(header.count + KEYS_PER_OFFSET - 1) / KEYS_PER_OFFSET + 1];
    for (int i = 0; i < offsets.length; i++) {
      int index = Math.min(i * KEYS_PER_OFFSET, header.count + GROUP - 1);
      offsets[i] = Bytes.getInt(block, header.placeOfOffset(index));
    }
    return offsets;
  }

  /**
   * Bytes that hold the strings {@code from} to {@code to}. It reads the table of offsets only if
   * it needs {@link #keyOffsets} and is given none, as in a slab from before format 4.
   */
  public Range locate(Window offsets, int[] keyOffsets, long offset, int from, int to) {
    if (header.uniform) {
      return new Range(
          offset + header.length + (long) from * header.stride(), (to - from) * header.stride());
    } else if (keyOffsets.length > 0) {
      int start = keyOffsets[from / KEYS_PER_OFFSET];
      return new Range(offset + start, keyOffsets[(to - 1) / KEYS_PER_OFFSET + 1] - start);
    }
    int table = showOffsets(offsets, offset, from, to - 1);
    int start = Bytes.getInt(offsets.bytes(), table + Integer.BYTES * (from / GROUP));
    int end = Bytes.getInt(offsets.bytes(), table + Integer.BYTES * ((to - 1) / GROUP + 1));
    return new Range(offset + start, end - start);
  }

  /** Adds those strings to a list, from those bytes. */
  public void read(
      Window offsets, Window data, int[] keyOffsets, long offset, int from, int to, Strings into) {
    Range range = locate(offsets, keyOffsets, offset, from, to);
    int start = data.show(range.offset, range.length);
    byte[] bytes = data.bytes();
    int at =
        header.uniform
            ? start
            : skip(bytes, start, from % (keyOffsets.length > 0 ? KEYS_PER_OFFSET : GROUP));
    for (int i = from; i < to; i++, at = skip(bytes, at, 1)) {
      add(bytes, at, into);
    }
  }

  /** Whether a string is found through a table of offsets. */
  public boolean hasOffsets() {
    return !header.uniform;
  }

  /** Where in the block a string's entry in the table of offsets is. */
  public long placeOfOffset(int index) {
    return header.placeOfOffset(index);
  }

  /** Part of a longer sequence of bytes. */
  public record Range(long offset, int length) {}

  /** The bytes that {@link #read} unpacks a string from. */
  public Range locate(Window offsets, long offset, int index) {
    if (header.uniform) {
      return new Range(offset + header.length + (long) index * header.stride(), header.stride());
    }
    int entry = offsets.show(offset + header.placeOfOffset(index), 2 * Integer.BYTES);
    int start = Bytes.getInt(offsets.bytes(), entry);
    return new Range(offset + start, Bytes.getInt(offsets.bytes(), entry + 4) - start);
  }
}
