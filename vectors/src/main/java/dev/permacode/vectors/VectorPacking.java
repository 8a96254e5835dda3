package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.join;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.Inlined.loadFlipped;
import static dev.permacode.vectors.Inlined.lower;
import static dev.permacode.vectors.Inlined.outside;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.UGT;

import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Kernels;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Slots;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;

/**
 * Packs any shape, by two checks of ranges and two permutations for each {@link Span}. A short
 * plain string counts as one more shape, which spares a branch.
 */
final class VectorPacking implements Kernels.Packing {
  private static final int TAGS = 256;
  private static final int SHORT = 64;
  private static final int LONGS = WIDTH / Long.BYTES;
  private static final int STEP = 128;
  private static final long[] NOTHING = new long[STEP * LONGS];
  private static final ThreadLocal<long[]> PARTIAL_SLOTS =
      ThreadLocal.withInitial(() -> new long[STEP * LONGS]);
  private static final byte[] BUT_LAST = new byte[WIDTH];
  private static final Span[][] PLAIN = new Span[TAGS][];

  static {
    Arrays.fill(BUT_LAST, 0, Span.BYTES, (byte) 0xFF);
    for (int length = 0; length < SHORT; length++) {
      int[] nibbles = IntStream.range(0, length).map(at -> 2 * at).toArray();
      Kernels.Routes plain = new Kernels.Routes(BytePattern.ofLength(length), nibbles, length);
      PLAIN[Shapes.plainTag(length)] = afterTag(plain);
    }
  }

  /** The tags from here on have no span. */
  private static final int FIRST_WIDE_TAG = Shapes.plainTag(SHORT);

  // By tag.
  private final Span[][] spans = PLAIN.clone();
  private final int[] lengths = new int[TAGS];
  private final int[] keyLengths = new int[TAGS];
  private final int[] nextToTry = new int[TAGS];

  /** By length. The last stands for all longer ones. */
  private final int[] firstToTry;

  private final Span[] ofSlots;

  /** None if two would write one vector of the text. */
  private final Span[] ofEven;

  VectorPacking(List<Kernels.Routes> shapes) {
    int longest = shapes.stream().mapToInt(shape -> shape.pattern().length()).max().orElse(0);
    firstToTry =
        IntStream.rangeClosed(0, Math.max(SHORT, longest + 1)).map(Shapes::plainTag).toArray();
    for (int length = 0; length < SHORT; length++) {
      lengths[Shapes.plainTag(length)] = length;
      keyLengths[Shapes.plainTag(length)] = 1 + length;
    }
    for (int tag = shapes.size() - 1; tag >= 0; tag--) {
      spans[tag] = afterTag(shapes.get(tag));
      lengths[tag] = shapes.get(tag).pattern().length();
      keyLengths[tag] = 1 + shapes.get(tag).packedLength();
      nextToTry[tag] = firstToTry[lengths[tag]];
      firstToTry[lengths[tag]] = tag;
    }
    boolean suitsSlots = !shapes.isEmpty() && keyLengths[0] <= Slots.LONGEST_SHORT_KEY;
    ofSlots = suitsSlots ? Span.of(shapes.getFirst(), Slots::placeOfPackedByte) : new Span[0];
    Span[] even = shapes.isEmpty() ? new Span[0] : Span.forUnpacking(shapes.getFirst());
    ofEven = Arrays.stream(even).anyMatch(span -> span.sharesText) ? new Span[0] : even;
  }

  private static Span[] afterTag(Kernels.Routes shape) {
    return Span.of(shape, at -> 1 + at);
  }

  @Override
  public void pack(Strings strings, int from, int to, Strings keys) {
    keys.reserve(to - from, strings.start(to) - strings.start(from) + 3 * (to - from));
    for (int row = from; row < to; ) {
      int stop =
          packNarrow(
              strings.bytes(),
              strings.offsets(),
              row,
              to,
              keys.bytes(),
              keys.offsets(),
              keys.count());
      keys.countAdded(stop - row);
      if (stop < to) {
        Shapes.addPlainKey(strings, stop++, keys);
      }
      row = stop;
    }
  }

