package dev.permacode.formats.parquet;

import static dev.permacode.formats.parquet.Tables.duck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Source;
import dev.permacode.formats.SpareCores;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.format.FileMetaData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What other programs make of an output's footer. */
class OtherReadersTest {
  private static final String PYTHON = "PERMACODE_PYTHON";
  private static final String MARK = "00000000000000aa:3:9";

  @TempDir Path folder;
  private Path in;
  private Path out;

  @BeforeEach
  void nameFiles() {
    in = folder.resolve("in.parquet");
    out = folder.resolve("out.parquet");
  }

  private static Destination marked(OutputStream stream, String mark) {
    return new Destination(stream, new SpareCores(new SystemScheduler(), 0), List.of(mark));
  }

  private void encode(String column) throws IOException {
    Input input = Tables.open(in, column);
    try (OutputStream stream = Files.newOutputStream(out)) {
      input
          .rewrite(NewColumn.CODE, Input.Layout.WHOLE_TABLE)
          .writeCodes(marked(stream, MARK), (_, section) -> input.readCodes(section));
    }
  }

  private void changeFooter(Path file, Consumer<FileMetaData> change) throws IOException {
    Footer footer = Footer.read(new Source(file));
    change.accept(footer.metadata());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(Files.readAllBytes(file), 0, (int) footer.start());
    TableWriter.writeFooter(footer.metadata(), bytes);
    Files.write(file, bytes.toByteArray());
  }

  private String sparksSchema() {
    return StoredSchemas.asMap(Footer.read(new Source(out)).metadata().key_value_metadata)
        .get(SparkSchema.KEY);
  }

  @ParameterizedTest
  @ValueSource(ints = {-14, 9})
  void aChunkIsCopiedWholeWhateverLengthTheFooterGivesIt(int error) throws Exception {
    duck(in, "COPY (SELECT 'n' || i % 7 AS name, i + 1 AS id FROM range(50) t(i)) TO $");
    List<String> names = duck(in, "SELECT name FROM $");
    changeFooter(
        in,
        footer ->
            footer.row_groups.getFirst().columns.getFirst().meta_data.total_compressed_size +=
                error);
    encode("id");
    assertThat(Tables.readValues(out, "name")).isEqualTo(names);
    assertThat(Tables.javaColumn(out, "name")).isEqualTo(names);
  }

  @Test
  void theNewColumnHasAFieldIdOnlyIfTheOthersDo() throws Exception {
    String id = "SELECT field_id FROM parquet_schema($) WHERE name = 'id_code'";
    duck(
        in,
        "COPY (SELECT {'a': 1} AS s, 1 AS id) TO $ (FIELD_IDS {s: {__duckdb_field_id: 2, a: 9}, id: 4})");
    encode("id");
    assertThat(duck(out, id)).singleElement().isNotNull();
    duck(in, "COPY (SELECT 1 AS id) TO $");
    encode("id");
    assertThat(duck(out, id)).containsOnlyNulls();
  }

  @Test
  void aFileIsGivenNoSchemaOfSparksAndAStaleOneOnlyItsNewColumn() throws Exception {
    duck(in, "COPY (SELECT TIMESTAMP '2026-01-05 07:00:00' AS time, 1 AS id) TO $");
    encode("id");
    assertThat(sparksSchema()).isNull();
    assertThat(Tables.open(out, "id").marks()).isEqualTo(Map.of("id_code", List.of(MARK)));

    String schema =
        """
        {"type":"struct","fields":[{"name":"id","type":"integer","nullable":true,"metadata":{}},
          {"name":"id_code","type":"long","nullable":true,"metadata":{%s}}]}
        """;
    Map<String, String> stale = Map.of(SparkSchema.KEY, schema.formatted(""));
    changeFooter(in, footer -> footer.setKey_value_metadata(StoredSchemas.asList(stale)));
    encode("id");
    assertThat(sparksSchema())
        .isEqualToIgnoringWhitespace(schema.formatted("\"permacode.mark\":\"" + MARK + "\""));
  }

