package dev.permacode.cli.support;

import java.util.regex.Pattern;

/** Keeps the names that are quoted in what is printed from steering a terminal or forging a log. */
public final class Terminal {
  private static final Pattern STEERING =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069&&[^\\n\\t]]");

  private Terminal() {}

  /** For text whose lines are the command's own. */
  public static String lines(String text) {
    return STEERING.matcher(text).replaceAll("?");
  }

  /** Its further lines are indented, so that none can pass for another message. */
  public static String message(String text) {
    return lines(text).replaceAll("\n(?=[^ ])", "\n  ");
  }

  public static String cell(String text) {
    return lines(text).replaceAll("[\n\t]", "?");
  }
}
