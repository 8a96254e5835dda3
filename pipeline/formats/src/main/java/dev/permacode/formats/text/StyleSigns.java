package dev.permacode.formats.text;

import java.util.Arrays;

/**
 * What a table shows of how its writer treats cells. Each sign is harmless until another joins it.
 */
final class StyleSigns {
  static final String OPEN_QUOTES =
      "the value's quotes may or may not be part of it." + CellStyle.SAY_QUOTE;
  static final String OPEN_ESCAPE =
      "a backslash in the value may or may not be an escape." + CellStyle.SAY_ESCAPE;

  enum Sign {
    QUOTED_VALUE,
    /** A quoted value that would need no quotes. */
    NEEDLESS_QUOTES,
    BARE_VALUE,
    /** A quote in a value that is not between quotes. */
    BARE_QUOTE,
    /** A bare {@code \N} in any cell, as from writers that have escapes and no quotes. */
    NULL_MARKER,
    /** A value such as {@code CORP\tom}. */
    LETTER_ESCAPE,
    /** A value before CR LF, where nothing would protect a carriage return of its own. */
    CRLF_AFTER_VALUE,
    LINE_FEED_ALONE
  }

  private static final long NOWHERE = Long.MAX_VALUE;

  /** Where the first row with each sign starts. */
  private final long[] first = new long[Sign.values().length];

  StyleSigns() {
    Arrays.fill(first, NOWHERE);
  }

  void note(Sign sign, Rows row) {
    first[sign.ordinal()] = Math.min(first[sign.ordinal()], row.rowOffset());
  }

  boolean has(Sign sign) {
    return offsetOf(sign) != NOWHERE;
  }

  private long offsetOf(Sign sign) {
    return first[sign.ordinal()];
  }

  void add(StyleSigns other) {
    Arrays.setAll(first, sign -> Math.min(first[sign], other.first[sign]));
  }

  void judge(TextFile file) {
    if (has(Sign.QUOTED_VALUE) && has(Sign.BARE_QUOTE)) {
      refuse(file, Math.max(offsetOf(Sign.QUOTED_VALUE), offsetOf(Sign.BARE_QUOTE)), OPEN_QUOTES);
    }
    if (has(Sign.NULL_MARKER) && has(Sign.NEEDLESS_QUOTES) && has(Sign.BARE_VALUE)) {
      refuse(file, offsetOf(Sign.NEEDLESS_QUOTES), OPEN_QUOTES);
    }
    if (has(Sign.NULL_MARKER) && has(Sign.LETTER_ESCAPE)) {
      refuse(file, offsetOf(Sign.LETTER_ESCAPE), OPEN_ESCAPE);
    }
    if (has(Sign.CRLF_AFTER_VALUE) && has(Sign.LINE_FEED_ALONE)) {
      refuse(
          file,
          offsetOf(Sign.CRLF_AFTER_VALUE),
          "it ends in CR LF and other rows in LF, so the carriage return may be part of the value."
              + " If it is, write it as \\r, with --escape backslash.");
    }
  }

  private static void refuse(TextFile file, long offset, String problem) {
    if (!file.options().kindGuardsValues()) {
      throw file.errorAt(offset, 0, BadRow.unlessExact(problem));
    }
  }
}
