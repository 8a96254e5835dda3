package dev.permacode.formats.text;

import static dev.permacode.formats.text.CellStyle.ENCLOSED;
import static dev.permacode.formats.text.CellStyle.ESCAPED;
import static dev.permacode.formats.text.CellStyle.RAW;
import static dev.permacode.formats.text.CellStyle.RFC_4180;
import static dev.permacode.formats.text.CellStyle.SPARK;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The other styles in which a table may have been written. A rival counts only if it can have
 * written the whole file, and gives another value or row somewhere. Most fail within a few rows: no
 * writer that escapes leaves the backslash of {@code CORP\ann} alone.
 */
final class Rivals {
  static final int WITHOUT_QUOTES = ESCAPED.bit() | RAW.bit();
  static final int WITH_QUOTES = RFC_4180.bit() | ENCLOSED.bit() | SPARK.bit();
  static final int ESCAPING_IN_QUOTES = ENCLOSED.bit() | SPARK.bit();
  static final int ESCAPING_OUTSIDE_QUOTES = ESCAPED.bit() | ENCLOSED.bit();

  private final Table table;
  private final Map<CellStyle, OptionalLong> firstDifferences = new EnumMap<>(CellStyle.class);

  Rivals(Table table) {
    this.table = table;
  }

  /** Those that count, of the styles in the set of bits. */
  List<CellStyle> among(int styles) {
    return Arrays.stream(CellStyle.values())
        .filter(style -> (styles & style.bit()) != 0 && firstDifference(style).isPresent())
        .toList();
  }

  /** Where the first row starts that the rival reads otherwise, if the rival counts. */
  synchronized OptionalLong firstDifference(CellStyle rival) {
    if (rival == table.shape().style() || !rival.fits(table.file().framing())) {
      return OptionalLong.empty();
    }
    return firstDifferences.computeIfAbsent(rival, this::compare);
  }

  private OptionalLong compare(CellStyle rival) {
    RowShape shape = table.shape();
    // Without a header, the number of columns is itself a matter of style.
    int columns = table.hasHeader() || table.isLines() ? shape.columns() : 0;
    RowShape theirShape = shape.with(rival).with(OutputStyle.NOTHING, columns, shape.wanted());
    try (Window ourWindow = table.file().window(Span.from(table.start()));
        Window theirWindow = table.file().window(Span.from(table.top()))) {
      Rows ours = table.parser().apply(ourWindow);
      CsvRows theirs = new CsvRows(theirWindow, theirShape);
      theirs.beStrict();
      if (table.hasHeader() && !theirs.readCells().equals(table.names())) {
        return OptionalLong.empty();
      }
      OptionalLong difference = OptionalLong.empty();
      while (theirs.next()) {
        if (difference.isEmpty() && !(ours.next() && agree(ours, theirs))) {
          difference = OptionalLong.of(theirs.rowOffset());
        }
      }
      return difference;
    } catch (BadRow _) {
      // The rival can't have written it, or whoever reads the rows will refuse them anyway.
      return OptionalLong.empty();
    }
  }

  private static boolean agree(Rows a, Rows b) {
    if (a.window.offsetOf(a.window.position) != b.window.offsetOf(b.window.position)) {
      return false;
    }
    if (mayBeNull(a) || mayBeNull(b)) {
      return mayBeNull(a) == mayBeNull(b);
    }
    return Arrays.equals(
        a.value,
        a.valueStart,
        a.valueStart + a.valueLength,
        b.value,
        b.valueStart,
        b.valueStart + b.valueLength);
  }

  /** Whether these are nulls is a doubt about values, which --null settles. */
  private static boolean mayBeNull(Rows row) {
    return row.valueLength <= 0
        || (row.valueLength == 2 && List.of("\\N", "\"\"").contains(row.valueText()));
  }
}
