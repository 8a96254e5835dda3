package dev.permacode.core.strings;

import dev.permacode.core.Bytes;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;

/**
 * How a block stores the {@link Label} after each key: each word less a base, in as few bytes as
 * the block needs. The header has each word's width (u8) and base (u64).
 */
final class LabelLayout {
  static final int HEADER_BYTES = Label.WORDS * (1 + Long.BYTES);

  private final int[] widths = new int[Label.WORDS];
  private final long[] bases = new long[Label.WORDS];

  /** Fits the words of some labels, which lie end to end. */
  LabelLayout(long[] words) {
    for (int word = 0; word < Label.WORDS; word++) {
      long least = Long.MAX_VALUE;
      long most = Long.MIN_VALUE;
      for (int i = word; i < words.length; i += Label.WORDS) {
        least = Math.min(least, words[i]);
        most = Math.max(most, words[i]);
      }
      bases[word] = least;
      widths[word] = (UniformSort.bitLength(most - least) + Byte.SIZE - 1) / Byte.SIZE;
    }
  }

  LabelLayout(ByteReader header) {
    for (int word = 0; word < Label.WORDS; word++) {
      widths[word] = header.readCount(Long.BYTES);
      bases[word] = header.readLong();
    }
  }

  void writeHeader(ByteWriter header) {
    for (int word = 0; word < Label.WORDS; word++) {
      header.writeCount(widths[word]);
      header.writeLong(bases[word]);
    }
  }

  /** The middle word's lowest bit says whether a string is erased. */
  boolean mayHaveErased() {
    return widths[1] > 0 || (bases[1] & 1) != 0;
  }

  /** The length of each label. */
  int bytes() {
    return widths[0] + widths[1] + widths[2];
  }

  void write(long[] words, int label, byte[] into, int start) {
    int at = start;
    for (int word = 0; word < Label.WORDS; word++) {
      long rest = words[label * Label.WORDS + word] - bases[word];
      for (int end = at + widths[word]; at < end; rest >>>= Byte.SIZE) {
        into[at++] = (byte) rest;
      }
    }
  }

  Label read(byte[] bytes, int at) {
    return Label.ofWords(
        word(0, bytes, at),
        word(1, bytes, at + widths[0]),
        word(2, bytes, at + widths[0] + widths[1]));
  }

  /** At least 4 spare bytes follow. */
  private long word(int word, byte[] bytes, int at) {
    long stored = widths[word] > Integer.BYTES ? Bytes.getLong(bytes, at) : Bytes.getInt(bytes, at);
    return bases[word] + (stored & Bytes.lowBytes(widths[word]));
  }
}
