package dev.permacode.core.values;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Spelling}s of values, and tells of each once. A value's spellings depend on its
 * bytes alone. It sees every row of a load, so it allocates only for odd ones. Not thread-safe.
 */
public final class SpellingScan {
  // Classes of bytes. A value's class is the union of its bytes'.
  private static final int DIGIT = 1;
  private static final int LOWER_HEX = 1 << 1;
  private static final int UPPER_HEX = 1 << 2;
  private static final int LOWER_REST = 1 << 3;
  private static final int UPPER_REST = 1 << 4;
  private static final int HYPHEN = 1 << 5;
  private static final int JOINER = 1 << 6;
  private static final int POINT_OR_PLUS = 1 << 7;
  private static final int AT = 1 << 8;
  private static final int NOT_ASCII = 1 << 9;
  private static final int CONTROL = 1 << 10;
  private static final int OTHER = 1 << 11;
  private static final int COMMA = 1 << 12;
  private static final int HEX = DIGIT | LOWER_HEX | UPPER_HEX;
  private static final int LOWER = LOWER_HEX | LOWER_REST;
  private static final int UPPER = UPPER_HEX | UPPER_REST;
  private static final int SEPARATOR = HYPHEN | JOINER;
  private static final short[] CLASSES = classesOfBytes();

  private static final int STYLES = Style.values().length;

  /** Longer values count as this long, which bounds the spellings that there can be. */
  private static final int LONGEST = 128;

  /** Shorter hex is as likely to be a word, or an id in another base. */
  static final int SHORTEST_HEX = 8;

  /** From this length no id in base 62 is hex or a number by chance. */
  static final int BEYOND_CHANCE = 24;

  private static final int DIGITS_OF_A_LONG = 19;
  private static final int UUID_IN_BASE_64 = 24;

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

  private final BitSet seen = new BitSet();
  private final Set<Spelling> seenWithText = new HashSet<>();

  /** For each variety and length, a bit for each level that has been seen. */
  private final byte[][] levels = new byte[Variety.values().length][LONGEST + 1];

  private final Census[] censuses =
      Stream.of(Variety.values()).map(Census::new).toArray(Census[]::new);

  /** Those whose census the batch in hand has changed. */
  private final Set<Variety> recounted = EnumSet.noneOf(Variety.class);

  /** For each prefix, a bit for each length of its number, with zeros and without. */
  private final BitSet seenAfterPrefix = new BitSet();

  /** For each byte order, a bit for each level that has been seen. */
  private final int[] orders = new int[ByteOrder.values().length];

  private final List<byte[]> prefixes = new ArrayList<>();
  private final List<byte[]> domains = new ArrayList<>();
  private final List<Spelling> news = new ArrayList<>();
  private byte[] bytes = new byte[0];

  /** The value in hand, with whatever is around it. */
  private int cellStart;

  private int cellEnd;

  /** The cases in which a bare UUID with hyphens and letters has been seen. */
  private boolean knowsLowerUuids;

  private boolean knowsUpperUuids;

  /** Of some UUIDs that can tell nothing new. It is made again after any news. */
  private @Nullable BytePattern knownUuids;

  /** A bit for each length of which a positive integer in plain digits has been seen. */
  private int knownIntegers;

  /** Tells of each spelling that no earlier value had, with the first row that has it. */
  public void scan(Strings values, ObjIntConsumer<Spelling> found) {
    bytes = values.bytes();
    for (int row = nextUnknown(values, 0);
        row < values.count();
        row = nextUnknown(values, row + 1)) {
      if (!values.isNull(row)) {
        spell(values.start(row), values.start(row) + values.length(row));
      }
      for (int i = 0; i < news.size(); i++) {
        found.accept(news.get(i), row);
      }
      knownUuids = news.isEmpty() ? knownUuids : null;
      news.clear();
    }
    for (Variety variety : recounted) {
      found.accept(censuses[variety.ordinal()].spelling(), firstValueOf(values));
    }
    recounted.clear();
  }

