package dev.permacode.formats.text;

import static dev.permacode.formats.text.OutputStyle.LINE_FEED;
import static dev.permacode.formats.text.OutputStyle.LONE_NULL;
import static dev.permacode.formats.text.OutputStyle.NOTHING;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Columns;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** CSV or TSV. An output keeps the input's delimiter, style of cells and line breaks. */
final class CsvDialect extends TableDialect {
  /** The line by which Excel is told the delimiter. */
  private static final Pattern SEP_LINE =
      Pattern.compile("(?i)(\"?)sep=([\\t -!#-~])\\1(\\r\\n?|\\n)");

  /** What an output repeats from before the header: a byte order mark, and Excel's line. */
  private final String opening;

  private final byte[] lineBreak;

  /** Set once an output is to copy the rows, so that reading refuses one that it can't extend. */
  private volatile boolean gainsColumn;

  private record FirstRow(
      RowShape shape, List<String> cells, byte[] bytes, byte[] lineBreak, long end) {}

  private CsvDialect(Table table, String opening, byte[] lineBreak) {
    super(table);
    this.opening = opening;
    this.lineBreak = lineBreak;
  }

  /**
   * Opens a file whose delimiter is one of those given, the likeliest first, unless it is known.
   */
  static Dialect open(TextFile file, @Nullable String column, List<String> usualDelimiters) {
    Framing framing = file.framing();
    String head = file.head();
    long top = file.start();
    String opening = head.substring(0, ByteOrderMark.skip(head));
    // Only a header that has the column can show that another delimiter is the right one.
    List<String> delimiters = framing.header() ? usualDelimiters : usualDelimiters.subList(0, 1);
    Matcher sep = SEP_LINE.matcher(head).region(opening.length(), head.length());
    if (framing.skippedLines() == 0 && sep.lookingAt()) {
      delimiters = List.of(sep.group(2));
      top = sep.end();
      opening += sep.group();
    }
    if (framing.delimiter() != null) {
      delimiters = List.of(framing.delimiter());
    }
    FirstRow first = bestFirstRow(file, top, column, delimiters);
    if (first.cells().isEmpty()) {
      return new PlainDialect(file, framing.header() ? first.end() : top);
    }
    Table table =
        framing.header() ? withHeader(file, first, column, top) : bare(file, first, column, top);
    return new CsvDialect(table, opening, first.lineBreak());
  }

  private static Table withHeader(
      TextFile file, FirstRow first, @Nullable String column, long top) {
    List<String> names = first.cells();
    if (column != null && !Columns.has(names, column)) {
      throw Columns.missing(
          file.source(),
          names,
          column,
          "Check --column and --delimiter. If lines come before the header, use --skip-rows, and if"
              + " there is none, use --no-header. A file that is not data must be left out.");
    }
    if (column == null && names.size() > 1) {
      throw Columns.several(file.source(), names, " If these are values, use --no-header too.");
    }
    int wanted = Columns.choose(file.source(), names, column);
    boolean isHeader =
        column == null ? Table.isUsualName(names.getFirst()) : !isPosition(column, names);
    if (!isHeader && !file.options().exact()) {
      throw file.errorAt(
          top,
          0,
          BadRow.unlessExact(
              "the first row may be a value, and not a header. If it is a value, use --no-header."
                  + " If it is a header, give its name with --column."));
    }
    return new Table(
        file, first.shape().with(first.bytes(), names.size(), wanted), names, first.end());
  }

  /** pandas numbers its columns from 0 when they have no names. */
  private static boolean isPosition(String column, List<String> names) {
    return numbers(1, names.size()).contains(column) && !names.equals(numbers(0, names.size()));
  }

  private static List<String> numbers(int first, int count) {
    return IntStream.range(first, first + count).mapToObj(Integer::toString).toList();
  }

  private static Table bare(TextFile file, FirstRow first, @Nullable String column, long top) {
    List<String> positions = numbers(1, first.cells().size());
    if (column != null && !positions.contains(column)) {
      throw Columns.missing(
          file.source(),
          positions,
          column,
          "With --no-header, a column is a position from 1. Check --column and --delimiter. If"
              + " lines come before the rows, use --skip-rows.");
    }
    int wanted = Columns.choose(file.source(), positions, column);
    RowShape shape = first.shape().with(NOTHING, positions.size(), wanted);
    return new Table(file, shape, List.of(), top);
  }

