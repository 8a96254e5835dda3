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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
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

  private final long headerStart;
  private final byte[] lineBreak;

  /** Set once an output is to copy the rows, so that reading refuses one that it can't extend. */
  private volatile boolean gainsColumn;

  private record FirstRow(
      RowShape shape,
      List<String> cells,
      byte[] bytes,
      byte[] lineBreak,
      long end,
      @Nullable BadRow problemAsHeader) {}

  private CsvDialect(Table table, String opening, long headerStart, byte[] lineBreak) {
    super(table);
    this.headerStart = headerStart;
    this.opening = opening;
    this.lineBreak = lineBreak;
  }

  /**
   * Opens a file whose delimiter is one of those given, the likeliest first, unless it is known.
   */
  static Dialect open(TextFile file, @Nullable String column, List<String> usualDelimiters) {
    return open(file, column, usualDelimiters, false);
  }

  static Dialect openRows(TextFile file, List<String> usualDelimiters) {
    return open(file, null, usualDelimiters, true);
  }

  private static Dialect open(
      TextFile file, @Nullable String column, List<String> usualDelimiters, boolean anyColumn) {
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
        framing.header()
            ? withHeader(file, first, anyColumn ? first.cells().getFirst() : column, top)
            : bare(file, first, anyColumn ? "1" : column, top);
    return new CsvDialect(table, opening, top, first.lineBreak());
  }

  private static Table withHeader(
      TextFile file, FirstRow first, @Nullable String column, long top) {
    if (first.problemAsHeader() != null && !file.options().exact()) {
      throw file.errorAt(top, 0, first.problemAsHeader());
    }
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
        return new FirstRow(shape, cells, NOTHING, LINE_FEED, end, null);
      }
      byte[] row = Arrays.copyOfRange(window.bytes, rows.rowStart, rows.rowEnd);
      byte[] lineBreak = Arrays.copyOfRange(window.bytes, rows.rowEnd, window.position);
      return new FirstRow(
          shape.endingIn(lineBreak),
          cells,
          row,
          lineBreak.length > 0 ? lineBreak : LINE_FEED,
          end,
          problemAsHeader(file, shape.with(row, cells.size(), 0), rows));
    }
  }

  /** A header that has swallowed rows hides them from every other check. */
  private static @Nullable BadRow problemAsHeader(TextFile file, RowShape shape, Rows row) {
    if (row.bareReturns > 0) {
      return BadRow.unlessExact(
          "its header has a carriage return alone, which may end a row. Save it with LF or CRLF line breaks.");
    }
    return row.hasQuotedLineBreak && file.framing().quote() == null && shape.linesAreRows(row)
        ? new BadRow(TableCheck.OPEN_LINE_BREAK)
        : null;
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
  public Rows rowsToCopy(Window window, List<String> dropped) {
    return new CsvRows(window, table.shape(), table.names(), gainsColumn)
        .dropping(positionsOf(dropped));
  }

  /** A partition has none. */
  private BitSet positionsOf(List<String> columns) {
    List<String> names = table.hasHeader() ? table.names() : numbers(1, table.shape().columns());
    BitSet positions = new BitSet();
    columns.stream().mapToInt(names::indexOf).filter(at -> at >= 0).forEach(positions::set);
    return positions;
  }

  private int keptColumns(List<String> originals, Layout layout) {
    return switch (layout) {
      case WHOLE_TABLE -> table.shape().columns();
      case WITHOUT_ORIGINALS -> table.shape().columns() - positionsOf(originals).cardinality();
      case NEW_COLUMN_ONLY -> 0;
    };
  }

  @Override
  public List<String> newNames(List<String> originals, NewColumn kind, Layout layout) {
    return table.hasHeader()
        ? kind.namesFor(originals)
        : numbers(keptColumns(originals, layout) + 1, originals.size());
  }

  @Override
  public String keptName(String column, List<String> dropped) {
    int at = positionsOf(List.of(column)).nextSetBit(0);
    return table.hasHeader() || at < 0
        ? column
        : Integer.toString(at + 1 - positionsOf(dropped).get(0, at).cardinality());
  }

  @Override
  public boolean agreesWith(Dialect other) {
    return other instanceof CsvDialect csv
        && Arrays.equals(table.shape().delimiter().bytes, csv.table.shape().delimiter().bytes);
  }

  @Override
  public OutputStyle output(List<String> originals, NewColumn kind, Layout layout) {
    RowShape shape = table.shape();
    boolean copies = keptColumns(originals, layout) > 0;
    List<String> dropped = layout == Layout.WITHOUT_ORIGINALS ? originals : List.of();
    CsvCells cells = new CsvCells(shape.style(), shape.delimiter(), originals.size() > 1);
    List<byte[]> openings =
        new ArrayList<>(Collections.nCopies(originals.size(), shape.delimiter().bytes));
    openings.set(0, NOTHING);
    byte[] ending = copies ? lineBreak : LINE_FEED;
    ChunkSink top = new ChunkSink();
    if (copies) {
      gainsColumn = true;
      top.add(opening.getBytes(ISO_8859_1));
    }
    if (table.hasHeader()) {
      List<String> names = kind.namesFor(originals);
      Columns.checkAbsent(table.file().source(), copies ? table.names() : List.of(), names);
      if (copies) {
        copyHeader(dropped, top);
      }
      for (int i = 0; i < names.size(); i++) {
        byte[] name = names.get(i).getBytes(UTF_8);
        top.add(openings.get(i));
        cells.write(name, 0, name.length, top);
      }
      top.add(ending);
    }
    byte[] none = cells.nullCell();
    boolean keepsEmptyLines = !copies;
    if (!copies && originals.size() == 1) {
      // Many readers skip an empty line, and the cells after it would move up to other rows. Two
      // quotes can stand for no code, but as a value they are the empty string.
      keepsEmptyLines = kind == NewColumn.CODE || none.length == 0;
      if (kind == NewColumn.CODE) {
        none = LONE_NULL;
      } else if (none.length == 0 && !table.file().options().exact()) {
        none = null;
      }
    }
    return new OutputStyle(
        top.toArray(), copies, dropped, openings, none, keepsEmptyLines, ending, ending, cells);
  }

  private void copyHeader(List<String> dropped, ChunkSink top) {
    checkHeaderExtends();
    if (dropped.isEmpty()) {
      top.add(table.shape().header());
      top.add(table.shape().delimiter().bytes);
      return;
    }
    try (Window window = table.file().window(Span.from(headerStart))) {
      CsvRows rows =
          new CsvRows(window, table.shape(), List.of(), false).dropping(positionsOf(dropped));
      var _ = rows.readCells();
      var _ = rows.copyOpenEnded(top);
    }
  }

  private void checkHeaderExtends() {
    byte[] header = table.shape().header();
    int lastName = Math.max(0, header.length - table.names().getLast().getBytes(UTF_8).length);
    if (table.shape().delimiter().startsEarlyAfter(header, lastName, header.length)) {
      throw table.file().source().invalid("its header", CsvRows.RUNS_INTO_DELIMITER);
    }
  }
}
