package dev.permacode.records;

import dev.permacode.core.values.Rule;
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

  /** Format 2 doesn't say whether bytes were asked for, so they count as never given. */
  public Rule toRule() {
    return this == BYTES ? Rule.DEFAULT : Rule.DEFAULT.withKind(toKind());
  }

  public ValueKind toKind() {
    return ValueKind.valueOf(name());
  }
}
