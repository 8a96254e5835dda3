package dev.permacode.pipeline.counts;

import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.LargeBitmap;
import dev.permacode.formats.bitmap.RunningUnion;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The cells of some of the groups, in pieces that may be on disk. A piece has for each cell the
 * number of its union, its length and its bytes.
 */
final class CellPartition {
  /** What a cell takes in memory once it is read, however small it is. */
  static final int LEAST_BYTES = 160;

  private static final int MOST_GROUPS = Math.ceilDiv(PairNumbers.MOST, Dealer.PARTITIONS);

  /** {@code reader} reads and checks its cells, which are all from one file. */
  record Piece(Supplier<byte[]> bytes, long weight, Function<ByteBuffer, Bitmap> reader) {}

  private record Cell(int union, Bitmap bitmap) {}

  private final int number;
  private final Queue<Piece> pieces = new ArrayDeque<>();
  private long weight;

  CellPartition(int number) {
    this.number = number;
  }

  /** Numbers a group's set among those of its partition. */
  static int unionOf(int group, int set) {
    return set * MOST_GROUPS + group / Dealer.PARTITIONS;
  }

  synchronized void add(Piece piece) {
    pieces.add(piece);
    weight += piece.weight;
  }

  /** About the bytes that all its cells take. */
  synchronized long weight() {
    return weight;
  }

  /**
   * Gives each group its sets, by their positions. It reads about {@code bytesAtOnce} at a time.
   */
  synchronized void merge(long bytesAtOnce, BiConsumer<Integer, IntFunction<LargeBitmap>> taker) {
    Map<Integer, LargeBitmap> sets = new HashMap<>();
    if (weight <= bytesAtOnce) {
      readWave(bytesAtOnce).forEach((union, parts) -> sets.put(union, LargeBitmap.union(parts)));
    }
    Map<Integer, RunningUnion> unions = new HashMap<>();
    while (!pieces.isEmpty()) {
      readWave(bytesAtOnce)
          .forEach(
              (union, parts) -> unions.computeIfAbsent(union, _ -> new RunningUnion()).add(parts));
    }
    unions.forEach((union, merged) -> sets.put(union, merged.members()));
    sets.keySet().stream()
        .mapToInt(union -> union % MOST_GROUPS * Dealer.PARTITIONS + number)
        .distinct()
        .forEach(
            group ->
                taker.accept(
                    group, set -> sets.getOrDefault(unionOf(group, set), LargeBitmap.EMPTY)));
  }

  /** The next cells, by their unions. */
  private Map<Integer, List<Bitmap>> readWave(long bytesAtOnce) {
    List<Piece> wave = new ArrayList<>();
    for (long bytes = 0; bytes <= bytesAtOnce && !pieces.isEmpty(); ) {
      bytes += pieces.element().weight;
      wave.add(pieces.remove());
    }
    Map<Integer, List<Bitmap>> parts = new HashMap<>();
    for (List<Cell> cells : wave.parallelStream().map(CellPartition::read).toList()) {
      cells.forEach(it -> parts.computeIfAbsent(it.union, _ -> new ArrayList<>()).add(it.bitmap));
    }
    return parts;
  }

  private static List<Cell> read(Piece piece) {
    List<Cell> cells = new ArrayList<>();
    for (ByteBuffer rest = ByteBuffer.wrap(piece.bytes.get()); rest.hasRemaining(); ) {
      int union = rest.getInt();
      int length = rest.getInt();
      cells.add(new Cell(union, piece.reader.apply(rest.slice(rest.position(), length))));
      rest.position(rest.position() + length);
    }
    return cells;
  }
}
