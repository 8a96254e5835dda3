package dev.permacode.pipeline.columns;

import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of all of some columns' codes. Each is fetched once and in the order of the codes, so
 * nodes read their pages in turn, where decoding batch by batch would have them read one for each
 * row.
 */
public final class ValueTable {
  /** A smaller input is not worth reading twice. */
  private static final long LEAST_INPUT_BYTES = 256 << 10;

  /** Nor is one that is much smaller than the map of the dictionary's codes. */
  private static final int MOST_CODES_PER_INPUT_BYTE = 64;

  private static final int PART_BITS = 15;
  private static final int PART_CODES = 1 << PART_BITS;

  private static final int STEP_ROWS = 256;

private record Piece(Column column, int section) {}

  private final Snapshot snapshot;
  private final long firstCode;

  /**
   * Each word has a bit for each of 32 codes, and above them the count of bits in earlier words.
   */
  private final AtomicLongArray used;

  private Strings[] parts = {};

/** For each part, the length of all of its values, which spares a miss; or else 0. */
private int[] commonLengths = {};

  private ValueTable(Snapshot snapshot, int words) {
    this.snapshot = snapshot;
    this.firstCode = snapshot.firstCode();
    this.used = new AtomicLongArray(words);
  }

  /** Reads the columns. Null if the table would not pay, or not fit in so much memory (R12). */
  public static @Nullable ValueTable of(List<Column> columns, Snapshot snapshot, long memoryBytes)
      throws IOException, InterruptedException {
    List<Piece> pieces =
        columns.stream()
            .flatMap(
                each ->
                    IntStream.range(0, each.input().sections()).mapToObj(i -> new Piece(each, i)))
            .toList();
    long inputBytes =
        pieces.stream().mapToLong(each -> each.column.input().sectionBytes(each.section)).sum();
    long codes = snapshot.size() - snapshot.firstCode() + 1;
    long words = codes / Integer.SIZE + 1;
    if (inputBytes < Math.max(LEAST_INPUT_BYTES, codes / MOST_CODES_PER_INPUT_BYTE)
        || words * Long.BYTES > Math.min(memoryBytes / 2, Integer.MAX_VALUE)) {
      return null;
    }
    ValueTable table = new ValueTable(snapshot, (int) words);
    Parallel.forEach(pieces, table::mark);
    return table.fetch(memoryBytes - words * Long.BYTES) ? table : null;
  }

