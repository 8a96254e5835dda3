package dev.permacode.core.values;

import dev.permacode.core.strings.Strings;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Tells raw UUIDs from text of 16 bytes. A few cells could be either, and for those the rows around
 * them decide: a column has its ids in bytes or in text.
 */
final class RawCells {
  /** Words in Latin-1 and its like have fewer bytes beyond ASCII. */
  private static final int MOST_ACCENTS = 3;

  private RawCells() {}

  /** The cells of 16 bytes that nothing in this batch shows to be UUIDs. */
  static Set<String> doubtedIn(Strings cells) {
    int binary = 0;
    int inText = 0;
    for (int row = 0; row < cells.count(); row++) {
      binary +=
          cells.length(row) == Uuids.BYTES && isBinary(cells.bytes(), cells.start(row)) ? 1 : 0;
      inText += cells.length(row) >= 2 * Uuids.BYTES ? 1 : 0;
    }
    Set<String> doubted = new LinkedHashSet<>();
    for (int row = 0; binary <= inText && row < cells.count(); row++) {
      int start = cells.start(row);
      if (cells.length(row) == Uuids.BYTES
          && !isSure(cells.bytes(), start)
          && !(inText == 0 && Uuids.hasVersion(cells.bytes(), start))) {
        doubted.add(Cells.of(cells, row));
      }
    }
    return doubted;
  }

  private static boolean isSure(byte[] bytes, int start) {
    for (int at = start; at < start + Uuids.BYTES; at++) {
      if (bytes[at] >= 0 && bytes[at] < ' ' && "\t\r\n".indexOf(bytes[at]) < 0) {
        return true;
      }
    }
    return Uuids.hasVersion(bytes, start) && !Cells.isUtf8(bytes, start, start + Uuids.BYTES);
  }

  private static boolean isBinary(byte[] bytes, int start) {
    int beyondAscii = 0;
    for (int at = start; at < start + Uuids.BYTES; at++) {
      beyondAscii += bytes[at] < 0 ? 1 : 0;
    }
    return isSure(bytes, start)
        || (beyondAscii > MOST_ACCENTS && !Cells.isUtf8(bytes, start, start + Uuids.BYTES));
  }
}
