package dev.permacode.iceberg.catalog;

import dev.permacode.iceberg.io.LocationFileIO;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/** What lies in a table's folder. */
public final class TableFolder {
  private TableFolder() {}

  /** For a new table: whether its folder has metadata that is not in its own log. */
  public static boolean hasFilesOfOthers(PinnedTable table) {
    if (!(table.io() instanceof LocationFileIO files)) {
      return false;
    }
    TableMetadata metadata = table.metadata();
    Set<String> own =
        Stream.concat(
                Stream.of(metadata.metadataFileLocation()),
                metadata.previousFiles().stream().map(TableMetadata.MetadataLogEntry::file))
            .map(path -> path.substring(path.lastIndexOf('/') + 1))
            .collect(Collectors.toSet());
    try {
      return files.locate(metadata.location()).resolve("metadata").names().stream()
          .anyMatch(
              name ->
                  name.contains(".metadata.json") && !name.startsWith(".") && !own.contains(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
