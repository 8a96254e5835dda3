package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import java.util.Arrays;

/** The mix of repeats and bit-packed runs that holds null flags and dictionary positions. */
final class HybridDecoder {
  private final Slice data;
  private final int width;
  private long leftInRun;
  private boolean packed;
  private long nextBit;
  private int value;

  HybridDecoder(Slice data, int width) {
    if (width > Integer.SIZE) {
      throw BadData.damaged("a page has dictionary positions of over 32 bits");
    }
    this.data = data;
    this.width = width;
  }

  /** Plain booleans are one packed run, with no header. */
  static HybridDecoder ofBits(Slice data) {
    HybridDecoder bits = new HybridDecoder(data, 1);
    bits.packed = true;
    bits.leftInRun = (long) Byte.SIZE * data.remaining();
    bits.nextBit = (long) Byte.SIZE * data.take(data.remaining());
    return bits;
  }

  int next() {
    while (leftInRun == 0) {
      startRun();
    }
    leftInRun--;
    if (packed) {
      value = peekPacked();
      nextBit += width;
    }
    return value;
  }

  /** Like {@link #next}, many times. */
  void read(int[] into, int from, int to) {
    for (int at = from; at < to; ) {
      while (leftInRun == 0) {
        startRun();
      }
      int end = at + (int) Math.min(leftInRun, to - at);
      if (packed) {
        unpack(into, at, end);
      } else {
        Arrays.fill(into, at, end, value);
      }
      leftInRun -= end - at;
      value = into[end - 1];
      at = end;
    }
  }

  /** One word at a time, each for as many numbers as it is sure to hold. */
  private void unpack(int[] into, int from, int to) {
    long mask = (1L << width) - 1;
    int inWord = (Long.SIZE - Byte.SIZE) / Math.max(1, width);
    for (int at = from; at < to; ) {
      long bits = Bytes.getLong(data.bytes(), (int) (nextBit >>> 3)) >>> (nextBit & 7);
      int end = Math.min(to, at + inWord);
      nextBit += (long) (end - at) * width;
      for (; at < end; at++, bits >>>= width) {
        into[at] = (int) (bits & mask);
      }
    }
  }

  /** Skips up to {@code most} numbers that equal the last one, and says how many. */
  int skipRepeats(int most) {
    int limit = (int) Math.min(most, leftInRun);
    int repeats = packed ? 0 : limit;
    while (repeats < limit && peekPacked() == value) {
      nextBit += width;
      repeats++;
    }
    leftInRun -= repeats;
    return repeats;
  }

  private int peekPacked() {
    return (int) PackedBits.get(data.bytes(), nextBit, width);
  }

  private void startRun() {
    long header = data.takeVarint();
    if (header >>> Integer.SIZE != 0) {
      throw BadData.damaged("a run in a page is too long");
    }
    long count = header >>> 1;
    packed = (header & 1) != 0;
    if (packed) {
      // Some writers leave out the padding of a page's last run.
      long length = Math.min(count * width, data.remaining());
      nextBit = (long) Byte.SIZE * data.take(length);
      leftInRun = width == 0 ? count * Byte.SIZE : length * Byte.SIZE / width;
    } else {
      int length = Math.ceilDiv(width, Byte.SIZE);
      long firstBit = (long) Byte.SIZE * data.take(length);
      value = (int) PackedBits.get(data.bytes(), firstBit, Byte.SIZE * length);
      leftInRun = count;
    }
  }
}
