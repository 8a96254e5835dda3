package dev.permacode.core.values;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Tag;
import java.io.Serializable;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * What one run adds to its dictionary's {@link Rule}.
 *
 * @param exact raise no doubt. The rule applies all the same.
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

  /** The cells' values. They are the same list if none differs. Refuses a cell of another kind. */
  public Strings values(Strings cells) {
    return values(
        cells,
        row -> {
          throw PermacodeException.invalid("The value " + whyNot(Cells.of(cells, row)));
        });
  }

  /** Like {@link #values(Strings)}, but a cell of another kind is told of, and becomes a null. */
  public Strings values(Strings cells, IntConsumer ofAnotherKind) {
    return new Canonizer(Rule.DEFAULT.with(this)).values(cells, ofAnotherKind);
  }

  /** A sentence about a cell that is not of this kind. */
  public String whyNot(String cell) {
    return Cells.show(cell) + " " + kind.whyNot() + ".";
  }
}
