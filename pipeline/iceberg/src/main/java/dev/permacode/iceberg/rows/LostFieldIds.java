package dev.permacode.iceberg.rows;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.client.tables.UnitFile;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Source;
import dev.permacode.formats.TableFields;
import dev.permacode.formats.parquet.TableFileIds;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableCatalog;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.iceberg.mirror.MirroredTable;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.TableMetadata;

/**
 * Mends a table of bitmaps that release 0.7.0 grouped by a struct's field. Its files have the
 * groups' names, but under no field id, so engines read nulls. A copy with the right footer needs
 * no events, and keeps its unit's key and stamp.
 */
public record LostFieldIds(PinnedTable table) {
  /** Tells whether the table had such files. It commits as a compaction does. */
  public static boolean mend(TableCatalog catalog, TableName name)
      throws IOException, InterruptedException {
    PinnedTable table = catalog.find(name).orElse(null);
    if (table == null || new MirroredTable(table).hasPassedTheChecks()) {
      return false;
    }
    TableMetadata mended = new LostFieldIds(table).mended();
    if (mended.equals(table.metadata())) {
      return false;
    }
    try {
      table.commit(mended);
    } catch (RuntimeException e) {
      PermacodeException failure = catalog.explain("commit to " + name, e);
      // A rival may have mended it.
      if (!new LostFieldIds(catalog.load(name)).faultyIn(MAIN_BRANCH).isEmpty()) {
        throw failure;
      }
    }
    return true;
  }

  private TableMetadata mended() throws IOException, InterruptedException {
    // A killed run's steps are made again from the source.
    TableMetadata base =
        faultyIn(MirroredTable.STAGING).isEmpty()
            ? table.metadata()
            : TableMetadata.buildFrom(table.metadata()).removeRef(MirroredTable.STAGING).build();
    List<FileScanTask> faulty = faultyIn(MAIN_BRANCH);
    if (faulty.isEmpty()) {
      return base;
    }
    String attempt = UUID.randomUUID().toString().replace("-", "");
    Map<String, Metrics> metrics = table.metricsOf(faulty);
    List<DataFile> copies =
        Parallel.map(
            faulty,
            file ->
                copy(file, attempt)
                    .withMetrics(Objects.requireNonNull(metrics.get(file.file().location())))
                    .build());
    return table.draft(
        base,
        draft -> {
          RewriteFiles change = draft.newRewrite();
          change.validateFromSnapshot(base.currentSnapshot().snapshotId());
          faulty.forEach(file -> change.deleteFile(file.file()));
          copies.forEach(change::addFile);
          change.commit();
        });
  }

  /** A copy would undo another program's deletes, so a file that has some is left. */
  private List<FileScanTask> faultyIn(String branch) throws IOException, InterruptedException {
    List<FileScanTask> ours =
        table.files(branch).stream()
            .filter(it -> it.deletes().isEmpty() && UnitFile.at(it.file().location()).isPresent())
            .toList();
    List<Boolean> isFaulty = Parallel.map(ours, file -> TableFileIds.lacksSome(sourceOf(file)));
    return IntStream.range(0, ours.size()).filter(isFaulty::get).mapToObj(ours::get).toList();
  }

  private Source sourceOf(FileScanTask file) {
    String path = file.file().location();
    return new Source(table.locate(path), path, null, TableFields.unread(table.name().toString()));
  }

  private DataFiles.Builder copy(FileScanTask file, String attempt) throws IOException {
    UnitFile old = UnitFile.at(file.file().location()).orElseThrow();
    String path =
        table.dataLocation(
            new UnitFile(old.key(), old.index(), old.count(), old.stamp(), attempt).name());
    Source source = sourceOf(file);
    Location to = table.locate(path);
    UnitOutlet.store(to, source.location().audience(), out -> TableFileIds.copyMended(source, out));
    return DataFiles.builder(file.spec())
        .copy(file.file())
        .withPath(path)
        .withFileSizeInBytes(Objects.requireNonNull(to.status()).sizeBytes());
  }
}
