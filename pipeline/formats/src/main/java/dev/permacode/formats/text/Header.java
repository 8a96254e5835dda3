package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Knows a header of several columns when it comes again, in any order, case or quotes. The rows
 * after it would be another file's, whose columns may be in other places.
 */
final class Header {
  private static final Pattern AROUND_NAME = Pattern.compile("[\"\uFEFF]");

  private final List<String> pieces;
  private final Pattern delimiter;

  /** For each last byte of a name, in either case, a bit for the name's length. */
  private final long[] lengths = new long[256];

  Header(List<String> cells, RowShape shape) {
    delimiter = Pattern.compile(new String(shape.delimiter().bytes, UTF_8), Pattern.LITERAL);
    pieces = cells.size() > 1 ? piecesOf(new String(shape.header(), UTF_8)) : List.of();
    for (String name : cells.size() > 1 ? cells : List.<String>of()) {
      byte[] bytes = name.getBytes(UTF_8);
      if (bytes.length > 0) {
        int last = bytes[bytes.length - 1] & 0xff;
        lengths[last] |= 1L << bytes.length;
        lengths[last ^ ('a' ^ 'A')] |= 1L << bytes.length;
      }
    }
  }

  /** A name that holds the delimiter is cut too, in the header as in the row. */
  private List<String> piecesOf(String row) {
    return Stream.of(delimiter.split(row, -1))
        .map(cell -> AROUND_NAME.matcher(cell).replaceAll("").toLowerCase(Locale.ROOT))
        .sorted()
        .toList();
  }

  boolean isRepeatedBy(Rows row) {
    int end = row.valueStart + row.valueLength;
    return row.valueLength > 0
        && !pieces.isEmpty()
        && ((lengths[row.value[end - 1] & 0xff] >>> row.valueLength & 1) != 0
            || ByteOrderMark.starts(row.window.bytes, row.rowStart, row.rowEnd))
        && piecesOf(row.text()).equals(pieces);
  }
}
