package dev.permacode.server.audit;

import java.util.regex.Pattern;

/** Words of the form name=value. No text that a caller sends can end a word or the line. */
record AuditLine(String text) {
  static final AuditLine EMPTY = new AuditLine("");

  private static final Pattern UNSAFE = Pattern.compile("[^A-Za-z0-9._:@,\\[\\]-]");
  private static final int LONGEST_VALUE = 200;

  /** Any other character is written as a percent sign and its four hex digits. */
  AuditLine with(String name, Object value) {
    String given = value.toString();
    String safe =
        UNSAFE
            .matcher(given.substring(0, Math.min(given.length(), LONGEST_VALUE)))
            .replaceAll(it -> "%%%04x".formatted((int) it.group().charAt(0)));
    return then(new AuditLine(name + "=" + (safe.isEmpty() ? "-" : safe)));
  }

  AuditLine then(AuditLine more) {
    return new AuditLine((text + " " + more.text).strip());
  }
}
