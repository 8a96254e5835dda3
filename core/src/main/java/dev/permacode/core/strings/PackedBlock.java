package dev.permacode.core.strings;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a block of packed strings: the form they have both on the wire and on disk.
 *
 * <pre>
 * header   layout (u8), header length (u32), count, plain bytes, number of shapes (varints), shapes
 * UNIFORM  every string packed by the one shape
 * VARIED   the offset of every eighth string and of the end (u32 each), then the strings' keys
 * padding  4 bytes
 * </pre>
 *
 * <p>With {@code LABELLED} added to the layout, the header ends in a {@link LabelLayout}, and a
 * label follows each key.
 */
public final class PackedBlock {
  public static final int MAX_COUNT = 1 << 16;

  /** The plain bytes that a block should hold at most. Its last string may run over. */
  public static final int TARGET_BYTES = 2 << 20;

  /** How many keys lie between two {@link #keyOffsets}. */
  private static final int KEYS_PER_OFFSET = 256;

  private static final int[] NO_OFFSETS = {};

  static final byte UNIFORM = 1;
  static final byte VARIED = 2;
  private static final byte LABELLED = 4;
  static final int GROUP = 8;
  static final int PADDING = 4;

  /** Shows part of a longer sequence of bytes. */
  public interface Window {
    /** Returns where the range starts in {@link #bytes}, with at least 4 spare bytes after it. */
    int show(long offset, int length);

    byte[] bytes();
  }

  /** What a block says that it holds. */
  public record Size(int count, int plainBytes) {}

  private final boolean uniform;
  private final int headerLength;
  private final int count;
  private final int plainBytes;
  private final Shapes table;
  private final @Nullable LabelLayout labels;
  private final int labelBytes;

  private PackedBlock(byte[] bytes, int start) {
    ByteReader in = new ByteReader(bytes, start, bytes.length);
    int flagged = in.readByte();
    int layout = flagged & ~LABELLED;
    if (layout != UNIFORM && layout != VARIED) {
      throw new PermacodeException(Kind.TOO_NEW, "Strings are packed in an unknown way.");
    }
    uniform = layout == UNIFORM;
    headerLength = in.readInt();
    count = in.readCount(MAX_COUNT);
    plainBytes = in.readCount(TARGET_BYTES + Strings.MAX_VALUE_BYTES);
    int end = start + headerLength;
    int shapesEnd = flagged == layout ? end : end - LabelLayout.HEADER_BYTES;
    table = Shapes.parse(bytes, bytes.length - in.remaining(), shapesEnd);
    labels = flagged == layout ? null : new LabelLayout(new ByteReader(bytes, shapesEnd, end));
    labelBytes = labels == null ? 0 : labels.bytes();
  }

  private PackedBlock(PackedBlock other, int headerLength) {
    this.uniform = other.uniform;
    this.headerLength = headerLength;
    this.count = 0;
    this.plainBytes = 0;
    this.table = other.table;
    this.labels = other.labels;
    this.labelBytes = other.labelBytes;
  }

  /**
   * All of a block's header that reading by index needs: the header with both counts zero, and then
   * its real length. Most of a shard's blocks have the same.
   */
  public static byte[] outline(byte[] block) {
    int length = Bytes.getInt(block, 1);
    ByteReader rest = new ByteReader(block, 1 + Integer.BYTES, length);
    rest.readVarint();
    rest.readVarint();
    int shortLength = 1 + Integer.BYTES + 2 + rest.remaining();
    byte[] outline = new byte[shortLength + Integer.BYTES];
    outline[0] = block[0];
    Bytes.setInt(outline, 1, shortLength);
    System.arraycopy(
        block,
        length - rest.remaining(),
        outline,
        shortLength - rest.remaining(),
        rest.remaining());
    Bytes.setInt(outline, shortLength, length);
    return outline;
  }

  /** Like {@link #at}, for any block that has this {@link #outline}. */
  public static PackedBlock ofOutline(byte[] outline) {
    return new PackedBlock(
        new PackedBlock(outline, 0), Bytes.getInt(outline, outline.length - Integer.BYTES));
  }

  public static int countOf(byte[] block) {
    try {
      return new PackedBlock(block, 0).count;
    } catch (IndexOutOfBoundsException e) {
      throw malformed();
    }
  }

  public static boolean isLabelled(byte[] block) {
    return block.length > 0 && (block[0] & LABELLED) != 0;
  }

  /** Whether a list is as long as one block should be. */
  public static boolean isFull(Strings strings) {
    return strings.count() >= MAX_COUNT || strings.totalBytes() >= TARGET_BYTES;
  }

