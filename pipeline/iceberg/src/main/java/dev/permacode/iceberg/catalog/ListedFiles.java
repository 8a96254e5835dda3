package dev.permacode.iceberg.catalog;

import static org.apache.iceberg.SnapshotSummary.DELETED_DUPLICATE_FILES;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DATA_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DELETE_FILES_PROP;

import dev.permacode.client.tables.TableMark;
import dev.permacode.core.PermacodeException;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Compares the files that a snapshot lists with the totals in its summary. Nothing else tells of a
 * manifest list that was cut between two blocks, or of a commit that copied a damaged manifest.
 *
 * <p>Each commit works its totals out from its parent's, so one writer's miscount stays for good. A
 * shortfall therefore counts only in the snapshot where it begins.
 */
record ListedFiles(PinnedTable table) {
  /** A property, by which a person accepts a shortfall. */
  private static final String ACCEPTED = "permacode.files-short-by";

  void check(Snapshot snapshot) {
    long shortfall = shortfallOf(snapshot);
    if (shortfall <= 0 || table.metadata().property(ACCEPTED, "").equals("" + shortfall)) {
      return;
    }
    Snapshot first = snapshot;
    for (Snapshot parent;
        (parent = parentOf(first)) != null && shortfallOf(parent) >= shortfall; ) {
      first = parent;
      if (!isOurs(table.metadata().properties())) {
        return;
      }
    }
    // Removing a path that is listed twice counts as removing one file.
    if (first.summary().containsKey(DELETED_DUPLICATE_FILES)) {
      return;
    }
    Snapshot before = parentOf(first);
    if (first.equals(snapshot) || (before != null && isOurs(first.summary()))) {
      throw PermacodeException.invalid(
          ("The snapshot %d of %s lists %s fewer than its summary counts. Either %s was cut"
                  + " short, or that commit read a manifest that was. Put back the whole file.%s If"
                  + " no file is missing, or none can be had back, set the table's property %s=%d.")
              .formatted(
                  first.snapshotId(),
                  table.name(),
                  shortfall == 1 ? "1 file" : shortfall + " files",
                  first.manifestListLocation(),
                  before == null
                      ? ""
                      : " If it was a manifest, also roll the table back to the snapshot %d."
                          .formatted(before.snapshotId()),
                  ACCEPTED,
                  shortfall));
    }
  }

  private static boolean isOurs(Map<String, String> propertiesOrSummary) {
    return propertiesOrSummary.containsKey(TableMark.KEY);
  }

  private @Nullable Snapshot parentOf(Snapshot snapshot) {
    return snapshot.parentId() == null ? null : table.metadata().snapshot(snapshot.parentId());
  }

  /** It is 0 where a count is unknown, as format version 1 allows. */
  private long shortfallOf(Snapshot snapshot) {
    Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
    if (!summary.containsKey(TOTAL_DATA_FILES_PROP)) {
      return 0;
    }
    long shortfall =
        Long.parseLong(summary.get(TOTAL_DATA_FILES_PROP))
            + Long.parseLong(summary.getOrDefault(TOTAL_DELETE_FILES_PROP, "0"));
    for (ManifestFile manifest : snapshot.allManifests(table.io())) {
      if (manifest.addedFilesCount() == null || manifest.existingFilesCount() == null) {
        return 0;
      }
      shortfall -= manifest.addedFilesCount() + manifest.existingFilesCount();
    }
    return shortfall;
  }
}
