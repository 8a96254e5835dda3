package dev.permacode.formats.text;

/** Writes values as CSV cells. It adds quotes, and never changes a value. */
final class CsvCells implements OutputStyle.ValueWriter {
  private static final String FORMULA_STARTS = "=+-@";

  private final boolean[] needsQuotes = new boolean[256];

  CsvCells(char delimiter) {
    // A spreadsheet may split at any of these, whatever the file's own delimiter is.
    ("\"\r\n,;\t" + delimiter).chars().forEach(c -> needsQuotes[c] = true);
  }

  @Override
  public void write(byte[] bytes, int start, int end, Sink out) {
    boolean quoted = start == end || FORMULA_STARTS.indexOf(bytes[start]) >= 0;
    for (int at = start; at < end; at++) {
      quoted |= needsQuotes[bytes[at] & 0xff];
    }
    if (!quoted) {
      out.add(bytes, start, end);
      return;
    }
    out.add('"');
    for (int at = start; at < end; at++) {
      if (bytes[at] == '"') {
        out.add('"');
      }
      out.add(bytes[at]);
    }
    out.add('"');
  }
}
