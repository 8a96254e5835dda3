package dev.permacode.core.values;

import static dev.permacode.core.values.ByteClasses.AT;
import static dev.permacode.core.values.ByteClasses.CLASSES;
import static dev.permacode.core.values.ByteClasses.COMMA;
import static dev.permacode.core.values.ByteClasses.DIGIT;
import static dev.permacode.core.values.ByteClasses.HEX;
import static dev.permacode.core.values.ByteClasses.LOWER;
import static dev.permacode.core.values.ByteClasses.LOWER_REST;
import static dev.permacode.core.values.ByteClasses.NOT_ASCII;
import static dev.permacode.core.values.ByteClasses.OTHER;
import static dev.permacode.core.values.ByteClasses.POINT_OR_PLUS;
import static dev.permacode.core.values.ByteClasses.SEPARATOR;
import static dev.permacode.core.values.ByteClasses.UPPER;
import static dev.permacode.core.values.ByteClasses.UPPER_REST;
import static dev.permacode.core.values.ByteClasses.caseOf;
import static dev.permacode.core.values.ByteClasses.has;
import static dev.permacode.core.values.ByteClasses.within;
import static dev.permacode.core.values.SeenSpellings.LONGEST;
import static dev.permacode.core.values.SpellingScan.BEYOND_CHANCE;
import static dev.permacode.core.values.SpellingScan.SHORTEST_HEX;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.Bytes;
import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Finds the spellings of values that are no UUID, hex or integer. */
final class TextSpellings {
  private static final int UUID_IN_BASE_64 = 24;

  /** Of 64 bits. Longer ids are all but never digits alone by chance. */
  private static final int LONGEST_IN_BASE_36 = 13;

  /** With a decimal comma, separators, or the apostrophe that keeps digits as text. */
  private static final Pattern FROM_A_SPREADSHEET =
      Pattern.compile("'\\d++|-?(?:\\d++,0++|\\d{1,3}(?:,\\d{3}){1,9})");

  private static final Pattern ENCODED_ADDRESS =
      Pattern.compile("[\\w.+%-]+?%40[\\w-]++\\.[\\w.-]++");

  /** As network addresses and keys are printed. */
  private static final Pattern GROUPED_HEX =
      Pattern.compile(
          "\\p{XDigit}{2}([-:])(?:\\p{XDigit}{2}\\1){2,62}\\p{XDigit}{2}"
              + "|\\p{XDigit}{4}([-:])(?:\\p{XDigit}{4}\\2){1,30}\\p{XDigit}{4}");

  /** For each prefix, a bit for each length of its number, with zeros and without. */
  private final BitSet seenAfterPrefix = new BitSet();

  private final List<byte[]> prefixes = new ArrayList<>();
  private final List<byte[]> domains = new ArrayList<>();

  private final ScannedCell cell;
  private final SeenSpellings notes;

  TextSpellings(ScannedCell cell, SeenSpellings notes) {
    this.cell = cell;
    this.notes = notes;
  }

