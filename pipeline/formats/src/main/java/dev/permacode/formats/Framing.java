package dev.permacode.formats;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * What the user says of how files were written. Where a part is null, the usual way is taken, and a
 * file that may have been written in another is doubted.
 *
 * @param header whether a table's first row has its columns' names
 * @param unquotesJson whether a Parquet column of the JSON type is read as a JSON field is
 */
public record Framing(
    boolean header,
    @Nullable Character delimiter,
    @Nullable Quote quote,
    @Nullable Escape escape,
    @Nullable Charset encoding,
    boolean unquotesJson) {
  public static final Framing USUAL = new Framing(true, null, null, null, null, false);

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
