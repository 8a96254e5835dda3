package dev.permacode.core.values;

import dev.permacode.core.strings.Strings;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells raw UUIDs from text of 16 bytes. A few cells could be either. Those are UUIDs only if the
 * batch has other raw ids of their sort, and plain words never are.
 */
final class RawCells {
  /** Words in Latin-1 and its like have fewer bytes beyond ASCII. */
  private static final int MOST_ACCENTS = 3;

  /** About one digest in a billion is of these characters alone. */
  private static final Pattern WORDS = Pattern.compile("[\\w .:/()-]*");

  /** So many raw ids with no version are no accident, whatever is beside them. */
  private static final int SOME_DIGESTS = 3;

  private RawCells() {}

  /** The cells of 16 bytes that nothing in this batch shows to be UUIDs. */
  static Set<String> suspectsIn(Strings cells) {
    byte[] bytes = cells.bytes();
    boolean anySure = false;
    boolean anyInText = false;
    int binary = 0;
    int withVersion = 0;
    for (int row = 0; row < cells.count(); row++) {
      int start = cells.start(row);
      if (cells.length(row) == Uuids.BYTES && isBinary(bytes, start)) {
        anySure = anySure || isSure(bytes, start);
        binary++;
        withVersion += Uuids.hasVersion(bytes, start) || Uuids.isGuid(bytes, start) ? 1 : 0;
      }
      anyInText |= cells.length(row) >= 2 * Uuids.BYTES;
    }
    boolean mayBeRaw = anySure || !anyInText;
    // Only among ids with no version, such as digests, is one now and then text by chance.
    boolean amongDigests = 2 * withVersion < binary || binary - withVersion >= SOME_DIGESTS;
    Set<String> suspects = new LinkedHashSet<>();
    for (int row = 0; row < cells.count(); row++) {
      int start = cells.start(row);
      if (cells.length(row) != Uuids.BYTES
          || (mayBeRaw && (Uuids.hasVersion(bytes, start) || isBinary(bytes, start)))) {
        continue;
      }
      String cell = Cells.of(cells, row);
      if (!mayBeRaw || !amongDigests || WORDS.matcher(cell).matches()) {
        suspects.add(cell);
      }
    }
    return suspects;
  }

  private static boolean isSure(byte[] bytes, int start) {
    for (int at = start; at < start + Uuids.BYTES; at++) {
      if (bytes[at] >= 0 && bytes[at] < ' ' && "\t\r\n".indexOf(bytes[at]) < 0) {
        return true;
      }
    }
    return (Uuids.hasVersion(bytes, start) || Uuids.isGuid(bytes, start))
        && !Cells.isUtf8(bytes, start, start + Uuids.BYTES);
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