  void spellText(int from, int to, int classes, Style wrapping) {
    notes.note(Family.TEXT, wrapping, 0);
    if (wrapping == Style.QUOTED) {
      String padding = cell.paddingAround(from, to);
      notes.noteWithText(
          Family.TEXT, wrapping, 0, padding.isEmpty() ? "and no padding" : "and padding" + padding);
    }
    notes.note(Family.TEXT, has(classes, DIGIT) ? Style.NOT_A_WORD : Style.WORD, 0);
    if (within(classes, LOWER | UPPER)) {
      notes.noteVariety(Variety.NAMES, 0);
    } else if (has(classes, NOT_ASCII)) {
      spellEncoding(from, to);
    } else if (within(classes, HEX | SEPARATOR)
        && has(classes, DIGIT)
        && has(classes, LOWER | UPPER)) {
      spellGroupedHex(from, to, classes);
    }
    if (has(classes, AT) && has(classes, POINT_OR_PLUS) && has(classes, LOWER | UPPER)) {
      notes.note(Family.EMAIL, caseOf(classes), 0);
      // A URL, a name before an address, or a raw id has other bytes.
      if (caseOf(classes) == Style.MIXED && !has(classes, OTHER | COMMA | NOT_ASCII)) {
        noteDomain(from, to);
      }
    } else if (has(classes, OTHER) && has(classes, POINT_OR_PLUS) && isEncodedAddress(from, to)) {
      notes.note(Family.EMAIL, Style.PERCENT_ENCODED, 0);
    } else if (to - from == UUID_IN_BASE_64
        && cell.bytes[to - 1] == '='
        && cell.bytes[to - 2] == '=') {
      notes.note(Family.UUID, Style.BASE_64, 0);
    } else if (has(classes, DIGIT)
        && !has(classes, LOWER | UPPER)
        && (has(classes, COMMA) || cell.bytes[from] == '\'')
        && FROM_A_SPREADSHEET.matcher(cell.text(from, to)).matches()) {
      notes.note(Family.INTEGER, Style.SPREADSHEET, 0);
    } else if (has(classes, DIGIT) && within(classes, DIGIT | LOWER | UPPER | SEPARATOR)) {
      spellCodeOrNumbered(from, to, classes, wrapping);
    }
  }

  /** Its case never counts, and two mixed cases of one address show in nothing else. */
  private void noteDomain(int from, int to) {
    if (domains.size() > Spelling.MOST_DOMAINS) {
      return;
    }
    int start = to;
    while (cell.bytes[start - 1] != '@') {
      start--;
    }
    boolean isAnAddress = start - 1 > from && has(cell.classOf(start, to), POINT_OR_PLUS);
    if (isAnAddress && to - start <= LONGEST && placeAmong(domains, start, to) < 0) {
      domains.add(Arrays.copyOfRange(cell.bytes, start, to));
      notes.news.add(Spelling.domain(cell.text(start, to)));
    }
  }

  private void spellGroupedHex(int from, int to, int classes) {
    if (to - from <= SHORTEST_HEX || !GROUPED_HEX.matcher(cell.text(from, to)).matches()) {
      return;
    }
    int group = has(CLASSES[cell.bytes[from + 2]], SEPARATOR) ? 2 : 4;
    int digits = (to - from + 1) / (group + 1) * group;
    notes.note(Family.HEX, Style.HYPHENS, digits);
    notes.note(Family.HEX, caseOf(classes), digits);
    notes.noteWithText(
        Family.HEX, Style.HYPHENS, digits, "x".repeat(group) + (char) cell.bytes[from + group]);
  }

  /** The value must have a byte of the class OTHER. A URL's first is a slash. */
  private boolean isEncodedAddress(int from, int to) {
    int at = from;
    while (CLASSES[cell.bytes[at] & 0xFF] != OTHER) {
      at++;
    }
    return cell.bytes[at] == '%' && ENCODED_ADDRESS.matcher(cell.text(from, to)).matches();
  }

  private void spellEncoding(int from, int to) {
    Style encoding = Cells.isUtf8(cell.bytes, from, to) ? Style.UTF_8 : Style.NOT_UTF_8;
    boolean mayBeComposed = false;
    boolean mayBeSeparate = false;
    for (int at = from; encoding == Style.UTF_8 && at < to; at++) {
      // An "Ã" before a sign of Latin-1.
      if (at + 3 < to && (Bytes.getInt(cell.bytes, at) & 0xFFFFFF) == 0xC283C3) {
        encoding = Style.ENCODED_TWICE;
      }
      // The first bytes of Latin, Greek and Cyrillic letters, kana and Hangul, and of their parts.
      int first = cell.bytes[at] & 0xFF;
      mayBeComposed |= (first >= 0xC3 && first <= 0xD3) || first == 0xE1;
      mayBeComposed |= first == 0xE3 || (first >= 0xEA && first <= 0xED);
      mayBeSeparate |= first == 0xCC || isJamoOrVoicing(at, to);
    }
    if (encoding == Style.UTF_8 && mayBeComposed) {
      noteUnlessNormal(Style.COMPOSED, Normalizer.Form.NFD, from, to);
    }
    if (encoding == Style.UTF_8 && mayBeSeparate) {
      noteUnlessNormal(Style.SEPARATE, Normalizer.Form.NFC, from, to);
    }
    notes.note(Family.TEXT, encoding, 0);
  }