  /** Stops at a string whose key is plain and not short, and returns where. */
  private int packNarrow(
      byte[] bytes, int[] offsets, int from, int to, byte[] keys, int[] keyOffsets, int firstKey) {
    ByteVector butLast = load(BUT_LAST, 0);
    int at = keyOffsets[firstKey];
    for (int row = from; row < to; row++) {
      int start = offsets[row];
      int tag = firstToTry[Math.min(offsets[row + 1] - start, firstToTry.length - 1)];
      for (int next = 0; tag < FIRST_WIDE_TAG && next < spans[tag].length; ) {
        Span span = spans[tag][next++];
        byte[] vectors = span.vectors;
        ByteVector highs = load(vectors, Span.HIGHS);
        ByteVector text = load(bytes, start + span.inText);
        ByteVector first = text.sub(load(vectors, Span.LOWEST));
        ByteVector other = text.sub(load(vectors, Span.OTHER_LOWEST));
        VectorMask<Byte> notFirst = first.compare(UGT, load(vectors, Span.MORE));
        ByteVector values = first.blend(other.add((byte) 10), notFirst).and(butLast);
        ByteVector key = join(values, load(vectors, Span.LOWS), highs);
        if (span.sharesKey) {
          key.or(load(keys, at + span.inKey)).intoArray(keys, at + span.inKey);
        } else {
          key.intoArray(keys, at + span.inKey);
        }
        if (other.compare(UGT, load(vectors, Span.OTHER_MORE), notFirst).anyTrue()) {
          tag = nextToTry[tag];
          next = 0;
        }
      }
      if (tag >= FIRST_WIDE_TAG) {
        return row;
      }
      keys[at] = (byte) tag;
      at += keyLengths[tag];
      keyOffsets[firstKey + row - from + 1] = at;
    }
    return to;
  }

  @Override
  public boolean packSlots(Strings strings, int from, int to, long[] slots) {
    long[] partial = PARTIAL_SLOTS.get();
    for (int row = from, end; row < to; row = Math.max(end, row + 1)) {
      end = Math.min(Math.min(to, row + STEP), strings.nextNull(row));
      if (!strings.allHaveLength(row, end, lengths[0])) {
        return false;
      }
      for (int i = 0; i < ofSlots.length; i++) {
        boolean isLast = i + 1 == ofSlots.length;
        int firstWord = isLast ? Slots.WORDS * (row - from) : 0;
        long[] earlier = ofSlots[i].sharesKey ? partial : NOTHING;
        if (!packEven(
            ofSlots[i],
            strings.bytes(),
            strings.start(row),
            end - row,
            earlier,
            isLast ? slots : partial,
            firstWord,
            isLast ? Slots.WORDS : LONGS)) {
          return false;
        }
      }
    }
    return ofSlots.length > 0;
  }

  /** Takes one span of each string, and adds what the earlier spans made of it. */
  private boolean packEven(
      Span span,
      byte[] bytes,
      int start,
      int count,
      long[] earlier,
      long[] into,
      int firstWord,
      int stride) {
    byte[] vectors = span.vectors;

    ByteVector highs = load(vectors, Span.HIGHS);
    ByteVector lows = load(vectors, Span.LOWS);
    ByteVector lowest = loadFlipped(vectors, Span.LOWEST);
    ByteVector more = loadFlipped(vectors, Span.MORE);
    ByteVector otherLowest = loadFlipped(vectors, Span.OTHER_LOWEST);
    ByteVector otherMore = loadFlipped(vectors, Span.OTHER_MORE);
    ByteVector zero = load(vectors, Span.LOWEST);
    ByteVector otherZero = load(vectors, Span.OTHER_LOWEST).sub((byte) 10);
    ByteVector butLast = load(BUT_LAST, 0);
    ByteVector wrong = ByteVector.zero(Inlined.BYTES);
    int length = lengths[0];
    for (int row = 0, from = start + span.inText, at = firstWord;
        row < count;
        row++, from += length, at += stride) {
      ByteVector text = load(bytes, from);
      VectorMask<Byte> notFirst = outside(text, lowest, more);
      wrong = wrong.blend(butLast, outside(text, otherLowest, otherMore).and(notFirst));
      join(text.sub(zero.blend(otherZero, notFirst)).and(butLast), lows, highs)
          .reinterpretAsLongs()
          .or(load(earlier, row * LONGS))
          .intoArray(into, at);
    }
    return wrong.lt((byte) 0).toLong() == 0;
  }

