package dev.permacode.formats.text;

/**
 * Steps through JSON objects without parsing them. A row ends with its line, or where the next
 * object starts on the same line, as when a writer puts nothing between them.
 */
class JsonLines extends Rows {
  JsonLines(Window window) {
    super(window);
  }

  @Override
  boolean next() {
    int end;
    while ((end = findRowEnd()) == window.limit && !window.ended) {
      refill();
    }
    rowStart = window.position;
    window.position = end < window.limit && window.bytes[end] == '\n' ? end + 1 : end;
    rowEnd = trimmed(end);
    valueLength = NULL;
    return rowStart < window.limit;
  }

  /** Outside a string, only a new object can put an opening brace after a closing one. */
  private int findRowEnd() {
    byte[] bytes = window.bytes;
    int limit = window.limit;
    int scanned = window.position;
    boolean inString = false;
    for (int at = window.position; ; ) {
      at = ByteSearch.findAny(bytes, at, limit, '\n', '}', '}');
      if (at == limit || bytes[at] == '\n') {
        return at;
      }
      do {
        at++;
      } while (at < limit && (bytes[at] == ' ' || bytes[at] == '\t'));
      if (at < limit && bytes[at] == '{') {
        for (; scanned < at; scanned += bytes[scanned] == '\\' ? 2 : 1) {
          inString ^= bytes[scanned] == '"';
        }
        if (!inString) {
          return at;
        }
      }
    }
  }

  @Override
  boolean copyOpenEnded(ChunkSink out) {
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
