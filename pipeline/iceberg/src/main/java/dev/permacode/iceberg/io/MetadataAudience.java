package dev.permacode.iceberg.io;

import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;

/**
 * Who may read a new file of a table's metadata: those who may read every local file that it names.
 * A manifest has its files' partitions, and their least and greatest values. It goes by the bytes,
 * since the library also copies older entries into a new manifest.
 */
final class MetadataAudience {
  private MetadataAudience() {}

  static Audience of(String location, byte[] bytes) throws IOException {
    Audience audience = Audience.EVERYONE;
    for (String named : filesNamedIn(location, bytes)) {
      Optional<LocalFile> file = LocationFileIO.onDisk(named);
      if (file.isPresent()) {
        audience = audience.and(audienceOf(file.get()));
      }
    }
    return audience;
  }

  private static Audience audienceOf(LocalFile file) throws IOException {
    try {
      return file.audience();
    } catch (NoSuchFileException deleted) {
      return Audience.EVERYONE;
    } catch (AccessDeniedException inAShutFolder) {
      return Audience.OWNER;
    }
  }

  private static List<String> filesNamedIn(String location, byte[] bytes) throws IOException {
    if (location.endsWith(".avro")) {
      return filesNamedInAvro(bytes);
    } else if (!location.endsWith(".metadata.json")) {
      return List.of();
    }
    TableMetadata table = TableMetadataParser.read(new InMemoryInputFile(location, bytes));
    return table.refs().values().stream()
        .map(head -> table.snapshot(head.snapshotId()))
        .flatMap(snapshot -> Stream.ofNullable(snapshot.manifestListLocation()))
        .toList();
  }

  private static List<String> filesNamedInAvro(byte[] bytes) throws IOException {
    List<String> files = new ArrayList<>();
    try (DataFileStream<GenericRecord> entries =
        new DataFileStream<>(new ByteArrayInputStream(bytes), new GenericDatumReader<>())) {
      for (GenericRecord entry : entries) {
        if (entry.hasField("manifest_path")) {
          files.add(entry.get("manifest_path").toString());
        } else if (entry.hasField("data_file")) {
          files.add(((GenericRecord) entry.get("data_file")).get("file_path").toString());
        }
      }
    }
    return files;
  }
}
