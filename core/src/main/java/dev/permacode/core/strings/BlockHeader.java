package dev.permacode.core.strings;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The start of a {@link PackedBlock}, which says where its keys lie and how they are packed. */
final class BlockHeader {
  /** The layout and the length. */
  static final int FIXED_BYTES = 1 + Integer.BYTES;

  final boolean uniform;
  final int length;
  final int count;
  final int plainBytes;
  final Shapes table;
  final @Nullable LabelLayout labels;
  final int labelBytes;

  BlockHeader(byte[] bytes, int start) {
    ByteReader in = new ByteReader(bytes, start, bytes.length);
    int flagged = readLayout(in);
    int layout = flagged & ~PackedBlock.LABELLED;
    uniform = layout == PackedBlock.UNIFORM;
    length = in.readInt();
    PackedBlock.Size size = readSize(in);
    count = size.count();
    plainBytes = size.plainBytes();
    int end = start + length;
    int shapesEnd = flagged == layout ? end : end - LabelLayout.HEADER_BYTES;
    table = Shapes.parse(bytes, bytes.length - in.remaining(), shapesEnd);
    labels = flagged == layout ? null : new LabelLayout(new ByteReader(bytes, shapesEnd, end));
    labelBytes = labels == null ? 0 : labels.bytes();
  }

  /** The same, but for its length. */
  BlockHeader(BlockHeader other, int length) {
    this.uniform = other.uniform;
    this.length = length;
    this.count = other.count;
    this.plainBytes = other.plainBytes;
    this.table = other.table;
    this.labels = other.labels;
    this.labelBytes = other.labelBytes;
  }

  /** With its flag for labels. */
  static int readLayout(ByteReader in) {
    int flagged = in.readByte();
    int layout = flagged & ~PackedBlock.LABELLED;
    if (layout != PackedBlock.UNIFORM && layout != PackedBlock.VARIED) {
      throw new PermacodeException(Kind.TOO_NEW, "Strings are packed in an unknown way.");
    }
    return flagged;
  }

  static PackedBlock.Size readSize(ByteReader in) {
    return new PackedBlock.Size(
        in.readCount(PackedBlock.MAX_COUNT),
        in.readCount(PackedBlock.TARGET_BYTES + Strings.MAX_VALUE_BYTES));
  }

  static BlockHeader of(byte[] block) {
    try {
      return new BlockHeader(block, 0);
    } catch (IndexOutOfBoundsException e) {
      throw malformed();
    }
  }

  /** The bytes of a block's header, with other counts. */
  static byte[] withCounts(byte[] block, int count, int plainBytes) {
    int length = Bytes.getInt(block, 1);
    ByteReader rest = new ByteReader(block, FIXED_BYTES, length);
    rest.readVarint();
    rest.readVarint();
    ByteWriter out = new ByteWriter(length);
    out.writeByte(block[0]);
    out.writeInt(0);
    out.writeCount(count);
    out.writeCount(plainBytes);
    out.writeBytes(block, length - rest.remaining(), rest.remaining());
    byte[] header = out.toArray();
    Bytes.setInt(header, 1, header.length);
    return header;
  }

  /** From one key to the next, in a uniform block. */
  int stride() {
    return table.shapes[0].packedLength + labelBytes;
  }

  int offsetsBytes() {
    return uniform ? 0 : Integer.BYTES * ((count + PackedBlock.GROUP - 1) / PackedBlock.GROUP + 1);
  }

  /** Where in the block a string's entry in the table of offsets is. */
  int placeOfOffset(int index) {
    return length + Integer.BYTES * (index / PackedBlock.GROUP);
  }

  /** A writer's block may be stored as it is, so reading it by index must give the same strings. */
  void checkOffset(byte[] block, int index, int at) {
    if (index % PackedBlock.GROUP == 0 && Bytes.getInt(block, placeOfOffset(index)) != at) {
      throw malformed();
    }
  }

  void requirePlainBytes(int unpacked) {
    if (unpacked != plainBytes) {
      throw malformed();
    }
  }

  static PermacodeException malformed() {
    return PermacodeException.damaged("A block of packed strings is malformed.");
  }
}
