package dev.permacode.iceberg.mirror;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.UnitFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/**
 * Which of a plan's missing units have been made already, by an earlier step or another run.
 *
 * @param toMake the others, in the plan's order
 * @param unsent the files to use that no commit lists yet
 * @param unwanted the staged files that this plan has no use for
 * @param haveMisses whether a file to use has a null for a value that had no code
 */
record MadeUnits<U extends View.Unit>(
    List<U> toMake, List<DataFile> unsent, List<DataFile> unwanted, boolean haveMisses) {
  /** Each takes memory while its step lasts, however small it is. */
  private static final int MOST_UNITS_IN_A_STEP = 4096;

  static <U extends View.Unit> MadeUnits<U> among(
      List<U> missing, List<DataFile> staged, List<DataFile> inHand, Predicate<Stamp> isCurrent) {
    WholeUnits made = new WholeUnits();
    Stream.concat(staged.stream(), inHand.stream())
        .forEach(
            file ->
                UnitFile.at(file.location())
                    .filter(name -> isCurrent.test(name.stamp()))
                    .ifPresent(name -> made.add(file, name)));
    Map<String, List<WholeUnits.Named>> byKey = made.byKey();
    Set<DataFile> used = Collections.newSetFromMap(new IdentityHashMap<>());
    List<U> toMake = new ArrayList<>();
    boolean haveMisses = false;
    for (U unit : missing) {
      List<WholeUnits.Named> files = byKey.isEmpty() ? null : byKey.get(UnitKeys.hash(unit.key()));
      if (files == null) {
        toMake.add(unit);
      } else {
        files.forEach(it -> used.add(it.file()));
        haveMisses |= WholeUnits.haveMisses(files);
      }
    }
    return new MadeUnits<>(
        toMake,
        inHand.stream().filter(used::contains).toList(),
        staged.stream().filter(file -> !used.contains(file)).toList(),
        haveMisses);
  }

  /** The first of the units to make, up to and including the one that uses up the budget. */
  List<U> nextUnits(long budgetBytes) {
    int count = 0;
    for (long bytes = 0; count < toMake.size() && bytes < budgetBytes; count++) {
      bytes += Math.max(toMake.get(count).bytes(), budgetBytes / MOST_UNITS_IN_A_STEP);
    }
    return toMake.subList(0, count);
  }
}
