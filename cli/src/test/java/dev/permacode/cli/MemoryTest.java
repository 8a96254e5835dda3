package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input of any shape goes through little memory. */
final class MemoryTest extends Workbench {
  private static final List<String> LEAST = List.of("--memory", "64m");

  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  private static String longest(int number) {
    return "u%04d".formatted(number) + "x".repeat(65_530);
  }

  /** With 256m a wave is large enough that a copy of it does not fit. */
  @ParameterizedTest
  @ValueSource(strings = {"64m", "256m"})
  void aLongValueOnMostRows(String memory) throws Exception {
    List<String> some = new ArrayList<>(Collections.nCopies(10, longest(1)));
    some.addAll(List.of("ann", longest(2), "bob"));
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    try (OutputStream zip = new GZIPOutputStream(member)) {
      zip.write((String.join("\n", some) + "\n").getBytes(UTF_8));
    }
    List<String> rows = new ArrayList<>();
    try (OutputStream file = Files.newOutputStream(folder.resolve("a.txt.gz"))) {
      for (int i = 0; i < 1_500; i++) {
        member.writeTo(file);
        rows.addAll(some);
      }
    }

    run("load", "a.txt.gz", "--out", "out", "--memory", memory).succeeded();
    model.load(some);
    assertThat(cli.launchedBy("zcat").run("out/a.txt.gz").succeeded().out().lines())
        .isEqualTo(model.codes(rows));
  }

  @Test
  void anExportKeepsToItsBudget() throws Exception {
    List<String> values = IntStream.range(0, 2_000).mapToObj(MemoryTest::longest).toList();
    run("load", write("a.txt", values)).succeeded();
    assertThat(
            run("export", "--out", "out", "--memory", "128m", "--json").json().get("rows").asInt())
        .isEqualTo(values.size());
  }

  /** DuckDB makes one page of a row group. */
  private void writeParquet(int files, int rowsEach) throws Exception {
    Path first = Files.createDirectory(folder.resolve("in")).resolve("0.parquet");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (SELECT md5(i::TEXT) AS id FROM range(%d) AS t(i)) TO '%s' (ROW_GROUP_SIZE 1000000)"
              .formatted(rowsEach, first));
    }
    for (int file = 1; file < files; file++) {
      Files.copy(first, first.resolveSibling(file + ".parquet"));
    }
  }

  @Test
  void largeParquetPages() throws Exception {
    writeParquet(4, 200_000);
    assertThat(run("load", "in", LEAST).succeeded().out()).contains("800,000 rows", "200,000 new");
  }

  @Test
  void manyFiles() throws Exception {
    writeParquet(200, 10);
    assertThat(run("load", "in", LEAST).succeeded().out()).contains("2,000 rows", "10 new");
  }

  @Test
  void moreLongValuesThanFitAreDecodedAndExported() throws Exception {
    List<String> values = IntStream.range(0, 800).mapToObj(MemoryTest::longest).toList();
    run("load", write("a.txt", values), "--out", "codes").succeeded();

    run("decode", "codes", "--out", "back", LEAST).succeeded();
    assertThat(folder.resolve("back/a.txt")).hasSameBinaryContentAs(folder.resolve("a.txt"));
    cli.run("bitmap", "codes", "--out", "set").succeeded();
    run("decode", "set", "--out", "members", LEAST).succeeded();
    List<String> members = lines("members/" + dataFilesIn("members").getFirst());
    assertThat(members.stream().sorted().toList().equals(values)).isTrue();
  }

  /** With no room for the waves, it goes batch by batch. */
  @Test
  void valuesOfSeveralWavesAreDecodedInRowOrder() throws Exception {
    List<String> rows =
        new Random(1)
            .ints(700_000, 0, 600_000)
            .mapToObj(id -> id % 50 == 0 ? "" : "visitor/".repeat(7 + id % 2) + id)
            .toList();
    run(
            "load",
            write("a.txt", rows),
            write("b.txt", rows.subList(1, 900)),
            "--out",
            "codes",
            "--exact")
        .succeeded();
    Path noFolder = Files.createFile(folder.resolve("no-folder"));

    run("decode", "codes", "--out", "in-waves", LEAST).succeeded();
    cli = cli.with("TMPDIR", noFolder);
    run("decode", "codes", "--out", "in-batches", LEAST).succeeded();

    for (String file : List.of("a.txt", "b.txt")) {
      assertThat(folder.resolve("in-waves/" + file)).hasSameBinaryContentAs(folder.resolve(file));
      assertThat(folder.resolve("in-batches/" + file)).hasSameBinaryContentAs(folder.resolve(file));
    }
  }

  /** Shuffled codes, mostly imported, whose values take several waves in the least memory. */
  @Test
  void importedValuesAreDecodedInRowOrder() throws Exception {
    int imported = 200_000;
    List<String> values =
        IntStream.range(0, imported + 30_000)
            .mapToObj(id -> "visitor/".repeat(7) + (100_000 + id))
            .toList();
    Stream<String> pairs =
        IntStream.range(0, imported).mapToObj(id -> values.get(id) + "," + (id + 1));
    run("import", write("old.csv", Stream.concat(Stream.of("value,code"), pairs).toList()))
        .succeeded();
    run("resume").succeeded();
    List<String> rows =
        new Random(1)
            .ints(500_000, 0, values.size())
            .mapToObj(id -> id % 50 == 0 ? "" : values.get(id))
            .toList();
    run("load", write("a.txt", rows), "--out", "codes").succeeded();

    run("decode", "codes", "--out", "at-once").succeeded();
    run("decode", "codes", "--out", "in-waves", LEAST).succeeded();

    for (String back : List.of("at-once/a.txt", "in-waves/a.txt")) {
      assertThat(folder.resolve(back)).hasSameBinaryContentAs(folder.resolve("a.txt"));
    }
  }

  @Test
  void whatDoesNotFitGoesWhereTmpdirSays() throws Exception {
    write("a.txt", "a\n".repeat(3_000_000));
    Path noFolder = Files.createFile(folder.resolve("no-folder"));
    cli = cli.with("TMPDIR", noFolder);
    assertThat(run("load", "a.txt", "--out", "out", LEAST).err()).contains("Can't use " + noFolder);
  }
}
