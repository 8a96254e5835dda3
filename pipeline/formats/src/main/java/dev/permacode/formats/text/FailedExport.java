package dev.permacode.formats.text;

import java.util.regex.Pattern;

/** Knows the error that ClickHouse writes after the rows, when a query fails half way. */
final class FailedExport {
  private static final Pattern ERROR = Pattern.compile("Code: \\d+\\. DB::\\w*Exception");

  private FailedExport() {}

  /** Of a row that may be nothing but such an error. */
  static void refuseIfError(Rows row) {
    if (ByteSearch.find(row.window.bytes, row.rowStart, row.rowEnd, ':') < row.rowEnd
        && ERROR.matcher(row.text()).find()) {
      throw BadRow.unlessExact(
          "it is the error of a query that failed, so the file lacks rows. Export it again.");
    }
  }
}
