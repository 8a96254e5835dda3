package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A dictionary's rule for values, as the command applies it. */
final class ValuesTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  private static List<String> uuids(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(n -> UUID.nameUUIDFromBytes(new byte[] {(byte) n, (byte) (n >> 8)}).toString())
        .toList();
  }

  private static List<String> upper(List<String> ids) {
    return ids.stream().map(id -> id.toUpperCase(Locale.ROOT)).toList();
  }

  private List<Long> counts(JsonNode result, String... names) {
    return Stream.of(names).map(name -> result.required(name).asLong()).toList();
  }

  private List<String> invalidListIn(String out) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String file : filesIn(out)) {
      if (file.startsWith("_permacode_invalid")) {
        lines.addAll(lines(out + "/" + file));
      }
    }
    return lines;
  }

  /** Runs the first command that the refusal advises. */
  private void follow(Result refusal) throws Exception {
    String advice = refusal.err().split("`", -1)[1];
    assertThat(advice).startsWith("permacode alter " + dictionary);
    new Page("```sh\n" + advice + "\n```\n").runShell(cli);
  }

  @Test
  void aNullMarkerIsRefusedUntilTheRunOrTheRuleSaysWhatItIs() throws Exception {
    write("a.csv", "id\nann\n\"\"\nNULL\n");
    Result refusal = run("load", "a.csv").failed(1, "a.csv, row 2", "--null '' --null 'NULL'");
    run("load", "a.csv", "--null", "").failed(1, "a.csv, row 3", "--null 'NULL'");
    assertThat(committedLoads()).isEmpty();

    List<String> nulls = List.of("--null", "", "--null", "NULL");
    assertThat(run("load", "a.csv", nulls, "--json").json().get("nulls").asInt()).isEqualTo(2);
    run("encode", "a.csv", "--out", "-").failed(1, "a.csv, row 2");
    follow(refusal);
    assertThat(run("encode", "a.csv", "--out", "-").succeeded().out().lines())
        .containsExactly("id,id_code", "ann,1", "\"\",", "NULL,");
    assertThat(counts(run("load", "a.csv", "--exact", "--json").json(), "nulls", "size"))
        .containsExactly(2L, 1L);
  }

  @Test
  void aDigestThatLooksLikeTextIsInvalidUntilTheRuleExpectsDigests() throws Exception {
    run("alter", "--as", "uuid").succeeded();
    write("a.txt", "k]7~Q{x!0aZ@p#R;\n");
    run("load", "a.txt").failed(1, "permacode alter " + dictionary + " --raw-digests`");
    assertThat(run("alter", "--raw-digests").succeeded().out()).contains("may be digests");
    assertThat(run("load", "a.txt", "--json").json().get("size").asInt()).isOne();

    assertThat(run("alter", "--no-raw-digests").succeeded().out()).doesNotContain("digests");
    run("encode", "a.txt", "--out", "-").succeeded();
    run("load", write("b.txt", "NotAvailable(12)\n")).failed(1, "Invalid values");
  }

  @Test
  void aMarkerThatWasLetInStopsNoLaterLoad() throws Exception {
    write("a.txt", "shoes\nnull\n");
    run("load", "a.txt", "--exact").succeeded();
    assertThat(run("load", "a.txt", "--json").json().get("size").asInt()).isEqualTo(2);
  }

  @Test
  void oneRowInAnotherSpellingIsRefusedUntilTheDictionaryHasAKind() throws Exception {
    loadAndCheck(uuids(0, 4_000));
    for (int file = 0; file < 32; file++) {
      List<String> ids = new ArrayList<>(uuids(100 * file, 100 * file + 1_500));
      if (file == 30) {
        ids.set(776, ids.get(776).toUpperCase(Locale.ROOT));
      }
      write("in/" + file + ".txt", ids);
    }
    Result refusal = run("load", "in").failed(1, "30.txt, row 777", "upper case", "--as uuid");
    run("encode", "in", "--missing", "null", "--out", "x").failed(1, "30.txt, row 777");
    assertThat(committedLoads()).hasSize(1);

    follow(refusal);
    run("load", "in", "--out", "out").succeeded();
    model.load(uuids(0, 4_600));
    assertThat(lines("out/30.txt")).isEqualTo(model.codes(uuids(3_000, 4_500)));
  }

  @Test
  void aRunsOwnKindGivesNoHeldIdASecondCodeAndTheDictionarysKeepsItsSpelling() throws Exception {
    List<String> held = upper(uuids(0, 5));
    loadAndCheck(held);
    write("lower.txt", uuids(0, 6));
    follow(run("load", "lower.txt", "--as", "uuid", "--exact").failed(1, "second code"));

    run("load", "lower.txt", "--out", "out").succeeded();
    assertThat(lines("out/lower.txt")).startsWith(model.codes(held).toArray(String[]::new));
    assertThat(run("decode", "out", "--out", "-").succeeded().out().lines())
        .isEqualTo(upper(uuids(0, 6)));
  }

  @Test
  void invalidValuesWithinTheShareKeepTheirRowsAndAreListed() throws Exception {
    run("alter", "--as", "integer", "--null", "0").succeeded();
    write("in/a.csv", "n,id\n1,7\n2,{IFA}\n3,007\n4,0.0\n5,\"say \"\"é\"\"\"\n");
    write("in/b/c.jsonl", "{\"id\":\"{IFA}\"}\n");
    List<String> in = List.of("in", "--column", "id");
    Result refusal = run("load", in, "--out", "out").failed(1, "3 of 6 rows", "\"{IFA}\" (2)");
    assertThat(committedLoads()).isEmpty();

    follow(refusal);
    JsonNode load = run("load", in, "--out", "out", "--json").json();
    assertThat(counts(load, "rows", "nulls", "invalid", "size")).containsExactly(6L, 1L, 3L, 1L);
    assertThat(lines("out/a.csv")).contains("1,7,1", "2,{IFA},", "3,007,1", "4,0.0,");
    assertThat(invalidListIn("out"))
        .containsExactlyInAnyOrder(
            "{\"file\":\"a.csv\",\"row\":2,\"value\":\"{IFA}\"}",
            "{\"file\":\"a.csv\",\"row\":5,\"value\":\"say \\\"é\\\"\"}",
            "{\"file\":\"b/c.jsonl\",\"row\":1,\"value\":\"{IFA}\"}");
    run("mark", "out", "--column", "id", "--out", "marked").succeeded();

    run("encode", in, "--out", "x").failed(1, "\"{IFA}\"", "a.csv, row 2", "--missing null");
    JsonNode encode =
        run("encode", in, "--missing", "null", "--codes-only", "--out", "codes", "--json").json();
    assertThat(counts(encode, "nulls", "invalid", "missing")).containsExactly(1L, 3L, 0L);
    assertThat(invalidListIn("codes")).hasSize(3).contains("{\"file\":\"a.csv\",\"row\":5}");
  }

  @Test
  void moreInvalidRowsThanMemoryHoldsAreListedWithTheirRowsInTheWholeFile() throws Exception {
    run("alter", "--as", "integer", "--max-invalid", "50%").succeeded();
    IntFunction<String> junk = row -> "x".repeat(2_000) + row;
    int rows = 60_000;
    Stream<String> cells =
        IntStream.rangeClosed(1, rows).mapToObj(row -> row % 2 == 0 ? junk.apply(row) : "7");
    write("a.csv", Stream.concat(Stream.of("id"), cells).toList());

    assertThat(run("load", "a.csv", "--out", "out", "--memory", "96m").succeeded().out())
        .contains("30,000 invalid rows got a null code: see out/_permacode_invalid");
    List<String> listed = invalidListIn("out");
    assertThat(listed).hasSize(rows / 2);
    for (int row = 2; row <= rows; row += 2) {
      assertThat(listed.get(row / 2 - 1)).endsWith(row + ",\"value\":\"" + junk.apply(row) + "\"}");
    }
  }

  @Test
  void aDictionarysKindHoldsForEveryCallerFromThenOn(TestCluster cluster) throws Exception {
    List<String> ids = uuids(0, 3);
    loadAndCheck(List.of(ids.get(0), "ann"));
    try (Permacode client = Permacode.connect(cluster.address())) {
      Dictionary reader = client.dictionary(dictionary);
      Dictionary writer = client.dictionary(dictionary);
      try (Load open = client.dictionary(dictionary).begin(LoadOptions.defaults())) {
        RowStream stream = open.newStream();
        stream.add(Strings.of(upper(ids)));
        stream.end();
        run("alter", "--as", "uuid").failed(1, "\"ann\" (code", "--null");
        run("alter", "--as", "uuid", "--null", "ann").succeeded();
        assertThatThrownBy(open::commit).hasMessageContaining("altered");
      }
      assertThat(writer.load(Strings.of(upper(ids))).result().added()).isEqualTo(2);
      model.load(ids);
      assertThat(reader.latest().encode(Strings.of(upper(ids))).array())
          .isEqualTo(model.codes(ids).stream().mapToLong(Long::parseLong).toArray());
      assertThatThrownBy(() -> writer.load(Strings.of(List.of("bob"))))
          .hasMessageContaining("not a UUID");
    }
    write("upper.txt", upper(ids));
    assertThat(run("load", "upper.txt", "--exact", "--out", "-").succeeded().out().lines())
        .isEqualTo(model.codes(ids));
    run("load", "upper.txt", "--as", "integer").failed(1, "holds its values as uuid");
    run("alter", "--as", "bytes").failed(1, "second code", "--exact");
    run("alter", "--as", "bytes", "--exact").succeeded();
  }

  @Test
  void noKindIsSetThatWouldGiveAKnownIdASecondCode() throws Exception {
    run("alter", "--as", "bytes").succeeded();
    loadAndCheck(List.of("8", "7", "007"));
    run("alter", "--as", "integer").failed(1, "\"007\"", "unchanged");
    loadAndCheck(List.of("ann"));
  }

  @Test
  void theExampleRuns() throws Exception {
    Page.read("docs/values.md").section("The rule").runShell(cli);
  }

  private Running part(int part, String file, Object... options) throws Exception {
    return start(
        "load", file, "--id", "h", "--part", part + "/3", "--timeout", 600, List.of(options));
  }

  @Test
  void theShareIsOfAllPartsRowsTogether() throws Exception {
    run("alter", "--as", "integer", "--max-invalid", "20%").succeeded();
    write("good.txt", "1\n2\n");
    write("junk.txt", "ann\n");
    try (Running first = part(0, "good.txt");
        Running second = part(1, "junk.txt")) {
      part(2, "junk.txt").await().failed(1, "2 of 4 rows");
      first.await().failed(1, "junk.txt, row 1", "--max-invalid 50%");
      second.await().failed(1, "2 of 4 rows");
    }
    try (Running first = part(0, "good.txt");
        Running second = part(1, "good.txt")) {
      assertThat(part(2, "junk.txt", "--json").await().json().get("invalid").asInt()).isOne();
      first.await().succeeded();
      second.await().succeeded();
    }
  }

  @Test
  void aPartThatRefusesEndsTheLoadForEarlyAndLatePartsButNotItsRerun() throws Exception {
    write("good.txt", "ann\n");
    write("bad.csv", "id\nbob,eve\n");
    try (Running early = part(0, "good.txt")) {
      awaitBegun("h");
      part(1, "bad.csv").await().failed(1, "bad.csv, line 2");
      early.await().failed(1, "Part 1 refused", "bad.csv, line 2");
    }
    part(2, "good.txt").await().failed(1, "Part 1 refused");
    assertThat(committedLoads()).isEmpty();

    try (Running first = part(0, "good.txt");
        Running last = part(2, "good.txt")) {
      part(1, "good.txt").await().succeeded();
      first.await().succeeded();
      last.await().succeeded();
    }
    assertThat(committedLoads()).containsExactly("h");
  }
}
