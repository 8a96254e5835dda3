package dev.permacode.pipeline.counts;

import dev.permacode.core.Bytes;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.LargeBitmap;
import dev.permacode.formats.bitmap.RunningUnion;
import dev.permacode.formats.bitmap.SmallCells;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * The cells of some of the groups, in pieces that may be on disk. A piece has for each cell the
 * number of its union, its length and its bytes. A <em>union</em> is one set of one group.
 */
final class CellPartition {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** What a cell takes in memory beyond its bytes, while it waits for its turn. */
  static final int LEAST_BYTES = 24;

  /** Its cells are all from one file. */
  record Piece(Supplier<byte[]> bytes, int cells, long weight, CellReader reader) {}

  /** Is given a group's sets, by their positions in the question. */
  interface Taker {
    void take(int group, LargeBitmap[] sets);
  }

  private final int number;
  private final int sets;
  private final Queue<Piece> pieces = new ArrayDeque<>();
  private long weight;

  CellPartition(int number, int sets) {
    this.number = number;
    this.sets = sets;
  }

  /** Numbers a group's set among those of its partition. One group's are neighbours. */
  int unionOf(int group, int set) {
    return group / Dealer.PARTITIONS * sets + set;
  }

  synchronized void add(Piece piece) {
    pieces.add(piece);
    weight += piece.weight;
  }

  /** About the bytes that all its cells take. */
  synchronized long weight() {
    return weight;
  }

  /** Gives each group that has a cell its sets. It reads about {@code bytesAtOnce} at a time. */
  synchronized void merge(long bytesAtOnce, Taker taker) {
    Gathering gathering = new Gathering(taker);
    if (weight <= bytesAtOnce) {
      new Wave(bytesAtOnce)
          .forEachUnion((union, parts) -> gathering.add(union, LargeBitmap.union(parts)));
    }
    Map<Integer, RunningUnion> unions = new TreeMap<>();
    while (!pieces.isEmpty()) {
      new Wave(bytesAtOnce)
          .forEachUnion(
              (union, parts) -> unions.computeIfAbsent(union, _ -> new RunningUnion()).add(parts));
    }
    unions.forEach((union, merged) -> gathering.add(union, merged.members()));
    gathering.endGroup();
  }

  /** Takes unions in rising order, and hands each group on once it has all of its own. */
  private final class Gathering {
    private final Taker taker;
    private final LargeBitmap[] own = new LargeBitmap[sets];
    private int place = -1;

    Gathering(Taker taker) {
      this.taker = taker;
    }

    void add(int union, LargeBitmap members) {
      if (union / sets != place) {
        endGroup();
        place = union / sets;
      }
      own[union % sets] = members;
    }

    void endGroup() {
      if (place >= 0) {
        taker.take(place * Dealer.PARTITIONS + number, own);
      }
      Arrays.fill(own, LargeBitmap.EMPTY);
    }
  }

  /** The next pieces, in memory. */
  private final class Wave {
    private final List<Piece> taken = new ArrayList<>();
    private final byte[][] bytes;

    /** For each cell, in the order of their unions: its piece above its place in that. */
    private final long[] cells;

    Wave(long bytesAtOnce) {
      for (long sum = 0; sum <= bytesAtOnce && !pieces.isEmpty(); ) {
        sum += pieces.element().weight;
        taken.add(pieces.remove());
      }
      bytes = taken.stream().map(piece -> piece.bytes.get()).toArray(byte[][]::new);
      cells = new long[taken.stream().mapToInt(Piece::cells).sum()];
      int[] places = countCells();
      for (int piece = 0; piece < bytes.length; piece++) {
        place(piece, places);
      }
    }

    /** Returns where each union's cells start. */
    private int[] countCells() {
      int[] places = new int[2];
      for (byte[] piece : bytes) {
        for (int at = 0; at < piece.length; at = endOf(piece, at)) {
          int after = Bytes.getInt(piece, at) + 1;
          places = after < places.length ? places : Arrays.copyOf(places, 2 * after);
          places[after]++;
        }
      }
      for (int union = 1; union < places.length; union++) {
        places[union] += places[union - 1];
      }
      return places;
    }

    private void place(int piece, int[] places) {
      for (int at = 0; at < bytes[piece].length; at = endOf(bytes[piece], at)) {
        cells[places[Bytes.getInt(bytes[piece], at)]++] = (long) piece << Integer.SIZE | at;
      }
    }

    private static int endOf(byte[] piece, int at) {
      return at + HEADER_BYTES + Bytes.getInt(piece, at + Integer.BYTES);
    }

    private int unionAt(int cell) {
      return Bytes.getInt(bytes[(int) (cells[cell] >>> Integer.SIZE)], (int) cells[cell]);
    }

    /** In rising order. */
    void forEachUnion(BiConsumer<Integer, List<Bitmap>> each) {
      SmallCells small = new SmallCells();
      long[] highest = new long[bytes.length];
      for (int from = 0, to = 0; from < cells.length; from = to) {
        int union = unionAt(from);
        while (to < cells.length && unionAt(to) == union) {
          to++;
        }
        each.accept(union, read(from, to, small, highest));
      }
      for (int piece = 0; piece < highest.length; piece++) {
        taken.get(piece).reader.checkHighest(highest[piece]);
      }
    }

    private List<Bitmap> read(int from, int to, SmallCells small, long[] highest) {
      List<Bitmap> parts = new ArrayList<>(1);
      for (int cell = from; cell < to; cell++) {
        int piece = (int) (cells[cell] >>> Integer.SIZE);
        int start = (int) cells[cell] + HEADER_BYTES;
        int length = endOf(bytes[piece], (int) cells[cell]) - start;
        long last = small.add(bytes[piece], start, length);
        highest[piece] = Math.max(highest[piece], last);
        if (last < 0) {
          parts.add(
              taken.get(piece).reader.read(ByteBuffer.wrap(bytes[piece]).slice(start, length)));
        } else if (small.isFull()) {
          parts.add(small.take());
        }
      }
      if (small.size() > 0) {
        parts.add(small.take());
      }
      return parts;
    }
  }
}
