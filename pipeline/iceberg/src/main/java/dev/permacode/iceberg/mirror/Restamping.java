package dev.permacode.iceberg.mirror;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.UnitFile;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.rows.UnitOutlet;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.SnapshotRef;

/**
 * Gives today's stamp to files whose codes are all back after lost history. A stamp is in a file's
 * name, and older snapshots still list the old name, so that takes a copy.
 */
final class Restamping {
  @FunctionalInterface
  interface Copier {
    void copy(PinnedTable table, String from, String to) throws IOException;
  }

  private Restamping() {}

  static List<DataFile> copies(
      PinnedTable target, List<FileScanTask> files, Stamp stamp, Copier copier) {
    if (files.isEmpty()) {
      return List.of();
    }
    // The files may have been listed through the staging branch, which has other manifests.
    Set<String> paths = files.stream().map(it -> it.file().location()).collect(Collectors.toSet());
    Map<String, Metrics> metrics =
        target.metricsOf(
            target.files(SnapshotRef.MAIN_BRANCH).stream()
                .filter(it -> paths.contains(it.file().location()))
                .toList());
    String attempt = UnitOrder.newAttempt();
    List<DataFile> copies = new ArrayList<>();
    for (FileScanTask task : files) {
      String from = task.file().location();
      // The source no longer has its unit, so each file becomes one of its own.
      UnitFile name = new UnitFile(UnitKeys.hash(from, "" + copies.size()), 0, 1, stamp, attempt);
      String to = target.dataLocation(name.name());
      try {
        copier.copy(target, from, to);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      copies.add(
          DataFiles.builder(target.metadata().spec(task.file().specId()))
              .copy(task.file())
              .withPath(to)
              .withMetrics(Objects.requireNonNull(metrics.get(from)))
              .build());
    }
    return copies;
  }

  static void copyInTheStore(PinnedTable table, String from, String to) throws IOException {
    Location old = table.locate(from);
    UnitOutlet.store(
        table.locate(to),
        old.audience(),
        out -> {
          try (InputStream in = Channels.newInputStream(old.open())) {
            in.transferTo(out);
          }
        });
  }
}