  /** Reads the header of the block that starts at the offset. */
  public static PackedBlock at(Window window, long offset) {
    int start = window.show(offset, 1 + Integer.BYTES);
    start = window.show(offset, Bytes.getInt(window.bytes(), start + 1));
    return new PackedBlock(window.bytes(), start);
  }

  public static Size sizeOf(byte[] block) {
    try {
      PackedBlock header = new PackedBlock(block, 0);
      return new Size(header.count, header.plainBytes);
    } catch (IndexOutOfBoundsException e) {
      throw malformed();
    }
  }

  public static Strings unpack(byte[] block) {
    Strings strings = new Strings(0, 0);
    unpack(block, strings);
    return strings;
  }

  /** Adds all of a block's strings to a list. */
  public static void unpack(byte[] block, Strings into) {
    EvenKeys even = evenKeysOf(block);
    if (even != null) {
      even.unpack(0, even.count(), into);
    } else {
      unpack(block, new Strings(0, 0), into);
    }
  }

  /** Null unless the block is uniform, and has no labels. */
  static @Nullable EvenKeys evenKeysOf(byte[] block) {
    try {
      if (block[0] != UNIFORM) {
        return null;
      }
      PackedBlock header = new PackedBlock(block, 0);
      EvenKeys even = new EvenKeys(header.table, block, header.headerLength, header.count);
      Objects.checkFromIndexSize(even.startOf(header.count), PADDING, block.length);
      header.requirePlainBytes(header.count * even.shape().length);
      return even;
    } catch (IndexOutOfBoundsException e) {
      throw malformed();
    }
  }

  /**
   * Adds all of a block's strings to a list, and returns their keys, which replace {@code keys}.
   */
  public static Keys unpack(byte[] block, Strings keys, Strings into) {
    try {
      PackedBlock header = new PackedBlock(block, 0);
      if (header.labels != null && !header.uniform) {
        return header.unpackLabelled(block, header.labels, keys, into);
      }
      int before = into.totalBytes();
      Keys packed = header.unpack(block, 0, header.count, keys, into);
      header.requirePlainBytes(into.totalBytes() - before);
      return packed;
    } catch (IndexOutOfBoundsException e) {
      throw malformed();
    }
  }

  /** Unpacks a block a part at a time, so that the strings stay in the processor's cache. */
  public static final class Parts {
    private static final int STRINGS = 64 * GROUP;

    private final byte[] block;
    private final PackedBlock header;
    private final @Nullable EvenKeys even;
    private int done;
    private int plainBytes;

    public Parts(byte[] block) {
      this.block = block;
      this.even = evenKeysOf(block);
      try {
        this.header = new PackedBlock(block, 0);
      } catch (IndexOutOfBoundsException e) {
        throw malformed();
      }
    }

    public int left() {
      return header.count - done;
    }

    /** Replaces the strings with the next part's. */
    public void next(Strings keys, Strings strings) {
      strings.clear();
      if (even != null) {
        even.unpack(done, done + Math.min(STRINGS, left()), strings);
      } else if (header.labels != null && !header.uniform) {
        unpack(block, keys, strings);
      } else {
        try {
          header.unpack(block, done, done + Math.min(STRINGS, left()), keys, strings);
        } catch (IndexOutOfBoundsException e) {
          throw malformed();
        }
      }
      done += strings.count();
      plainBytes += strings.totalBytes();
      if (left() == 0) {
        header.requirePlainBytes(plainBytes);
      }
    }
  }

  /** The first of the strings must start a group. */
  private Keys unpack(byte[] block, int from, int to, Strings keys, Strings into) {
    keys.clear();
    long plain = uniform ? addTags(block, from, to, keys) : split(block, from, to, keys);
    if (plain > plainBytes) {
      throw malformed();
    }
    into.reserve(to - from, (int) plain);
    Keys packed = new Keys(table, keys);
    packed.unpack(into);
    if (labels != null) {
      int first = into.count() - to;
      for (int i = from; i < to; i++) {
        Label label = labels.read(block, headerLength + (i + 1) * stride() - labelBytes);
        keys.setLabel(i - from, label);
        into.setLabel(first + i, label);
      }
    }
    return packed;
  }

  private void requirePlainBytes(int unpacked) {
    if (unpacked != plainBytes) {
      throw malformed();
    }
  }

