package dev.permacode.core.values;

import dev.permacode.core.PermacodeException;
import java.util.Locale;

/** What a column's values are. A kind other than bytes has many spellings, and one canonical. */
public enum ValueKind {
  /** Any bytes, each string of them a value of its own. */
  BYTES,
  /** In lower case, with hyphens. */
  UUID,
  /** In plain decimal, of any size. */
  INTEGER;

  public static ValueKind named(String name) {
    for (ValueKind kind : values()) {
      if (kind.toString().equalsIgnoreCase(name)) {
        return kind;
      }
    }
    throw PermacodeException.invalid("Values can be read as uuid, integer or bytes.");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
