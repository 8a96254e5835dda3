package dev.permacode.gateway.service;

import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Utf8;
import java.util.function.IntPredicate;

/** What both ports refuse in a row. Rows are named by their index in the whole call, from 0. */
public final class Rules {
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

  public static void checkKnown(long firstIndex, Codes codes, Snapshot snapshot) {
    for (int row = 0; row < codes.count(); row++) {
      if (codes.has(row)
          && (codes.get(row) < snapshot.firstCode() || codes.get(row) > snapshot.size())) {
        throw new PermacodeException(
            Kind.MISSING,
            "Code %d, at index %d, is not in %s, whose highest is %d. Check the dictionary and version."
                .formatted(codes.get(row), firstIndex + row, snapshot, snapshot.size()));
      }
    }
  }

  public static void checkFound(
      long firstIndex, Codes codes, IntPredicate wasNull, Snapshot snapshot) {
    for (int row = 0; row < codes.count(); row++) {
      if (!codes.has(row) && !wasNull.test(row)) {
        throw new PermacodeException(
            Kind.MISSING,
            "The value at index %d is not in %s. Load it, or ask for \"missing\": \"null\"."
                .formatted(firstIndex + row, snapshot));
      }
    }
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
