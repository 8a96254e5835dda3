package dev.permacode.client.values;

import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Picks the rows that matter even if there is one in a billion, so that no sample would do. This is
 * the only work that is done for every row: it reads a row's length and two or three of its bytes.
 */
final class Oddities {
  /** The place of the sign in "1.2E+11", from the end. */
  private static final int SIGN_FROM_END = 3;

  private final List<Cell> cells = new ArrayList<>();
  private final Set<String> markers = new HashSet<>();
  private boolean hasExponent;

  void pickFrom(Strings batch, long firstRow) {
    for (int row = nextCandidate(batch, 0);
        row < batch.count();
        row = nextCandidate(batch, row + 1)) {
      if (!batch.isNull(row) && (isNewMarker(batch, row) || isFirstExponent(batch, row))) {
        cells.add(new Cell(firstRow + row, Cells.of(batch, row)));
      }
    }
  }

  private static int nextCandidate(Strings batch, int from) {
    byte[] bytes = batch.bytes();
    int row = from;
    while (row < batch.count()
        && !NullMarkers.mayBeOne(bytes, batch.start(row), batch.length(row))
        && !endsInExponent(bytes, batch.start(row), batch.length(row))) {
      row++;
    }
    return row;
  }

  private static boolean endsInExponent(byte[] bytes, int start, int length) {
    int sign = start + length - SIGN_FROM_END;
    return sign > start + 1 && bytes[sign] == '+' && (bytes[sign - 1] | ' ') == 'e';
  }

  private boolean isNewMarker(Strings batch, int row) {
    String value = Cells.of(batch, row);
    return NullMarkers.isOne(value) && markers.add(value);
  }

  private boolean isFirstExponent(Strings batch, int row) {
    if (hasExponent || !endsInExponent(batch.bytes(), batch.start(row), batch.length(row))) {
      return false;
    }
    hasExponent = Rewrites.hasExponent(Cells.of(batch, row));
    return hasExponent;
  }

  List<Cell> cells() {
    return cells;
  }
}