  private Keys unpackLabelled(byte[] block, LabelLayout layout, Strings keys, Strings into) {
    int[] starts = keyStarts(block);
    byte[] header = Arrays.copyOf(block, headerLength - LabelLayout.HEADER_BYTES);
    int first = into.count();
    Keys packed = unpack(respace(block, starts.clone(), header, 0), keys, into);
    for (int i = 0; i < count; i++) {
      keys.setLabel(i, layout.read(block, starts[i + 1] - labelBytes));
    }
    into.copyLabels(first, keys);
    return packed;
  }

  /** Whether all of its keys have one shape, and so one length. */
  public static boolean isUniform(byte[] block) {
    return (block[0] & ~LABELLED) == UNIFORM;
  }

  /** The strings {@code from} to {@code to} of a uniform block, with any labels. */
  public static byte[] slice(byte[] block, int from, int to) {
    PackedBlock whole = new PackedBlock(block, 0);
    ByteReader rest = new ByteReader(block, 1 + Integer.BYTES, whole.headerLength);
    rest.readVarint();
    rest.readVarint();
    ByteWriter out = new ByteWriter(whole.headerLength);
    out.writeByte(block[0]);
    out.writeInt(0);
    out.writeCount(to - from);
    out.writeCount((to - from) * whole.table.shapes[0].length);
    out.writeBytes(block, whole.headerLength - rest.remaining(), rest.remaining());
    byte[] header = out.toArray();
    Bytes.setInt(header, 1, header.length);
    int length = (to - from) * whole.stride();
    byte[] slice = Arrays.copyOf(header, header.length + length + PADDING);
    System.arraycopy(
        block, whole.headerLength + from * whole.stride(), slice, header.length, length);
    return slice;
  }

  /** The same block with a label for each string. */
  public static byte[] withLabels(byte[] block, IntFunction<Label> labels) {
    PackedBlock bare = new PackedBlock(block, 0);
    long[] words = new long[bare.count * Label.WORDS];
    for (int i = 0; i < bare.count; i++) {
      labels.apply(i).toWords(words, i * Label.WORDS);
    }
    LabelLayout layout = new LabelLayout(words);
    ByteWriter header = new ByteWriter(bare.headerLength + LabelLayout.HEADER_BYTES);
    header.writeBytes(block, 0, bare.headerLength);
    layout.writeHeader(header);
    int[] starts = bare.keyStarts(block);
    byte[] labelled = bare.respace(block, starts, header.toArray(), layout.bytes());
    for (int i = 0; i < bare.count; i++) {
      layout.write(words, i, labelled, starts[i + 1] - layout.bytes());
    }
    return labelled;
  }

  /** Where each key starts in the block, and then where the padding does. */
  private int[] keyStarts(byte[] block) {
    int[] starts = new int[count + 1];
    starts[0] = uniform ? headerLength : headerLength + offsetsBytes();
    for (int i = 0; i < count; i++) {
      if (!uniform) {
        checkOffset(block, i, starts[i]);
      }
      int length = uniform ? table.shapes[0].packedLength : table.keyLength(block, starts[i]);
      starts[i + 1] = Objects.checkIndex(starts[i] + length + labelBytes, block.length);
    }
    if (!uniform) {
      checkOffset(block, (count + GROUP - 1) / GROUP * GROUP, starts[count]);
    }
    return starts;
  }

  private int offsetsBytes() {
    return uniform ? 0 : Integer.BYTES * ((count + GROUP - 1) / GROUP + 1);
  }

  /**
   * Makes a labelled block of a bare one, or the reverse: puts the keys under another header, with
   * so much room after each. Leaves their new places in {@code starts}.
   */
  private byte[] respace(byte[] block, int[] starts, byte[] header, int room) {
    int at = header.length + offsetsBytes();
    int length = at + starts[count] - starts[0] + count * (room - labelBytes);
    byte[] spaced = Arrays.copyOf(header, length + PADDING);
    spaced[0] ^= LABELLED;
    Bytes.setInt(spaced, 1, header.length);
    for (int i = 0; i < count; i++) {
      int keyLength = starts[i + 1] - starts[i] - labelBytes;
      Bytes.copy(block, starts[i], spaced, at, keyLength);
      starts[i] = at;
      at += keyLength + room;
    }
    starts[count] = at;
    for (int group = 0; group < offsetsBytes() / Integer.BYTES; group++) {
      Bytes.setInt(
          spaced, header.length + Integer.BYTES * group, starts[Math.min(count, group * GROUP)]);
    }
    return spaced;
  }