  private static int firstValueOf(Strings values) {
    int row = 0;
    while (values.isNull(row)) {
      row++;
    }
    return row;
  }

  /** Passes over the commonest ids a word at a time. */
  private int nextUnknown(Strings values, int from) {
    int row = from;
    while (row < values.count()) {
      int start = values.start(row);
      int length = values.length(row);
      if (length <= DIGITS_OF_A_LONG && Integers.isPlainPositive(bytes, start, length)) {
        if ((knownIntegers >> length & 1) == 0) {
          knownIntegers |= 1 << length;
          break;
        }
        row++;
      } else if ((knowsLowerUuids || knowsUpperUuids)
          && Uuids.isText(bytes, start, length, !knowsLowerUuids)
          && !isNews(orderInText(start, true))) {
        row = knownUuids().skipSome(values, row + 1);
      } else {
        break;
      }
    }
    return row;
  }

  private BytePattern knownUuids() {
    if (knownUuids == null) {
      knownUuids =
          Stream.of(ByteOrder.values()).anyMatch(this::isNews)
              ? Uuids.versionedPattern(!knowsLowerUuids, !isNews(ByteOrder.STANDARD))
              : Uuids.textPattern(!knowsLowerUuids);
    }
    return knownUuids;
  }

  private void spell(int start, int end) {
    cellStart = start;
    cellEnd = end;
    note(Family.TEXT, Style.MANY, Spelling.SCAN_EDITION.size());
    int from = start;
    int to = end;
    while (from < to && (bytes[from] & 0xFF) <= ' ') {
      from++;
    }
    while (from < to && (bytes[to - 1] & 0xFF) <= ' ') {
      to--;
    }
    // About one raw UUID in a million is also text, and many a name would pass for one.
    if (end - start == Uuids.BYTES && !Cells.isUtf8(bytes, start, end)) {
      noteRawUuid();
      // Most raw ids have a control byte inside. A name in Latin-1 has none.
      if (has(classOf(from, to), CONTROL)) {
        noteVariety(Variety.BINARY, Uuids.BYTES);
      } else {
        count(Variety.BINARY);
      }
      return;
    } else if (end - start == Uuids.BYTES && has(classOf(start, end), CONTROL)) {
      noteRawUuid();
    }
    if (from == to && within(classOf(start, end), OTHER)) {
      noteMarker(start == end ? "" : " ");
    } else if (from < to
        && NullMarkers.mayBeOne(bytes, start, end)
        && NullMarkers.isOne(cell(start, end))) {
      noteMarker(cell(start, end));
    } else {
      unwrap(from, to, end - start);
    }
  }

  private void noteRawUuid() {
    note(Family.UUID, Style.RAW, 0);
    int at = cellStart;
    noteOrder(
        ByteOrder.of(bytes[at + 6] >> 4 & 15, bytes[at + 7] >> 4 & 15, bytes[at + 8] >> 4 & 15));
  }

  private @Nullable ByteOrder orderInText(int from, boolean hyphens) {
    int at = from + (hyphens ? 14 : 12);
    return ByteOrder.of(hexAt(at), hexAt(at + 2), hexAt(at + (hyphens ? 5 : 4)));
  }

  private int hexAt(int at) {
    return HexFormat.fromHexDigit(bytes[at]);
  }

  private boolean isNews(@Nullable ByteOrder order) {
    return order != null && Integer.bitCount(orders[order.ordinal()]) < ByteOrder.LEVELS;
  }

  private void noteOrder(@Nullable ByteOrder order) {
    if (order != null && isNews(order)) {
      int level = ByteOrder.levelOf(Variety.hash(bytes, cellStart, cellEnd));
      if ((orders[order.ordinal()] >> level & 1) == 0) {
        orders[order.ordinal()] |= 1 << level;
        news.add(order.spelling(level));
      }
    }
  }

