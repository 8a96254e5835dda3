package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A file of delimited rows or of lines, as it is being read.
 *
 * @param names the header's cells, or none
 * @param start where the rows start
 */
record Table(TextFile file, RowShape shape, List<String> names, long start) {
  private static final Pattern USUAL_NAME =
      Pattern.compile(
          "\"?(([A-Za-z_][A-Za-z_ .-]*[_ .-])?(?i:(user|visitor|customer|device|client|session|u|uu|gu)?"
              + "(ids?|name)|key|value|code|hash|e-?mail|user|visitor|customer|account|device|cookie|idfa|token)"
              + "|[A-Za-z]*[a-z](Id|ID|Key)|.+_(code|value)|_c0|column0|f0_)\"?");

  /** Whether a file's first cell is a header, even if nobody has said so. */
  static boolean isUsualName(String cell) {
    return USUAL_NAME.matcher(cell).matches();
  }

  boolean isLines() {
    return shape.delimiter().bytes.length == 0;
  }

  boolean hasHeader() {
    return !names.isEmpty();
  }

  /** The wanted column's name in the header. */
  String name() {
    return names.get(shape.wanted());
  }

  /** The header of a lone column, or else nothing. */
  byte[] loneName() {
    return names.size() == 1 ? name().getBytes(UTF_8) : OutputStyle.NOTHING;
  }

  /** The refusal of a table that can be read in two ways from its first row on. */
  PermacodeException suspicionAtTop(String problem) {
    return file.errorAt(start, 0, BadRow.unlessExact(problem));
  }

  /** Its rows, in spans of about that many bytes that can be parsed apart. */
  List<Span> sections(int sectionBytes) {
    CellStyle style = shape.style();
    Delimiter delimiter = shape.delimiter();
    if (style.hasQuotes() && (style != CellStyle.RFC_4180 || delimiter.bytes.length > 1)) {
      return List.of(Span.from(start));
    }
    List<Span> lines = file.splitAtLines(start, sectionBytes);
    return style.hasQuotes() ? CsvSections.atRows(file, lines, delimiter.first) : lines;
  }
}
