package dev.permacode.records;

import dev.permacode.core.values.ValueKind;
import dev.permacode.core.wire.Tag;

/** A {@link ValueKind} on disk. */
public enum StoredKind {
  @Tag(0)
  BYTES,
  @Tag(1)
  UUID,
  @Tag(2)
  INTEGER;

  public static StoredKind of(ValueKind kind) {
    return valueOf(kind.name());
  }

  public ValueKind toKind() {
    return ValueKind.valueOf(name());
  }
}