  /** For a value of this length, without its spaces. */
  private void unwrap(int from, int to, int length) {
    int seenFrom = from + unseenAt(from, to);
    int seenTo = to - unseenBefore(seenFrom, to);
    int quote = Cells.openingQuote(bytes, seenFrom, seenTo);
    int start = seenFrom + quote;
    int end = seenTo - (quote > 0 ? 1 : 0);
    Style spaces = to - from < length ? Style.PADDED : Style.BARE;
    Style wrapping = quote > 0 ? Style.QUOTED : end - start < to - from ? Style.UNSEEN : spaces;
    int classes = classOf(start, end);
    if (has(classes, CONTROL)) {
      spellBinary(length);
    } else if (spellId(start, end, classes, wrapping)) {
      if (seenTo - seenFrom < to - from) {
        noteUnreadPadding();
      }
    } else if (quote > 0 && spellPaddedId(start, end)) {
      noteUnreadPadding();
    } else {
      spellText(start, end, classes, wrapping);
    }
  }

  private void noteUnreadPadding() {
    note(Family.TEXT, Style.MANY, Spelling.UNREAD_PADDING.size());
  }

  /** For what is between quotes. */
  private boolean spellPaddedId(int start, int end) {
    int from = endOfRun(start, end, ' ', ' ');
    int to = end;
    while (from < to && bytes[to - 1] == ' ') {
      to--;
    }
    return to - from < end - start && spellId(from, to, classOf(from, to), Style.QUOTED);
  }

  /** The length of a space that doesn't break or has no width, or of a byte order mark; or 0. */
  private int unseenAt(int at, int end) {
    int next = end - at < 2 || bytes[at] >= 0 ? 0 : Bytes.getInt(bytes, at);
    if ((next & 0xFFFF) == 0xA0C2) {
      return 2;
    }
    return end - at > 2 && ((next & 0xFFFFFF) == 0x8B80E2 || (next & 0xFFFFFF) == 0xBFBBEF) ? 3 : 0;
  }

  private int unseenBefore(int start, int end) {
    for (int length = 2; length <= Math.min(3, end - start); length++) {
      if (unseenAt(end - length, end) == length) {
        return length;
      }
    }
    return 0;
  }

  private void spellBinary(int length) {
    noteVariety(Variety.BINARY, length);
    if (2 * length >= SHORTEST_HEX) {
      note(Family.HEX, Style.RAW, 2 * length);
    }
  }

  /** Some values are both: 32 decimal digits are also a UUID. */
  private boolean spellId(int from, int to, int classes, Style wrapping) {
    boolean isInteger =
        within(classes, HEX | HYPHEN | POINT_OR_PLUS | COMMA)
            && has(classes, DIGIT)
            && spellInteger(from, to, classes, wrapping);
    int prefix =
        to - from < BEYOND_CHANCE
            ? shortPrefixLength(from, to)
            : Uuids.prefixLength(bytes, from, to);
    if (prefix == 0) {
      return spellHex(from, to, classes, wrapping) || isInteger;
    }
    boolean braced = bytes[from] == '{';
    int end = braced ? to - 1 : to;
    return spellHex(
        from + prefix, end, classOf(from + prefix, end), braced ? Style.BRACED : Style.PREFIXED);
  }

  /** The shortest hex after it may have lost a zero. */
  private int shortPrefixLength(int from, int to) {
    return to - from >= SHORTEST_HEX + 1
            && (bytes[from] == '0' || bytes[from] == '\\')
            && (bytes[from + 1] == 'x' || bytes[from + 1] == 'X')
        ? 2
        : 0;
  }

