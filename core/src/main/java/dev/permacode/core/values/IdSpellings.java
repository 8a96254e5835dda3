package dev.permacode.core.values;

import static dev.permacode.core.values.ByteClasses.COMMA;
import static dev.permacode.core.values.ByteClasses.DIGIT;
import static dev.permacode.core.values.ByteClasses.HEX;
import static dev.permacode.core.values.ByteClasses.HYPHEN;
import static dev.permacode.core.values.ByteClasses.LOWER;
import static dev.permacode.core.values.ByteClasses.POINT_OR_PLUS;
import static dev.permacode.core.values.ByteClasses.UPPER;
import static dev.permacode.core.values.ByteClasses.caseOf;
import static dev.permacode.core.values.ByteClasses.has;
import static dev.permacode.core.values.ByteClasses.within;
import static dev.permacode.core.values.SeenSpellings.LONGEST;
import static dev.permacode.core.values.SpellingScan.BEYOND_CHANCE;
import static dev.permacode.core.values.SpellingScan.SHORTEST_HEX;

import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the spellings of UUIDs, hex and integers. */
final class IdSpellings {

  private static final int DIGITS_OF_A_LONG = 19;

  /** The cases in which a bare UUID with hyphens and letters has been seen. */
  private boolean knowsLowerUuids;

  private boolean knowsUpperUuids;

  /** Of some UUIDs that can tell nothing new. It is made again after any news. */
  private @Nullable BytePattern knownUuids;

  /** A bit for each length of which a positive integer in plain digits has been seen. */
  private int knownIntegers;

  private final ScannedCell cell;
  private final SeenSpellings notes;

  IdSpellings(ScannedCell cell, SeenSpellings notes) {
    this.cell = cell;
    this.notes = notes;
  }

  /** Passes over the commonest ids a word at a time. */
  int nextUnknown(Strings values, int from) {
    int row = from;
    while (row < values.count()) {
      int start = values.start(row);
      int length = values.length(row);
      if (length <= DIGITS_OF_A_LONG && Integers.isPlainPositive(cell.bytes, start, length)) {
        if ((knownIntegers >> length & 1) == 0) {
          knownIntegers |= 1 << length;
          break;
        }
        row++;
      } else if ((knowsLowerUuids || knowsUpperUuids)
          && Uuids.isText(cell.bytes, start, length, !knowsLowerUuids)
          && !isOfNewOrder(start)) {
        row = knownUuids().skipSome(values, row + 1);
      } else {
        break;
      }
    }
    return row;
  }

  private boolean isOfNewOrder(int start) {
    boolean isRandom =
        cell.bytes[start + 14] == '0' + ByteOrder.RANDOM && hexAt(start + 19) >> 2 == 2;
    return (!isRandom || notes.isNews(ByteOrder.STANDARD))
        && notes.isNews(orderInText(start, true));
  }

  void forgetPattern() {
    knownUuids = null;
  }

  private BytePattern knownUuids() {
    if (knownUuids == null) {
      knownUuids =
          Stream.of(ByteOrder.values()).anyMatch(notes::isNews)
              ? Uuids.versionedPattern(!knowsLowerUuids, !notes.isNews(ByteOrder.STANDARD))
              : Uuids.textPattern(!knowsLowerUuids);
    }
    return knownUuids;
  }

  void noteRawUuid() {
    notes.note(Family.UUID, Style.RAW, 0);
    int at = cell.start;
    notes.noteOrder(
        ByteOrder.of(
            cell.bytes[at + 6] >> 4 & 15,
            cell.bytes[at + 7] >> 4 & 15,
            cell.bytes[at + 8] >> 4 & 15));
  }

  private @Nullable ByteOrder orderInText(int from, boolean hyphens) {
    int at = from + (hyphens ? 14 : 12);
    return ByteOrder.of(hexAt(at), hexAt(at + 2), hexAt(at + (hyphens ? 5 : 4)));
  }

  private int hexAt(int at) {
    return HexFormat.fromHexDigit(cell.bytes[at]);
  }

  /** For what is between quotes. */
  boolean spellPaddedId(int start, int end) {
    int from = cell.endOfRun(start, end, ' ', ' ');
    int to = end;
    while (from < to && cell.bytes[to - 1] == ' ') {
      to--;
    }
    return to - from < end - start && spellId(from, to, cell.classOf(from, to), Style.QUOTED);
  }

  /** Some values are both: 32 decimal digits are also a UUID. */
  boolean spellId(int from, int to, int classes, Style wrapping) {
    boolean isInteger =
        within(classes, HEX | HYPHEN | POINT_OR_PLUS | COMMA)
            && has(classes, DIGIT)
            && spellInteger(from, to, classes, wrapping);
    int prefix =
        to - from < BEYOND_CHANCE
            ? shortPrefixLength(from, to)
            : Uuids.prefixLength(cell.bytes, from, to);
    if (prefix == 0) {
      return spellHex(from, to, classes, wrapping) || isInteger;
    }
    boolean braced = cell.bytes[from] == '{';
    int end = braced ? to - 1 : to;
    return spellHex(
        from + prefix,
        end,
        cell.classOf(from + prefix, end),
        braced ? Style.BRACED : Style.PREFIXED);
  }

