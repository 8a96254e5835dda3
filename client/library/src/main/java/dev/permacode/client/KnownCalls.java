package dev.permacode.client;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Finds, in one or two lookups, the get-or-assign calls that need no load. */
final class KnownCalls {
  private static final int SAMPLED_ROWS = 16;

  /** A call whose values all have codes in the version. */
  record Known(AssignCall call, Codes codes, long invalid, Snapshot version) {
    /** An invalid cell may be a raw UUID, which is valid as soon as the dictionary holds it. */
    boolean holdsIn(Snapshot later) {
      return later.continues(version) && (invalid == 0 || later.size() == version.size());
    }
  }

  private record Values(Strings rows, long invalid) {}

  private KnownCalls() {}

  /** A load looks its rows up anyway, so a few of each call's show first whether it needs one. */
  static Map<AssignCall, Known> among(List<AssignCall> calls, Snapshot version) {
    Map<AssignCall, Values> values = new LinkedHashMap<>();
    for (AssignCall call : calls) {
      validValuesOf(call, version).ifPresent(read -> values.put(call, read));
    }
    if (values.values().stream().anyMatch(each -> each.rows.count() > SAMPLED_ROWS)) {
      values.keySet().retainAll(allKnown(version, values, KnownCalls::sample).keySet());
    }
    return allKnown(version, values, rows -> rows);
  }

  /** A call with any other row is left to a load, which judges it alone. */
  private static Optional<Values> validValuesOf(AssignCall call, Snapshot version) {
    try {
      BitSet invalid = new BitSet();
      Strings read = version.values(call.cells, invalid::set);
      return invalid.isEmpty() || call.invalidAsNull
          ? Optional.of(new Values(read, invalid.cardinality()))
          : Optional.empty();
    } catch (PermacodeException failure) {
      failure.rethrowUnless(PermacodeException.Kind.INVALID);
      return Optional.empty();
    }
  }

  private static Strings sample(Strings rows) {
    Strings some = new Strings();
    for (int row = 0; row < rows.count(); row += 1 + rows.count() / SAMPLED_ROWS) {
      some.addAll(rows, row, row + 1);
    }
    return some;
  }

  /** The codes of the chosen rows, for each call that has no new value among them. */
  private static Map<AssignCall, Known> allKnown(
      Snapshot version, Map<AssignCall, Values> values, UnaryOperator<Strings> choice) {
    Strings all = new Strings();
    int[] ends = new int[values.size() + 1];
    int index = 0;
    for (Values each : values.values()) {
      Strings chosen = choice.apply(each.rows);
      all.addAll(chosen, 0, chosen.count());
      ends[++index] = all.count();
    }
    Codes found = version.findValues(all);
    Map<AssignCall, Known> known = new LinkedHashMap<>();
    index = 0;
    for (Map.Entry<AssignCall, Values> each : values.entrySet()) {
      int from = ends[index];
      int to = ends[++index];
      if (IntStream.range(from, to).allMatch(row -> found.has(row) || all.isNull(row))) {
        Codes codes = new Codes(Arrays.copyOfRange(found.array(), from, to));
        known.put(each.getKey(), new Known(each.getKey(), codes, each.getValue().invalid, version));
      }
    }
    return known;
  }
}
