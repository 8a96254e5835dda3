package dev.permacode.client.values;

import dev.permacode.client.values.Check.Finding;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Uuids;
import dev.permacode.core.values.ValueKind;
import dev.permacode.core.values.Wording;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Columns that a tool has rewritten on their way, which show it in their values alone. */
final class Rewrites {
  private static final String WHOLE = "-?\\d+";

  /** From pandas or a decimal type, and from Java. */
  private static final String FLOAT = "-?\\d+\\.0+|-?\\d\\.\\d+E\\d\\d?";

  /** Hex such as 12e45 has no sign. */
  private static final String EXPONENT = "-?\\d([.,]\\d+)?[eE]\\+\\d\\d";

  private static final Predicate<String> IS_FLOAT = matching(FLOAT);
  private static final Predicate<String> HAS_EXPONENT = matching(EXPONENT);
  private static final Predicate<String> IS_NUMBER = matching(WHOLE, FLOAT, EXPONENT);

  /** One in eight digests has a UUID's version and variant. */
  private static final int LEAST_RAW_UUIDS = 4;

  private Rewrites() {}

  private static Predicate<String> matching(String... patterns) {
    return Pattern.compile(String.join("|", patterns)).asMatchPredicate();
  }

  static Optional<Finding> rawUuids(Evidence evidence, Wording wording) {
    if (evidence.sample().size() < LEAST_RAW_UUIDS || !evidence.nearlyAll(Rewrites::isRawUuid)) {
      return Optional.empty();
    }
    return evidence
        .first(Rewrites::isRawUuid)
        .map(cell -> rewritten(cell, "a UUID as its 16 raw bytes", evidence, wording));
  }

  private static boolean isRawUuid(String value) {
    if (value.length() != Uuids.BYTES) {
      return false;
    }
    int version = value.charAt(6) >> 4;
    return version >= 1 && version <= 8 && value.charAt(8) >> 6 == 2 && !Cells.isText(value);
  }

  /** Only among whole numbers: 1.0 is also a version, and 10.00 a price. */
  static Optional<Finding> floats(Evidence evidence, Wording wording) {
    if (!evidence.nearlyAll(IS_NUMBER)) {
      return Optional.empty();
    }
    return evidence
        .first(IS_FLOAT)
        .map(cell -> rewritten(cell, "an integer as a float or a decimal", evidence, wording));
  }

  static boolean hasExponent(String value) {
    return HAS_EXPONENT.test(value);
  }

  /** In any column, since a spreadsheet rewrites only those cells that it takes for numbers. */
  static Optional<Finding> exponents(Evidence evidence, Wording wording) {
    return evidence.oddities().stream()
        .filter(cell -> hasExponent(cell.value()))
        .findFirst()
        .map(cell -> rewritten(cell, "a number in scientific notation", evidence, wording));
  }

  /** A column of JSON leaves its numbers bare. */
  static Optional<Finding> quotes(Evidence evidence, Wording wording) {
    if (!evidence.nearlyAll(value -> isQuoted(value) || IS_NUMBER.test(value))) {
      return Optional.empty();
    }
    return evidence
        .first(Rewrites::isQuoted)
        .map(cell -> rewritten(cell, "a string that has kept its quotes", evidence, wording));
  }

  private static boolean isQuoted(String value) {
    return Cells.unquoted(value).length() < value.length();
  }

  /** Either nearly every value has some, or all have been made one width, as in CHAR(40). */
  static Optional<Finding> padding(Evidence evidence, Wording wording) {
    return evidence
        .first(Rewrites::isPadded)
        .filter(cell -> evidence.nearlyAll(value -> isPadded(value) || isAsWide(value, cell)))
        .filter(cell -> evidence.nearlyAll(value -> Cells.isText(Cells.unpadded(value))))
        .map(cell -> rewritten(cell, "a string with padding", evidence, wording));
  }

  private static boolean isPadded(String value) {
    return Cells.unpadded(value).length() < value.length();
  }

  /** Some databases count a width in bytes, and others in characters. */
  private static boolean isAsWide(String value, Cell padded) {
    return value.length() == padded.value().length()
        || Cells.text(value).length() == Cells.text(padded.value()).length();
  }

  private static Finding rewritten(Cell cell, String look, Evidence evidence, Wording wording) {
    return new Finding(
        cell,
        "the value %s looks like %s, and would not get the code of the id that it stands for."
            .formatted(cell.shown(), look),
        remedy(cell, evidence, wording));
  }

  private static String remedy(Cell cell, Evidence evidence, Wording wording) {
    Optional<ValueKind> kind = evidence.kindThatReads(cell);
    if (kind.isPresent()) {
      return "Read the column with " + wording.as(kind.get()) + ".";
    } else if (IS_NUMBER.test(cell.value())) {
      return "Digits may have been lost, so not even "
          + wording.as(ValueKind.INTEGER)
          + " can read it: export the column again, as text or integers.";
    }
    return "Export the column again without that.";
  }
}
