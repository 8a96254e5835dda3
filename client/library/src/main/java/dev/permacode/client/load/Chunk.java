package dev.permacode.client.load;

import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of one stream that are consecutive in one lane too. */
public final class Chunk {
  private final LaneRows lane;
  private final int firstRow;
  private int rows;
  private int rowsRead;
  private volatile boolean endsStream;
  private OptionalInt firstMiss = OptionalInt.empty();
  private LaneRows.@Nullable Reader reader;

  Chunk(LaneRows lane, int firstRow) {
    this.lane = lane;
    this.firstRow = firstRow;
  }

  public int rows() {
    return rows;
  }

  void grow(int added) {
    rows += added;
  }

  /** Leaves its lane to the next stream. */
  public void endStream() {
    endsStream = true;
  }

  boolean endsStream() {
    return endsStream;
  }

  /** For the lane's rows in rising order. Returns false once they have passed this chunk. */
  boolean noteMiss(int rowOfLane) {
    boolean isOwn = rowOfLane < firstRow + rows;
    if (isOwn && firstMiss.isEmpty()) {
      firstMiss = OptionalInt.of(rowOfLane - firstRow);
    }
    return isOwn;
  }

  /** The first row that has a string and no code. */
  public OptionalInt firstMiss() {
    return firstMiss;
  }

  /** The most codes that the next {@link #read} can give: 0 when all have been read. */
  public int readable() {
    return Math.min(rows - rowsRead, lane.rowsLeftInPage(firstRow + rowsRead));
  }

  /** Fills the array with the next rows' codes. */
  public void read(long[] into) {
    LaneRows.Reader reading = reader != null ? reader : lane.new Reader();
    reading.read(firstRow + rowsRead, into);
    rowsRead += into.length;
    reader = rowsRead < rows ? reading : null;
  }
}
