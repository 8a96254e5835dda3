package dev.permacode.pipeline.columns;

import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Input;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of all of some columns' codes. Each is fetched once and in the order of storage, so
 * nodes read their pages in turn, where decoding batch by batch would have them read one for each
 * row. A <em>wave</em> is as many as fit in memory (R12). The last stays there, and the others'
 * values are spilled in the order of their rows.
 */
public final class ValueTable {
  /** A smaller input is not worth reading twice. */
  private static final long LEAST_INPUT_BYTES = 256 << 10;

  /** Nor is one that is much smaller than the set of the dictionary's codes. */
  private static final int MOST_SET_BYTES_PER_INPUT_BYTE = 16;

  /** Each reads the input again. */
  private static final int MOST_WAVES = 32;

  private static final int PART_BITS = 14;
  private static final int PART_CODES = 1 << PART_BITS;
  private static final int STEP_ROWS = 256;

  private record Piece(Input input, int section) {
    void forEachBatch(Consumer<long[]> taker) throws InterruptedException {
      try (Batches<Codes> batches = input.readCodes(section)) {
        for (Codes batch; (batch = batches.next()) != null; ) {
          if (Thread.interrupted()) {
            throw new InterruptedException();
          }
          taker.accept(batch.array());
        }
      }
    }
  }

  private final Snapshot snapshot;
  private final List<Piece> pieces;
  private final FetchOrder order;
  private final int count;

  /** By rank. Those before the first that is held have been spilled. */
  private final HeldValues[] parts;

  private int firstHeld;
  private final int[] waveOfPart;

  /** By wave. */
  private final Map<Piece, List<SpilledValues>> spilled = new ConcurrentHashMap<>();

  private ValueTable(Snapshot snapshot, List<Piece> pieces, FetchOrder order, int count) {
    this.snapshot = snapshot;
    this.pieces = pieces;
    this.order = order;
    this.count = count;
    parts = new HeldValues[Math.ceilDiv(count, PART_CODES)];
    waveOfPart = new int[parts.length];
  }

  /** Reads the columns. Null if the table would not pay, or has too little memory or disk. */
  public static @Nullable ValueTable of(
      List<Column> columns, Snapshot snapshot, long memoryBytes, Spool spool)
      throws IOException, InterruptedException {
    List<Piece> pieces =
        columns.stream()
            .map(Column::input)
            .flatMap(each -> IntStream.range(0, each.sections()).mapToObj(i -> new Piece(each, i)))
            .toList();
    long inputBytes = pieces.stream().mapToLong(it -> it.input.sectionBytes(it.section)).sum();
    long setBytes = UsedCodes.bytesFor(snapshot);
    if (inputBytes < Math.max(LEAST_INPUT_BYTES, setBytes / MOST_SET_BYTES_PER_INPUT_BYTE)
        || setBytes > Math.min(memoryBytes / 2, Integer.MAX_VALUE)) {
      return null;
    }
    UsedCodes used = new UsedCodes(snapshot);
    Parallel.forEach(pieces, piece -> piece.forEachBatch(used::add));
    long count = used.count();
    if (count == 0 || count > Integer.MAX_VALUE) {
      return null;
    }
    long sortBytes = FetchOrder.ByPosition.bytesFor(snapshot, count);
    boolean sorts =
        setBytes + sortBytes <= memoryBytes / 2
            && FetchOrder.ByPosition.suits(snapshot, used, (int) count);
    FetchOrder order =
        sorts
            ? new FetchOrder.ByPosition(snapshot, used, (int) count)
            : new FetchOrder.ByCode(snapshot, used);
    ValueTable table = new ValueTable(snapshot, pieces, order, (int) count);
    return table.fetchInWaves(memoryBytes - setBytes - (sorts ? sortBytes : 0), spool)
        ? table
        : null;
  }

  private boolean fetchInWaves(long memoryBytes, Spool spool)
      throws IOException, InterruptedException {
    for (int wave = 0, end; (end = fetch(memoryBytes)) < parts.length; wave++) {
      if ((long) (end - firstHeld) * (MOST_WAVES - wave) < parts.length - firstHeld) {
        return false;
      }
      int limit = end * PART_CODES;
      try {
        Parallel.forEach(pieces, piece -> spill(piece, firstHeld * PART_CODES, limit, spool));
      } catch (PermacodeException unwritable) {
        // A full temporary folder only costs time. A bad input fails again, batch by batch.
        return false;
      }
      Arrays.fill(waveOfPart, firstHeld, end, wave);
      Arrays.fill(parts, null);
      firstHeld = end;
    }
    return true;
  }

