package dev.permacode.formats.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A file of delimited rows or of lines, as it is being read.
 *
 * @param names the header's cells, or none
 * @param column what the user asked for
 * @param top where the header starts, or else the rows
 * @param start where the rows start
 * @param parser reads its rows
 */
record Table(
    TextFile file,
    RowShape shape,
    List<String> names,
    @Nullable String column,
    long top,
    long start,
    Function<Window, Rows> parser) {
  private static final int SAMPLED_ROWS = 200;
  private static final int SAMPLED_BYTES = 64 << 10;

  boolean isLines() {
    return shape.delimiter() == RowShape.NO_DELIMITER;
  }

  boolean hasHeader() {
    return !names.isEmpty();
  }

  /** The wanted column's name in the header. */
  String name() {
    return names.get(shape.wanted());
  }

  /** The first values that aren't null or empty. It is read again at every call. */
  List<String> sample() {
    List<String> values = new ArrayList<>();
    try (Window window = file.window(Span.from(start))) {
      Rows rows = parser.apply(window);
      while (values.size() < SAMPLED_ROWS && rows.next() && rows.rowOffset() < SAMPLED_BYTES) {
        if (rows.valueLength > 0) {
          values.add(rows.valueText());
        }
      }
    } catch (BadRow _) {
      // Whoever reads the rows reports it.
    }
    return values;
  }

  /** Its rows, in spans of about that many bytes that can be parsed apart. */
  List<Span> sections(int sectionBytes) {
    CellStyle style = shape.style();
    if (style.hasQuotes() && style != CellStyle.RFC_4180) {
      return List.of(Span.from(start));
    }
    List<Span> lines = file.splitAtLines(start, sectionBytes);
    return style.hasQuotes() ? CsvSections.atRows(file, lines, shape.delimiter()) : lines;
  }
}
