package dev.permacode.formats;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * What the user says of how files were written. Where a part is null, the usual way is taken, and a
 * file that may have been written in another is refused.
 *
 * @param header whether a table's first row has its columns' names
 * @param headerIsCertain whether the user has said so
 * @param skippedLines how many lines of a text file come before its header or its rows
 * @param unquotesJson whether a Parquet column of the JSON type is read as a JSON field is
 * @param allowsAbsent whether a JSON file that never has the field holds nulls
 */
public record Framing(
    boolean header,
    boolean headerIsCertain,
    int skippedLines,
    @Nullable String delimiter,
    @Nullable Quote quote,
    @Nullable Escape escape,
    @Nullable Charset encoding,
    boolean unquotesJson,
    boolean allowsAbsent) {
  public static final Framing USUAL =
      new Framing(true, false, 0, null, null, null, null, false, false);

  /** Outputs store a digest of this text, by which a rerun is known, so it must never change. */
  @Override
  public String toString() {
    return "Framing[header=%s, skippedLines=%s, delimiter=%s, quote=%s, escape=%s, encoding=%s, unquotesJson=%s, allowsAbsent=%s]"
        .formatted(
            header, skippedLines, delimiter, quote, escape, encoding, unquotesJson, allowsAbsent);
  }

  /** What may enclose a cell. */
  public enum Quote {
    DOUBLE,
    NONE
  }

  /** Where a backslash changes the meaning of the next character. */
  public enum Escape {
    NONE,
    /** Everywhere. */
    BACKSLASH,
    /** Only between quotes. */
    SPARK
  }
}
