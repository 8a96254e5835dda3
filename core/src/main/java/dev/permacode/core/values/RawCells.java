package dev.permacode.core.values;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.strings.Strings;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Tells raw UUIDs from text of 16 bytes, each by its own bytes, its column's type and the rule, so
 * that no value's code depends on the rows that come with it. All that is readable is text, except
 * a UUID with a version in a column of bytes. One random digest in 200,000 is readable, so a rule
 * that expects digests takes only words for text, which one in 600 million is (journal/values.md).
 */
final class RawCells {
  /** One more would make text of four times as many digests. */
  private static final int MOST_ODD = 3;

  private static final int TOO_ODD = MOST_ODD + 1;
  private static final int LATIN_1_LETTER = 2;
  private static final int RUN_OF_OTHER_SCRIPT = 3;

  /** The first byte of an accented Western letter in UTF-8. */
  private static final byte ACCENT = (byte) 0xC3;

  /** Such as {@code ${advertisingId}}, which an ad server has failed to fill in. */
  private static final Pattern MACRO = Pattern.compile("\\p{Punct}{1,2}[\\w .-]+\\p{Punct}{1,2}");

  private RawCells() {}

  /**
   * The rows of 16 bytes that are no UUIDs: text, and whatever an alter has given up as junk, which
   * would get a second code. A cell whose UUID is held is always that UUID.
   */
  static IntPredicate noUuidsIn(
      Strings cells,
      boolean expectsDigests,
      UnaryOperator<Set<String>> heldAsUuid,
      UnaryOperator<Set<String>> heldAsIs) {
    BitSet texts = new BitSet();
    Set<String> doubted = new LinkedHashSet<>();
    for (int row = 0; row < cells.count(); row++) {
      if (isText(cells, row, expectsDigests)) {
        texts.set(row);
        doubted.add(Cells.of(cells, row));
      } else if (mayBeHeldAsJunk(cells, row)) {
        doubted.add(Cells.of(cells, row));
      }
    }
    if (!doubted.isEmpty()) {
      doubted.removeAll(heldAsUuid.apply(doubted));
    }
    if (doubted.isEmpty()) {
      return row -> false;
    }
    Set<String> givenUp = heldAsIs.apply(doubted);
    return row -> (texts.get(row) ? doubted : givenUp).contains(Cells.of(cells, row));
  }

  private static boolean mayBeHeldAsJunk(Strings cells, int row) {
    byte[] bytes = cells.bytes();
    int start = cells.start(row);
    return cells.length(row) == Uuids.BYTES
        && (isReadable(bytes, start) || !Uuids.isRaw(bytes, start));
  }

  /** Whether a cell that is taken for text would be a UUID if the rule expected digests. */
  static boolean mayBeDigest(String cell) {
    byte[] bytes = Cells.bytes(cell);
    return bytes.length == Uuids.BYTES && !isPlainlyText(bytes, 0);
  }

  private static boolean isText(Strings cells, int row, boolean expectsDigests) {
    byte[] bytes = cells.bytes();
    int start = cells.start(row);
    return cells.length(row) == Uuids.BYTES
        && (isPlainlyText(bytes, start)
            || (!expectsDigests
                && (cells.isText(row) || !hasVersion(bytes, start))
                && isReadable(bytes, start)));
  }

  private static boolean hasVersion(byte[] bytes, int start) {
    return Uuids.hasVersion(bytes, start) || Uuids.isGuid(bytes, start);
  }

  private static boolean isPlainlyText(byte[] bytes, int start) {
    return !hasVersion(bytes, start)
        && (isWords(bytes, start)
            || (isReadable(bytes, start)
                && MACRO.matcher(new String(bytes, start, Uuids.BYTES, ISO_8859_1)).matches()));
  }

  private static boolean isReadable(byte[] bytes, int start) {
    for (int at = start; at < start + Uuids.BYTES; at++) {
      if (isControl(bytes[at])) {
        return false;
      }
    }
    return Cells.isUtf8(bytes, start, start + Uuids.BYTES);
  }

  private static boolean isControl(byte next) {
    return next >= 0 && Character.isISOControl(next) && "\t\r\n".indexOf(next) < 0;
  }

  /**
   * Words are letters, digits and separators. If the letters are in one case they may have a few
   * odd characters too, and among small letters a capital that starts a word is one of those.
   */
  private static boolean isWords(byte[] bytes, int start) {
    int end = start + Uuids.BYTES;
    boolean hasSmall = false;
    int oddCapitals = 0;
    int odd = 0;
    for (int at = start; at < end && odd <= MOST_ODD; at++) {
      byte next = bytes[at];
      if (next >= 'a' && next <= 'z') {
        hasSmall = true;
      } else if (next >= 'A' && next <= 'Z') {
        boolean startsWord = at == start || !Character.isLetter(Math.max(0, bytes[at - 1]));
        oddCapitals += startsWord ? 1 : TOO_ODD;
      } else if (next < 0) {
        int from = at;
        while (at + 1 < end && bytes[at + 1] < 0) {
          at++;
        }
        odd += oddnessBeyondAscii(bytes, from, at + 1);
      } else if (isControl(next)) {
        return false;
      } else if ((next < '0' || next > '9') && " ._-".indexOf(next) < 0) {
        odd++;
      }
    }
    return odd == 0 || odd + (hasSmall ? oddCapitals : 0) <= MOST_ODD;
  }

  /** A run of bytes counts by how often random ones make its like. */
  private static int oddnessBeyondAscii(byte[] bytes, int from, int to) {
    if (to - from == 1) {
      return (bytes[from] & 0xFF) >= 0xC0 ? LATIN_1_LETTER : TOO_ODD;
    } else if (!Cells.isUtf8(bytes, from, to)) {
      return TOO_ODD;
    }
    return to - from == 2 && bytes[from] == ACCENT ? 0 : RUN_OF_OTHER_SCRIPT;
  }
}
