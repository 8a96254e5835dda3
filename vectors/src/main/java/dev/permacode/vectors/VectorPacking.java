package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.join;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.Inlined.lower;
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
import org.jspecify.annotations.Nullable;

/**
 * Packs any shape whose keys fit a vector, by two checks of ranges and two permutations. A short
 * plain string counts as one more shape, which spares a branch.
 */
final class VectorPacking implements Kernels.Packing {
  private static final int TAGS = 256;
  private static final byte[] BUT_LAST = new byte[WIDTH];
  private static final Span[] PLAIN = new Span[TAGS];

  static {
    Arrays.fill(BUT_LAST, 0, Span.BYTES, (byte) 0xFF);
    for (int length = 0; length < WIDTH; length++) {
      int[] nibbles = IntStream.range(0, length).map(at -> 2 * at).toArray();
      Kernels.Routes plain = new Kernels.Routes(BytePattern.ofLength(length), nibbles, length);
      PLAIN[Shapes.plainTag(length)] = afterTag(plain);
    }
  }

  /** The tags from here on have no span. */
  private static final int FIRST_WIDE_TAG = Shapes.plainTag(WIDTH);

  // By tag.
  private final Span[] spans = PLAIN.clone();
  private final int[] lengths = new int[TAGS];
  private final int[] keyLengths = new int[TAGS];
  private final int[] nextToTry = new int[TAGS];

  /** By length. The last stands for all longer ones. */
  private final int[] firstToTry;

  private final @Nullable Span ofSlots;

  VectorPacking(List<Kernels.Routes> shapes) {
    int longest = shapes.stream().mapToInt(shape -> shape.pattern().length()).max().orElse(0);
    firstToTry =
        IntStream.rangeClosed(0, Math.max(WIDTH, longest + 1)).map(Shapes::plainTag).toArray();
    for (int length = 0; length < WIDTH; length++) {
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
    boolean suitsSlots =
        !shapes.isEmpty() && lengths[0] <= Span.BYTES && keyLengths[0] <= Slots.LONGEST_SHORT_KEY;
    ofSlots = suitsSlots ? new Span(shapes.getFirst(), 0, Slots::placeOfPackedByte) : null;
  }

  private static Span afterTag(Kernels.Routes shape) {
    return new Span(shape, 0, at -> 1 + at);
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

  /** Stops at a string whose key is plain and wider than a vector, and returns where. */
  private int packNarrow(
      byte[] bytes, int[] offsets, int from, int to, byte[] keys, int[] keyOffsets, int firstKey) {
    int at = keyOffsets[firstKey];
    for (int row = from; row < to; row++) {
      int start = offsets[row];
      int tag = firstToTry[Math.min(offsets[row + 1] - start, firstToTry.length - 1)];
      while (tag < FIRST_WIDE_TAG && !tryShape(spans[tag], bytes, start, keys, at)) {
        tag = nextToTry[tag];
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

  /** Packs the later spans first, and adds to what they wrote. */
  private static boolean tryShape(Span span, byte[] bytes, int start, byte[] keys, int at) {
    if (span.next != null && !tryShape(span.next, bytes, start + Span.BYTES, keys, at)) {
      return false;
    }
    byte[] vectors = span.vectors;
    ByteVector highs = load(vectors, Span.HIGHS);
    ByteVector text = load(bytes, start);
    ByteVector first = text.sub(load(vectors, Span.LOWEST));
    ByteVector other = text.sub(load(vectors, Span.OTHER_LOWEST));
    VectorMask<Byte> notFirst = first.compare(UGT, load(vectors, Span.MORE));
    ByteVector values = first.blend(other.add((byte) 10), notFirst).and(load(BUT_LAST, 0));
    ByteVector key = join(values, load(vectors, Span.LOWS), highs);
    if (span.next == null) {
      key.intoArray(keys, at);
    } else {
      key.or(load(keys, at)).intoArray(keys, at);
    }
    return !other.compare(UGT, load(vectors, Span.OTHER_MORE), notFirst).anyTrue();
  }

  @Override
  public boolean packSlots(Strings strings, int from, int to, long[] slots) {
    if (ofSlots == null) {
      return false;
    }
    for (int row = from, end; row < to; row = end + 1) {
      end = Math.min(to, strings.nextNull(row));
      int at = Slots.WORDS * (row - from);
      if (!packEven(ofSlots.vectors, strings.bytes(), strings.offsets(), row, end, slots, at)) {
        return false;
      }
    }
    return true;
  }

  private boolean packEven(
      byte[] vectors, byte[] bytes, int[] offsets, int from, int to, long[] slots, int firstWord) {
    ByteVector highs = load(vectors, Span.HIGHS);
    ByteVector lows = load(vectors, Span.LOWS);
    ByteVector lowest = load(vectors, Span.LOWEST);
    ByteVector more = load(vectors, Span.MORE);
    ByteVector otherLowest = load(vectors, Span.OTHER_LOWEST);
    ByteVector otherMore = load(vectors, Span.OTHER_MORE);
    ByteVector butLast = load(BUT_LAST, 0);
    for (int row = from, at = firstWord, length = lengths[0]; row < to; row++, at += Slots.WORDS) {
      ByteVector text = load(bytes, offsets[row]);
      ByteVector first = text.sub(lowest);
      ByteVector other = text.sub(otherLowest);
      VectorMask<Byte> notFirst = first.compare(UGT, more);
      long wrong = other.compare(UGT, otherMore, notFirst).toLong();
      if ((wrong | (offsets[row + 1] - offsets[row] - length)) != 0) {
        return false;
      }
      ByteVector values = first.blend(other.add((byte) 10), notFirst).and(butLast);
      join(values, lows, highs).reinterpretAsLongs().intoArray(slots, at);
    }
    return true;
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

  /** Stops as {@link #packNarrow} does, and where the room ends. */
  private int unpackNarrow(
      byte[] keys, int[] keyOffsets, int from, int to, byte[] bytes, int[] offsets, int first) {
    int end = offsets[first];
    for (int row = from; row < to; row++) {
      int tag = keys[keyOffsets[row]] & 0xFF;
      int at = end;
      end += lengths[tag];
      if (((FIRST_WIDE_TAG - 1 - tag) | (bytes.length - WIDTH - end)) < 0) {
        return row;
      }
      offsets[first + row - from + 1] = end;
      for (Span span = spans[tag]; span != null; span = span.next, at += Span.BYTES) {
        ByteVector gaps = load(span.vectors, Span.GAPS);
        ByteVector packed =
            load(span.vectors, Span.SOURCES).selectFrom(load(keys, keyOffsets[row]));
        ByteVector highs = lower(packed, 4).and(load(span.vectors, Span.HIGH_BITS));
        ByteVector values = packed.and(load(span.vectors, Span.LOW_BITS)).or(highs);
        ByteVector text = values.add(load(span.vectors, Span.LOWEST));
        text.add(gaps, values.compare(UGT, (byte) 9)).intoArray(bytes, at);
      }
    }
    return to;
  }
}
