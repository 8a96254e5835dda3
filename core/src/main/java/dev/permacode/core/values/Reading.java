package dev.permacode.core.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import java.io.Serializable;
import java.util.List;
import java.util.function.IntConsumer;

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
    if (nulls.isEmpty() && kind == ValueKind.BYTES) {
      return cells;
    }
    byte[][] markers = nulls.stream().map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
    int row = 0;
    while (row < cells.count()
        && (cells.isNull(row) || (!isAny(markers, cells, row) && kind.isCanonical(cells, row)))) {
      row++;
    }
    if (row == cells.count()) {
      return cells;
    }
    Strings values = new Strings(cells.count(), cells.totalBytes());
    values.addAll(cells, 0, row);
    for (; row < cells.count(); row++) {
      if (cells.isNull(row) || isAny(markers, cells, row)) {
        values.addNull();
      } else if (!kind.addCanonical(cells, row, values)) {
        ofAnotherKind.accept(row);
        values.addNull();
      }
    }
    return values;
  }

  private static boolean isAny(byte[][] markers, Strings cells, int row) {
    for (byte[] marker : markers) {
      if (cells.length(row) == marker.length
          && Bytes.equal(cells.bytes(), cells.start(row), marker, 0, marker.length)) {
        return true;
      }
    }
    return false;
  }

  /** A sentence about a cell that is not of this kind. */
  public String whyNot(String cell) {
    return Cells.show(cell)
        + (kind == ValueKind.UUID
            ? " is not a UUID."
            : " is not an integer, or is one that may have lost digits as a floating-point number.");
  }
}
