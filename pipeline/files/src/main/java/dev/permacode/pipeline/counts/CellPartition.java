package dev.permacode.pipeline.counts;

import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.RunningUnion;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The cells of some of the groups, in pieces that may be on disk. A piece has for each cell the
 * number of its union, its length and its bytes.
 */
final class CellPartition {
  /** What a cell takes in memory once it is read, however small it is. */
  static final int LEAST_BYTES = 160;

  /** {@code reader} reads and checks its cells, which are all from one file. */
  record Piece(Supplier<byte[]> bytes, long weight, Function<ByteBuffer, Bitmap> reader) {}

  private record Cell(int union, Bitmap bitmap) {}

  private final Queue<Piece> pieces = new ArrayDeque<>();
  private long weight;

  synchronized void add(Piece piece) {
    pieces.add(piece);
    weight += piece.weight;
  }

  /** About the bytes that all its cells take. */
  synchronized long weight() {
    return weight;
  }

  /** Each union by its number. It reads about {@code bytesAtOnce} of cells at a time. */
  synchronized Map<Integer, RunningUnion> merge(long bytesAtOnce) {
    Map<Integer, RunningUnion> unions = new HashMap<>();
    while (!pieces.isEmpty()) {
      List<Piece> wave = new ArrayList<>();
      for (long bytes = 0; bytes <= bytesAtOnce && !pieces.isEmpty(); ) {
        bytes += pieces.element().weight;
        wave.add(pieces.remove());
      }
      Map<Integer, List<Bitmap>> parts = new HashMap<>();
      for (List<Cell> cells : wave.parallelStream().map(CellPartition::read).toList()) {
        cells.forEach(it -> parts.computeIfAbsent(it.union, _ -> new ArrayList<>()).add(it.bitmap));
      }
      parts.forEach(
          (union, all) -> unions.computeIfAbsent(union, _ -> new RunningUnion()).add(all));
    }
    return unions;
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
