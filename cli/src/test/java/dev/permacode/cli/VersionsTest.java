package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Versions, load ids and pinned reads. */
final class VersionsTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  @Test
  void eachLoadIsOneVersionEvenIfItAddsNothing() throws Exception {
    assertThat(committedLoads()).isEmpty();
    JsonNode first = run("load", write("a.txt", "a\n\nb\na\n"), "--id", "one", "--json").json();
    assertThat(first.toString())
        .startsWith(
            """
            {"dictionary":"%s","load_id":"one","version":1,"rows":4,"nulls":1,"new":2,"size":2,"seconds":{"""
                .formatted(dictionary));
    assertThat(first.get("seconds").get("total").asDouble()).isPositive();
    run("load", "a.txt", "--id", "two").succeeded();
    run("load", write("empty.txt", ""), "--id", "three").succeeded();

    assertThat(
            run("versions", "--json")
                .succeeded()
                .out()
                .replaceAll(
                    ",\"kind\":\"load\",\"time\":\"[-0-9]{10}T[:0-9]{8}Z\",\"credential\":null",
                    ""))
        .isEqualToIgnoringWhitespace(
            """
            [{"version": 1, "load_id": "one", "new": 2, "size": 2, "retired": 0},
             {"version": 2, "load_id": "two", "new": 0, "size": 2, "retired": 0},
             {"version": 3, "load_id": "three", "new": 0, "size": 2, "retired": 0}]
            """);
    assertThat(run("versions").succeeded().out().lines()).hasSize(4);
    assertThat(run("versions", "--json", "--last", 2).json().findValuesAsString("load_id"))
        .containsExactly("two", "three");
    assertThat(
            run("versions", "--json", "--last", 5, "--up-to", 1)
                .json()
                .findValuesAsString("load_id"))
        .containsExactly("one");
    run("versions", "--last", -1).failed(1, "negative");
  }

  @Test
  void runningAnIdAgainGivesItsVersionAndCodes() throws Exception {
    List<String> values = users(1_000, 0, 800);
    String id = loadAndCheck(values).get("load_id").asString();
    loadAndCheck(List.of("later"));

    JsonNode again =
        run("load", write("a.txt", values), "--id", id, "--out", "out", "--json").json();
    assertThat(again.get("version").asLong()).isEqualTo(1);
    assertThat(lines("out/a.txt")).isEqualTo(model.codes(values));

    run("load", write("b.txt", "later\n"), "--id", id).failed(1, "version 1");
    run("load", "b.txt", "--id", id, "--out", "other").failed(1, "version 1");
    assertWroteNothing("other");
    cli.run("bitmap", "out", "other", "--out", "b").failed(1, "other is incomplete", "failed");
    assertThat(committedLoads()).hasSize(2);
  }

  @Test
  void aPinnedReadSeesNothingLater() throws Exception {
    loadAndCheck(List.of("a", "b"));
    loadAndCheck(List.of("c"));
    write("values.txt", "a\n\nc\n");
    write("codes.txt", "1\n\n3\n");

    run("encode", "values.txt", "--version", 1, "--out", "out")
        .failed(1, "values.txt, row 3", "version 1");
    assertWroteNothing("out");
    JsonNode lenient =
        run("encode", "values.txt", "--version", 1, "--missing", "null", "--out", "out", "--json")
            .json();
    assertThat(lines("out/values.txt")).containsExactly(model.code("a"), "", "");
    assertThat(lenient.get("missing").asLong()).isEqualTo(1);
    assertThat(run("encode", "values.txt", "--out", "-").succeeded().out())
        .isEqualTo(model.code("a") + "\n\n3\n");
    assertThat(
            run("encode", "values.txt", "--version", 0, "--missing", "null", "--out", "-")
                .succeeded()
                .out())
        .isEqualTo("\n\n\n");

    run("decode", "codes.txt", "--version", 1, "--out", "values")
        .failed(1, "Code 3, at row 3 of codes.txt");
    assertWroteNothing("values");
    assertThat(run("decode", "codes.txt", "--out", "-").succeeded().out()).endsWith("\n\nc\n");
    run("decode", write("zero.txt", "0\n"), "--out", "-").failed(1, "zero.txt");
    run("encode", "values.txt", "--version", 3, "--out", "-").failed(1, "version 3");
    assertThat(committedLoads()).hasSize(2);
  }

  @Test
  void exportWritesAVersionInTheOrderOfCodes() throws Exception {
    List<String> values = users(20_000, 0, 20_000);
    loadAndCheck(values);
    String[] expected = new String[(int) model.size() + 1];
    expected[0] = "value,code";
    values.forEach(
        value -> expected[Integer.parseInt(model.code(value))] = value + "," + model.code(value));
    loadAndCheck(List.of("later"));

    run("export", "--version", 1, "--format", "csv", "--out", "one").succeeded();
    assertThat(lines("one/part-00000.csv")).isEqualTo(List.of(expected));
    assertThat(manifestsIn("one")).hasSize(1);
    assertThat(
            run("export", "--version", 0, "--format", "csv", "--out", "-")
                .succeeded()
                .out()
                .lines())
        .containsExactly("value,code");
    assertThat(run("verify", "--version", 1, "--json").json().get("strings_checked").asLong())
        .isGreaterThanOrEqualTo(expected.length - 1);
  }

  @Test
  void aLargeExportIsCutIntoFilesWithoutAGap() throws Exception {
    List<String> values = IntStream.range(0, 500_003).mapToObj(Integer::toString).toList();
    loadAndCheck(values);
    run("export", "--format", "csv", "--out", "out").succeeded();

    List<String> rows = new ArrayList<>();
    for (String file : dataFilesIn("out")) {
      lines("out/" + file).stream().skip(1).forEach(rows::add);
    }
    assertThat(dataFilesIn("out")).hasSize(3);
    assertThat(rows).hasSameSizeAs(values);
    assertThat(IntStream.range(0, rows.size()))
        .allMatch(
            row -> {
              String[] cells = rows.get(row).split(",", -1);
              return cells[1].equals(model.code(cells[0])) && Integer.parseInt(cells[1]) == row + 1;
            });
  }

  @Test
  void aTypoDoesNotStartASecondNumbering() throws Exception {
    String typo = dictionary + "x";
    cli.run("load", typo, write("a.txt", "a\n")).failed(1, typo);
    cli.run("versions", typo).failed(1, typo);
    run("create").failed(1, dictionary);
    cli.run("create", typo, "--replicas", 5).failed(1, "replicas");
  }
}