  private boolean isJamoOrVoicing(int at, int to) {
    int three = at + 2 < to ? Bytes.getInt(cell.bytes, at) & 0xFFFFFF : 0;
    return (three & 0xFCFF) == 0x84E1 || three == 0x9982E3 || three == 0x9A82E3;
  }

  private void noteUnlessNormal(Style accents, Normalizer.Form form, int from, int to) {
    if (!notes.includes(Family.TEXT, accents)
        && !Normalizer.isNormalized(new String(cell.bytes, from, to - from, UTF_8), form)) {
      notes.note(Family.TEXT, accents, 0);
    }
  }

  private void spellCodeOrNumbered(int from, int to, int classes, Style wrapping) {
    int digit = from;
    while (CLASSES[cell.bytes[digit]] != DIGIT) {
      digit++;
    }
    int rest = cell.classOf(digit, to);
    boolean bothCases = has(classes, LOWER) && has(classes, UPPER);
    if (has(rest, LOWER_REST | UPPER_REST)) {
      // A damaged id of hex has a digit before a letter too, but has only one case.
      if (to - from < SHORTEST_HEX || (bothCases && to - from < BEYOND_CHANCE)) {
        notes.noteVariety(Variety.CODES, to - from);
      } else {
        notes.count(Variety.CODES);
        if (to - from <= LONGEST_IN_BASE_36 && !has(classes, SEPARATOR)) {
          notes.noteVariety(Variety.HEX, to - from);
        }
      }
    } else if (rest == DIGIT
        && has(CLASSES[cell.bytes[from]], LOWER | UPPER)
        && digit - from <= LONGEST
        && (digit - from > 2 || has(CLASSES[cell.bytes[digit - 1]], SEPARATOR))) {
      noteNumbered(from, digit, to, wrapping);
    }
  }

  private void noteNumbered(int from, int digit, int to, Style wrapping) {
    if (prefixes.size() > Spelling.MOST_PREFIXES) {
      return;
    }
    if (wrapping != Style.BARE) {
      // Details are rivals within one size, so this sets them apart from other prefixes' and
      // text's.
      int hash = cell.text(from, digit).toLowerCase(Locale.ROOT).hashCode() & 0xFFFFF;
      notes.noteDetailOf(Family.TEXT, wrapping, (1 + hash) * (LONGEST + 1), 0, from, to);
    }
    int digits = Math.min(to - digit, LONGEST);
    boolean zeros = cell.bytes[digit] == '0' && digits > 1;
    int index = (2 * notePrefix(from, digit) + (zeros ? 1 : 0)) * (LONGEST + 1) + digits;
    if (!seenAfterPrefix.get(index)) {
      seenAfterPrefix.set(index);
      String prefix = cell.text(from, digit).toLowerCase(Locale.ROOT);
      notes.noteWithText(Family.TEXT, zeros ? Style.ZEROS : Style.NO_ZEROS, digits, prefix);
    }
  }

  /** Returns its place among the prefixes. */
  private int notePrefix(int from, int to) {
    int place = placeAmong(prefixes, from, to);
    if (place >= 0) {
      return place;
    }
    prefixes.add(Arrays.copyOfRange(cell.bytes, from, to));
    notes.news.add(new Spelling(Family.NUMBERED, Style.PREFIX, 0, cell.text(from, to)));
    return prefixes.size() - 1;
  }

  private int placeAmong(List<byte[]> texts, int from, int to) {
    for (int i = 0; i < texts.size(); i++) {
      byte[] known = texts.get(i);
      if (known.length == to - from && Bytes.equal(cell.bytes, from, known, 0, known.length)) {
        return i;
      }
    }
    return -1;
  }
}
