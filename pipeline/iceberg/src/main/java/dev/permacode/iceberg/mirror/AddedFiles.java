package dev.permacode.iceberg.mirror;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.iceberg.catalog.PinnedTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.ResidualEvaluator;
import org.apache.iceberg.io.FileIO;

/**
 * Tells whether a table has only gained files since a snapshot. Manifests never change, so it reads
 * just those that the two snapshots don't share. It trusts no commit's account of itself, and needs
 * no snapshot between the two.
 */
final class AddedFiles {
  /** All that tells one file's rows from another's, if neither has deletes. */
  private record Identity(String path, long bytes, long sequenceNumber) {
    static Identity of(DataFile file) {
      return new Identity(file.location(), file.fileSizeInBytes(), file.dataSequenceNumber());
    }
  }

  private AddedFiles() {}

  /**
   * The files that {@code main} has gained, as {@link PinnedTable#files} gives them. It is empty if
   * anything else has changed, if that snapshot has expired, or in format version 1, whose files
   * have no sequence numbers.
   */
  static Optional<List<FileScanTask>> since(PinnedTable table, long snapshotId) {
    Snapshot then = table.metadata().snapshot(snapshotId);
    Snapshot now = table.head(MAIN_BRANCH);
    try {
      return then == null || now == null || then.sequenceNumber() == 0
          ? Optional.empty()
          : between(table, then, now).map(files -> tasksOf(table, files));
    } catch (NotFoundException justExpired) {
      return Optional.empty();
    }
  }

  private static Optional<List<DataFile>> between(PinnedTable table, Snapshot then, Snapshot now) {
    table.checkListed(now);
    FileIO io = table.io();
    if (!pathsOf(then.deleteManifests(io)).equals(pathsOf(now.deleteManifests(io)))) {
      return Optional.empty();
    }
    List<ManifestFile> dropped = without(then.dataManifests(io), now.dataManifests(io));
    List<ManifestFile> gained = without(now.dataManifests(io), then.dataManifests(io));
    // A merge of manifests moves files, so each that has left one must be found in another.
    Map<Identity, Integer> balance = new HashMap<>();
    read(table, dropped, file -> balance.merge(Identity.of(file), -1, Integer::sum));
    List<DataFile> added = new ArrayList<>();
    read(
        table,
        gained,
        file -> {
          // No delete that the earlier snapshot had can apply to a later file.
          if (file.dataSequenceNumber() > then.sequenceNumber()) {
            added.add(file.copyWithoutStats());
          } else {
            balance.merge(Identity.of(file), 1, Integer::sum);
          }
        });
    return balance.values().stream().allMatch(count -> count == 0)
        ? Optional.of(added)
        : Optional.empty();
  }

  private static Set<String> pathsOf(List<ManifestFile> manifests) {
    return manifests.stream().map(ManifestFile::path).collect(Collectors.toSet());
  }

  private static List<ManifestFile> without(List<ManifestFile> all, List<ManifestFile> others) {
    Set<String> shared = pathsOf(others);
    return all.stream().filter(manifest -> !shared.contains(manifest.path())).toList();
  }

  private static void read(PinnedTable table, List<ManifestFile> all, Consumer<DataFile> taker) {
    for (ManifestFile manifest : all) {
      try (ManifestReader<DataFile> live =
          ManifestFiles.read(manifest, table.io(), table.metadata().specsById())) {
        live.forEach(taker);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static List<FileScanTask> tasksOf(PinnedTable table, List<DataFile> files) {
    String schema = SchemaParser.toJson(table.metadata().schema());
    Map<Integer, String> specs = new HashMap<>();
    ResidualEvaluator everyRow = ResidualEvaluator.unpartitioned(Expressions.alwaysTrue());
    return files.stream()
        .<FileScanTask>map(
            file ->
                new BaseFileScanTask(
                    file,
                    new DeleteFile[0],
                    schema,
                    specs.computeIfAbsent(
                        file.specId(), id -> PartitionSpecParser.toJson(table.metadata().spec(id))),
                    everyRow))
        .toList();
  }
}
