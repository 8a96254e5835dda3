package dev.permacode.core.wire;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Malformed input is {@code DAMAGED}. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.position = start;
    this.end = end;
  }

  public int remaining() {
    return end - position;
  }

  public int readByte() {
    return bytes[advance(1)] & 0xFF;
  }

  public int readInt() {
    return Bytes.getInt(bytes, advance(Integer.BYTES));
  }

  public long readLong() {
    return Bytes.getLong(bytes, advance(Long.BYTES));
  }

  public int readVarint() {
    int value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      int next = readByte();
      value |= (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw malformed();
  }

  /** Reads a varint from 0 to {@code max}. */
  public int readCount(int max) {
    int count = readVarint();
    if (count < 0 || count > max) {
      throw malformed();
    }
    return count;
  }

  /** Reads a count, and as many varints. */
  public int[] readVarints() {
    int[] values = new int[readCount(remaining())];
    for (int i = 0; i < values.length; i++) {
      values[i] = readVarint();
    }
    return values;
  }

  /** Reads a count, and as many longs. */
  public long[] readLongs() {
    long[] values = new long[readCount(remaining() / Long.BYTES)];
    for (int i = 0; i < values.length; i++) {
      values[i] = readLong();
    }
    return values;
  }

  public void requireEnd() {
    if (remaining() != 0) {
      throw malformed();
    }
  }

  public byte[] readBytes(int length) {
    int at = advance(length);
    return Arrays.copyOfRange(bytes, at, at + length);
  }

  private int advance(int length) {
    if (length > remaining()) {
      throw malformed();
    }
    position += length;
    return position - length;
  }

  public static PermacodeException malformed() {
    return PermacodeException.damaged("A message or record is malformed.");
  }
}