  private boolean spellHex(int from, int to, int classes, Style wrapping) {
    int length = to - from;
    boolean hyphens = within(classes, HEX | HYPHEN) && Uuids.hasHyphens(bytes, from, length);
    boolean isUuid = hyphens || (within(classes, HEX) && length == 2 * Uuids.BYTES);
    boolean hasBoth = has(classes, DIGIT) && has(classes, LOWER | UPPER);
    if (!isUuid && !(within(classes, HEX) && length >= SHORTEST_HEX && hasBoth)) {
      if (within(classes, HEX) && length == SHORTEST_HEX - 1 && hasBoth) {
        // It may be the shortest, less a zero.
        note(Family.HEX, bytes[from] == '0' ? Style.ZEROS : Style.NO_ZEROS, length);
      }
      return false;
    }
    Family family = isUuid ? Family.UUID : Family.HEX;
    int size = isUuid ? 0 : length;
    noteWrapping(family, wrapping, size, from, to);
    if (isUuid) {
      noteOrder(orderInText(from, hyphens));
    } else {
      noteVariety(Variety.HEX, length);
    }
    if (!hyphens && hasBoth && length < LONGEST && (bytes[from] == '0') == (length % 2 == 0)) {
      // Only an odd length shows that a zero was dropped: digests come in many even ones.
      note(Family.HEX, bytes[from] == '0' ? Style.ZEROS : Style.NO_ZEROS, length);
    }
    note(family, hyphens ? Style.HYPHENS : Style.DIGITS, size);
    if (has(classes, LOWER | UPPER)) {
      Style letters = caseOf(classes);
      note(family, letters, size);
      knowsLowerUuids |= hyphens && wrapping == Style.BARE && letters == Style.LOWER;
      knowsUpperUuids |= hyphens && wrapping == Style.BARE && letters == Style.UPPER;
    }
    return true;
  }

  private boolean spellInteger(int from, int to, int classes, Style wrapping) {
    int first = bytes[from] == '+' || bytes[from] == '-' ? from + 1 : from;
    int point = classes == DIGIT ? to : endOfRun(first, to, '0', '9');
    boolean whole = point == to;
    boolean fraction = !whole && bytes[point] == '.' && endOfRun(point + 1, to, '0', '0') == to;
    boolean exponent = has(classes, LOWER | UPPER) && has(classes, POINT_OR_PLUS);
    if (point == first || !(whole || fraction || exponent)) {
      return false;
    }
    if ((exponent || (fraction && point - first >= Integers.DIGITS_THAT_MAY_BE_ROUNDED))
        && ValueKind.INTEGER.canonical(cell(from, to)).isEmpty()) {
      boolean rounded = fraction || Integers.looksRounded(cell(from, to));
      if (rounded) {
        note(Family.INTEGER, Style.ROUNDED, 0);
      }
      return rounded;
    }
    noteWrapping(Family.INTEGER, wrapping, 0, from, to);
    if (exponent) {
      note(Family.INTEGER, Style.EXPONENT, 0);
      noteWithText(Family.INTEGER, Style.EXPONENT, 0, Integers.notationOf(cell(from, to)));
      return true;
    }
    note(Family.INTEGER, whole ? Style.WHOLE : Style.FRACTION, whole ? 0 : to - point - 1);
    boolean zeros = bytes[first] == '0' && point - first > 1;
    note(Family.INTEGER, zeros ? Style.ZEROS : Style.NO_ZEROS, point - first);
    if (point - first >= DIGITS_OF_A_LONG - 1) {
      spellRange(bytes[from] == '-', first, point - first);
    }
    if (bytes[from] != '-' || endOfRun(first, point, '0', '0') == point) {
      note(Family.INTEGER, first > from ? Style.SIGNED : Style.UNSIGNED, 0);
    }
    return true;
  }

  /** Java and SQL have no unsigned 64 bits, so half of a column of hashes turns negative there. */
  private void spellRange(boolean negative, int first, int digits) {
    if (negative && digits <= DIGITS_OF_A_LONG) {
      note(Family.INTEGER, Style.SIGNED_64, 0);
    } else if (!negative && digits == DIGITS_OF_A_LONG + 1 && bytes[first] == '1') {
      note(Family.INTEGER, Style.UNSIGNED_64, 0);
    }
  }

