package dev.permacode.formats.text;

import static dev.permacode.formats.text.OutputStyle.LINE_FEED;
import static dev.permacode.formats.text.OutputStyle.NOTHING;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Columns;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** CSV or TSV with a header. An output keeps the input's delimiter, quoting and line breaks. */
final class CsvDialect implements Dialect {
  /** The line by which Excel is told the delimiter. */
  private static final Pattern SEP_LINE =
      Pattern.compile("(?i)(\"?)sep=([\\t -!#-~])\\1(\\r\\n?|\\n)");

  private final TextFile file;
  private final Header header;
  private final int wanted;
  private final byte[] preamble;

  private record Header(
      char delimiter, List<String> names, byte[] row, byte[] lineBreak, long end) {}

  private CsvDialect(TextFile file, Header header, int wanted, byte[] preamble) {
    this.file = file;
    this.header = header;
    this.wanted = wanted;
    this.preamble = preamble;
  }

  /** Opens a file whose delimiter is one of those given, the likeliest first. */
  static Dialect open(TextFile file, @Nullable String column, String delimiters) {
    String head = file.head();
    int start = ByteOrderMark.skip(head);
    Matcher sep = SEP_LINE.matcher(head).region(start, head.length());
    if (sep.lookingAt()) {
      delimiters = sep.group(2);
      start = sep.end();
    }
    Header header = bestHeader(file, start, column, delimiters);
    if (header.names().isEmpty()) {
      return PlainDialect.empty(file, header.end());
    }
    if (column != null && !header.names().contains(column)) {
      throw Columns.missing(
          file.source(),
          header.names(),
          column,
          "Check --column and the delimiter, and that no other line comes before the header.");
    }
    int wanted = Columns.choose(file.source(), header.names(), column);
    return new CsvDialect(file, header, wanted, head.substring(0, start).getBytes(ISO_8859_1));
  }

  /** The first reading of the header that has the column, or else the one with most columns. */
  private static Header bestHeader(
      TextFile file, int start, @Nullable String column, String delimiters) {
    Header best = null;
    BadRow problem = new BadRow("the header can't be read.");
    for (int i = 0; i < delimiters.length(); i++) {
      try {
        Header header = readHeader(file, start, delimiters.charAt(i));
        if (column != null && header.names().contains(column)) {
          return header;
        }
        best = best == null || header.names().size() > best.names().size() ? header : best;
      } catch (BadRow e) {
        problem = i == 0 ? e : problem;
      }
    }
    // Another delimiter can make one column of a header that is simply broken.
    if (best == null || (best.names().size() == 1 && best.delimiter() != delimiters.charAt(0))) {
      throw file.errorAt(start, 0, problem);
    }
    return best;
  }

  private static Header readHeader(TextFile file, int start, char delimiter) {
    try (Window window = file.window(Span.from(start))) {
      CsvRows rows = new CsvRows(window, delimiter, NOTHING, 0, 0);
      List<String> names = rows.readHeader();
      long end = window.offsetOf(window.position);
      if (names.isEmpty()) {
        return new Header(delimiter, names, NOTHING, LINE_FEED, end);
      }
      byte[] row = Arrays.copyOfRange(window.bytes, rows.rowStart, rows.rowEnd);
      byte[] lineBreak = Arrays.copyOfRange(window.bytes, rows.rowEnd, window.position);
      return new Header(delimiter, names, row, lineBreak.length > 0 ? lineBreak : LINE_FEED, end);
    }
  }

  @Override
  public String columnName() {
    return header.names().get(wanted);
  }

  @Override
  public List<Span> sections(int sectionBytes) {
    List<Span> lines = file.splitAtLines(header.end(), sectionBytes);
    return CsvSections.atRows(file, lines, header.delimiter());
  }

  @Override
  public Rows rows(Window window) {
    return new CsvRows(window, header.delimiter(), header.row(), header.names().size(), wanted);
  }

  @Override
  public OutputStyle output(NewColumn column, Layout layout) {
    String name = column.nameFor(columnName());
    boolean whole = layout == Layout.WHOLE_TABLE;
    Sink top = new Sink();
    if (whole) {
      Columns.checkAbsent(file.source(), header.names(), name);
      top.add(preamble);
      top.add(header.row());
      top.add(header.delimiter());
    }
    CsvCells cells = new CsvCells(header.delimiter());
    byte[] nameBytes = name.getBytes(UTF_8);
    cells.write(nameBytes, 0, nameBytes.length, top);
    byte[] lineBreak = whole ? header.lineBreak() : LINE_FEED;
    top.add(lineBreak);
    return new OutputStyle(top.toArray(), whole, NOTHING, NOTHING, lineBreak, lineBreak, cells);
  }
}
