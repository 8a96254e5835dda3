package dev.permacode.iceberg.catalog;

import dev.permacode.iceberg.io.LocationFileIO;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** A table as it was at one moment. Unlike Iceberg's {@link Table}, it never moves on by itself. */
public final class PinnedTable {
  private static final int STATUS_OF_A_DELETED_FILE = 2;

  private final TableName name;
  private final TableOperations operations;
  private final TableMetadata metadata;
  private final @Nullable NameMapping nameMapping;
  private final String mappingDigest;

  private PinnedTable(TableName name, TableOperations operations, TableMetadata metadata) {
    this.name = name;
    this.operations = operations;
    this.metadata = metadata;
    String json = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    nameMapping = json == null ? null : NameMappingParser.fromJson(json);
    mappingDigest =
        json == null ? "" : Job.digest(List.of(json, Integer.toString(metadata.lastColumnId())));
  }

  static PinnedTable of(TableName name, TableOperations operations) {
    return new PinnedTable(name, operations, operations.current());
  }

  public TableName name() {
    return name;
  }

  public TableMetadata metadata() {
    return metadata;
  }

  public FileIO io() {
    return operations.io();
  }

  /**
   * For those of the library's calls that take a table. No commit through it reaches the catalog.
   */
  public Table asTable() {
    return new BaseTable(new DraftOperations(operations, metadata), name.toString());
  }

  /** One of its files, with the keys that its catalog vended. */
  public Location locate(String path) {
    return ((LocationFileIO) io()).locate(path);
  }

  /** Where a new data file of this name belongs. */
  public String dataLocation(String fileName) {
    return operations.locationProvider().newDataLocation(fileName);
  }

  /** The newest snapshot of a branch, or null if there is no such branch. */
  public @Nullable Snapshot head(String branch) {
    SnapshotRef ref = metadata.ref(branch);
    return ref == null ? null : metadata.snapshot(ref.snapshotId());
  }

  /**
   * A branch's live files, each with the delete files that apply to it. They have no statistics,
   * which are most of a table's metadata. The scan has no filter, since one would also drop files
   * and deletes by their statistics.
   */
  public List<FileScanTask> files(String branch) {
    Snapshot head = head(branch);
    return head == null ? new ArrayList<>() : files(head);
  }

  /** The same for any snapshot. */
  public List<FileScanTask> files(Snapshot head) {
    List<FileScanTask> files = new ArrayList<>();
    checkListed(head);
    // A scan of a snapshot by its id would bind partitions to that snapshot's older schema.
    TableMetadata.Builder atHead =
        TableMetadata.buildFrom(metadata)
            .setBranchSnapshot(head.snapshotId(), SnapshotRef.MAIN_BRANCH);
    List<NestedField> dropped = new DroppedColumns(this, head).all();
    if (!dropped.isEmpty()) {
      List<NestedField> columns = new ArrayList<>(metadata.schema().columns());
      columns.addAll(dropped);
      atHead.setCurrentSchema(new Schema(columns), metadata.lastColumnId());
    }
    Table table = new BaseTable(new DraftOperations(operations, atHead.build()), name.toString());
    try (CloseableIterable<FileScanTask> all = table.newScan().planFiles()) {
      all.forEach(files::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return files;
  }

  /** Refuses a snapshot that lists fewer files than its summary counts. */
  public void checkListed(Snapshot snapshot) {
    new ListedFiles(this).check(snapshot);
  }

  /** What tells the columns of files that have no field ids. */
  public Optional<NameMapping> nameMapping() {
    return Optional.ofNullable(nameMapping);
  }

  /**
   * Changes whenever the table may gain a column that its imported files already have. It is empty
   * if the table has no name mapping.
   */
  public String mappingDigest() {
    return mappingDigest;
  }

  /**
   * By path, the snapshot that added each of {@code main}'s files. It reads every manifest again.
   */
  public Map<String, Long> snapshotsThatAdded() {
    Map<String, Long> snapshots = new HashMap<>();
    // Only this metadata table shows the manifests' entries.
    TableScan entries =
        MetadataTableUtils.createMetadataTableInstance(asTable(), MetadataTableType.ENTRIES)
            .newScan()
            .select("status", "snapshot_id", "data_file.file_path");
    try (CloseableIterable<FileScanTask> manifests = entries.planFiles();
        CloseableIterable<StructLike> rows =
            CloseableIterable.concat(
                CloseableIterable.transform(manifests, it -> it.asDataTask().rows()))) {
      for (StructLike row : rows) {
        if (row.get(0, Integer.class) != STATUS_OF_A_DELETED_FILE) {
          snapshots.merge(
              row.get(2, StructLike.class).get(0, CharSequence.class).toString(),
              row.get(1, Long.class),
              Math::max);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return snapshots;
  }

  /** The table as it was, read with the keys that a later load of it was vended. */
  public PinnedTable withKeysOf(PinnedTable later) {
    return new PinnedTable(name, later.operations, metadata);
  }

  /** The table as it is now. */
  public PinnedTable refresh() {
    return new PinnedTable(name, operations, operations.refresh());
  }

  /**
   * Lets the library make changes and write their manifests, and tells the catalog nothing.
   *
   * @param from this table's metadata, or some that was built from it
   */
  public TableMetadata draft(TableMetadata from, Consumer<Table> changes) {
    Optional.ofNullable(from.currentSnapshot()).ifPresent(this::checkListed);
    DraftOperations draft = new DraftOperations(operations, from);
    changes.accept(new BaseTable(draft, name.toString()));
    return draft.current();
  }

  /**
   * One write to the catalog. Unlike the library's usual commit, it is never tried again on a newer
   * table, and deletes no file if it fails.
   */
  public void commit(TableMetadata next) {
    operations.commit(metadata, next);
  }

  /** The statistics of some of {@code main}'s files, by path. Only their own manifests are read. */
  public Map<String, Metrics> metricsOf(Collection<FileScanTask> files) {
    Set<String> paths = files.stream().map(it -> it.file().location()).collect(Collectors.toSet());
    Set<String> manifests =
        files.stream().map(it -> it.file().manifestLocation()).collect(Collectors.toSet());
    Map<String, Metrics> found = new HashMap<>();
    for (ManifestFile manifest : metadata.currentSnapshot().dataManifests(io())) {
      if (manifests.contains(manifest.path())) {
        try (ManifestReader<DataFile> reader =
            ManifestFiles.read(manifest, io(), metadata.specsById())) {
          for (DataFile file : reader) {
            if (paths.contains(file.location())) {
              found.put(
                  file.location(),
                  new Metrics(
                      file.recordCount(),
                      file.columnSizes(),
                      file.valueCounts(),
                      file.nullValueCounts(),
                      file.nanValueCounts(),
                      file.lowerBounds(),
                      file.upperBounds()));
            }
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return found;
  }
}
