package dev.permacode.formats.text;

/** Takes the quotes and escapes out of cells. */
final class CellText {
  private final CellStyle style;
  private final Delimiter delimiter;
  private byte[] buffer = OutputStyle.NOTHING;

  CellText(RowShape shape) {
    style = shape.style();
    delimiter = shape.delimiter();
  }

  /** Makes the cell, of which the enclosing quotes are part, the row's value. */
  void take(byte[] bytes, int start, int end, boolean quoted, Rows row) {
    int from = quoted ? start + 1 : start;
    int to = quoted ? end - 1 : end;
    row.value = bytes;
    row.valueStart = from;
    row.valueLength = to - from;
    row.valueIsQuoted = quoted;
    if (start == end) {
      // A style that has no quotes, and a marker for nulls, writes the empty string so.
      row.valueLength = style == CellStyle.ESCAPED ? 0 : Rows.NULL;
    } else if (!style.escapes(quoted)) {
      if (quoted && ByteSearch.find(bytes, from, to, '"') < to) {
        undouble(bytes, from, to, row);
      }
    } else if (isNullMarker(bytes, start, end)) {
      row.valueLength = Rows.NULL;
    } else if (ByteSearch.find(bytes, from, to, '\\') < to) {
      unescape(bytes, from, to, row);
    }
  }

  static boolean isNullMarker(byte[] bytes, int start, int end) {
    return end - start == 2 && bytes[start] == '\\' && bytes[start + 1] == 'N';
  }

  private void undouble(byte[] bytes, int start, int end, Rows row) {
    begin(end - start, row);
    for (int at = start; at < end; at += bytes[at] == '"' ? 2 : 1) {
      buffer[row.valueLength++] = bytes[at];
    }
  }

  private void unescape(byte[] bytes, int start, int end, Rows row) {
    begin(end - start, row);
    for (int at = start; at < end; at++) {
      int next = bytes[at];
      if (next == '\\') {
        int meant = at + 1 < end ? style.unescape(bytes[at + 1], delimiter) : CellStyle.NO_ESCAPE;
        if (meant != CellStyle.NO_ESCAPE) {
          next = meant;
          at++;
        } else if (!style.hasQuotes()) {
          throw new BadRow(
              "a backslash in the value starts no escape that PostgreSQL or MySQL writes. If it is"
                  + " an ordinary character, use --escape none; for Spark's files, --escape spark.");
        }
      }
      buffer[row.valueLength++] = (byte) next;
    }
  }

  private void begin(int mostBytes, Rows row) {
    if (buffer.length < mostBytes + ByteSearch.SLACK) {
      buffer = new byte[2 * mostBytes + ByteSearch.SLACK];
    }
    row.value = buffer;
    row.valueStart = 0;
    row.valueLength = 0;
  }
}
