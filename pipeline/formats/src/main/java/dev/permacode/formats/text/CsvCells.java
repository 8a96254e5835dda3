package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** Writes values as cells that read back the same in their style. */
final class CsvCells implements OutputStyle.ValueWriter {
  private static final String FORMULA_STARTS = "=+-@";

  private final CellStyle style;
  private final Delimiter delimiter;
  private final boolean delimiterFollows;
  private final boolean[] isSpecial = new boolean[256];

  CsvCells(CellStyle style, Delimiter delimiter, boolean delimiterFollows) {
    this.delimiterFollows = delimiterFollows;
    this.delimiter = delimiter;
    this.style = style;
    // A spreadsheet may split at any of these, whatever the file's own delimiter is.
    String special =
        "\r\n" + (style.hasQuotes() ? "\",;\t" : "") + (style.escapes(true) ? "\\" : "");
    special.chars().forEach(c -> isSpecial[c] = true);
  }

  byte[] nullCell() {
    return style.escapes(false) ? "\\N".getBytes(US_ASCII) : OutputStyle.NOTHING;
  }

  @Override
  public void write(byte[] bytes, int start, int end, ChunkSink out) {
    boolean special =
        start == end || (style.hasQuotes() && FORMULA_STARTS.indexOf(bytes[start]) >= 0);
    for (int at = start; at < end; at++) {
      special |= isSpecial[bytes[at] & 0xff] || startsDelimiter(bytes, at, end);
    }
    if (!special) {
      out.add(bytes, start, end);
    } else if (style.hasQuotes()) {
      writeQuoted(bytes, start, end, out);
    } else if (style == CellStyle.ESCAPED) {
      writeEscaped(bytes, start, end, out);
    } else {
      throw new BadRow(
          "the value is empty, or has a delimiter or a line break in it, which needs quotes or"
              + " escapes. Leave out --quote none, or use Parquet.");
    }
  }

  /** One of several bytes may begin in the cell, and end in the delimiter after it. */
  private boolean startsDelimiter(byte[] bytes, int at, int end) {
    return delimiter.isAt(bytes, at, end)
        || (delimiterFollows
            && end - at < delimiter.bytes.length
            && (bytes[at] & 0xff) == delimiter.first
            && delimiter.startsEarlyAfter(bytes, at, end));
  }

  private void writeQuoted(byte[] bytes, int start, int end, ChunkSink out) {
    int escape = style.escapes(true) ? '\\' : '"';
    out.add('"');
    for (int at = start; at < end; at++) {
      if (bytes[at] == '"' || bytes[at] == escape) {
        out.add(escape);
      }
      out.add(bytes[at]);
    }
    out.add('"');
  }

  private void writeEscaped(byte[] bytes, int start, int end, ChunkSink out) {
    for (int at = start; at < end; at++) {
      int next = bytes[at] & 0xff;
      if (isSpecial[next] || startsDelimiter(bytes, at, end)) {
        out.add('\\');
        next = next == '\n' ? 'n' : next == '\r' ? 'r' : next == '\t' ? 't' : next;
      }
      out.add(next);
    }
  }
}
