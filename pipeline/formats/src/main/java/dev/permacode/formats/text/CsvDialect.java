package dev.permacode.formats.text;

import static dev.permacode.formats.text.OutputStyle.LINE_FEED;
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

  private final byte[] lineBreak;

  private record FirstRow(
      RowShape shape, List<String> cells, byte[] bytes, byte[] lineBreak, long end) {}

  private CsvDialect(Table table, byte[] lineBreak) {
    super(table);
    this.lineBreak = lineBreak;
  }

  /**
   * Opens a file whose delimiter is one of those given, the likeliest first, unless it is known.
   */
  static Dialect open(TextFile file, @Nullable String column, String usualDelimiters) {
    Framing framing = file.framing();
    String head = file.head();
    int top = ByteOrderMark.skip(head);
    // Only a header that has the column can show that another delimiter is the right one.
    String delimiters = framing.header() ? usualDelimiters : usualDelimiters.substring(0, 1);
    Matcher sep = SEP_LINE.matcher(head).region(top, head.length());
    if (sep.lookingAt()) {
      delimiters = sep.group(2);
      top = sep.end();
    }
    if (framing.delimiter() != null) {
      delimiters = framing.delimiter().toString();
    }
    FirstRow first = bestFirstRow(file, top, column, delimiters);
    if (first.cells().isEmpty()) {
      return PlainDialect.withoutColumns(file, framing.header() ? first.end() : top);
    }
    Table table =
        framing.header() ? withHeader(file, first, column, top) : bare(file, first, column, top);
    return new CsvDialect(table, first.lineBreak());
  }

  private static Table withHeader(TextFile file, FirstRow first, @Nullable String column, int top) {
    List<String> names = first.cells();
    if (column != null && !names.contains(column)) {
      throw Columns.missing(
          file.source(),
          names,
          column,
          "Check --column and --delimiter, and that no other line comes before the header."
              + " If there is no header, use --no-header.");
    }
    if (column == null && names.size() > 1) {
      throw Columns.several(file.source(), names, " If these are values, use --no-header too.");
    }
    int wanted = Columns.choose(file.source(), names, column);
    RowShape shape = first.shape().with(first.bytes(), names.size(), wanted);
    return new Table(file, shape, names, column, top, first.end(), in -> new CsvRows(in, shape));
  }

  private static Table bare(TextFile file, FirstRow first, @Nullable String column, int top) {
    List<String> positions =
        IntStream.rangeClosed(1, first.cells().size()).mapToObj(Integer::toString).toList();
    if (column != null && !positions.contains(column)) {
      throw Columns.missing(
          file.source(),
          positions,
          column,
          "With --no-header, a column is a position from 1. Check --column and --delimiter.");
    }
    int wanted = Columns.choose(file.source(), positions, column);
    RowShape shape = first.shape().with(NOTHING, positions.size(), wanted);
    return new Table(file, shape, List.of(), column, top, top, in -> new CsvRows(in, shape));
  }

  /** The first reading of the row that has the column, or else the one with most columns. */
  private static FirstRow bestFirstRow(
      TextFile file, int top, @Nullable String column, String delimiters) {
    FirstRow best = null;
    BadRow problem = new BadRow("the header can't be read.");
    for (int i = 0; i < delimiters.length(); i++) {
      try {
        FirstRow row = readFirstRow(file, top, delimiters.charAt(i));
        if (column != null && row.cells().contains(column)) {
          return row;
        }
        best = best == null || row.cells().size() > best.cells().size() ? row : best;
      } catch (BadRow e) {
        problem = i == 0 ? e : problem;
      }
    }
    // Another delimiter can make one column of a header that is simply broken.
    if (best == null
        || (best.cells().size() == 1 && best.shape().delimiter() != delimiters.charAt(0))) {
      throw file.errorAt(top, 0, problem);
    }
    return best;
  }

  private static FirstRow readFirstRow(TextFile file, int top, char delimiter) {
    RowShape shape = RowShape.ofFirstRow(file, delimiter);
    try (Window window = file.window(Span.from(top))) {
      CsvRows rows = new CsvRows(window, shape);
      List<String> cells = rows.readCells();
      long end = window.offsetOf(window.position);
      if (cells.isEmpty()) {
        return new FirstRow(shape, cells, NOTHING, LINE_FEED, end);
      }
      byte[] row = Arrays.copyOfRange(window.bytes, rows.rowStart, rows.rowEnd);
      byte[] lineBreak = Arrays.copyOfRange(window.bytes, rows.rowEnd, window.position);
      return new FirstRow(shape, cells, row, lineBreak.length > 0 ? lineBreak : LINE_FEED, end);
    }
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
      top.add(table.file().head().substring(0, (int) table.top()).getBytes(ISO_8859_1));
    }
    if (table.hasHeader()) {
      String name = newColumnName(column, layout);
      if (whole) {
        Columns.checkAbsent(table.file().source(), table.names(), name);
        top.add(shape.header());
        top.add(shape.delimiter());
      }
      byte[] nameBytes = name.getBytes(UTF_8);
      cells.write(nameBytes, 0, nameBytes.length, top);
      top.add(ending);
    }
    // Codes alone are written alike, whatever the input was.
    byte[] none = whole || column == NewColumn.VALUE ? cells.nullCell() : NOTHING;
    return new OutputStyle(top.toArray(), whole, NOTHING, none, ending, ending, cells);
  }
}
