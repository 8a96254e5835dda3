package dev.permacode.core.values;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Tag;
import java.util.Locale;
import java.util.Optional;

/** What a column's values are. A kind other than bytes has many spellings, and one canonical. */
public enum ValueKind {
  /** Any bytes, each string of them a value of its own. */
  @Tag(0)
  BYTES,
  /** In lower case, with hyphens. */
  @Tag(1)
  UUID,
  /** In plain decimal, of any size. */
  @Tag(2)
  INTEGER;

  public static ValueKind named(String name) {
    for (ValueKind kind : values()) {
      if (kind.toString().equalsIgnoreCase(name)) {
        return kind;
      }
    }
    throw PermacodeException.invalid("Values can be read as uuid, integer or bytes.");
  }

  /** Whether a value is of this kind, in {@link Form#STANDARD}. */
  public boolean isStandard(Strings values, int row) {
    return switch (this) {
      case BYTES -> true;
      case UUID -> Uuids.isText(values.bytes(), values.start(row), values.length(row), false);
      case INTEGER -> Integers.isPlain(values.bytes(), values.start(row), values.length(row));
    };
  }

  /** The text in {@link Form#STANDARD} of one of {@link Cells}, if it spells an id for sure. */
  public Optional<String> canonical(String cell) {
    return switch (this) {
      case BYTES -> Optional.of(cell);
      case UUID -> Uuids.standard(cell);
      case INTEGER -> Integers.standard(cell);
    };
  }

  /** What to say of a value that is not of this kind. */
  public String whyNot() {
    return this == UUID
        ? "is not a UUID"
        : "is not an integer, or is one that may have lost digits as a floating-point number";
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