  @Override
  public void unpack(Strings keys, Strings into) {
    into.reserve(keys.count(), 0);
    for (int row = 0; row < keys.count(); ) {
      int stop =
          unpackNarrow(
              keys.bytes(),
              keys.offsets(),
              row,
              keys.count(),
              into.bytes(),
              into.offsets(),
              into.count());
      into.countAdded(stop - row);
      row = stop;
      if (row < keys.count()) {
        int tag = keys.bytes()[keys.start(row)] & 0xFF;
        if (tag < FIRST_WIDE_TAG) {
          into.reserve(0, lengths[tag]);
        } else {
          int header = Shapes.headerLength(tag);
          into.add(keys.bytes(), keys.start(row) + header, keys.length(row++) - header);
        }
      }
    }
  }

  @Override
  public boolean unpackEven(byte[] keys, int start, int count, byte[] into, int at) {
    // The last span runs over into the next string's first.
    for (int i = ofEven.length - 1; i >= 0; i--) {
      unpackSpan(ofEven[i], keys, start, count, into, at);
    }
    return ofEven.length > 0;
  }

  private void unpackSpan(Span span, byte[] keys, int start, int count, byte[] into, int at) {
    byte[] vectors = span.vectors;
    ByteVector gaps = load(vectors, Span.GAPS);
    ByteVector sources = load(vectors, Span.SOURCES);
    ByteVector highBits = load(vectors, Span.HIGH_BITS);
    ByteVector lowBits = load(vectors, Span.LOW_BITS);
    ByteVector bases = load(vectors, Span.BASES);
    int length = lengths[0];
    int stride = keyLengths[0] - 1;
    for (int row = 0, from = start + span.inKey, to = at + span.inText;
        row < count;
        row++, from += stride, to += length) {
      ByteVector packed = sources.selectFrom(load(keys, from));
      ByteVector values = packed.and(lowBits).or(lower(packed, 4).and(highBits));
      values.add(bases).add(gaps, values.compare(GT, (byte) 9)).intoArray(into, to);
    }
  }

  /** Stops as {@link #packNarrow} does, and where the room ends. */
  private int unpackNarrow(
      byte[] keys, int[] keyOffsets, int from, int to, byte[] bytes, int[] offsets, int first) {
    int end = offsets[first];
    for (int row = from; row < to; row++) {
      int tag = keys[keyOffsets[row]] & 0xFF;
      int at = end;
      end += lengths[tag];
      if (((FIRST_WIDE_TAG - 1 - tag) | (bytes.length - Strings.SLACK - end)) < 0) {
        return row;
      }
      offsets[first + row - from + 1] = end;
      for (Span span : spans[tag]) {
        byte[] vectors = span.vectors;
        ByteVector gaps = load(vectors, Span.GAPS);
        ByteVector packed =
            load(vectors, Span.SOURCES).selectFrom(load(keys, keyOffsets[row] + span.inKey));
        ByteVector highs = lower(packed, 4).and(load(vectors, Span.HIGH_BITS));
        ByteVector values = packed.and(load(vectors, Span.LOW_BITS)).or(highs);
        ByteVector text =
            values.add(load(vectors, Span.BASES)).add(gaps, values.compare(GT, (byte) 9));
        if (span.sharesText) {
          text.add(load(bytes, at + span.inText)).intoArray(bytes, at + span.inText);
        } else {
          text.intoArray(bytes, at + span.inText);
        }
      }
    }
    return to;
  }
}
