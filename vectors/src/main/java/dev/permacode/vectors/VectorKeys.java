package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.join;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.Inlined.loadFlipped;
import static dev.permacode.vectors.Inlined.outside;

import dev.permacode.core.strings.Kernels;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;

/**
 * Makes the keys of strings that have many shapes. No processor can guess the next row's, so the
 * rows are packed a shape at a time, each into a cell of its own, and then copied end to end.
 */
final class VectorKeys {
  private static final int STEP = 512;
  private static final int FIRST_PLAIN_TAG = Shapes.plainTag(0);
  private static final int TAGS = 256;
  private static final int NO_ROW = -1;

  /** So much is copied for every key, and the next writes over the rest. */
  private static final int COPIED = Strings.SLACK;

  private static final ThreadLocal<Rows> IN_HAND = ThreadLocal.withInitial(Rows::new);

  private static final class Rows {
    final int[] tags = new int[STEP];

    // For each tag, a chain of the rows that are yet to try it.
    final int[] firstOfTag = new int[TAGS];
    final int[] next = new int[STEP];

    // Those that are trying one shape.
    final int[] members = new int[STEP];
    final int[] texts = new int[STEP];
    final int[] targets = new int[STEP];
    final long[] wrong = new long[STEP];

    /** The cells, and the text. A key's bytes are in one of these, from its row's start there. */
    final byte[][] sources = {{}, {}};

    final int[] starts = new int[STEP];
  }

  // By tag.
  private final Span[][] spans;
  private final int[] nextToTry;
  private final int[] packedLengths = new int[TAGS];

  /** By length. The last stands for all longer ones. */
  private final int[] firstToTry;

  private final int cellBytes;

  VectorKeys(List<Kernels.Routes> shapes) {
    int longest = shapes.stream().mapToInt(shape -> shape.pattern().length()).max().orElse(0);
    firstToTry =
        IntStream.rangeClosed(0, 1 + Math.max(COPIED, longest)).map(Shapes::plainTag).toArray();
    spans = shapes.stream().map(shape -> Span.of(shape, at -> at)).toArray(Span[][]::new);
    nextToTry = new int[shapes.size()];
    Arrays.setAll(packedLengths, tag -> tag - FIRST_PLAIN_TAG);
    for (int tag = shapes.size() - 1; tag >= 0; tag--) {
      int length = shapes.get(tag).pattern().length();
      packedLengths[tag] = shapes.get(tag).packedLength();
      nextToTry[tag] = firstToTry[length];
      firstToTry[length] = tag;
    }
    int widest = shapes.stream().mapToInt(Kernels.Routes::packedLength).reduce(1, Math::max);
    cellBytes = Math.ceilDiv(widest, WIDTH) * WIDTH;
  }

  void pack(Strings strings, int from, int to, Strings keys) {
    keys.reserve(to - from, strings.start(to) - strings.start(from) + 3 * (to - from));
    Rows rows = IN_HAND.get();
    if (rows.sources[0].length < STEP * cellBytes + COPIED) {
      rows.sources[0] = new byte[STEP * cellBytes + COPIED];
    }
    rows.sources[1] = strings.bytes();
    for (int first = from; first < to; first += STEP) {
      int count = Math.min(STEP, to - first);
      sortByLength(strings.offsets(), first, count, rows);
      for (int tag = 0; tag < spans.length; tag++) {
        tryShape(tag, rows);
      }
      for (int row = 0; (row = copyShort(rows, row, count, keys)) < count; row++) {
        if (rows.tags[row] < FIRST_PLAIN_TAG) {
          copyLong(rows, row, keys);
        } else {
          Shapes.addPlainKey(strings, first + row, keys);
        }
      }
    }
    // An idle thread must not keep the batch.
    rows.sources[1] = rows.sources[0];
  }

  private void sortByLength(int[] offsets, int first, int count, Rows rows) {
    Arrays.fill(rows.firstOfTag, 0, spans.length, NO_ROW);
    System.arraycopy(offsets, first, rows.starts, 0, count);
    for (int row = 0; row < count; row++) {
      int length = offsets[first + row + 1] - offsets[first + row];
      int tag = firstToTry[Math.min(length, firstToTry.length - 1)];
      rows.tags[row] = tag;
      rows.next[row] = rows.firstOfTag[tag];
      rows.firstOfTag[tag] = row;
    }
  }

