package dev.permacode.formats.text;

/** Steps through lines that are known to hold one JSON object or nothing, without parsing them. */
class JsonLines extends Rows {
  JsonLines(Window window) {
    super(window);
  }

  @Override
  boolean next() {
    boolean found = nextLine();
    rowEnd = trimmed(rowEnd);
    valueLength = NULL;
    return found;
  }

  @Override
  final boolean copyOpenEnded(Sink out) {
    if (rowEnd == rowStart) {
      return false;
    }
    int closingBrace = rowEnd - 1;
    out.add(window.bytes, rowStart, closingBrace);
    // No JSON value ends in an opening brace, so one there is the object's own.
    int fieldsEnd = trimmed(closingBrace);
    if (fieldsEnd > rowStart && window.bytes[fieldsEnd - 1] != '{') {
      out.add(',');
    }
    return true;
  }

  /** Where the row's bytes before {@code end} stop, without the spaces after them. */
  private int trimmed(int end) {
    while (end > rowStart && isSpace(window.bytes[end - 1])) {
      end--;
    }
    return end;
  }

  private static boolean isSpace(byte b) {
    return b == ' ' || b == '\t' || b == '\r';
  }
}
