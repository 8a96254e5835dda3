package dev.permacode.iceberg.commands;

import dev.permacode.iceberg.io.LocationFileIO;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** A SQLite catalog whose tables are written and read by Iceberg's own library. */
final class TestLake implements AutoCloseable {
  static final Schema EVENTS =
      new Schema(
          NestedField.optional(1, "id", Types.LongType.get()),
          NestedField.optional(2, "uid", Types.StringType.get()),
          NestedField.optional(3, "campaign", Types.StringType.get()),
          NestedField.optional(4, "ts", Types.TimestampType.withZone()));

  @SuppressWarnings("TimeInStaticInitializer") // A test that passes midnight keeps its days.
  private static final LocalDate TODAY = LocalDate.now(ZoneOffset.UTC);

  final JdbcCatalog catalog = new JdbcCatalog(LocationFileIO::new, null, true);
  final String uri;
  final String warehouse;

  TestLake(Path folder, String warehouse) {
    this.warehouse = warehouse;
    uri = "jdbc:sqlite:" + folder.resolve("catalog.db") + "?busy_timeout=60000";
    catalog.initialize(
        "lake", Map.of("uri", uri, "warehouse", warehouse, "jdbc.schema-version", "V1"));
    catalog.createNamespace(Namespace.of("ads"));
  }

  static String name(String table) {
    return "iceberg://lake/ads." + table;
  }

  boolean has(String name) {
    return catalog.tableExists(TableIdentifier.of("ads", name));
  }

  Table table(String name) {
    return catalog.loadTable(TableIdentifier.of("ads", name));
  }

  Table create(String name, Schema schema, PartitionSpec spec) {
    return catalog.createTable(TableIdentifier.of("ads", name), schema, spec);
  }

  /** Partitioned by the day. */
  Table createEvents() {
    return create("events", EVENTS, PartitionSpec.builderFor(EVENTS).day("ts").build());
  }

  /** Adds a file with a row for each user, at noon so many days ago. */
  void addEvents(int daysAgo, String campaign, @Nullable String... users) throws IOException {
    Table events = table("events");
    OffsetDateTime time = day(daysAgo).atTime(12, 0).atOffset(ZoneOffset.UTC);
    long before = events.currentSnapshot() == null ? 0 : events.currentSnapshot().sequenceNumber();
    List<Record> rows = new ArrayList<>();
    for (String user : users) {
      rows.add(row(events.schema(), 100 * before + rows.size(), user, campaign, time));
    }
    append(events, events.schema(), rows);
  }

  static LocalDate day(int daysAgo) {
    return TODAY.minusDays(daysAgo);
  }

  static Record row(Schema schema, @Nullable Object... cells) {
    Record row = GenericRecord.create(schema);
    for (int i = 0; i < cells.length; i++) {
      row.set(i, cells[i]);
    }
    return row;
  }

  /** The rows are of one partition. The file's schema need not be the table's. */
  static void append(Table table, Schema ofFile, List<Record> rows) throws IOException {
    PartitionKey partition = new PartitionKey(table.spec(), ofFile);
    partition.partition(new InternalRecordWrapper(ofFile.asStruct()).wrap(rows.getFirst()));
    DataWriter<Record> writer =
        Parquet.writeData(newFile(table))
            .schema(ofFile)
            .createWriterFunc(GenericParquetWriter::create)
            .withSpec(table.spec())
            .withPartition(partition)
            .build();
    try (writer) {
      rows.forEach(writer::write);
    }
    table.newAppend().appendFile(writer.toDataFile()).commit();
  }

  private static OutputFile newFile(Table table) {
    return table.io().newOutputFile(table.location() + "/data/" + UUID.randomUUID() + ".parquet");
  }

  /** As Flink does, in each partition. */
  static void deleteEqual(Table table, String column, Object value) throws IOException {
    Schema key = table.schema().select(column);
    var change = table.newRowDelta();
    for (FileScanTask file : filesOf(table)) {
      var writer =
          Parquet.writeDeletes(newFile(table))
              .rowSchema(key)
              .equalityFieldIds(key.findField(column).fieldId())
              .createWriterFunc(GenericParquetWriter::create)
              .withSpec(file.spec())
              .withPartition(file.partition())
              .<Record>buildEqualityWriter();
      try (writer) {
        writer.write(row(key, value));
      }
      change.addDeletes(writer.toDeleteFile());
    }
    change.commit();
  }

  /** With one delete file, for a table of one partition. */
  static void deleteRowNOfFileN(Table table) throws IOException {
    List<FileScanTask> files = filesOf(table);
    PositionDeleteWriter<Record> writer =
        Parquet.writeDeletes(newFile(table))
            .withSpec(table.spec())
            .withPartition(files.getFirst().partition())
            .buildPositionWriter();
    try (writer) {
      long row = 0;
      for (String path : files.stream().map(it -> it.file().location()).sorted().toList()) {
        writer.write(PositionDelete.<Record>create().set(path, row++));
      }
    }
    table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
  }

  /** Commits to a target under the summary that release 0.7.0 would have given its last run. */
  void commitAsAnEarlierRelease(String name, Consumer<OverwriteFiles> files) {
    Table table = table(name);
    OverwriteFiles change = table.newOverwrite();
    files.accept(change);
    table.currentSnapshot().summary().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("permacode."))
        .forEach(entry -> change.set(entry.getKey(), entry.getValue().replace(" checked", "")));
    change.commit();
  }

  static List<FileScanTask> filesOf(Table table) throws IOException {
    return all(table.newScan().includeColumnStats().planFiles());
  }

  /** Each row's cells in these columns, with spaces between them. */
  List<String> rows(String name, String... columns) throws IOException {
    return all(IcebergGenerics.read(table(name)).build()).stream()
        .map(
            row ->
                Stream.of(columns)
                    .map(column -> String.valueOf(row.getField(column)))
                    .collect(Collectors.joining(" ")))
        .toList();
  }

  private static <T> List<T> all(CloseableIterable<T> items) throws IOException {
    try (items) {
      List<T> list = new ArrayList<>();
      items.forEach(list::add);
      return list;
    }
  }

  @Override
  public void close() {
    catalog.close();
  }
}
