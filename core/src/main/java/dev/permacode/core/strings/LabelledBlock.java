package dev.permacode.core.strings;

import static dev.permacode.core.strings.PackedBlock.GROUP;
import static dev.permacode.core.strings.PackedBlock.LABELLED;
import static dev.permacode.core.strings.PackedBlock.PADDING;

import dev.permacode.core.Bytes;
import dev.permacode.core.wire.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;

/** Puts labels between the keys of a {@link PackedBlock}, and takes them out. */
public final class LabelledBlock {
  private LabelledBlock() {}

  /** The same block with a label for each string. */
  public static byte[] of(byte[] block, IntFunction<Label> labels) {
    BlockHeader bare = new BlockHeader(block, 0);
    long[] words = new long[bare.count * Label.WORDS];
    for (int i = 0; i < bare.count; i++) {
      labels.apply(i).toWords(words, i * Label.WORDS);
    }
    LabelLayout layout = new LabelLayout(words);
    ByteWriter header = new ByteWriter(bare.length + LabelLayout.HEADER_BYTES);
    header.writeBytes(block, 0, bare.length);
    layout.writeHeader(header);
    int[] starts = keyStarts(bare, block);
    byte[] labelled = respace(bare, block, starts, header.toArray(), layout.bytes());
    for (int i = 0; i < bare.count; i++) {
      layout.write(words, i, labelled, starts[i + 1] - layout.bytes());
    }
    return labelled;
  }

  /** A uniform block with room for so many keys and labels. */
  static byte[] emptyUniform(Shapes table, LabelLayout layout, int count) {
    byte[] bare =
        BlockHeader.withCounts(
            Packer.emptyUniform(table, 0, 0), count, count * table.shapes[0].length);
    ByteWriter out = new ByteWriter(bare.length + LabelLayout.HEADER_BYTES);
    out.writeBytes(bare, 0, bare.length);
    layout.writeHeader(out);
    byte[] header = out.toArray();
    header[0] |= LABELLED;
    Bytes.setInt(header, 1, header.length);
    return Arrays.copyOf(
        header, header.length + count * (table.shapes[0].packedLength + layout.bytes()) + PADDING);
  }

  /** For keys of several lengths, which are unpacked from a copy without the labels. */
  static Keys unpack(
      BlockHeader header, byte[] block, LabelLayout layout, Strings keys, Strings into) {
    int[] starts = keyStarts(header, block);
    byte[] bareHeader = Arrays.copyOf(block, header.length - LabelLayout.HEADER_BYTES);
    int first = into.count();
    Keys packed =
        PackedBlock.unpack(respace(header, block, starts.clone(), bareHeader, 0), keys, into);
    for (int i = 0; i < header.count; i++) {
      keys.setLabel(i, layout.read(block, starts[i + 1] - header.labelBytes));
    }
    into.copyLabels(first, keys);
    return packed;
  }

  /** Where each key starts in the block, and then where the padding does. */
  private static int[] keyStarts(BlockHeader header, byte[] block) {
    int[] starts = new int[header.count + 1];
    starts[0] = header.uniform ? header.length : header.length + header.offsetsBytes();
    for (int i = 0; i < header.count; i++) {
      if (!header.uniform) {
        header.checkOffset(block, i, starts[i]);
      }
      int length =
          header.uniform
              ? header.table.shapes[0].packedLength
              : header.table.keyLength(block, starts[i]);
      starts[i + 1] = Objects.checkIndex(starts[i] + length + header.labelBytes, block.length);
    }
    if (!header.uniform) {
      header.checkOffset(block, (header.count + GROUP - 1) / GROUP * GROUP, starts[header.count]);
    }
    return starts;
  }

  /**
   * Makes a labelled block of a bare one, or the reverse: puts the keys under another header, with
   * so much room after each. Leaves their new places in {@code starts}.
   */
  private static byte[] respace(
      BlockHeader header, byte[] block, int[] starts, byte[] newHeader, int room) {
    int at = newHeader.length + header.offsetsBytes();
    int length = at + starts[header.count] - starts[0] + header.count * (room - header.labelBytes);
    byte[] spaced = Arrays.copyOf(newHeader, length + PADDING);
    spaced[0] ^= LABELLED;
    Bytes.setInt(spaced, 1, newHeader.length);
    for (int i = 0; i < header.count; i++) {
      int keyLength = starts[i + 1] - starts[i] - header.labelBytes;
      Bytes.copy(block, starts[i], spaced, at, keyLength);
      starts[i] = at;
      at += keyLength + room;
    }
    starts[header.count] = at;
    for (int group = 0; group < header.offsetsBytes() / Integer.BYTES; group++) {
      Bytes.setInt(
          spaced,
          newHeader.length + Integer.BYTES * group,
          starts[Math.min(header.count, group * GROUP)]);
    }
    return spaced;
  }
}
