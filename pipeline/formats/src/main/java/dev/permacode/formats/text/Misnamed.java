package dev.permacode.formats.text;

import dev.permacode.formats.Source;
import java.util.regex.Pattern;

/** How files start that would otherwise put nonsense in a dictionary, for good. */
enum Misnamed {
  UTF_16(
      "(\\xff\\xfe|\\xfe\\xff)[^\\x00]*\\x00|\\x00\\x00\\xfe\\xff|\\x00?([\\t-~]\\x00){4}",
      "it is in UTF-16 or UTF-32. Save it as UTF-8."),
  GZIP("\\x1f\\x8b\\x08", "it is compressed with gzip. Add .gz to its name."),
  // pzstd starts with a frame that is to be skipped.
  ZSTD(
      "\\x28\\xb5\\x2f\\xfd|[\\x50-\\x5f]\\x2a\\x4d\\x18",
      "it is compressed with Zstandard. Add .zst to its name."),
  OTHER_CODEC(
      "BZh[1-9]1AY&SY|\\xfd7zXZ\\x00|\\x04\\x22\\x4d\\x18|\\xff\\x06\\x00\\x00sNaPpY",
      "it is compressed with bzip2, xz, LZ4 or Snappy. Unpack it, or use gzip or Zstandard."),
  TAR("(?s).{257}ustar(\\x0000|  \\x00)", "it is a tar archive. Unpack it."),
  PARQUET("PAR1\\x15", "it is a Parquet file. End its name in .parquet."),
  ZIP("PK\\x03\\x04", "it is a zip archive or a workbook. Unpack it, or save it as CSV.");

  private final Pattern start;
  private final String problem;

  Misnamed(String start, String problem) {
    this.start = Pattern.compile(start);
    this.problem = problem;
  }

  /** Refuses a file whose first bytes, one to a character, show that it is not text. */
  static void check(Source source, String head) {
    for (Misnamed kind : values()) {
      if (kind.start.matcher(head).lookingAt()) {
        throw source.invalid(kind.problem);
      }
    }
  }
}
