package dev.permacode.core.values;

import dev.permacode.core.wire.Tag;
import java.io.Serializable;
import java.util.List;

/**
 * What one run adds to its dictionary's {@link Rule}.
 *
 * @param exact raise no suspicion. The rule applies all the same.
 * @param nulls more texts that stand for a null
 * @param kind what to read the cells as, if the dictionary holds bytes
 */
public record Reading(@Tag(1) boolean exact, @Tag(2) List<String> nulls, @Tag(3) ValueKind kind)
    implements Serializable {
  public static final Reading DEFAULT = new Reading(false, List.of(), ValueKind.BYTES);
  public static final Reading EXACT = DEFAULT.withExact(true);

  public Reading {
    nulls = List.copyOf(nulls);
  }

  public Reading withExact(boolean value) {
    return new Reading(value, nulls, kind);
  }

  public Reading withNulls(List<String> value) {
    return new Reading(exact, value, kind);
  }

  public Reading withKind(ValueKind value) {
    return new Reading(exact, nulls, value);
  }
}
