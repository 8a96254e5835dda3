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

  public boolean isCanonical(Strings cells, int row) {
    return switch (this) {
      case BYTES -> true;
      case UUID -> Uuids.isCanonical(cells.bytes(), cells.start(row), cells.length(row));
      case INTEGER -> Integers.isCanonical(cells.bytes(), cells.start(row), cells.length(row));
    };
  }

  /** Adds a cell's canonical text. Returns false, and adds nothing, if it spells none for sure. */
  public boolean addCanonical(Strings cells, int row, Strings into) {
    if (isCanonical(cells, row)) {
      into.add(cells, row);
      return true;
    }
    return this == UUID
        ? Uuids.addCanonical(cells, row, into)
        : Integers.addCanonical(Cells.of(cells, row), into);
  }

  /** The canonical text of one of {@link Cells}, if it has one. */
  public Optional<String> canonical(String cell) {
    Strings both = new Strings(2, 2 * cell.length());
    Cells.add(cell, both);
    return addCanonical(both, 0, both) ? Optional.of(Cells.of(both, 1)) : Optional.empty();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
