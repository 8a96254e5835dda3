package dev.permacode.formats.text;

import dev.permacode.formats.Framing;
import dev.permacode.formats.Framing.Escape;
import dev.permacode.formats.Framing.Quote;
import java.util.Locale;
import java.util.Objects;

/** The ways in which writers protect a delimiter, a line break or a quote in a cell. */
enum CellStyle {
  RFC_4180(Quote.DOUBLE, Escape.NONE, "CSV's standard, pandas, Polars, DuckDB, Excel"),
  ESCAPED(Quote.NONE, Escape.BACKSLASH, "PostgreSQL's COPY, MySQL"),
  ENCLOSED(Quote.DOUBLE, Escape.BACKSLASH, "MySQL's ENCLOSED BY"),
  SPARK(Quote.DOUBLE, Escape.SPARK, "Spark"),
  RAW(Quote.NONE, Escape.NONE, "Hive, scripts");

  /** What {@link #unescape} gives for a pair that is no escape. */
  static final int NO_ESCAPE = -1;

  private static final String LETTERS = "0bfnrtv";
  private static final String MEANINGS = "\0\b\f\n\r\t\013";

  private final Quote quote;
  private final Escape escape;
  private final String writers;

  CellStyle(Quote quote, Escape escape, String writers) {
    this.quote = quote;
    this.escape = escape;
    this.writers = writers;
  }

  /** The style that the options give, with the usual way for what they leave open. */
  static CellStyle of(Framing framing, int delimiter) {
    Escape escape = Objects.requireNonNullElse(framing.escape(), Escape.NONE);
    boolean usuallyQuoted =
        escape == Escape.NONE ? delimiter != RowShape.NO_DELIMITER : alwaysHasQuotes(delimiter);
    boolean quotes = framing.quote() == null ? usuallyQuoted : framing.quote() == Quote.DOUBLE;
    return switch (escape) {
      case NONE -> quotes ? RFC_4180 : RAW;
      case BACKSLASH -> quotes ? ENCLOSED : ESCAPED;
      case SPARK -> SPARK;
    };
  }

  /** With any other delimiter, many writers leave a quote as it is. */
  static boolean alwaysHasQuotes(int delimiter) {
    return delimiter == ',' || delimiter == ';';
  }

  /** Whether the options leave this style possible. Spark's escapes are backslashes too. */
  boolean fits(Framing framing) {
    if (framing.quote() == null && framing.escape() == Escape.BACKSLASH) {
      return escape != Escape.NONE;
    }
    return (framing.quote() == null || framing.quote() == quote)
        && (framing.escape() == null || framing.escape() == escape);
  }

  boolean hasQuotes() {
    return quote == Quote.DOUBLE;
  }

  boolean escapes(boolean inQuotes) {
    return escape == Escape.BACKSLASH || (inQuotes && escape == Escape.SPARK);
  }

  /** The byte that a backslash and the next one stand for. */
  int unescape(int next, int delimiter) {
    if (next == '\\' || next == '"') {
      return next;
    }
    if (this == SPARK) {
      return NO_ESCAPE;
    }
    if (next == delimiter || "\t\n\r'".indexOf(next) >= 0) {
      return next;
    }
    int letter = LETTERS.indexOf(next);
    return letter < 0 ? NO_ESCAPE : MEANINGS.charAt(letter);
  }

  /** Whether any writer of this style writes that escape. Those with quotes need no letters. */
  boolean writes(int next, int delimiter) {
    return unescape(next, delimiter) != NO_ESCAPE && !(hasQuotes() && Character.isLetter(next));
  }

  /** This style in a set that is kept as bits. */
  int bit() {
    return 1 << ordinal();
  }

  /** The options that choose it, and who writes it. */
  String advice() {
    String options = this == SPARK ? "--escape spark" : "--quote " + quote + " --escape " + escape;
    return options.toLowerCase(Locale.ROOT) + " (" + writers + ")";
  }
}
