package dev.permacode.iceberg.mirror;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;

/**
 * What must change in {@code main} for it to be published. {@link Planner} works it out.
 *
 * @param missing the units to add, in the view's order
 * @param stale the files to remove
 * @param vouchedFor the files with lost stamps that are to be copied under today's
 * @param keepsMisses whether a file that could be made again keeps a null for a value that had no
 *     code
 * @param retention what the target is to remember. An exact copy remembers nothing.
 * @param kept how many partitions keep files that are not from the source as it is now
 * @param warnings for the user, on each run until the target is next compared in full
 * @param unknownNames those that the user gave to be restated, and no partition has
 */
record Plan<U extends View.Unit>(
    List<U> missing,
    List<DataFile> stale,
    List<FileScanTask> vouchedFor,
    boolean keepsMisses,
    Optional<Retention> retention,
    int kept,
    List<String> warnings,
    List<String> unknownNames) {

  List<String> warningsOfThisRun() {
    Stream<String> ofNames =
        unknownNames.stream()
            .map(
                "Neither table has a partition %s, so it was not restated. Name only its time, as in ts_day=2026-01-31."
                    ::formatted);
    return Stream.concat(warnings.stream(), ofNames).toList();
  }

  boolean changesNoFile() {
    return missing.isEmpty() && stale.isEmpty() && vouchedFor.isEmpty();
  }
}
