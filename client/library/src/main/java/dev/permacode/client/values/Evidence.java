package dev.permacode.client.values;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.ValueKind;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All that the checks know of one source. Both lists are in row order, with each value once.
 *
 * @param sample rows drawn evenly from all of it
 * @param oddities the rows that {@link Oddities} picked, however rare they are
 * @param emptyMayBeNull whether its writer may have written a null as an empty string
 * @param dictionary finds values at one version
 */
record Evidence(
    List<Cell> sample,
    List<Cell> oddities,
    boolean emptyMayBeNull,
    Function<Strings, Codes> dictionary) {

  /** A real column has a few values of any look. One that a tool rewrote has hardly any others. */
  private static final double NEARLY_ALL = 0.9;

  Optional<Cell> first(Predicate<String> test) {
    return sample.stream().filter(cell -> test.test(cell.value())).findFirst();
  }

  boolean nearlyAll(Predicate<String> test) {
    long allowed = (long) ((1 - NEARLY_ALL) * sample.size());
    return sample.stream()
        .filter(cell -> !test.test(cell.value()))
        .skip(allowed)
        .findAny()
        .isEmpty();
  }

  /** The kind, if there is one, that this cell and all of the sample are spellings of. */
  Optional<ValueKind> kindThatReads(Cell cell) {
    return Stream.of(ValueKind.UUID, ValueKind.INTEGER)
        .filter(
            kind ->
                Stream.concat(Stream.of(cell), sample.stream())
                    .allMatch(each -> kind.canonical(each.value()).isPresent()))
        .findFirst();
  }

  /** Those of the values that the dictionary holds. */
  Set<String> known(List<String> values) {
    Set<String> known = new HashSet<>();
    if (!values.isEmpty()) {
      Strings asked = new Strings();
      values.forEach(value -> Cells.add(value, asked));
      Codes codes = dictionary.apply(asked);
      for (int i = 0; i < values.size(); i++) {
        if (codes.has(i)) {
          known.add(values.get(i));
        }
      }
    }
    return known;
  }
}