  /** A row that doesn't fit goes on to a later tag. */
  private void tryShape(int tag, Rows rows) {
    int count = 0;
    for (int row = rows.firstOfTag[tag]; row != NO_ROW; row = rows.next[row], count++) {
      rows.members[count] = row;
      rows.texts[count] = rows.starts[row];
      rows.targets[count] = rows.starts[row] = row * cellBytes;
    }
    Arrays.fill(rows.wrong, 0, count, 0);
    long anyWrong = 0;
    for (int i = 0; count > 0 && i < spans[tag].length; i++) {
      anyWrong |= packSpan(spans[tag][i], rows, count);
    }
    for (int i = 0; anyWrong != 0 && i < count; i++) {
      if (rows.wrong[i] != 0) {
        int row = rows.members[i];
        rows.starts[row] = rows.texts[i];
        rows.tags[row] = nextToTry[tag];
        rows.next[row] = rows.firstOfTag[nextToTry[tag]];
        rows.firstOfTag[nextToTry[tag]] = row;
      }
    }
  }

  /** Returns 0 if all fit. */
  private static long packSpan(Span span, Rows rows, int count) {
    byte[] vectors = span.vectors;
    ByteVector highs = load(vectors, Span.HIGHS);
    ByteVector lows = load(vectors, Span.LOWS);
    ByteVector lowest = loadFlipped(vectors, Span.LOWEST);
    ByteVector more = loadFlipped(vectors, Span.MORE);
    ByteVector otherLowest = loadFlipped(vectors, Span.OTHER_LOWEST);
    ByteVector otherMore = loadFlipped(vectors, Span.OTHER_MORE);
    ByteVector zero = load(vectors, Span.LOWEST);
    ByteVector otherZero = load(vectors, Span.OTHER_LOWEST).sub((byte) 10);
    ByteVector butLast = load(Span.BUT_LAST, 0);
    ByteVector ofEarlierSpans =
        ByteVector.broadcast(Inlined.BYTES, (byte) (span.sharesKey ? -1 : 0));
    byte[] cells = rows.sources[0];
    byte[] bytes = rows.sources[1];
    long anyWrong = 0;
    for (int i = 0; i < count; i++) {
      ByteVector text = load(bytes, rows.texts[i] + span.inText);
      VectorMask<Byte> notFirst = outside(text, lowest, more);
      long wrong = outside(text, otherLowest, otherMore).and(notFirst).toLong();
      rows.wrong[i] |= wrong;
      anyWrong |= wrong;
      join(text.sub(zero.blend(otherZero, notFirst)).and(butLast), lows, highs)
          .or(load(cells, rows.targets[i] + span.inKey).and(ofEarlierSpans))
          .intoArray(cells, rows.targets[i] + span.inKey);
    }
    return anyWrong;
  }

  /** Stops at a key that has more than is copied, and returns where. */
  private int copyShort(Rows rows, int from, int to, Strings keys) {
    byte[] target = keys.bytes();
    int[] ends = keys.offsets();
    int key = keys.count();
    int row = from;
    for (int at = ends[key]; row < to && packedLengths[rows.tags[row]] <= COPIED; row++) {
      int tag = rows.tags[row];
      byte[] source = rows.sources[(FIRST_PLAIN_TAG - 1 - tag) >>> 31];
      target[at] = (byte) tag;
      load(source, rows.starts[row]).intoArray(target, at + 1);
      if (!Inlined.WIDE) {
        load(source, rows.starts[row] + WIDTH).intoArray(target, at + 1 + WIDTH);
      }
      at += 1 + packedLengths[tag];
      ends[++key] = at;
    }
    keys.countAdded(row - from);
    return row;
  }

  private void copyLong(Rows rows, int row, Strings keys) {
    int length = packedLengths[rows.tags[row]];
    int at = keys.append(1 + length);
    keys.bytes()[at] = (byte) rows.tags[row];
    System.arraycopy(rows.sources[0], rows.starts[row], keys.bytes(), at + 1, length);
  }
}