  /** Returns the end of the parts that fit. */
  private int fetch(long memoryBytes) throws IOException, InterruptedException {
    // A part is held a few times over while it is fetched.
    long partBytes = memoryBytes / (8L * Runtime.getRuntime().availableProcessors());
    AtomicLong room = new AtomicLong(memoryBytes * 3 / 4);
    Parallel.forEach(
        IntStream.range(firstHeld, parts.length).boxed().toList(),
        part -> {
          if (room.get() >= 0) {
            int first = part * PART_CODES;
            order
                .fetch(first, Math.min(PART_CODES, count - first), partBytes)
                .ifPresentOrElse(
                    values -> {
                      parts[part] = new HeldValues(values);
                      room.addAndGet(-parts[part].memoryBytes());
                    },
                    () -> room.set(-1));
          }
        });
    int end = firstHeld;
    while (end < parts.length && parts[end] != null) {
      end++;
    }
    return end;
  }

  private void spill(Piece piece, int firstRank, int limit, Spool spool)
      throws InterruptedException {
    SpilledValues values = new SpilledValues(spool);
    Reader reader = new Reader(List.of());
    piece.forEachBatch(
        codes -> {
          snapshot.checkCodes(new Codes(codes), _ -> "");
          int[] ranks = new int[codes.length];
          order.findRanks(codes, 0, codes.length, ranks);
          long[] own = new long[codes.length];
          int kept = 0;
          for (int row = 0; row < codes.length; row++) {
            own[kept] = codes[row];
            kept += (int) (((ranks[row] - limit) & ~(ranks[row] - firstRank) & -codes[row]) >>> 63);
          }
          own = Arrays.copyOf(own, kept);
          for (int row = 0; row < kept; ) {
            Strings some = reader.valuesOf(own, row);
            values.add(some);
            row += some.count();
          }
        });
    values.flush();
    spilled.computeIfAbsent(piece, _ -> new ArrayList<>()).add(values);
  }

  Reader readerOf(Input input, int section) {
    return new Reader(spilled.getOrDefault(new Piece(input, section), List.of()));
  }

  /** For all of one section's rows, in order. */
  final class Reader {
    private final List<SpilledValues.Replay> waves;
    private final Strings values = new Strings();
    private final int[] ranks = new int[STEP_ROWS];
    private final int[] starts = new int[STEP_ROWS];
    private final int[] ends = new int[STEP_ROWS + 1];

    private Reader(List<SpilledValues> earlier) {
      waves = earlier.stream().map(wave -> wave.new Replay()).toList();
    }

    /** A batch of the values from one row on, which the next call overwrites. */
    Strings valuesOf(long[] codes, int from) {
      values.clear();
      int end = Math.min(codes.length, from + Batches.ROWS);
      for (int row = from; row < end && values.totalBytes() < Batches.BYTES; ) {
        int step = Math.min(STEP_ROWS, end - row);
        order.findRanks(codes, row, step, ranks);
        bringIntoCache(step);
        for (int i = 0; i < step && values.totalBytes() < Batches.BYTES; i++) {
          add(codes[row++], i);
        }
      }
      return values;
    }

    private void add(long code, int i) {
      int part = ranks[i] >> PART_BITS;
      if (code != Codes.NONE && part < firstHeld) {
        waves.get(waveOfPart[part]).addNextTo(values);
      } else if (code == Codes.NONE) {
        values.addNull();
      } else {
        parts[part].addTo(values, ranks[i] & (PART_CODES - 1));
      }
    }

    /** In tight loops whose misses overlap. */
    private void bringIntoCache(int step) {
      for (int i = 0; i < step; i++) {
        int rank = Math.max(ranks[i], firstHeld * PART_CODES);
        int index = rank & (PART_CODES - 1);
        starts[i] = parts[rank >> PART_BITS].placeOf(index);
        ends[i] = parts[rank >> PART_BITS].placeOf(index + 1);
      }
      int sum = 0;
      for (int i = 0; i < step; i++) {
        sum += parts[Math.max(ranks[i] >> PART_BITS, firstHeld)].fetch(starts[i], ends[i]);
      }
      // Only so that the loop stays.
      ends[STEP_ROWS] = sum;
    }
  }
}
