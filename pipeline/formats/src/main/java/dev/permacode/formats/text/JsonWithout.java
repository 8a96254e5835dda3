package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** Copies JSON objects without some fields. Another pass checks that they are valid. */
final class JsonWithout extends JsonLines {
  private final List<String> dropped;

  JsonWithout(Window window, List<String> dropped) {
    super(window);
    this.dropped = dropped;
  }

  @Override
  boolean copyOpenEnded(ChunkSink out) {
    if (isEmptyLine()) {
      return false;
    }
    if (copyOpenObject(ByteSearch.find(window.bytes, rowStart, rowEnd, '{'), "", out)) {
      out.add(',');
    }
    return true;
  }

  /** Copies all but the closing brace, and says whether any field was kept. */
  private boolean copyOpenObject(int brace, String prefix, ChunkSink out) {
    byte[] bytes = window.bytes;
    boolean keptAny = false;
    out.add('{');
    for (int end = brace; end < rowEnd && bytes[end] != '}'; ) {
      int afterComma = end + 1;
      end = next(afterComma, ',');
      int start = ByteSearch.find(bytes, afterComma, end, '"');
      int colon = next(start, ':');
      if (colon >= end) {
        break;
      }
      String name = prefix + nameIn(start, colon);
      if (dropped.contains(name)) {
        continue;
      }
      if (keptAny) {
        out.add(',');
      }
      keptAny = true;
      int inner = ByteSearch.findAny(bytes, colon, end, '{', '[', '"');
      if (inner < end && bytes[inner] == '{' && leadsToDropped(name + ".")) {
        out.add(bytes, start, inner);
        var _ = copyOpenObject(inner, name + ".", out);
        out.add('}');
      } else {
        out.add(bytes, start, end);
      }
    }
    return keptAny;
  }

  private boolean leadsToDropped(String prefix) {
    return dropped.stream().anyMatch(column -> column.startsWith(prefix));
  }

  /** Where the separator or the object's end comes next, outside strings and inner values. */
  private int next(int from, char separator) {
    boolean inString = false;
    for (int at = from, depth = 0; at < rowEnd; at++) {
      byte b = window.bytes[at];
      if (b == '\\') {
        at++;
      } else if (b == '"' || inString) {
        inString ^= b == '"';
      } else if (b == '{' || b == '[') {
        depth++;
      } else if (((b == '}' || b == ']') && depth-- == 0) || (b == separator && depth == 0)) {
        return at;
      }
    }
    return rowEnd;
  }

  private String nameIn(int start, int colon) {
    String quoted = new String(window.bytes, start, colon - start, UTF_8).stripTrailing();
    return quoted.contains("\\")
        ? JsonMapper.shared().readValue(quoted, String.class)
        : quoted.substring(1, quoted.length() - 1);
  }
}
