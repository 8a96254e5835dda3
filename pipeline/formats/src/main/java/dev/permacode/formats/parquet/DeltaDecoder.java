package dev.permacode.formats.parquet;

/** DELTA_BINARY_PACKED: blocks of differences, in miniblocks that each have their own bit width. */
final class DeltaDecoder {
  private final Slice data;
  private final int miniblocksInBlock;
  private final int miniblockValues;
  private long left;
  private long value;
  private boolean started;

  private long leastDelta;
  private int nextWidthAt;
  private int miniblocksLeft;
  private int width;
  private long nextBit;
  private int leftInMiniblock;

  DeltaDecoder(Slice data) {
    this.data = data;
    long blockValues = data.takeVarint();
    long miniblocks = data.takeVarint();
    left = data.takeVarint();
    value = data.takeZigzag();
    if (miniblocks < 1
        || blockValues < 1
        || blockValues > Integer.MAX_VALUE
        || miniblocks > blockValues
        || blockValues % (miniblocks * Byte.SIZE) != 0) {
      throw BadData.damaged("a page has blocks of an impossible size");
    }
    miniblocksInBlock = (int) miniblocks;
    miniblockValues = (int) (blockValues / miniblocks);
  }

  /** Decodes the numbers at the front of the data, and moves the data on to what follows them. */
  static DeltaDecoder take(Slice data) {
    DeltaDecoder decoder = new DeltaDecoder(data.fork());
    DeltaDecoder scout = new DeltaDecoder(data);
    for (long deltas = scout.left - 1; deltas > 0; deltas -= scout.miniblockValues) {
      scout.startMiniblock();
    }
    return decoder;
  }

  /** The next number. For 32-bit columns only its low half counts, as sums may wrap. */
  long next() {
    if (left <= 0) {
      throw BadData.damaged("a page has fewer values than rows");
    }
    left--;
    if (!started) {
      started = true;
      return value;
    }
    if (leftInMiniblock == 0) {
      startMiniblock();
    }
    leftInMiniblock--;
    value += leastDelta + PackedBits.get(data.bytes(), nextBit, width);
    nextBit += width;
    return value;
  }

  private void startMiniblock() {
    if (miniblocksLeft == 0) {
      leastDelta = data.takeZigzag();
      nextWidthAt = data.take(miniblocksInBlock);
      miniblocksLeft = miniblocksInBlock;
    }
    miniblocksLeft--;
    width = data.bytes()[nextWidthAt++] & 0xFF;
    if (width > Long.SIZE) {
      throw BadData.damaged("a page has differences of over 64 bits");
    }
    nextBit = (long) Byte.SIZE * data.take((long) width * (miniblockValues / Byte.SIZE));
    leftInMiniblock = miniblockValues;
  }
}
