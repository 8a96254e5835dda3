package dev.permacode.gateway.service;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Utf8;
import java.util.function.IntFunction;

/** What both ports refuse in a row. Rows are named by their index in the whole call, from 0. */
public final class Rules {
  public static final String MISSING_ADVICE = "To get null for it, ask for \"missing\": \"null\".";

  private Rules() {}

  public static PermacodeException atIndex(long index, PermacodeException failure) {
    return new PermacodeException(failure.kind(), "Index " + index + ": " + failure.getMessage());
  }

  /** Without this, a 0 would pass for a null. */
  public static long code(long index, long number) {
    if (number < 1) {
      throw notACode(index);
    }
    return number;
  }

  public static PermacodeException notACode(long index) {
    return PermacodeException.invalid(
        "Index " + index + " is not a code. A code is a whole number from 1 to 2^63 - 1, or null.");
  }

  /** Names the rows of a run that starts at this index. */
  public static IntFunction<String> places(long firstIndex) {
    return row -> place(firstIndex + row);
  }

  public static String place(long index) {
    return "index " + index;
  }

  public static void checkText(long firstIndex, Strings values) {
    for (int row = 0; row < values.count(); row++) {
      if (!Utf8.isValid(values.bytes(), values.start(row), values.length(row))) {
        throw PermacodeException.invalid(
            "The value at index %d is not UTF-8. Ask for \"binary\": true."
                .formatted(firstIndex + row));
      }
    }
  }
}
