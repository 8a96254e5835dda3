package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;

/** Part of a {@link Buffer}'s array, consumed from the front, that can't be read past its end. */
final class Slice {
  private final byte[] bytes;
  private final int end;
  private int position;

  Slice(byte[] bytes, int start, int length) {
    this.bytes = bytes;
    position = start;
    end = start + length;
  }

  byte[] bytes() {
    return bytes;
  }

  int position() {
    return position;
  }

  int remaining() {
    return end - position;
  }

  /** Consumes that many bytes, and returns where they start. */
  int take(long length) {
    int start = position;
    if (length < 0 || length > end - start) {
      throw BadData.damaged("a page ends in the middle of its values");
    }
    position = start + (int) length;
    return start;
  }

  Slice takeSlice(int length) {
    return new Slice(bytes, take(length), length);
  }

  /** The remaining bytes, to be consumed apart from these. */
  Slice fork() {
    return new Slice(bytes, position, remaining());
  }

  int takeByte() {
    return bytes[take(1)] & 0xFF;
  }

  int takeInt() {
    return Bytes.getInt(bytes, take(Integer.BYTES));
  }

  long takeLong() {
    return Bytes.getLong(bytes, take(Long.BYTES));
  }

  long takeVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = takeByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw BadData.damaged("a number in a page has no end");
  }

  long takeZigzag() {
    long value = takeVarint();
    return (value >>> 1) ^ -(value & 1);
  }
}