  /** A code that is not in use is left for its row to be refused. */
  private void mark(Piece piece) throws InterruptedException {
    try (Batches<Codes> batches = piece.column.input().readCodes(piece.section)) {
      for (Codes batch; (batch = batches.next()) != null; ) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        mark(batch.array());
      }
    }
  }

  /** Reads first, in a loop whose misses overlap as those of atomic changes would not. */
  private void mark(long[] codes) {
    int[] before = new int[codes.length];
    for (int row = 0, last = used.length() - 1; row < codes.length; row++) {
      before[row] = (int) used.getPlain((int) Math.min(last, (codes[row] - firstCode) >>> 5));
    }
    for (int row = 0; row < codes.length; row++) {
      long bit = 1L << ((codes[row] - firstCode) & 31);
      if ((before[row] & bit) == 0 && snapshot.holds(codes[row])) {
        used.accumulateAndGet((int) ((codes[row] - firstCode) >> 5), bit, (a, b) -> a | b);
      }
    }
  }

  /** Returns whether the values fit. */
  private boolean fetch(long memoryBytes) throws IOException, InterruptedException {
    IntStream.Builder wordsOfParts = IntStream.builder();
    long count = 0;
    for (int word = 0, begun = 0; word < used.length(); word++) {
      long bits = used.getPlain(word);
      used.setPlain(word, count << Integer.SIZE | bits);
      count += Long.bitCount(bits);
      if (count > (long) begun * PART_CODES) {
        wordsOfParts.add(word);
        begun++;
      }
    }
    if (count > Math.min(Integer.MAX_VALUE, memoryBytes / Long.BYTES)) {
      return false;
    }
    int total = (int) count;
    int[] firstWords = wordsOfParts.build().toArray();
    parts = new Strings[firstWords.length];
commonLengths = new int[parts.length];
    // A part is held a few times over while it is fetched. One that is far too large ends this
    // early.
    long partBytes =
        memoryBytes / (parts.length / 2 + 16L * Runtime.getRuntime().availableProcessors());
    AtomicLong room = new AtomicLong(memoryBytes * 3 / 4);
    Parallel.forEach(
        IntStream.range(0, parts.length).boxed().toList(),
        part -> {
          if (room.get() >= 0) {
            int first = part * PART_CODES;
            Codes codes = codesFrom(first, Math.min(PART_CODES, total - first), firstWords[part]);
            snapshot
                .decodeWithin(codes, partBytes)
                .ifPresentOrElse(
                    values -> {
                      parts[part] = values;
commonLengths[part] = commonLengthOf(values);
                      room.addAndGet(-values.bytes().length - 4L * values.offsets().length);
                    },
                    () -> room.set(-1));
          }
        });
    return room.get() >= 0;
  }

  private Codes codesFrom(int firstRank, int count, int firstWord) {
    long[] codes = new long[count];
    int next = (int) (used.getPlain(firstWord) >>> Integer.SIZE) - firstRank;
    for (int word = firstWord; next < count; word++) {
      for (int bits = (int) used.getPlain(word); bits != 0 && next < count; bits &= bits - 1) {
        codes[Math.max(0, next++)] =
            firstCode + (long) word * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
      }
    }
    return new Codes(codes);
  }

  /** Replaces what a list holds with a batch of the values from one row on, and returns it. */
  Strings valuesOf(long[] codes, int from, Strings into) {
    into.clear();
    int[] ranks = new int[STEP_ROWS];
int[] starts = new int[STEP_ROWS];
int[] ends = new int[STEP_ROWS + 1];
    int row = from;
    while (row < codes.length && into.count() < Batches.ROWS && into.totalBytes() < Batches.BYTES) {
      int count = Math.min(ranks.length, codes.length - row);
      findRanks(codes, row, count, ranks);
      fetchValues(ranks, count, starts, ends);
      for (int i = 0; i < count && into.totalBytes() < Batches.BYTES; i++, row++) {
        if (codes[row] == Codes.NONE
            || parts[ranks[i] >> PART_BITS].isNull(ranks[i] % PART_CODES)) {
          into.addNull();
        } else {
          into.add(parts[ranks[i] >> PART_BITS].bytes(), starts[i], ends[i] - starts[i]);
        }
      }
    }
    return into;
  }

  private void findRanks(long[] codes, int from, int count, int[] ranks) {
    int unknown = 0;
    for (int i = 0; i < count; i++) {
      long index = Math.max(0, codes[from + i] - firstCode);
      long word = used.getPlain((int) (index >> 5));
      int upToOwn = (int) word << ~(int) index;
      ranks[i] = (int) (word >>> Integer.SIZE) + Integer.bitCount(upToOwn << 1);
      unknown |= ~upToOwn & (int) (-codes[from + i] >> 63);
    }
    if (unknown < 0) {
      throw new IllegalStateException("A code was not there when its column was first read.");
    }
  }

  /** Finds them and brings them into the cache, in tight loops whose misses overlap. */
private void fetchValues(int[] ranks, int count, int[] starts, int[] ends) {
  for (int i = 0; i < count && parts.length > 0; i++) {
    int part = ranks[i] >> PART_BITS;
    int index = ranks[i] & (PART_CODES - 1);
    int length = commonLengths[part];
    starts[i] = length > 0 ? index * length : parts[part].start(index);
    ends[i] = length > 0 ? starts[i] + length : parts[part].start(index + 1);
  }
  int unusedSum = 0;
  for (int i = 0; i < count && parts.length > 0; i++) {
    byte[] bytes = parts[ranks[i] >> PART_BITS].bytes();
    unusedSum += bytes[starts[i]] + bytes[ends[i]];
  }
  ends[STEP_ROWS] = unusedSum;
}

private static int commonLengthOf(Strings values) {
  int differing = 0;
  for (int i = 0; i < values.count(); i++) { differing |= values.length(i) ^ values.length(0); }
  return differing == 0 ? values.length(0) : 0;
}
}
