package dev.permacode.iceberg.mirror;

import java.util.List;
import java.util.Optional;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;

/**
 * What must change in {@code main} for it to be published. {@link Planner} works it out.
 *
 * @param missing the units to add, in the view's order
 * @param stale the files to remove
 * @param vouchedFor the files with lost stamps that are to be copied under today's
 * @param keepsMisses whether a file within the bound keeps a null for a value that had no code
 * @param retention what the target is to remember. An exact copy remembers nothing.
 * @param kept how many partitions keep files that are not from the source as it is now
 * @param warnings for the user, on each run until the target is next compared in full
 */
record Plan<U extends View.Unit>(
    List<U> missing,
    List<DataFile> stale,
    List<FileScanTask> vouchedFor,
    boolean keepsMisses,
    Optional<Retention> retention,
    int kept,
    List<String> warnings) {

  boolean changesNoFile() {
    return missing.isEmpty() && stale.isEmpty() && vouchedFor.isEmpty();
  }
}
