package dev.permacode.iceberg.mirror;

import dev.permacode.client.tables.UnitFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;

/** Gathers files into the units that they make up. */
final class WholeUnits {
  /** Reading names is the largest cost of a large table, so each is read once. */
  record Named(DataFile file, UnitFile name) {}

  private final Map<List<String>, List<Named>> byAttempt = new LinkedHashMap<>();

  void add(DataFile file, UnitFile name) {
    byAttempt
        .computeIfAbsent(List.of(name.key(), name.attempt()), _ -> new ArrayList<>(1))
        .add(new Named(file, name));
  }

  /** For each key, the files of one attempt that has all of them, each once. */
  Map<String, List<Named>> byKey() {
    Map<String, List<Named>> whole = new HashMap<>();
    for (List<Named> attempt : byAttempt.values()) {
      if (areWhole(attempt)) {
        whole.putIfAbsent(attempt.getFirst().name.key(), attempt);
      }
    }
    return whole;
  }

  private static boolean areWhole(List<Named> files) {
    BitSet indexes = new BitSet();
    files.stream()
        .mapToInt(it -> it.name.index())
        .filter(i -> i < files.size())
        .forEach(indexes::set);
    return indexes.cardinality() == files.size() && files.size() == files.getFirst().name.count();
  }

  static boolean haveMisses(List<Named> files) {
    return files.stream().anyMatch(it -> it.name.stamp().hasMisses());
  }
}
