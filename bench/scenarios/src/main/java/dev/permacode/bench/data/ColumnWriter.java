package dev.permacode.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Writes a file of one column, and flushes it so that no later timing pays for that. */
public record ColumnWriter(Path file, Format format, String column, long rows) {
  /** Arrow's default. The other settings are the defaults of parquet-java, which Spark uses. */
  private static final int ROW_GROUP_ROWS = 1 << 20;

  private static final int OTHER_COLUMNS = 10;

  /** The generator's strings need no quoting or escaping in any format. */
  public void strings(LongFunction<byte[]> valueOfRow) throws IOException {
    strings(Table.IDS_ALONE, 0, valueOfRow);
  }

  void strings(Table table, long firstPlace, LongFunction<byte[]> valueOfRow) throws IOException {
    if (format != Format.PARQUET) {
      text("\"", valueOfRow, table == Table.WITH_PLACES, firstPlace);
      return;
    }
    List<Type> columns = new ArrayList<>(List.of(stringColumn(column)));
    while (table != Table.IDS_ALONE && columns.size() <= OTHER_COLUMNS) {
      columns.add(Types.optional(PrimitiveTypeName.INT32).named("other_" + columns.size()));
    }
    parquet(
        table,
        columns,
        (group, row) -> {
          group.add(0, Binary.fromConstantByteArray(valueOfRow.apply(row)));
          for (int other = 1; other < columns.size(); other++) {
            group.add(other, (int) (Permutation.random(other, row) >>> (Long.SIZE - other)));
          }
        });
  }

  /** A Parquet file that has another column too. */
  public void stringsBeside(
      String other, LongFunction<String> otherOfRow, LongFunction<byte[]> valueOfRow)
      throws IOException {
    parquet(
        Table.IDS_ALONE,
        List.of(stringColumn(column), stringColumn(other)),
        (group, row) -> {
          group.add(0, Binary.fromConstantByteArray(valueOfRow.apply(row)));
          group.add(1, otherOfRow.apply(row));
        });
  }

  private static Type stringColumn(String name) {
    return Types.optional(PrimitiveTypeName.BINARY)
        .as(LogicalTypeAnnotation.stringType())
        .named(name);
  }

  public void codes(LongUnaryOperator codeOfRow) throws IOException {
    if (format == Format.PARQUET) {
      parquet(
          Table.IDS_ALONE,
          List.of(Types.optional(PrimitiveTypeName.INT64).named(column)),
          (group, row) -> group.add(0, codeOfRow.applyAsLong(row)));
    } else {
      text("", row -> Long.toString(codeOfRow.applyAsLong(row)).getBytes(UTF_8), false, 0);
    }
  }

  private void parquet(Table table, List<Type> columns, BiConsumer<Group, Long> fill)
      throws IOException {
    MessageType schema = new MessageType("events", columns);
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
            .withCompressionCodec(
                table == Table.WIDE_ZSTD ? CompressionCodecName.ZSTD : CompressionCodecName.SNAPPY)
            .withDictionaryPageSize(
                table == Table.WIDE_DICTIONARY
                    ? Integer.MAX_VALUE
                    : ParquetWriter.DEFAULT_PAGE_SIZE)
            .withRowGroupRowCountLimit(ROW_GROUP_ROWS)
            .build()) {
      for (long row = 0; row < rows; row++) {
        Group group = new SimpleGroup(schema);
        fill.accept(group, row);
        writer.write(group);
      }
    }
    flush();
  }

  private void text(
      String jsonQuote, LongFunction<byte[]> valueOfRow, boolean withPlaces, long firstPlace)
      throws IOException {
    byte[] before = (format.isJson() ? "{\"" + column + "\":" + jsonQuote : "").getBytes(UTF_8);
    byte[] after = (format.isJson() ? jsonQuote : "").getBytes(UTF_8);
    byte[] end = (format.isJson() ? "}\n" : "\n").getBytes(UTF_8);
    try (OutputStream out = format.createText(file)) {
      if (format.hasHeader()) {
        out.write((column + (withPlaces ? ",place\n" : "\n")).getBytes(UTF_8));
      }
      for (long row = 0; row < rows; row++) {
        out.write(before);
        out.write(valueOfRow.apply(row));
        out.write(after);
        if (withPlaces) {
          out.write(((format.isJson() ? ",\"place\":" : ",") + (firstPlace + row)).getBytes(UTF_8));
        }
        out.write(end);
      }
    }
    flush();
  }

  private void flush() throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
  }
}
