package dev.permacode.iceberg.mirror;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.iceberg.catalog.PinnedTable;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;

/**
 * The snapshot of the events that a table of ours stands for. It is handed on from table to table,
 * so that bitmaps tell of the events and not of the coded table between them.
 *
 * @param snapshot its id, or "none" for a table that has never had a commit
 */
public record SourceSnapshot(String table, String snapshot, Instant time) {
  private static final String TABLE = "permacode.source-table";
  private static final String ID = "permacode.source-snapshot";
  private static final String MILLIS = "permacode.source-millis";

  /** Of the table that was read, which may be one of ours. */
  private static final String READ = "permacode.read-snapshot";

  /**
   * Ends {@link #READ}. Release 0.7.0 may have missed files of a damaged manifest, so what it read
   * is never taken for a start, and the next run compares all files.
   */
  private static final String CHECKED = " checked";

  /**
   * For the snapshot of a target that is made from this table.
   *
   * @param keySuffix that of its units, which can change without a new snapshot
   */
  public static Map<String, String> summaryFor(PinnedTable source, String keySuffix) {
    Snapshot head = source.head(MAIN_BRANCH);
    SourceSnapshot own =
        head == null
            ? new SourceSnapshot(source.name().toString(), "none", Instant.EPOCH)
            : new SourceSnapshot(
                source.name().toString(),
                Long.toString(head.snapshotId()),
                Instant.ofEpochMilli(head.timestampMillis()));
    MirroredTable ours = new MirroredTable(source);
    SourceSnapshot first = ours.source().filter(_ -> !ours.wasChangedByOthers()).orElse(own);
    Map<String, String> summary = new HashMap<>(first.asEntries());
    summary.put(READ, read(own.snapshot, source, keySuffix));
    return summary;
  }

  /**
   * The files that the source has gained since such a summary was made, if nothing else that keys
   * name has changed.
   */
  public static Optional<List<FileScanTask>> filesAddedSince(
      Map<String, String> summary, PinnedTable source, String keySuffix) {
    String id = summary.getOrDefault(READ, "none").split(" ", 2)[0];
    return id.matches("-?\\d+") && read(id, source, keySuffix).equals(summary.get(READ))
        ? AddedFiles.since(source, Long.parseLong(id))
        : Optional.empty();
  }

  private static String read(String snapshot, PinnedTable source, String keySuffix) {
    return (snapshot + " " + keySuffix + source.mappingDigest()).strip() + CHECKED;
  }

  static boolean isChecked(Map<String, String> summary) {
    return summary.getOrDefault(READ, "").endsWith(CHECKED);
  }

  /** Release 0.7.0 ended the keys of bitmaps with a list of each group's {@code --as}. */
  static Optional<String> formerNaming(Map<String, String> summary) {
    return Pattern.compile("\\[[A-Z, ]*]")
        .matcher(summary.getOrDefault(READ, ""))
        .results()
        .map(list -> list.group().replace("UNSAID", "BYTES"))
        .reduce((earlier, later) -> later);
  }

  Map<String, String> asEntries() {
    return Map.of(TABLE, table, ID, snapshot, MILLIS, Long.toString(time.toEpochMilli()));
  }

  public static Optional<SourceSnapshot> in(Map<String, String> summary) {
    return Optional.ofNullable(summary.get(TABLE))
        .map(
            table ->
                new SourceSnapshot(
                    table,
                    summary.getOrDefault(ID, "none"),
                    Instant.ofEpochMilli(Long.parseLong(summary.getOrDefault(MILLIS, "0")))));
  }

  @Override
  public String toString() {
    return snapshot.equals("none")
        ? table + ", which is empty"
        : "%s as of %s (snapshot %s)"
            .formatted(table, time.truncatedTo(ChronoUnit.SECONDS), snapshot);
  }
}
