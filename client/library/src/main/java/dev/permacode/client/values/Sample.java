package dev.permacode.client.values;

import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * An even sample of any number of rows, which never looks at the rows that it passes over. It is as
 * if each row drew a random rank and the lowest were kept, so samples can be joined.
 */
final class Sample {
  static final int ROWS = 256;

  /** Longer values are no ids that a tool would respell, and would make a sample large. */
  private static final int MOST_BYTES = 512;

  private record Drawn(double rank, Cell cell) implements Comparable<Drawn> {
    @Override
    public int compareTo(Drawn other) {
      return Double.compare(other.rank, rank);
    }
  }

  private final Queue<Drawn> highestFirst = new PriorityQueue<>();
  private final Dice dice;
  private long nextRow;

  Sample(long seed) {
    dice = new Dice(seed);
  }

  void drawFrom(Strings batch, long firstRow) {
    for (; nextRow < firstRow + batch.count(); nextRow += 1 + rowsToSkip()) {
      int row = (int) (nextRow - firstRow);
      if (!batch.isNull(row) && batch.length(row) <= MOST_BYTES) {
        keep(new Drawn(dice.fraction() * chance(), new Cell(nextRow, Cells.of(batch, row))));
      }
    }
  }

  /** That a row's rank is low enough. */
  private double chance() {
    return highestFirst.size() < ROWS ? 1 : highestFirst.element().rank();
  }

  private long rowsToSkip() {
    return (long) (Math.log(1 - dice.fraction()) / Math.log(1 - chance()));
  }

  private void keep(Drawn drawn) {
    highestFirst.add(drawn);
    if (highestFirst.size() > ROWS) {
      highestFirst.remove();
    }
  }

  /** Takes in the sample of a section that has so many rows before it. */
  void join(Sample section, long earlierRows) {
    for (Drawn drawn : section.highestFirst) {
      if (drawn.rank() < chance()) {
        keep(new Drawn(drawn.rank(), drawn.cell().after(earlierRows)));
      }
    }
  }

  void clear() {
    highestFirst.clear();
  }

  List<Cell> cells() {
    return highestFirst.stream()
        .map(Drawn::cell)
        .sorted(Comparator.comparingLong(Cell::row))
        .toList();
  }
}
