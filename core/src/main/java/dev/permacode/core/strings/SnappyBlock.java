package dev.permacode.core.strings;

import dev.permacode.core.Bytes;

/**
 * Expands Snappy. A page of ids has several short tags a row, whose kinds no processor can guess,
 * so one loop takes them all with no branch on that. The input in hand is copied behind the output,
 * which makes a literal a move like any other. Every access is checked.
 */
public final class SnappyBlock {
  /** The room that it needs after its output. */
  public static final int SLACK = 9 << 10;

  /** Vectors work by the byte, so they don't pay where the input in hand has more long tags. */
  private static final int FEW_UNUSUAL = 6;

  private static final int MOVE = 2 * Long.BYTES;
  private static final int LONGEST_COPY = 64;
  private static final int LONGEST_SHORT_LITERAL = 60;
  private static final int IN_HAND = 3 << 10;

  /** For what the last tag in hand may need. */
  private static final int MARGIN = LONGEST_COPY + MOVE;

  // Tables by a tag's first byte. A literal has the distance -1, from its place in the input.
  private static final int LENGTH = 0;
  private static final int INPUT_BYTES = 256;
  private static final int DISTANCE_MASK = 2 * 256;
  private static final int DISTANCE_BASE = 3 * 256;
  private static final int IF_LITERAL = 4 * 256;

  /** With a smaller distance, the tag is not one move. */
  private static final int LEAST_DISTANCE = 5 * 256;

  private static final int[] TAGS = new int[6 * 256];

  static {
    for (int tag = 0; tag < 256; tag++) {
      int kind = tag & 3;
      int length = kind == 1 ? (tag >> 2 & 7) + 4 : (tag >> 2) + 1;
      boolean isUsual = kind != 3 && (kind != 0 || length <= LONGEST_SHORT_LITERAL);
      TAGS[LENGTH + tag] = length;
      TAGS[INPUT_BYTES + tag] = 1 + (kind == 0 ? length : kind);
      TAGS[DISTANCE_MASK + tag] = (int) Bytes.lowBytes(kind);
      TAGS[DISTANCE_BASE + tag] = kind == 0 ? -1 : kind == 1 ? tag >> 5 << 8 : 0;
      TAGS[IF_LITERAL + tag] = kind == 0 ? -1 : 0;
      TAGS[LEAST_DISTANCE + tag] = !isUsual ? Integer.MAX_VALUE : kind == 0 ? -1 : length;
    }
  }

  private final byte[] block;
  private final int end;
  private final byte[] area;
  private final int size;
  private int in;
  private int out;

  private SnappyBlock(byte[] block, int start, int length, byte[] area, int size) {
    this.block = block;
    this.in = start;
    this.end = start + length;
    this.area = area;
    this.size = size;
  }

  /**
   * Expands a block of a known size into the start of an array that has {@link #SLACK}. Returns
   * false for one that is damaged or unusual, which is then the library's to judge.
   */
  public static boolean expand(byte[] block, int start, int length, byte[] into, int size) {
    return new SnappyBlock(block, start, length, into, size).expand();
  }

  private boolean expand() {
    if (!takeSize()) {
      return false;
    }
    Kernels kernels = KernelSwitch.current();
    int input = size + 2 * MARGIN;
    while (in < end) {
      int bytes = Math.min(IN_HAND + MARGIN, end - in);
      System.arraycopy(block, in, area, input, bytes);
      int shift = input - in;
      int limit = in + bytes - MARGIN;
      int unusual = 0;
      do {
        unusual++;
        in = takeUsual(in + shift, limit + shift) - shift;
        if (out > size || !takeAny()) {
          return false;
        }
      } while (in < limit);
      if (kernels != null && unusual <= FEW_UNUSUAL) {
        long reached = kernels.expandSnappy(block, in, end, area, out, size);
        in = (int) (reached >>> Integer.SIZE);
        out = (int) reached;
      }
    }
    return out == size;
  }

  private boolean takeSize() {
    for (int rest = size; in < end; rest >>>= 7) {
      if (block[in++] != (byte) (rest < 0x80 ? rest : rest | 0x80)) {
        return false;
      } else if (rest < 0x80) {
        return true;
      }
    }
    return false;
  }

  /** Each move writes too much, and the next writes over that. Returns where it stopped. */
  private int takeUsual(int from, int limit) {
    byte[] bytes = area;
    int at = from;
    int target = out;
    while (at < limit && target <= size) {
      int word = Bytes.getInt(bytes, at);
      int tag = word & 0xFF;
      int distance = ((word >>> 8) & TAGS[DISTANCE_MASK + tag]) + TAGS[DISTANCE_BASE + tag];
      int source = target + ((at - target) & TAGS[IF_LITERAL + tag]) - distance;
      if (distance < TAGS[LEAST_DISTANCE + tag] || source < 0) {
        break;
      }
      at += TAGS[INPUT_BYTES + tag];
      int length = TAGS[LENGTH + tag];
      move(bytes, source, target);
      if (length > MOVE) {
        move(bytes, source + MOVE, target + MOVE);
        if (length > 2 * MOVE) {
          move(bytes, source + 2 * MOVE, target + 2 * MOVE);
          move(bytes, source + 3 * MOVE, target + 3 * MOVE);
        }
      }
      target += length;
    }
    out = target;
    return at;
  }

  private static void move(byte[] bytes, int source, int target) {
    long first = Bytes.getLong(bytes, source);
    long second = Bytes.getLong(bytes, source + Long.BYTES);
    Bytes.setLong(bytes, target, first);
    Bytes.setLong(bytes, target + Long.BYTES, second);
  }

  private boolean takeAny() {
    int tag = block[in++] & 0xFF;
    int kind = tag & 3;
    long length = TAGS[LENGTH + tag];
    int extra = kind == 0 ? (int) Math.max(0, length - LONGEST_SHORT_LITERAL) : 1 << (kind - 1);
    if (extra > end - in) {
      return false;
    }
    long number = 0;
    for (int i = 0; i < extra; i++) {
      number |= (block[in++] & 0xFFL) << (i * Byte.SIZE);
    }
    length = kind == 0 && extra > 0 ? number + 1 : length;
    long distance = number + TAGS[DISTANCE_BASE + tag];
    if (length > size - out || (kind == 0 ? length > end - in : distance == 0 || distance > out)) {
      return false;
    } else if (kind == 0) {
      System.arraycopy(block, in, area, out, (int) length);
      in += (int) length;
      out += (int) length;
      return true;
    }
    // A copy may repeat itself.
    for (int source = out - (int) distance, stop = out + (int) length; out < stop; ) {
      int step = Math.min(stop - out, out - source);
      System.arraycopy(area, source, area, out, step);
      out += step;
    }
    return true;
  }
}
