package dev.permacode.formats.text;

import dev.permacode.formats.Framing;
import dev.permacode.formats.Framing.Escape;
import dev.permacode.formats.Framing.Quote;
import java.util.Objects;

/** The ways in which writers protect a delimiter, a line break or a quote in a cell. */
enum CellStyle {
  RFC_4180(Quote.DOUBLE, Escape.NONE),
  /** PostgreSQL's COPY, and MySQL. */
  ESCAPED(Quote.NONE, Escape.BACKSLASH),
  /** MySQL's ENCLOSED BY. */
  ENCLOSED(Quote.DOUBLE, Escape.BACKSLASH),
  SPARK(Quote.DOUBLE, Escape.SPARK),
  /** Hive, and scripts. */
  RAW(Quote.NONE, Escape.NONE);

  static final String SAY_QUOTE =
      " Use --quote double if quotes enclose cells, as in CSV's standard, and else --quote none.";

  static final String SAY_ESCAPE =
      " Use --escape backslash if PostgreSQL or MySQL wrote the file as text, --escape spark if"
          + " Spark wrote it, and else --escape none.";

  /** What {@link #unescape} gives for a pair that is no escape. */
  static final int NO_ESCAPE = -1;

  private static final String LETTERS = "0bfnrtv";
  private static final String MEANINGS = "\0\b\f\n\r\t\013";

  private final Quote quote;
  private final Escape escape;

  CellStyle(Quote quote, Escape escape) {
    this.quote = quote;
    this.escape = escape;
  }

  /** The style that the options give, with the usual way for what they leave open. */
  static CellStyle of(Framing framing, Delimiter delimiter) {
    Escape escape = Objects.requireNonNullElse(framing.escape(), Escape.NONE);
    boolean usuallyQuoted =
        escape == Escape.NONE ? delimiter.bytes.length > 0 : delimiter.impliesQuotes();
    boolean quotes = framing.quote() == null ? usuallyQuoted : framing.quote() == Quote.DOUBLE;
    return switch (escape) {
      case NONE -> quotes ? RFC_4180 : RAW;
      case BACKSLASH -> quotes ? ENCLOSED : ESCAPED;
      case SPARK -> SPARK;
    };
  }

  boolean hasQuotes() {
    return quote == Quote.DOUBLE;
  }

  boolean escapes(boolean inQuotes) {
    return escape == Escape.BACKSLASH || (inQuotes && escape == Escape.SPARK);
  }

  /** The byte that a backslash and the next one stand for. */
  int unescape(byte next, Delimiter delimiter) {
    if (next == '\\' || next == '"') {
      return next;
    }
    if (this == SPARK) {
      return NO_ESCAPE;
    }
    if ((next & 0xff) == delimiter.first || "\t\n\r'".indexOf(next) >= 0) {
      return next & 0xff;
    }
    int letter = LETTERS.indexOf(next);
    return letter < 0 ? NO_ESCAPE : MEANINGS.charAt(letter);
  }
}
