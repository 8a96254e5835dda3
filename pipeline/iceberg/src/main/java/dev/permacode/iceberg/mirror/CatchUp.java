package dev.permacode.iceberg.mirror;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.permacode.client.tables.UnitFile;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;

/**
 * The partitions that have left a run's bound since the last run. They may have gained rows in
 * time, and retention may have reached them since. So a run only ever adds to them.
 *
 * @param reach where they start
 * @param bound where they end
 */
record CatchUp(Bound reach, Bound bound) {
  /**
   * The view's units within the bound, and those of these partitions that the target lacks.
   *
   * @param files all of the target's
   */
  <U extends View.Unit> List<U> wanted(View<U> view, PinnedTable target, List<FileScanTask> files) {
    List<U> within = view.units(bound);
    if (reach.equals(bound)) {
      return within;
    }
    List<U> all = view.units(reach);
    Set<String> ofSource = all.stream().map(CatchUp::keyOf).collect(toSet());
    List<FileScanTask> there =
        files.stream().filter(reach.selector()).filter(bound.selector().negate()).toList();
    Set<String> held = wholeUnitsAmong(there);
    Set<String> covered = new HashSet<>(held);
    within.forEach(unit -> covered.add(keyOf(unit)));
    List<U> lacking = all.stream().filter(unit -> !covered.contains(keyOf(unit))).toList();
    if (!lacking.isEmpty() && !view.mayRepeatRows()) {
      // The new units may be these files' rows again, as after a compaction.
      Stream<DataFile> changed =
          there.stream()
              .filter(
                  task ->
                      nameOf(task)
                          .filter(
                              name -> ofSource.contains(name.key()) && held.contains(name.key()))
                          .isEmpty())
              .map(FileScanTask::file)
              .filter(file -> file.recordCount() > 0);
      SortedSet<String> partitions = PartitionLoss.partitionsOf(changed, target.metadata());
      if (!partitions.isEmpty()) {
        throw TableRefusal.cannotCatchUp(target.name(), partitions);
      }
    }
    return Stream.concat(lacking.stream(), within.stream()).toList();
  }

  private static String keyOf(View.Unit unit) {
    return UnitKeys.hash(unit.key());
  }

  /** Empty unless the file is as we wrote it. */
  private static Optional<UnitFile> nameOf(FileScanTask task) {
    return UnitFile.at(task.file().location()).filter(_ -> task.deletes().isEmpty());
  }

  private static Set<String> wholeUnitsAmong(List<FileScanTask> files) {
    return files.stream()
        .flatMap(task -> nameOf(task).stream())
        .collect(groupingBy(UnitFile::attempt))
        .values()
        .stream()
        .filter(FileDifference::areOneWholeUnit)
        .map(names -> names.getFirst().key())
        .collect(toSet());
  }
}
