package dev.permacode.iceberg.mirror;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.avro.DataWriter;
import org.apache.iceberg.data.avro.PlannedDataReader;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.Deletes;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DeleteSchemaUtil;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.OutputFileFactory;

/**
 * How other programs read and change tables, with tiny Avro files. It uses Iceberg's library and
 * none of the code under test.
 */
final class ModelTables {
  private final MemoryFiles files;
  private final Map<List<Object>, List<ModelRow>> parsed = new HashMap<>();
  private final Map<List<Object>, List<FileScanTask>> planned = new HashMap<>();

  ModelTables(MemoryFiles files) {
    this.files = files;
  }

  static <T> List<T> all(CloseableIterable<T> items) {
    List<T> list = new ArrayList<>();
    try (items) {
      items.forEach(list::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return list;
  }

  Comparator<FileScanTask> oldestFirst() {
    return Comparator.comparingLong(task -> files.serialOf(task.file().location()));
  }

  List<FileScanTask> tasks(Table table) {
    // Reading manifests is most of the model's work.
    return planned.computeIfAbsent(
        Arrays.asList(table.uuid(), table.currentSnapshot(), table.schema().asStruct()),
        _ -> all(table.newScan().planFiles()).stream().sorted(oldestFirst()).toList());
  }

  List<ModelRow> rows(Table table) {
    return tasks(table).stream().flatMap(task -> rows(table.schema(), task).stream()).toList();
  }

  /** How many the last staged step has added. */
  int stagedFiles(Table table) {
    Snapshot step = table.snapshot(MirroredTable.STAGING);
    return step == null
        ? 0
        : Integer.parseInt(step.summary().getOrDefault("added-data-files", "0"));
  }

  boolean hasDeletes(Table table) {
    return tasks(table).stream().anyMatch(task -> !task.deletes().isEmpty());
  }

  /** A file's live rows. */
  List<ModelRow> rows(Schema schema, FileScanTask task) {
    List<ModelRow> stored = read(task.file().location(), schema);
    PositionDeleteIndex deleted = deletedPositions(task);
    List<ModelRow> live = new ArrayList<>();
    for (int position = 0; position < stored.size(); position++) {
      if (deleted == null || !deleted.isDeleted(position)) {
        live.add(stored.get(position));
      }
    }
    for (DeleteFile delete : task.deletes()) {
      if (delete.content() == FileContent.EQUALITY_DELETES) {
        List<Integer> ids = delete.equalityFieldIds();
        Schema key = new Schema(ids.stream().map(schema::findField).toList());
        for (ModelRow doomed : read(delete.location(), key)) {
          live.removeIf(row -> row.text(ids).equals(doomed.text(ids)));
        }
      }
    }
    return live;
  }

  /** Null if there are none. */
  private PositionDeleteIndex deletedPositions(FileScanTask task) {
    List<Long> positions = new ArrayList<>();
    List<DeleteFile> sources = new ArrayList<>(task.deletes());
    sources.removeIf(delete -> delete.content() != FileContent.POSITION_DELETES);
    for (DeleteFile delete : sources) {
      if (delete.format() == FileFormat.PUFFIN) {
        return PositionDeleteIndex.deserialize(vector(delete), delete);
      }
      for (ModelRow row : read(delete.location(), DeleteSchemaUtil.pathPosSchema())) {
        if (row.cells().containsValue(task.file().location())) {
          positions.add(row.number(MetadataColumns.DELETE_FILE_POS.fieldId()));
        }
      }
    }
    if (sources.isEmpty()) {
      return null;
    }
    return Deletes.toPositionIndex(CloseableIterable.withNoopClose(positions));
  }

  private byte[] vector(DeleteFile delete) {
    try (var in = files.newInputFile(delete.location()).newStream()) {
      in.seek(delete.contentOffset());
      return in.readNBytes(delete.contentSizeInBytes().intValue());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<ModelRow> read(String path, Schema schema) {
    // A file that has been deleted fails here, even if its rows are remembered.
    var file = files.newInputFile(path);
    return parsed.computeIfAbsent(
        List.of(path, schema.asStruct()),
        _ -> {
          var reader = Avro.read(file).project(schema);
          reader.createResolvingReader(PlannedDataReader::create);
          return all(reader.<Record>build()).stream().map(ModelRow::of).toList();
        });
  }

  static DataFile write(
      OutputFile to, Schema schema, PartitionSpec spec, StructLike partition, List<ModelRow> rows) {
    try {
      var writer =
          Avro.writeData(to)
              .schema(schema)
              .createWriterFunc(DataWriter::create)
              .withSpec(spec)
              .withPartition(partition)
              .<Record>build();
      try (writer) {
        rows.forEach(row -> writer.write(row.as(schema)));
      }
      return writer.toDataFile();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private OutputFile fresh(Table table) {
    return files.newOutputFile(table.location() + "/data/" + UUID.randomUUID() + ".avro");
  }

  private List<DataFile> write(Table table, List<ModelRow> rows) {
    Map<PartitionKey, List<ModelRow>> parts = new LinkedHashMap<>();
    for (ModelRow row : rows) {
      PartitionKey key = new PartitionKey(table.spec(), table.schema());
      key.partition(row.as(table.schema()));
      parts.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
    }
    List<DataFile> written = new ArrayList<>();
    parts.forEach(
        (key, some) -> written.add(write(fresh(table), table.schema(), table.spec(), key, some)));
    return written;
  }

  void append(Table table, String branch, List<ModelRow> rows) {
    var append = table.newAppend().toBranch(branch);
    write(table, rows).forEach(append::appendFile);
    append.commit();
  }

  /** Rewrites files into the current spec, with their deletes applied. */
  void compact(Table table, Predicate<FileScanTask> chosen) {
    List<FileScanTask> tasks = tasks(table).stream().filter(chosen).toList();
    if (!tasks.isEmpty()) {
      var rewrite = table.newRewrite().validateFromSnapshot(table.currentSnapshot().snapshotId());
      List<ModelRow> rows = new ArrayList<>();
      for (FileScanTask task : tasks) {
        rewrite.deleteFile(task.file());
        rows.addAll(rows(table.schema(), task));
      }
      write(table, rows).forEach(rewrite::addFile);
      rewrite.commit();
    }
  }

  void deleteByCopying(Table table, Predicate<ModelRow> doomed, List<ModelRow> instead) {
    var overwrite = table.newOverwrite();
    for (FileScanTask task : tasks(table)) {
      List<ModelRow> rows = rows(table.schema(), task);
      if (rows.removeIf(doomed)) {
        overwrite.deleteFile(task.file());
        write(table, rows).forEach(overwrite::addFile);
      }
    }
    write(table, instead).forEach(overwrite::addFile);
    overwrite.commit();
  }

  /** Writes a file of positions in format version 2, and a deletion vector in version 3. */
  void deleteAt(Table table, FileScanTask task, long position) throws IOException {
    var delta = table.newRowDelta().validateFromSnapshot(table.currentSnapshot().snapshotId());
    String path = task.file().location();
    if (TableUtil.formatVersion(table) == 2) {
      var writer =
          Avro.writeDeletes(fresh(table))
              .withSpec(task.spec())
              .withPartition(task.partition())
              .<Record>buildPositionWriter();
      try (writer) {
        writer.write(PositionDelete.<Record>create().set(path, position));
      }
      delta.addDeletes(writer.toDeleteFile());
    } else {
      var names = OutputFileFactory.builderFor(table, 0, 0).format(FileFormat.PUFFIN).build();
      var writer = new BaseDVFileWriter(names, _ -> deletedPositions(task));
      try (writer) {
        writer.delete(path, position, task.spec(), task.partition());
      }
      writer.result().deleteFiles().forEach(delta::addDeletes);
      writer.result().rewrittenDeleteFiles().forEach(delta::removeDeletes);
    }
    delta.commit();
  }

  /** Deletes the rows that share a field with this one, in the task's partition. */
  void deleteEqual(Table table, FileScanTask task, int fieldId, ModelRow like) throws IOException {
    Schema key = new Schema(table.schema().findField(fieldId));
    var writer =
        Avro.writeDeletes(fresh(table))
            .rowSchema(key)
            .equalityFieldIds(fieldId)
            .createWriterFunc(DataWriter::create)
            .withSpec(task.spec())
            .withPartition(task.partition())
            .<Record>buildEqualityWriter();
    try (writer) {
      writer.write(like.as(key));
    }
    table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
  }

  static void expire(Table table) {
    table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).retainLast(1).commit();
  }
}