  /** The first reading of the row that has the column, or else the one with most columns. */
  private static FirstRow bestFirstRow(
      TextFile file, long top, @Nullable String column, List<String> delimiters) {
    FirstRow best = null;
    BadRow problem = new BadRow("the header can't be read.");
    int bestAt = 0;
    for (int i = 0; i < delimiters.size(); i++) {
      try {
        FirstRow row = readFirstRow(file, top, new Delimiter(delimiters.get(i)));
        if (column != null && Columns.has(row.cells(), column)) {
          return row;
        }
        if (best == null || row.cells().size() > best.cells().size()) {
          best = row;
          bestAt = i;
        }
      } catch (BadRow e) {
        problem = i == 0 ? e : problem;
      }
    }
    // Another delimiter can make one column of a header that is simply broken.
    if (best == null || (best.cells().size() == 1 && bestAt > 0)) {
      throw file.errorAt(top, 0, problem);
    }
    return best;
  }

  private static FirstRow readFirstRow(TextFile file, long top, Delimiter delimiter) {
    RowShape shape = RowShape.ofFirstRow(file, delimiter);
    try (Window window = file.window(Span.from(top))) {
      CsvRows rows = new CsvRows(window, shape, List.of(), false);
      List<String> cells = rows.readCells();
      long end = window.offsetOf(window.position);
      if (cells.isEmpty()) {
        return new FirstRow(shape, cells, NOTHING, LINE_FEED, end);
      }
      byte[] row = Arrays.copyOfRange(window.bytes, rows.rowStart, rows.rowEnd);
      byte[] lineBreak = Arrays.copyOfRange(window.bytes, rows.rowEnd, window.position);
      return new FirstRow(
          shape.endingIn(lineBreak), cells, row, lineBreak.length > 0 ? lineBreak : LINE_FEED, end);
    }
  }

  @Override
  public Rows rows(Window window) {
    return new CsvRows(window, table.shape(), table.names(), gainsColumn);
  }

  @Override
  public String columnName() {
    return table.hasHeader() ? table.name() : Integer.toString(table.shape().wanted() + 1);
  }

  @Override
  public String newColumnName(NewColumn column, Layout layout) {
    if (table.hasHeader()) {
      return column.nameFor(table.name());
    }
    return Integer.toString(layout == Layout.WHOLE_TABLE ? table.shape().columns() + 1 : 1);
  }

  @Override
  public OutputStyle output(NewColumn column, Layout layout) {
    RowShape shape = table.shape();
    boolean whole = layout == Layout.WHOLE_TABLE;
    CsvCells cells = new CsvCells(shape.style(), shape.delimiter());
    byte[] ending = whole ? lineBreak : LINE_FEED;
    Sink top = new Sink();
    if (whole) {
      gainsColumn = true;
      top.add(opening.getBytes(ISO_8859_1));
    }
    if (table.hasHeader()) {
      String name = newColumnName(column, layout);
      if (whole) {
        Columns.checkAbsent(table.file().source(), table.names(), name);
        checkHeaderExtends();
        top.add(shape.header());
        top.add(shape.delimiter().bytes);
      }
      byte[] nameBytes = name.getBytes(UTF_8);
      cells.write(nameBytes, 0, nameBytes.length, top);
      top.add(ending);
    }
    if (whole) {
      return new OutputStyle(
          top.toArray(), true, NOTHING, cells.nullCell(), false, ending, ending, cells);
    }
    // Many readers skip an empty line, and the cells after it would move up to other rows. Two
    // quotes can stand for no code, but as a value they are the empty string.
    byte[] none = column == NewColumn.CODE ? LONE_NULL : cells.nullCell();
    boolean emptyIsNull = column == NewColumn.CODE || none.length == 0;
    boolean holdsNulls = none.length > 0 || table.file().options().exact();
    return new OutputStyle(
        top.toArray(),
        false,
        NOTHING,
        holdsNulls ? none : null,
        emptyIsNull,
        ending,
        ending,
        cells);
  }

  private void checkHeaderExtends() {
    byte[] header = table.shape().header();
    int lastName = Math.max(0, header.length - table.names().getLast().getBytes(UTF_8).length);
    if (table.shape().delimiter().startsEarlyAfter(header, lastName, header.length)) {
      throw table.file().source().invalid("its header", CsvRows.RUNS_INTO_DELIMITER);
    }
  }
}
