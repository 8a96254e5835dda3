package dev.permacode.formats.parquet;

import static dev.permacode.formats.parquet.Tables.duck;
import static dev.permacode.formats.parquet.Tables.readValues;
import static dev.permacode.formats.parquet.Tables.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.Bytes;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Partition;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column reads as its format's own readers read it, or is refused. */
final class OwnReadersTest {
  @TempDir Path folder;
  private Path file;

  @BeforeEach
  void name() {
    file = folder.resolve("in.parquet");
  }

  @ParameterizedTest
  @CsvSource({
    "'INTEGER(16,false)', -25536, 40000, 65536",
    "'INTEGER(8,false)', -1, 255, -129",
    "'INTEGER(16,true)', 40000, -25536, -32769",
    "'INTEGER(8,true)', 200, -56, 256"
  })
  void aSmallIntegerHasItsTypesWidth(String type, int stored, int meant, int tooWide)
      throws IOException {
    String field = "required int32 id (" + type + ")";
    write(file, field, List.of(7, stored, meant), options -> options);
    assertThat(readValues(file, "id")).containsExactly("7", "" + meant, "" + meant);
    write(file, field, List.of(7, tooWide), options -> options);
    assertThatThrownBy(() -> readValues(file, "id")).hasMessageContaining("doesn't fit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "(VARIANT(1))"})
  void noFieldOfAVariantIsRead(String logicalType) throws IOException {
    String schema =
        """
        optional group event {
          optional group payload %s {
            required binary metadata; optional binary value;
            optional group typed_value {
              required group id { optional binary value; optional int64 typed_value; }
            }
          }
          optional group tag { required binary metadata (STRING); optional binary value; }
        } optional int64 n"""
            .formatted(logicalType);
    write(file, schema, List.of(), options -> options);
    for (String field : List.of("", ".id", ".value", ".typed_value.id.typed_value")) {
      assertThatThrownBy(() -> readValues(file, "event.Payload" + field))
          .hasMessageContaining("\"event.payload\" is a VARIANT");
    }
    assertThat(readValues(file, "event.tag.value")).isEmpty();
    assertThat(readValues(file, "n")).isEmpty();
  }

  private Partition partition(String name, String column) throws IOException {
    Path csv = Files.createDirectories(folder.resolve(name)).resolve("a.csv");
    Source source = new Source(Files.writeString(csv, "a,b\nx,1\n"));
    return (Partition) Formats.openOrPartition(source, column, ReadOptions.DEFAULT);
  }

  @Test
  void aPartitionsNameIsUnescaped() throws IOException {
    Partition partition = partition("ad%20gr%C3%BCp%3D=x%3Dy", "AD GRÜP=");
    assertThat(partition.columnName()).isEqualTo("ad grüp=");
    assertThat(partition.value()).asString().isEqualTo("x=y");
  }

  @ParameterizedTest
  @ValueSource(strings = {"__HIVE_DEFAULT_PARTITION__", "__DEFAULT_PARTITION__"})
  void aPartitionOfNullsHasNoValue(String name) throws IOException {
    assertThat(partition("campaign=" + name, "campaign").value()).isNull();
  }

  private Path withCodes(Path in, String... names) throws IOException {
    return withCodes(in, Input.Layout.WHOLE_TABLE, names);
  }

  private Path withCodes(Path in, Input.Layout layout, String... names) throws IOException {
    Path out = Files.createTempFile(folder, "out", ".parquet");
    Source source = new Source(in);
    List<Input> columns = Stream.of(names).map(name -> Formats.open(source, name)).toList();
    try (OutputStream stream = Files.newOutputStream(out)) {
      columns
          .getFirst()
          .rewrite(columns, NewColumn.CODE, layout)
          .writeCodes(
              new Destination(stream), (column, section) -> columns.get(column).readCodes(section));
    }
    return out;
  }

  private static List<String> codesIds(Path out) throws Exception {
    return duck(
        out, "SELECT field_id FROM parquet_schema($) WHERE name LIKE '%code' ORDER BY lower(name)");
  }

  @Test
  void aColumnOfCodesHasOneFieldIdInEveryFileOfEveryRun() throws Exception {
    duck(file, "COPY (SELECT 1 AS a, 2 AS b) TO $ (FIELD_IDS 'auto')");
    List<String> ids = codesIds(withCodes(file, "a", "b"));
    assertThat(ids)
        .hasSize(2)
        .doesNotHaveDuplicates()
        .allMatch(id -> Long.parseLong(id) >= 1 << 30);

    duck(file, "COPY (SELECT 1 AS A, 2 AS b, 3 AS added) TO $ (FIELD_IDS 'auto')");
    assertThat(codesIds(withCodes(file, "b", "a"))).isEqualTo(ids);
    assertThat(codesIds(withCodes(withCodes(file, "b"), "a"))).isEqualTo(ids);
    assertThat(codesIds(withCodes(file, Input.Layout.NEW_COLUMN_ONLY, "a", "b"))).isEqualTo(ids);

    duck(
        file,
        "COPY (SELECT 1 AS a, 2 AS b) TO $ (FIELD_IDS {a: 1, b: %s})".formatted(ids.getFirst()));
    assertThatThrownBy(() -> withCodes(file, "a")).hasMessageContaining("field id");
    assertThat(codesIds(withCodes(file, Input.Layout.NEW_COLUMN_ONLY, "a", "b"))).isEqualTo(ids);
  }

  @Test
  void sparksIntervalsAreNotReadAsTheirStoredNumbers() throws Exception {
    String schema =
        """
        {"type":"struct","fields":[{"name":"n","type":"long","metadata":{}},
         {"name":"wait","type":"interval day to second","metadata":{}},
         {"name":"plan","metadata":{},"type":{"type":"struct","fields":[
          {"name":"term","type":"interval year to month","metadata":{}}]}}]}""";
    duck(
        file,
        "COPY (SELECT 1::BIGINT AS n, 2::BIGINT AS wait, {'term': 3} AS plan) TO $ (KV_METADATA {'%s': '%s'})"
            .formatted(SparkSchema.KEY, schema));
    for (String name : List.of("wait", "plan.term")) {
      assertThatThrownBy(() -> readValues(file, name), name).hasMessageContaining("\"interval ");
    }
    assertThat(readValues(file, "n")).containsExactly("1");
  }

  private static String hexOf(Path path) throws IOException {
    return HexFormat.of().formatHex(Files.readAllBytes(path));
  }

  /** Puts other bytes in the footer, and mends its length. */
  private void changeFooter(String hex, String other) throws IOException {
    String before = hexOf(file);
    assertThat(before).containsOnlyOnce(hex);
    byte[] bytes = HexFormat.of().parseHex(before.replace(hex, other));
    int at = bytes.length - 2 * Integer.BYTES;
    Bytes.setInt(bytes, at, Bytes.getInt(bytes, at) + (other.length() - hex.length()) / 2);
    Files.write(file, bytes);
  }

  /** A chunk of doubles, its list of encodings with PLAIN alone, the path "p" and no codec. */
  private static final String PLAIN_PRICES = "150a" + "191500" + "19180170" + "1500";

  private void writePrices() throws Exception {
    duck(file, "COPY (SELECT 5 AS id, 1.25::DOUBLE AS p) TO $ (COMPRESSION uncompressed)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // The encodings RLE, 10, BIT_PACKED and 11, and the codec 20.
        "150a" + "194506140816" + "19180170" + "1500",
        "150a" + "191500" + "19180170" + "1528"
      })
  void aColumnInANewerEncodingIsCopiedButNotRead(String newer) throws Exception {
    writePrices();
    changeFooter(PLAIN_PRICES, newer);

    Path out = withCodes(file, "id");

    assertThat(readValues(out, "id_code")).containsExactly("5");
    assertThat(hexOf(out)).contains(newer);
    assertThatThrownBy(() -> readValues(out, "p"))
        .hasMessageContaining("this release doesn't know")
        .hasMessageNotContaining("damaged");
  }

  @Test
  void aFooterWithNoPathsIsNotCalledDamaged() throws Exception {
    writePrices();
    changeFooter(PLAIN_PRICES, "150a" + "191500" + "2500");
    assertThatThrownBy(() -> readValues(file, "id"))
        .hasMessageContaining("path_in_schema")
        .hasMessageNotContaining("damaged");
  }
}
