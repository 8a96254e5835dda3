package dev.permacode.core.values;

import java.io.Serializable;
import java.util.List;

/**
 * How a column's cells become values.
 *
 * @param exact raise no {@link Doubt}
 * @param nulls texts that stand for a null
 * @param kind what every other cell must be a spelling of
 */
public record Reading(boolean exact, List<String> nulls, ValueKind kind) implements Serializable {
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