  /** Returns the plain bytes. */
  private long addTags(byte[] block, int from, int to, Strings keys) {
    int stride = table.shapes[0].packedLength;
    Objects.checkFromIndexSize(headerLength, to * stride(), block.length);
    keys.extendEvenly(to - from, 1 + stride);
    byte[] target = keys.bytes();
    for (int i = from, at = 0; i < to; i++, at += 1 + stride) {
      target[at] = 0;
      Bytes.copy(block, headerLength + i * stride(), target, at + 1, stride);
    }
    return (long) (to - from) * table.shapes[0].length;
  }

  /** Returns the plain bytes. */
  private long split(byte[] block, int from, int to, Strings keys) {
    int start = Bytes.getInt(block, (int) placeOfOffset(from));
    int end = Bytes.getInt(block, (int) placeOfOffset(to + GROUP - 1));
    Objects.checkFromToIndex(start, end, block.length);
    keys.reserve(to - from, end - start);
    int at = start;
    long plain = 0;
    for (int i = from; i < to; i++) {
      checkOffset(block, i, at);
      plain += table.plainLength(block, at);
      int length = table.keyLength(block, at);
      keys.extend(length);
      at += length;
    }
    if (at != end) {
      throw malformed();
    }
    System.arraycopy(block, start, keys.bytes(), 0, at - start);
    return plain;
  }

  /** A writer's block may be stored as it is, so reading it by index must give the same strings. */
  private void checkOffset(byte[] block, int index, int at) {
    if (index % GROUP == 0 && Bytes.getInt(block, headerLength + 4 * (index / GROUP)) != at) {
      throw malformed();
    }
  }

  /** Adds one string of the block at the offset to a list. Two windows keep scans sequential. */
  public void read(Window offsets, Window data, long offset, int index, Strings into) {
    int at = show(offsets, data, offset, index);
    add(data.bytes(), at, into);
  }

  /**
   * Whether one string is packed just as one of another block is. If not, they may still be the
   * same.
   */
  public boolean isPackedAs(
      Window offsets, Window data, long offset, int index, OpenBlock other, int otherIndex) {
    int at = show(offsets, data, offset, index);
    byte[] bytes = data.bytes();
    int tag = uniform ? 0 : bytes[at++] & 0xFF;
    return labels == null
        && tag < Shapes.FIRST_PLAIN_TAG
        && other.isPackedAs(otherIndex, table.shapes[tag], bytes, at);
  }

  /** One string's label. Its code is {@link Codes#NONE} if it has none. */
  public Label label(Window offsets, Window data, long offset, int index) {
    if (labels == null) {
      return new Label(Codes.NONE, 0, 0);
    }
    int at = show(offsets, data, offset, index);
    return labels.read(data.bytes(), skip(data.bytes(), at, 1) - labelBytes);
  }

  public boolean hasLabels() {
    return labels != null;
  }

  /**
   * A block of the strings at rising indexes, until it has {@code maxBytes} of them. This one must
   * have no labels.
   */
  public byte[] select(Window offsets, Window data, long offset, int[] indexes, int maxBytes) {
    if (uniform) {
      int fit = (maxBytes - 1) / Math.max(1, table.shapes[0].length) + 1;
      return selectUniform(data, offset + headerLength, indexes, Math.min(indexes.length, fit));
    }
    Strings keys = new Strings(indexes.length, Slots.LONGEST_SHORT_KEY * indexes.length);
    long shapesUsed = 0;
    for (int i = 0, at = 0; i < indexes.length && keys.totalBytes() < maxBytes; i++) {
      if (i == 0 || indexes[i] != indexes[i - 1] + 1 || indexes[i] % GROUP == 0) {
        at = show(offsets, data, offset, indexes[i]);
      }
      int length = table.keyLength(data.bytes(), at);
      int tag = data.bytes()[at] & 0xFF;
      shapesUsed |= tag < Shapes.FIRST_PLAIN_TAG ? 1L << tag : 0;
      int start = keys.extend(length);
      Bytes.copy(data.bytes(), at, keys.bytes(), start, length);
      at += length;
    }
    byte[] block = Packer.ofAll(new Keys(table, keys), maxBytes).block();
    // Any other shape tells of other strings, which may have been erased.
    return Long.bitCount(shapesUsed) == table.shapes.length ? block : Packer.pack(unpack(block));
  }

