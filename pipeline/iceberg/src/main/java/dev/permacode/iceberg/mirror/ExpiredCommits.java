package dev.permacode.iceberg.mirror;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;
import static org.apache.iceberg.SnapshotSummary.TOTAL_RECORDS_PROP;

import dev.permacode.client.tables.UnitFile;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Judges a target whose history shows only compactions, because our last snapshot has expired.
 * Another program's change may have expired with it.
 */
final class ExpiredCommits {
  private static final String SNAPSHOT = "permacode.published-snapshot";
  private static final String SEQUENCE_NUMBER = "permacode.published-sequence-number";
  private static final String ROWS = "permacode.published-rows";

  private ExpiredCommits() {}

  /** What a table must remember of the snapshot that a run publishes. */
  static Map<String, String> propertiesOf(Snapshot published) {
    return Map.of(
        SNAPSHOT, Long.toString(published.snapshotId()),
        SEQUENCE_NUMBER, Long.toString(published.sequenceNumber()),
        ROWS, published.summary().getOrDefault(TOTAL_RECORDS_PROP, ""));
  }

  /**
   * A compaction keeps the number of rows, and its files take the sequence number of the snapshot
   * that it read. So one that read our own snapshot leaves no later number.
   */
  static boolean mayHaveChangedRows(PinnedTable table) {
    Map<String, String> published = table.metadata().properties();
    Snapshot main = table.head(MAIN_BRANCH);
    if (main == null || !published.containsKey(SNAPSHOT)) {
      return false;
    }
    Snapshot oldest = SnapshotUtil.oldestAncestorOf(main.snapshotId(), table.metadata()::snapshot);
    if (String.valueOf(oldest.parentId()).equals(published.get(SNAPSHOT))) {
      return false;
    }
    long own = table.metadata().propertyAsLong(SEQUENCE_NUMBER, 0);
    List<FileScanTask> files = table.files(MAIN_BRANCH);
    long rows = files.stream().mapToLong(it -> it.file().recordCount()).sum();
    return !Long.toString(rows).equals(published.get(ROWS))
        || files.stream()
            .anyMatch(
                it ->
                    !it.deletes().isEmpty()
                        || (it.file().dataSequenceNumber() > own
                            && UnitFile.at(it.file().location()).isEmpty()));
  }
}
