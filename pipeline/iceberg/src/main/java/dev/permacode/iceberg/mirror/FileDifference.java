package dev.permacode.iceberg.mirror;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.UnitFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;

/**
 * How a target's files differ from the units that a view wants.
 *
 * @param missing the units to make, in the view's order
 * @param stale the files to remove: those of no wanted unit, and all of a unit that is not as it
 *     would be made now
 * @param kept the other files within the bound
 * @param outside the files that the bound leaves alone
 * @param keepsMisses whether a kept file has a null for a value that had no code
 */
record FileDifference<U extends View.Unit>(
    List<U> missing,
    List<DataFile> stale,
    List<DataFile> kept,
    List<DataFile> outside,
    boolean keepsMisses) {
  /** Reading names is the largest cost of a large table, so each is read once. */
  private record Named(DataFile file, UnitFile name) {}

  /** Each takes memory while its step lasts, however small it is. */
  private static final int MOST_UNITS_IN_A_STEP = 4096;

  static <U extends View.Unit> FileDifference<U> between(
      List<U> units, List<FileScanTask> files, Bound bound, Predicate<Stamp> isCurrent) {
    Map<String, U> missing = new LinkedHashMap<>();
    for (U unit : units) {
      if (missing.put(UnitKeys.hash(unit.key()), unit) != null) {
        throw TableRefusal.unsupported(
            "The source lists one file twice in one commit. Compact it, or remove the repeat.");
      }
    }
    List<DataFile> stale = new ArrayList<>();
    List<DataFile> kept = new ArrayList<>();
    List<DataFile> outside = new ArrayList<>();
    Map<String, List<Named>> byKey = new LinkedHashMap<>();
    Predicate<FileScanTask> isWithin = bound.selector();
    for (FileScanTask task : files) {
      Optional<UnitFile> name = UnitFile.at(task.file().location());
      if (!isWithin.test(task)) {
        outside.add(task.file());
      } else if (name.isEmpty()
          || !task.deletes().isEmpty()
          || !isCurrent.test(name.get().stamp())) {
        stale.add(task.file());
      } else {
        byKey
            .computeIfAbsent(name.get().key(), _ -> new ArrayList<>(1))
            .add(new Named(task.file(), name.get()));
      }
    }
    // A path may be listed twice, and removing it removes both.
    Set<String> removed = stale.stream().map(DataFile::location).collect(Collectors.toSet());
    boolean keepsMisses = false;
    for (Map.Entry<String, List<Named>> unit : byKey.entrySet()) {
      List<Named> siblings = unit.getValue();
      siblings.removeIf(it -> removed.contains(it.file.location()));
      List<UnitFile> names = siblings.stream().map(Named::name).toList();
      boolean isWanted = areOneWholeUnit(names) && missing.remove(unit.getKey()) != null;
      siblings.forEach(it -> (isWanted ? kept : stale).add(it.file));
      keepsMisses |= isWanted && haveMisses(names);
    }
    return new FileDifference<>(List.copyOf(missing.values()), stale, kept, outside, keepsMisses);
  }

  /** Whether these are all the files of one attempt at a unit, each once. */
  static boolean areOneWholeUnit(List<UnitFile> names) {
    BitSet indexes = new BitSet();
    for (UnitFile name : names) {
      if (!name.attempt().equals(names.getFirst().attempt()) || name.index() >= names.size()) {
        return false;
      }
      indexes.set(name.index());
    }
    return !names.isEmpty()
        && indexes.cardinality() == names.size()
        && names.size() == names.getFirst().count();
  }

  static boolean haveMisses(List<UnitFile> names) {
    return names.stream().anyMatch(it -> it.stamp().hasMisses());
  }

  /** The first of the missing units, up to and including the one that uses up the budget. */
  List<U> nextUnits(long budgetBytes) {
    int count = 0;
    for (long bytes = 0; count < missing.size() && bytes < budgetBytes; count++) {
      bytes += Math.max(missing.get(count).bytes(), budgetBytes / MOST_UNITS_IN_A_STEP);
    }
    return missing.subList(0, count);
  }
}