  @Test
  void sparksMarksAreReadAndReplaced() throws Exception {
    String schema =
        """
        {"type":"struct","fields":[{"name":"a","metadata":{"permacode.mark":"new"}},
          {"name":"b","metadata":{"permacode.dictionary":"old"}}]}
        """;
    duck(in, "COPY (SELECT 1 AS a, 2 AS b) TO $");
    Map<String, String> stored = Map.of(SparkSchema.KEY, schema, "permacode.mark.gone", "x");
    changeFooter(in, footer -> footer.setKey_value_metadata(StoredSchemas.asList(stored)));
    assertThat(Tables.open(in, "a").marks())
        .isEqualTo(Map.of("a", List.of("new"), "b", List.of("old:0:" + Long.MAX_VALUE)));

    try (OutputStream stream = Files.newOutputStream(out)) {
      Formats.copyMarked(new Source(in), "b", marked(stream, MARK));
    }
    assertThat(Tables.open(out, "a").marks())
        .isEqualTo(Map.of("a", List.of("new"), "b", List.of(MARK)));
    assertThat(sparksSchema()).contains(MARK).doesNotContain("old");
    assertThat(duck(out, "SELECT a + b FROM $")).containsExactly("3");
  }

  @ParameterizedTest
  @EnabledIfEnvironmentVariable(named = PYTHON, matches = ".+")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          [0, 1] | 0 | [0, 1, '0_code']
          pd.period_range('2020', periods=2, freq='Y') | 2020 | ['2020', '2021', '2020_code']
          [['u', 'u'], ['id', 'n']] | ('u', 'id') | [('u', 'id'), ('u', 'n'), ('u', 'id_code')]
          """)
  void pandasReadsAFrameWhateverItsLabels(String labels, String column, String after)
      throws Exception {
    python("pd.DataFrame([[1, 2]], columns=%s).to_parquet('in.parquet')".formatted(labels));
    encode(column);
    assertThat(python("f = pd.read_parquet('out.parquet'); print(list(f), f.values.tolist())"))
        .isEqualTo(after + " [[1, 2, 1]]\n");
  }

  @ParameterizedTest
  @EnabledIfEnvironmentVariable(named = PYTHON, matches = ".+")
  @ValueSource(strings = {"id", "s.a", "s.t.b", "only.c"})
  void pandasKeepsItsTypesWhenAColumnIsLeftOut(String column) throws Exception {
    python(
        """
  pd.DataFrame({'id': [1], 's': [{'a': 2, 't': {'b': 3}}], 'only': [{'c': 4}],
    'at': pd.to_datetime(['2026-01-05']).tz_localize('Asia/Tokyo')}).to_parquet('in.parquet')""");
    Input input = Tables.open(in, column);
    try (OutputStream stream = Files.newOutputStream(out)) {
      input
          .rewrite(NewColumn.CODE, Input.Layout.WITHOUT_ORIGINALS)
          .writeCodes(marked(stream, MARK), (_, section) -> input.readCodes(section));
    }
    String cells =
        "print(*pd.json_normalize(pd.read_parquet('%s').to_dict('records')).iloc[0].items(), sep='\\n')";
    assertThat(python(cells.formatted(out)).lines())
        .hasSize(5)
        .containsExactlyInAnyOrderElementsOf(
            python(cells.formatted(in))
                .replace("'" + column + "'", "'" + column + "_code'")
                .lines()
                .toList());
    assertThat(Tables.javaColumn(out, column + "_code"))
        .isEqualTo(duck(in, "SELECT f." + column + " FROM $ f"));
  }

  private String python(String script) throws Exception {
    // pyarrow's threads now and then abort the interpreter while it shuts down, so it doesn't.
    String program = "import os, pandas as pd; " + script + "; os._exit(0)";
    Process process =
        new ProcessBuilder(System.getenv(PYTHON), "-Wignore", "-uc", program)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