  private void spellText(int from, int to, int classes, Style wrapping) {
    note(Family.TEXT, wrapping, 0);
    if (wrapping == Style.QUOTED) {
      String padding = paddingAround(from, to);
      noteWithText(
          Family.TEXT, wrapping, 0, padding.isEmpty() ? "and no padding" : "and padding" + padding);
    }
    note(Family.TEXT, has(classes, DIGIT) ? Style.NOT_A_WORD : Style.WORD, 0);
    if (within(classes, LOWER | UPPER)) {
      noteVariety(Variety.NAMES, 0);
    } else if (has(classes, NOT_ASCII)) {
      spellEncoding(from, to);
    } else if (within(classes, HEX | SEPARATOR)
        && has(classes, DIGIT)
        && has(classes, LOWER | UPPER)) {
      spellGroupedHex(from, to, classes);
    }
    if (has(classes, AT) && has(classes, POINT_OR_PLUS) && has(classes, LOWER | UPPER)) {
      note(Family.EMAIL, caseOf(classes), 0);
      // A URL, a name before an address, or a raw id has other bytes.
      if (caseOf(classes) == Style.MIXED && !has(classes, OTHER | COMMA | NOT_ASCII)) {
        noteDomain(from, to);
      }
    } else if (has(classes, OTHER) && has(classes, POINT_OR_PLUS) && isEncodedAddress(from, to)) {
      note(Family.EMAIL, Style.PERCENT_ENCODED, 0);
    } else if (to - from == UUID_IN_BASE_64 && bytes[to - 1] == '=' && bytes[to - 2] == '=') {
      note(Family.UUID, Style.BASE_64, 0);
    } else if (has(classes, DIGIT)
        && !has(classes, LOWER | UPPER)
        && (has(classes, COMMA) || bytes[from] == '\'')
        && FROM_A_SPREADSHEET.matcher(cell(from, to)).matches()) {
      note(Family.INTEGER, Style.SPREADSHEET, 0);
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
    while (bytes[start - 1] != '@') {
      start--;
    }
    boolean isAnAddress = start - 1 > from && has(classOf(start, to), POINT_OR_PLUS);
    if (isAnAddress && to - start <= LONGEST && placeAmong(domains, start, to) < 0) {
      domains.add(Arrays.copyOfRange(bytes, start, to));
      news.add(Spelling.domain(cell(start, to)));
    }
  }

  private void spellGroupedHex(int from, int to, int classes) {
    if (to - from <= SHORTEST_HEX || !GROUPED_HEX.matcher(cell(from, to)).matches()) {
      return;
    }
    int group = has(CLASSES[bytes[from + 2]], SEPARATOR) ? 2 : 4;
    int digits = (to - from + 1) / (group + 1) * group;
    note(Family.HEX, Style.HYPHENS, digits);
    note(Family.HEX, caseOf(classes), digits);
    noteWithText(Family.HEX, Style.HYPHENS, digits, "x".repeat(group) + (char) bytes[from + group]);
  }

  /** The value must have a byte of the class OTHER. A URL's first is a slash. */
  private boolean isEncodedAddress(int from, int to) {
    int at = from;
    while (CLASSES[bytes[at] & 0xFF] != OTHER) {
      at++;
    }
    return bytes[at] == '%' && ENCODED_ADDRESS.matcher(cell(from, to)).matches();
  }

  private void spellEncoding(int from, int to) {
    Style encoding = Cells.isUtf8(bytes, from, to) ? Style.UTF_8 : Style.NOT_UTF_8;
    boolean mayBeComposed = false;
    boolean mayBeSeparate = false;
    for (int at = from; encoding == Style.UTF_8 && at < to; at++) {
      // An "Ã" before a sign of Latin-1.
      if (at + 3 < to && (Bytes.getInt(bytes, at) & 0xFFFFFF) == 0xC283C3) {
        encoding = Style.ENCODED_TWICE;
      }
      // The first bytes of Latin, Greek and Cyrillic letters, kana and Hangul, and of their parts.
      int first = bytes[at] & 0xFF;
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
    note(Family.TEXT, encoding, 0);
  }

  private boolean isJamoOrVoicing(int at, int to) {
    int three = at + 2 < to ? Bytes.getInt(bytes, at) & 0xFFFFFF : 0;
    return (three & 0xFCFF) == 0x84E1 || three == 0x9982E3 || three == 0x9A82E3;
  }

  private void noteUnlessNormal(Style accents, Normalizer.Form form, int from, int to) {
    if (!seen.get(indexOf(Family.TEXT, accents, 0))
        && !Normalizer.isNormalized(new String(bytes, from, to - from, UTF_8), form)) {
      note(Family.TEXT, accents, 0);
    }
  }

  private void spellCodeOrNumbered(int from, int to, int classes, Style wrapping) {
    int digit = from;
    while (CLASSES[bytes[digit]] != DIGIT) {
      digit++;
    }
    int rest = classOf(digit, to);
    boolean bothCases = has(classes, LOWER) && has(classes, UPPER);
    if (has(rest, LOWER_REST | UPPER_REST)) {
      // A damaged id of hex has a digit before a letter too, but has only one case.
      if (to - from < SHORTEST_HEX || (bothCases && to - from < BEYOND_CHANCE)) {
        noteVariety(Variety.CODES, to - from);
      } else {
        count(Variety.CODES);
      }
    } else if (rest == DIGIT
        && has(CLASSES[bytes[from]], LOWER | UPPER)
        && digit - from <= LONGEST
        && (digit - from > 2 || has(CLASSES[bytes[digit - 1]], SEPARATOR))) {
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
      int hash = cell(from, digit).toLowerCase(Locale.ROOT).hashCode() & 0xFFFFF;
      noteDetailOf(Family.TEXT, wrapping, (1 + hash) * (LONGEST + 1), 0, from, to);
    }
    int digits = Math.min(to - digit, LONGEST);
    boolean zeros = bytes[digit] == '0' && digits > 1;
    int index = (2 * notePrefix(from, digit) + (zeros ? 1 : 0)) * (LONGEST + 1) + digits;
    if (!seenAfterPrefix.get(index)) {
      seenAfterPrefix.set(index);
      String prefix = cell(from, digit).toLowerCase(Locale.ROOT);
      noteWithText(Family.TEXT, zeros ? Style.ZEROS : Style.NO_ZEROS, digits, prefix);
    }
  }

  /** Returns its place among the prefixes. */
  private int notePrefix(int from, int to) {
    int place = placeAmong(prefixes, from, to);
    if (place >= 0) {
      return place;
    }
    prefixes.add(Arrays.copyOfRange(bytes, from, to));
    news.add(new Spelling(Family.NUMBERED, Style.PREFIX, 0, cell(from, to)));
    return prefixes.size() - 1;
  }

  private int placeAmong(List<byte[]> texts, int from, int to) {
    for (int i = 0; i < texts.size(); i++) {
      byte[] known = texts.get(i);
      if (known.length == to - from && Bytes.equal(bytes, from, known, 0, known.length)) {
        return i;
      }
    }
    return -1;
  }

  private void noteMarker(String marker) {
    noteWithText(Family.TEXT, Style.NULL_MARKER, 0, marker);
  }

  /** For an id that lies between these places. Two prefixes are rivals too, as are two paddings. */
  private void noteWrapping(Family family, Style wrapping, int size, int from, int to) {
    note(family, wrapping, size);
    noteDetailOf(family, wrapping, 0, size, from, to);
  }

  private void noteDetailOf(Family family, Style wrapping, int base, int size, int from, int to) {
    int width = cellEnd - cellStart;
    if (wrapping == Style.PADDED && width <= LONGEST) {
      String widths = (to - from) + " characters to " + width;
      noteWithText(family, wrapping, base + to - from, widths + paddingAround(from, to));
    } else if (wrapping == Style.QUOTED || wrapping == Style.BRACED || wrapping == Style.PREFIXED) {
      String opening = Cells.unpadded(cell(cellStart, from));
      String padding = paddingAround(from, to);
      // Integers and numbered ids have many lengths for one size.
      String toWidth =
          family == Family.INTEGER || family == Family.TEXT
              ? ""
              : " to " + Math.min(width, LONGEST);
      String text = padding.isEmpty() ? opening : opening + " and padding" + toWidth + padding;
      noteWithText(family, wrapping, base + Math.min(size, LONGEST), text);
    }
  }

  private String paddingAround(int from, int to) {
    return padding(cellStart, from, " before") + padding(to, cellEnd, " after");
  }

  /** By the sort of its last byte alone, which bounds the spellings that there can be. */
  private String padding(int from, int to, String side) {
    for (int at = to - 1; at >= from; at--) {
      if (bytes[at] <= ' ') {
        return switch (bytes[at]) {
              case ' ' -> ", a space";
              case '\t' -> ", a tab";
              case '\r' -> ", a CR";
              default -> bytes[at] < 0 ? ", an invisible character" : ", a control byte";
            }
            + side;
      }
    }
    return "";
  }

  /** Returns the hash of the value in hand. */
  private long count(Variety variety) {
    long hash = Variety.hash(bytes, cellStart, cellEnd);
    if (censuses[variety.ordinal()].add(hash)) {
      recounted.add(variety);
    }
    return hash;
  }

  private void noteVariety(Variety variety, int length) {
    long hash = count(variety);
    int bounded = Math.min(length, LONGEST);
    byte[] known = levels[variety.ordinal()];
    if (Integer.bitCount(known[bounded]) < variety.levels(bounded)) {
      int level = variety.levelOf(bounded, hash);
      if ((known[bounded] >> level & 1) == 0) {
        known[bounded] |= (byte) (1 << level);
        news.add(variety.spelling(bounded, level));
      }
    }
  }

  private void noteWithText(Family family, Style style, int size, String text) {
    Spelling spelling = new Spelling(family, style, size, text);
    if (seenWithText.add(spelling)) {
      news.add(spelling);
    }
  }

  private static int indexOf(Family family, Style style, int size) {
    return (family.ordinal() * STYLES + style.ordinal()) * (LONGEST + 1) + size;
  }

  private void note(Family family, Style style, int size) {
    int bounded = Math.min(size, LONGEST);
    int index = indexOf(family, style, bounded);
    if (!seen.get(index)) {
      seen.set(index);
      news.add(new Spelling(family, style, bounded, ""));
    }
  }

  private String cell(int from, int to) {
    return new String(bytes, from, to - from, ISO_8859_1);
  }

  private int endOfRun(int from, int to, char lowest, char highest) {
    int at = from;
    while (at < to && bytes[at] >= lowest && bytes[at] <= highest) {
      at++;
    }
    return at;
  }

  private int classOf(int from, int to) {
    byte[] text = bytes;
    int classes = 0;
    for (int at = from; at < to; at++) {
      classes |= CLASSES[text[at] & 0xFF];
    }
    return classes;
  }

  private static Style caseOf(int classes) {
    return !has(classes, UPPER) ? Style.LOWER : has(classes, LOWER) ? Style.MIXED : Style.UPPER;
  }

  private static boolean has(int classes, int any) {
    return (classes & any) != 0;
  }

  private static boolean within(int classes, int allowed) {
    return (classes & ~allowed) == 0;
  }

  private static short[] classesOfBytes() {
    short[] classes = new short[256];
    Arrays.fill(classes, 0, ' ', (short) CONTROL);
    Arrays.fill(classes, ' ', 128, (short) OTHER);
    Arrays.fill(classes, 128, 256, (short) NOT_ASCII);
    Arrays.fill(classes, '0', '9' + 1, (short) DIGIT);
    Arrays.fill(classes, 'a', 'g', (short) LOWER_HEX);
    Arrays.fill(classes, 'A', 'G', (short) UPPER_HEX);
    Arrays.fill(classes, 'g', 'z' + 1, (short) LOWER_REST);
    Arrays.fill(classes, 'G', 'Z' + 1, (short) UPPER_REST);
    classes['\t'] = classes['\n'] = classes['\r'] = OTHER;
    classes['.'] = classes['+'] = POINT_OR_PLUS;
    classes[','] = COMMA;
    classes['_'] = classes[':'] = JOINER;
    classes['-'] = HYPHEN;
    classes['@'] = AT;
    return classes;
  }
}
