package dev.permacode.sql;

import dev.permacode.core.DictionaryTag;
import java.io.Serializable;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate's state: the union or the intersection of what it has been given. Cells wait as
 * bytes until there are enough to merge, so most cross an engine's shuffle unread.
 */
public final class RunningSet implements Serializable {
  private static final long serialVersionUID = 2L;

  /** A code with a container of its own takes about this much. */
  private static final int MOST_BYTES_A_CODE = 60;

  private static final int BYTES_BESIDE_A_CELL = 24;
  private static final int ENOUGH_CELLS = 64;
  private static final int ENOUGH_CODES = 1 << 14;
  private static final int ENOUGH_BYTES = 16 << 20;

  private final boolean intersects;
  private final long dictionary;
  private final ArrayList<byte[]> cells = new ArrayList<>();
  private @Nullable CodeSet codes;
  private long mergedBytes;
  private long waitingCodes;
  private long waitingBytes;

  public RunningSet(boolean intersects) {
    this(intersects, DictionaryTag.NONE);
  }

  /** {@code dictionary} is the {@link DictionaryTag} of the codes that {@link #addCode} gets. */
  public RunningSet(boolean intersects, long dictionary) {
    this.intersects = intersects;
    this.dictionary = dictionary;
  }

  /** For a union. */
  public void addCode(long code) {
    if (code < 1) {
      throw new IllegalArgumentException(code + " is not a code: codes start at 1.");
    }
    codes = codes == null ? new CodeSet(dictionary) : codes;
    // Each merge copies the set, so as many codes wait as it has containers, or more.
    if (codes.add(code) && ++waitingCodes > Math.max(ENOUGH_CODES, mergedBytes / Long.BYTES)) {
      mergeWaiting();
    }
  }

  /** It keeps the array. One that is no bitmap may be refused only later. */
  public void addBitmap(byte[] bitmap) {
    cells.add(bitmap);
    waitingBytes += BYTES_BESIDE_A_CELL + bitmap.length;
    if (waitingBytes > mergedBytes
        && (cells.size() > ENOUGH_CELLS || waitingBytes > ENOUGH_BYTES)) {
      mergeWaiting();
    }
  }

  /** The other is of no use afterwards. */
  public void merge(RunningSet other) {
    other.makeCellOfCodes();
    other.cells.forEach(this::addBitmap);
  }

  private void makeCellOfCodes() {
    if (codes != null) {
      cells.add(codes.toCell());
      codes = null;
      waitingCodes = 0;
    }
  }

  private void mergeWaiting() {
    makeCellOfCodes();
    if (!cells.isEmpty()) {
      byte[] merged = CodeSet.merge(cells, intersects ? CodeSet.AND : CodeSet.OR).toCell();
      cells.clear();
      cells.add(merged);
      mergedBytes = merged.length;
      waitingBytes = 0;
    }
  }

  /** Of nothing, the union is the empty set, and the intersection is null. */
  public byte @Nullable [] toBitmap() {
    mergeWaiting();
    if (cells.isEmpty()) {
      return intersects ? null : new CodeSet().toCell();
    }
    return cells.get(0);
  }

  /** A bound on its memory. */
  public long mostBytes() {
    return mergedBytes + waitingBytes + MOST_BYTES_A_CODE * waitingCodes;
  }
}