  /** The shortest hex after it may have lost a zero. */
  private int shortPrefixLength(int from, int to) {
    return to - from >= SHORTEST_HEX + 1
            && (cell.bytes[from] == '0' || cell.bytes[from] == '\\')
            && (cell.bytes[from + 1] == 'x' || cell.bytes[from + 1] == 'X')
        ? 2
        : 0;
  }

  private boolean spellHex(int from, int to, int classes, Style wrapping) {
    int length = to - from;
    boolean hyphens = within(classes, HEX | HYPHEN) && Uuids.hasHyphens(cell.bytes, from, length);
    boolean isUuid = hyphens || (within(classes, HEX) && length == 2 * Uuids.BYTES);
    boolean hasBoth = has(classes, DIGIT) && has(classes, LOWER | UPPER);
    if (!isUuid && !(within(classes, HEX) && length >= SHORTEST_HEX && hasBoth)) {
      if (within(classes, HEX) && length == SHORTEST_HEX - 1 && hasBoth) {
        // It may be the shortest, less a zero.
        notes.note(Family.HEX, cell.bytes[from] == '0' ? Style.ZEROS : Style.NO_ZEROS, length);
      }
      return false;
    }
    Family family = isUuid ? Family.UUID : Family.HEX;
    int size = isUuid ? 0 : length;
    notes.noteWrapping(family, wrapping, size, from, to);
    if (isUuid) {
      notes.noteOrder(orderInText(from, hyphens));
    } else {
      notes.noteVariety(Variety.HEX, length);
    }
    if (!hyphens && hasBoth && length < LONGEST && (cell.bytes[from] == '0') == (length % 2 == 0)) {
      // Only an odd length shows that a zero was dropped: digests come in many even ones.
      notes.note(Family.HEX, cell.bytes[from] == '0' ? Style.ZEROS : Style.NO_ZEROS, length);
    }
    notes.note(family, hyphens ? Style.HYPHENS : Style.DIGITS, size);
    if (has(classes, LOWER | UPPER)) {
      Style letters = caseOf(classes);
      notes.note(family, letters, size);
      knowsLowerUuids |= hyphens && wrapping == Style.BARE && letters == Style.LOWER;
      knowsUpperUuids |= hyphens && wrapping == Style.BARE && letters == Style.UPPER;
    }
    return true;
  }

  private boolean spellInteger(int from, int to, int classes, Style wrapping) {
    int first = cell.bytes[from] == '+' || cell.bytes[from] == '-' ? from + 1 : from;
    int point = classes == DIGIT ? to : cell.endOfRun(first, to, '0', '9');
    boolean whole = point == to;
    boolean fraction =
        !whole && cell.bytes[point] == '.' && cell.endOfRun(point + 1, to, '0', '0') == to;
    boolean exponent = has(classes, LOWER | UPPER) && has(classes, POINT_OR_PLUS);
    if (point == first || !(whole || fraction || exponent)) {
      return false;
    }
    if ((exponent || (fraction && point - first >= Integers.DIGITS_THAT_MAY_BE_ROUNDED))
        && ValueKind.INTEGER.canonical(cell.text(from, to)).isEmpty()) {
      boolean rounded = fraction || Integers.looksRounded(cell.text(from, to));
      if (rounded) {
        notes.note(Family.INTEGER, Style.ROUNDED, 0);
      }
      return rounded;
    }
    notes.noteWrapping(Family.INTEGER, wrapping, 0, from, to);
    if (exponent) {
      notes.note(Family.INTEGER, Style.EXPONENT, 0);
      notes.noteWithText(
          Family.INTEGER, Style.EXPONENT, 0, Integers.notationOf(cell.text(from, to)));
      return true;
    }
    notes.note(Family.INTEGER, whole ? Style.WHOLE : Style.FRACTION, whole ? 0 : to - point - 1);
    boolean zeros = cell.bytes[first] == '0' && point - first > 1;
    notes.note(Family.INTEGER, zeros ? Style.ZEROS : Style.NO_ZEROS, point - first);
    if (point - first >= DIGITS_OF_A_LONG - 1) {
      spellRange(cell.bytes[from] == '-', first, point - first);
    }
    if (cell.bytes[from] != '-' || cell.endOfRun(first, point, '0', '0') == point) {
      notes.note(Family.INTEGER, first > from ? Style.SIGNED : Style.UNSIGNED, 0);
    }
    return true;
  }

  /** Java and SQL have no unsigned 64 bits, so half of a column of hashes turns negative there. */
  private void spellRange(boolean negative, int first, int digits) {
    if (negative && digits <= DIGITS_OF_A_LONG) {
      notes.note(Family.INTEGER, Style.SIGNED_64, 0);
    } else if (!negative && digits == DIGITS_OF_A_LONG + 1 && cell.bytes[first] == '1') {
      notes.note(Family.INTEGER, Style.UNSIGNED_64, 0);
    }
  }
}