  private byte[] selectUniform(Window data, long firstKey, int[] indexes, int count) {
    byte[] block = Packer.emptyUniform(table, 0, count);
    int stride = stride();
    int start = block.length - PADDING - count * stride;
    for (int from = 0, to = 1; from < count; from = to++) {
      while (to < Math.min(count, from + KEYS_PER_OFFSET) && indexes[to] == indexes[to - 1] + 1) {
        to++;
      }
      int at = data.show(firstKey + (long) indexes[from] * stride, (to - from) * stride);
      Bytes.copy(data.bytes(), at, block, start + from * stride, (to - from) * stride);
    }
    return block;
  }

  /** Returns where a key starts in the data's bytes. */
  private int show(Window offsets, Window data, long offset, int index) {
    Range range = locate(offsets, offset, index);
    int at = data.show(range.offset, range.length);
    return uniform ? at : skip(data.bytes(), at, index % GROUP);
  }

  private int skip(byte[] bytes, int start, int keys) {
    if (uniform) {
      return start + keys * stride();
    }
    int at = start;
    for (int left = keys; left > 0; left--) {
      at += table.keyLength(bytes, at) + labelBytes;
    }
    return at;
  }

  private int stride() {
    return table.shapes[0].packedLength + labelBytes;
  }

  private void add(byte[] bytes, int at, Strings into) {
    if (uniform) {
      Shape shape = table.shapes[0];
      int start = into.extend(shape.length);
      shape.unpack(bytes, at, into.bytes(), start);
    } else {
      table.unpack(bytes, at, into);
    }
    if (labels != null) {
      into.setLabel(into.count() - 1, labels.read(bytes, skip(bytes, at, 1) - labelBytes));
    }
  }

  /**
   * Where every 256th key of a block starts, and where the last ends. Kept in memory, they spare a
   * read of the block's own table. Keys of one length need none.
   */
  public static int[] keyOffsets(byte[] block) {
    PackedBlock header = new PackedBlock(block, 0);
    if (header.uniform) {
      return NO_OFFSETS;
    }
    int[] offsets = new int[(header.count + KEYS_PER_OFFSET - 1) / KEYS_PER_OFFSET + 1];
    for (int i = 0; i < offsets.length; i++) {
      int index = Math.min(i * KEYS_PER_OFFSET, header.count + GROUP - 1);
      offsets[i] = Bytes.getInt(block, (int) header.placeOfOffset(index));
    }
    return offsets;
  }

  /**
   * Bytes that hold the strings {@code from} to {@code to}. It reads the table of offsets only if
   * it needs {@link #keyOffsets} and is given none, as in a slab from before format 4.
   */
  public Range locate(Window offsets, int[] keyOffsets, long offset, int from, int to) {
    if (uniform) {
      return new Range(offset + headerLength + (long) from * stride(), (to - from) * stride());
    } else if (keyOffsets.length > 0) {
      int start = keyOffsets[from / KEYS_PER_OFFSET];
      return new Range(offset + start, keyOffsets[(to - 1) / KEYS_PER_OFFSET + 1] - start);
    }
    long start = locate(offsets, offset, from).offset;
    Range last = locate(offsets, offset, to - 1);
    return new Range(start, (int) (last.offset - start) + last.length);
  }

  /** Adds those strings to a list, from those bytes. */
  public void read(
      Window offsets, Window data, int[] keyOffsets, long offset, int from, int to, Strings into) {
    Range range = locate(offsets, keyOffsets, offset, from, to);
    int start = data.show(range.offset, range.length);
    byte[] bytes = data.bytes();
    int at =
        uniform
            ? start
            : skip(bytes, start, from % (keyOffsets.length > 0 ? KEYS_PER_OFFSET : GROUP));
    for (int i = from; i < to; i++, at = skip(bytes, at, 1)) {
      add(bytes, at, into);
    }
  }

  /** Whether a string is found through a table of offsets. */
  public boolean hasOffsets() {
    return !uniform;
  }

  /** Where in the block a string's entry in the table of offsets is. */
  public long placeOfOffset(int index) {
    return headerLength + 4L * (index / GROUP);
  }

  /** Part of a longer sequence of bytes. */
  public record Range(long offset, int length) {}

  /** The bytes that {@link #read} unpacks a string from. */
  public Range locate(Window offsets, long offset, int index) {
    if (uniform) {
      return new Range(offset + headerLength + (long) index * stride(), stride());
    }
    int entry = offsets.show(offset + placeOfOffset(index), 2 * Integer.BYTES);
    int start = Bytes.getInt(offsets.bytes(), entry);
    return new Range(offset + start, Bytes.getInt(offsets.bytes(), entry + 4) - start);
  }

  private static PermacodeException malformed() {
    return PermacodeException.damaged("A block of packed strings is malformed.");
  }
}
