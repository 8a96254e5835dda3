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
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Doubts about values, and the options that settle them. */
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

  @Test
  void aNullMarkerIsRefusedUntilAnOptionSaysWhatItIs() throws Exception {
    write("a.csv", "id\nann\n\"\"\n\\N\n");
    run("load", "a.csv").failed(1, "a.csv, row 2", "--null ''", "--exact");
    run("load", "a.csv", "--null", "").failed(1, "a.csv, row 3", "--null '\\N'");
    assertThat(committedLoads()).isEmpty();

    List<String> nulls = List.of("--null", "", "--null", "\\N");
    assertThat(run("load", "a.csv", nulls, "--json").json().get("nulls").asInt()).isEqualTo(2);
    run("encode", "a.csv", "--out", "-").failed(1, "--null ''");
    assertThat(run("encode", "a.csv", nulls, "--out", "-").succeeded().out().lines())
        .containsExactly("id,id_code", "ann,1", "\"\",", "\\N,");

    run("load", "a.csv", "--exact", "--id", "old").succeeded();
    assertThat(run("load", "a.csv", "--id", "old", "--json").json().get("size").asInt())
        .isEqualTo(3);
  }

  @Test
  void oneFileOf32InAnotherSpellingIsRefusedOrReadAsUuids() throws Exception {
    loadAndCheck(uuids(0, 4_000));
    for (int file = 0; file < 32; file++) {
      List<String> ids = uuids(100 * file, 100 * file + 1_500);
      write("in/" + file + ".txt", file == 30 ? upper(ids) : ids);
    }
    run("load", "in").failed(1, "30.txt, row", "lower case", "--as uuid");
    assertThat(committedLoads()).hasSize(1);

    run("load", "in", "--as", "uuid", "--out", "out").succeeded();
    model.load(uuids(0, 4_600));
    assertThat(lines("out/30.txt")).isEqualTo(model.codes(uuids(3_000, 4_500)));
    run("load", write("b.txt", "ann\n"), "--as", "uuid").failed(1, "b.txt, row 1", "not a UUID");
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
        run("alter", "--as", "uuid").succeeded();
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
  }

  @Test
  void noKindIsSetThatWouldGiveAKnownIdASecondCode() throws Exception {
    loadAndCheck(List.of("8", "7", "007"));
    run("alter", "--as", "integer").failed(1, "\"007\"", "unchanged");
    loadAndCheck(List.of("ann"));
  }

  @Test
  void theExampleRuns() throws Exception {
    Page.read("docs/values.md").section("One spelling").runShell(cli);
  }

  private Running part(int part, String file, Object... options) throws Exception {
    return start(
        "load", file, "--id", "h", "--part", part + "/3", "--timeout", 600, List.of(options));
  }

  @Test
  void aPartThatRefusesEndsTheLoadForEarlyAndLatePartsButNotItsRerun() throws Exception {
    write("good.txt", "ann\n");
    write("bad.txt", "bob\nNULL\n");
    try (Running early = part(0, "good.txt")) {
      awaitBegun("h");
      part(1, "bad.txt").await().failed(1, "bad.txt, row 2");
      early.await().failed(1, "Part 1 refused", "bad.txt, row 2", "--null 'NULL'");
    }
    part(2, "good.txt").await().failed(1, "Part 1 refused");
    assertThat(committedLoads()).isEmpty();

    try (Running first = part(0, "good.txt");
        Running last = part(2, "good.txt")) {
      part(1, "bad.txt", "--null", "NULL").await().succeeded();
      first.await().succeeded();
      last.await().succeeded();
    }
    assertThat(committedLoads()).containsExactly("h");
  }
}
