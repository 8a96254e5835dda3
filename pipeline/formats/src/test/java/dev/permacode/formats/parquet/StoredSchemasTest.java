package dev.permacode.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Source;
import dev.permacode.formats.SpareCores;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredSchemasTest {
  private static final String ARROW = "ARROW:schema";
  private static final String SPARK = "org.apache.spark.sql.parquet.row.metadata";

  @TempDir Path folder;

  private Map<String, String> afterAdding(boolean codes, Map<String, String> metadata)
      throws IOException {
    Path in = folder.resolve("in.parquet");
    Path out = folder.resolve("out.parquet");
    Tables.write(in, "required int64 i\"d", List.of(1L), b -> b.withExtraMetaData(metadata));
    Input input = Tables.open(in, null);
    try (OutputStream stream = Files.newOutputStream(out)) {
      if (codes) {
        input
            .rewrite(NewColumn.CODE, Input.Layout.WHOLE_TABLE)
            .writeCodes(new Destination(stream), (_, section) -> input.readCodes(section));
      } else {
        input
            .rewrite(NewColumn.VALUE, Input.Layout.WHOLE_TABLE)
            .writeValues(new Destination(stream), (_, section) -> input.readValues(section));
      }
    }
    try (ParquetFileReader reader = Tables.javaReader(out)) {
      return reader.getFileMetaData().getKeyValueMetaData();
    }
  }

  @Test
  void arrowsSchemaGainsTheColumnAndLosesNothing() throws IOException {
    Field time = Field.nullable("i\"d", new ArrowType.Timestamp(TimeUnit.SECOND, "Asia/Tokyo"));
    Map<String, String> notes = Map.of("owner", "ads");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    MessageSerializer.serialize(
        new WriteChannel(Channels.newChannel(bytes)), new Schema(List.of(time), notes));
    Map<String, String> before =
        Map.of(ARROW, Base64.getEncoder().encodeToString(bytes.toByteArray()));
    assertThat(arrowSchema(afterAdding(true, before)))
        .isEqualTo(
            new Schema(
                List.of(time, Field.nullable("i\"d_code", new ArrowType.Int(64, true))), notes));
    assertThat(arrowSchema(afterAdding(false, before)))
        .isEqualTo(
            new Schema(List.of(time, Field.nullable("i\"d_value", new ArrowType.Utf8())), notes));
  }

  @Test
  void numbersThatArrowReadsAsSomethingElseAreRefused() throws IOException {
    Map<String, String> period = Map.of("ARROW:extension:name", "pandas.period");
    Map<String, FieldType> types =
        Map.of(
            "pandas.period",
            new FieldType(true, new ArrowType.Int(64, true), null, period),
            "duration",
            FieldType.nullable(new ArrowType.Duration(TimeUnit.SECOND)));
    for (var type : types.entrySet()) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      MessageSerializer.serialize(
          new WriteChannel(Channels.newChannel(bytes)),
          new Schema(List.of(new Field("i\"d", type.getValue(), null))));
      Map<String, String> stored =
          Map.of(ARROW, Base64.getEncoder().encodeToString(bytes.toByteArray()));
      assertThatThrownBy(() -> afterAdding(false, stored)).hasMessageContaining(type.getKey());
    }
  }

  @Test
  void markingAfreshReplacesTheMarkOnArrowsFieldAndKeepsTheRest() throws IOException {
    Function<String, Field> marked =
        mark ->
            new Field(
                "code",
                new FieldType(
                    false,
                    new ArrowType.Int(64, false),
                    null,
                    Map.of("permacode.mark", mark, "owner", "ads")),
                null);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    MessageSerializer.serialize(
        new WriteChannel(Channels.newChannel(bytes)), new Schema(List.of(marked.apply("own"))));
    Map<String, String> before =
        Map.of(
            ARROW,
            Base64.getEncoder().encodeToString(bytes.toByteArray()),
            "permacode.mark.code",
            "table's");
    Path in = folder.resolve("in.parquet");
    Path out = folder.resolve("out.parquet");
    Tables.write(in, "required int64 code", List.of(1L), b -> b.withExtraMetaData(before));
    assertThat(Tables.open(in, null).marks()).containsEntry("code", List.of("table's", "own"));

    copyMarked(in, "code", out);

    assertThat(Tables.open(out, null).marks()).containsEntry("code", List.of("new"));
    try (ParquetFileReader reader = Tables.javaReader(out)) {
      assertThat(arrowSchema(reader.getFileMetaData().getKeyValueMetaData()).getFields())
          .containsExactly(marked.apply("new"));
    }
  }

  @ParameterizedTest
  @CsvSource({"iceberg.schema, Iceberg", "hoodie_min_record_key, Hudi"})
  void aTablesFileIsKnownByItsFooter(String key, String table) throws IOException {
    Path in = folder.resolve("in.parquet");
    Tables.write(in, "required int64 id", List.of(1L), b -> b.withExtraMetaData(Map.of(key, "{}")));
    assertThatThrownBy(() -> Tables.open(in, null)).hasMessageContainingAll(table, key, "Spark");

    Map<String, String> earlierOutput = Map.of(key, "{}", "permacode.mark.id", "00ab:7:9");
    Tables.write(in, "required int64 id", List.of(1L), b -> b.withExtraMetaData(earlierOutput));
    assertThat(Tables.readValues(in, null)).containsExactly("1");
  }

  private static void copyMarked(Path in, String column, Path out) throws IOException {
    try (OutputStream stream = Files.newOutputStream(out)) {
      SpareCores cores = new SpareCores(new SystemScheduler(), 0);
      Formats.copyMarked(new Source(in), column, new Destination(stream, cores, List.of("new")));
    }
  }

  private static Schema arrowSchema(Map<String, String> metadata) throws IOException {
    byte[] bytes = Base64.getDecoder().decode(metadata.get(ARROW));
    return MessageSerializer.deserializeSchema(
        new ReadChannel(Channels.newChannel(new ByteArrayInputStream(bytes))));
  }

  @Test
  void sparksSchemaGainsTheColumn() throws IOException {
    String start = "{\"type\":\"struct\",\"fields\":[";
    String field = "{\"name\":\"i\\\"d%s\",\"type\":\"%s\",\"nullable\":true,\"metadata\":{}}";
    String old = start + field.formatted("", "long");
    assertThat(afterAdding(true, Map.of(SPARK, old + "]}")))
        .containsEntry(SPARK, old + "," + field.formatted("_code", "long") + "]}");
    assertThat(afterAdding(false, Map.of(SPARK, old + "]}")))
        .containsEntry(SPARK, old + "," + field.formatted("_value", "string") + "]}");
  }

  @Test
  void schemasThatCannotBeExtendedAreDroppedAndOtherNotesKept() throws IOException {
    assertThat(
            afterAdding(
                true,
                Map.of(ARROW, "/////w==", SPARK, "?", "parquet.avro.schema", "{}", "owner", "ads")))
        .containsEntry("owner", "ads")
        .doesNotContainKeys(ARROW, SPARK, "parquet.avro.schema");
  }
}
