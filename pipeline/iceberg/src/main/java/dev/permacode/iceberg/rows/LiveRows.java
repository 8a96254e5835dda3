package dev.permacode.iceberg.rows;

import dev.permacode.formats.TableFields;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.io.Damage;
import dev.permacode.pipeline.support.NamelessFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.DeleteLoader;
import org.apache.iceberg.data.GenericDeleteFilter;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.formats.ReadBuilder;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.PartitionUtil;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.jspecify.annotations.Nullable;

/**
 * Writes the live rows of a data file as plain Parquet, with the table's present schema. That is
 * how deletes, ORC and Avro are read. It uses Iceberg's generic reader, which takes about twenty
 * times as long as copying a file does.
 */
final class LiveRows {
  /** Each core holds a row group in memory. */
  private static final int ROW_GROUP_BYTES =
      (int)
          Math.clamp(
              Runtime.getRuntime().maxMemory() / Runtime.getRuntime().availableProcessors() / 8,
              1 << 20,
              128 << 20);

  private LiveRows() {}

  /** Returns the statistics that the table would keep of the new file. */
  static Metrics write(PinnedTable table, FileScanTask file, SharedDeletes shared, NamelessFile to)
      throws IOException, InterruptedException {
    ImportedNames.check(table, file.file());
    Schema schema = table.metadata().schema();
    LongAdder stored = new LongAdder();
    FileAppender<Record> out =
        Parquet.write(new ScratchFile(to))
            .schema(schema)
            .set(TableProperties.PARQUET_COMPRESSION, "zstd")
            .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, Integer.toString(ROW_GROUP_BYTES))
            .metricsConfig(MetricsConfig.forTable(table.asTable()))
            .createWriterFunc(GenericParquetWriter::create)
            .build();
    try (out;
        CloseableIterable<Record> rows = read(table, file, shared, stored)) {
      for (Record row : rows) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        out.add(row);
      }
    }
    Damage.checkRows(file.file().location(), stored.sum(), file.file().recordCount());
    if (out.metrics().recordCount() == 0) {
      writeEmpty(schema, to.out());
    }
    return out.metrics();
  }

  /**
   * The rows may have further fields at their ends, which only the deletes need.
   *
   * @param stored counts the rows that are read, whether they are live or not
   */
  static CloseableIterable<Record> read(
      PinnedTable table, FileScanTask file, SharedDeletes shared, LongAdder stored) {
    TableMetadata metadata = table.metadata();
    // An equality delete may go by a column that has since been dropped.
    Map<Integer, NestedField> everHad = new HashMap<>();
    metadata
        .schemas()
        .forEach(schema -> schema.columns().forEach(it -> everHad.put(it.fieldId(), it)));
    metadata.schema().columns().forEach(it -> everHad.put(it.fieldId(), it));
    List<NestedField> fields =
        everHad.values().stream()
            .map(
                it ->
                    metadata.schema().findField(it.fieldId()) == null
                        ? NestedField.from(it)
                            .withName(TableFields.nameById(it.fieldId()))
                            .asOptional()
                            .build()
                        : it)
            .toList();
    var deletes =
        new GenericDeleteFilter(table.io(), file, new Schema(fields), metadata.schema()) {
          @Override
          protected DeleteLoader newDeleteLoader() {
            return shared.loader(table.io()::newInputFile);
          }
        };
    ReadBuilder<Record, ?> reader =
        FormatModelRegistry.readBuilder(
            file.file().format(), Record.class, table.io().newInputFile(file.file()));
    // IcebergGenerics leaves this out, and so reads files without ids by position.
    table.nameMapping().ifPresent(reader::withNameMapping);
    reader.idToConstant(PartitionUtil.constantsMap(file, LiveRows::cellOf));
    return deletes.filter(
        CloseableIterable.transform(
            reader.project(deletes.requiredSchema()).build(),
            row -> {
              stored.increment();
              return row;
            }));
  }

  /** Iceberg's converter leaves fixed bytes in a buffer, but its rows hold them in an array. */
  private static @Nullable Object cellOf(Type type, @Nullable Object partitionValue) {
    return type.typeId() == Type.TypeID.FIXED && partitionValue instanceof ByteBuffer bytes
        ? ByteBuffers.toByteArray(bytes)
        : IdentityPartitionConverters.convertConstant(type, partitionValue);
  }

  /** Iceberg writes no file for no rows, but a unit needs one, or every run would make it again. */
  private static void writeEmpty(Schema schema, OutputStream to) throws IOException {
    Path empty = Files.createTempFile("permacode-", ".parquet");
    try (ParquetFileWriter file =
        new ParquetFileWriter(
            new LocalOutputFile(empty),
            ParquetSchemaUtil.convert(schema, "table"),
            ParquetFileWriter.Mode.OVERWRITE,
            ROW_GROUP_BYTES,
            0,
            null,
            ParquetProperties.builder().build())) {
      file.start();
      file.end(Map.of());
      Files.copy(empty, to);
    } finally {
      Files.delete(empty);
    }
  }

  /** Closing its stream leaves the file open, since it would otherwise be gone. */
  private record ScratchFile(NamelessFile file) implements OutputFile {
    @Override
    public String location() {
      return file.path().toString();
    }

    @Override
    public InputFile toInputFile() {
      return org.apache.iceberg.Files.localInput(location());
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      return create();
    }

    @Override
    public PositionOutputStream create() {
      OutputStream bytes = new BufferedOutputStream(file.out());
      return new PositionOutputStream() {
        private long position;

        @Override
        public long getPos() {
          return position;
        }

        @Override
        public void write(int one) throws IOException {
          bytes.write(one);
          position++;
        }

        @Override
        public void write(byte[] from, int offset, int length) throws IOException {
          bytes.write(from, offset, length);
          position += length;
        }

        @Override
        public void close() throws IOException {
          bytes.flush();
        }
      };
    }
  }
}
