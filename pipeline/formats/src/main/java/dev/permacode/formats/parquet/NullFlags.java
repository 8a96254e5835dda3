package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import java.util.Arrays;

/** Which of a page's rows are null: its definition levels, which go just before its values. */
final class NullFlags {
  /** The room to leave before the values. It leaves some for a header before the flags. */
  static final int MOST_BYTES = Page.MOST_ROWS / Byte.SIZE + 32;

  private final byte[] nullBits = new byte[Page.MOST_ROWS / Byte.SIZE];
  private final byte[] encoded = new byte[MOST_BYTES];
  private int nulls;

  void clear() {
    Arrays.fill(nullBits, (byte) 0);
    nulls = 0;
  }

  void setNull(int row) {
    nullBits[row / Byte.SIZE] |= (byte) (1 << (row % Byte.SIZE));
    nulls++;
  }

  int nulls() {
    return nulls;
  }

  /** Puts the flags in the page so that they end at {@link #MOST_BYTES}; returns their start. */
  int prependTo(byte[] page, int rows) {
    int end;
    if (nulls == 0 || nulls == rows) {
      end = putRunHeader(2 * rows);
      encoded[end++] = (byte) (nulls == 0 ? 1 : 0);
    } else {
      int groups = Math.ceilDiv(rows, Byte.SIZE);
      end = putRunHeader(2 * groups + 1);
      for (int i = 0; i < groups; i++) {
        encoded[end++] = (byte) ~nullBits[i];
      }
    }
    Bytes.setInt(encoded, 0, end - Integer.BYTES);
    System.arraycopy(encoded, 0, page, MOST_BYTES - end, end);
    return MOST_BYTES - end;
  }

  /** Puts a varint after the four bytes of length, and returns the position after it. */
  private int putRunHeader(int header) {
    int at = Integer.BYTES;
    for (; header >= 0x80; header >>>= 7) {
      encoded[at++] = (byte) (header | 0x80);
    }
    encoded[at] = (byte) header;
    return at + 1;
  }
}
