package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Removing a person's id. */
final class EraseTest extends Workbench {
  private final String person = "zoe.quill." + UUID.randomUUID() + "@example.org";

  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  /** Looks for each half, since the end of a page may cut the whole. */
  private long filesWithThePerson(TestCluster cluster) throws Exception {
    int half = person.length() / 2;
    String halves = person.substring(0, half) + "\n" + person.substring(half);
    return cli.launchedBy("grep").run("-rlsF", halves, cluster.folder()).out().lines().count();
  }

  @Test
  void theBytesLeaveEveryFileAndTheCodeStaysSpent(TestCluster cluster) throws Exception {
    List<String> values = new ArrayList<>(users(60_000, 0, 50_000));
    IntStream.range(0, 12_000).forEach(row -> values.set(5 * row, person));
    loadAndCheck(values);
    write("gone.txt", List.of(person, values.get(1), person, "stranger"));
    run("erase", "gone.txt").failed(2, "--confirm " + dictionary);
    assertThat(run("erase", "gone.txt", "--dry-run").succeeded().out())
        .contains("Would erase 2 values");
    assertThat(filesWithThePerson(cluster)).isPositive();

    for (int again = 0; again < 2; again++) {
      assertThat(run("erase", "gone.txt", "--confirm", dictionary, "--json").json().toString())
          .endsWith(
              """
          "version":2,"rows":4,"found":2,"not_found":1,"state":"gone","unreached":[]}""");
      assertThat(filesWithThePerson(cluster)).isZero();
    }
    write("codes.txt", model.codes(values.subList(0, 3)));
    assertThat(run("decode", "codes.txt", "--version", 1, "--out", "-").succeeded().out().lines())
        .containsExactly("", "", values.get(2));

    values.add("newcomer");
    loadAndCheck(values);
    assertThat(filesWithThePerson(cluster)).isZero();
    assertThat(run("export", "--format", "csv", "--out", "-").succeeded().out().lines())
        .contains("," + model.code(person));
    run("export", "--out", "table").succeeded();
    run("verify").succeeded();
    long size = model.size();
    create(cluster, new Model());
    JsonNode copy = run("import", "table", "--allow-gaps", "--json").json();
    assertThat(List.of(copy.get("retired").asLong(), copy.get("size").asLong()))
        .containsExactly(2L, size);
  }

  @Test
  void withADeadlineTheBytesWaitForTheNextPlainErasure(TestCluster cluster) throws Exception {
    loadAndCheck(List.of("ann", person));
    write("gone.txt", List.of(person));
    run("erase", "gone.txt", "--confirm", dictionary, "--purge-within", "367d").failed(2, "366d");

    JsonNode report =
        run("erase", "gone.txt", "--confirm", dictionary, "--purge-within", "30d", "--json").json();

    assertThat(report.get("state").asString()).isEqualTo("hidden");
    assertThat(Duration.between(Instant.now(), Instant.parse(report.get("purge_by").asString())))
        .isBetween(Duration.ofDays(29), Duration.ofDays(30));
    write("codes.txt", model.codes(List.of("ann", person)));
    assertThat(run("decode", "codes.txt", "--out", "-").succeeded().out()).isEqualTo("ann\n\n");
    Cli.waitUntil(
        () -> cli.run("status").out().matches("(?s).*\n" + dictionary + " [^\n]* in time .*"));
    assertThat(filesWithThePerson(cluster)).isPositive();

    run("erase", "gone.txt", "--confirm", dictionary).succeeded();
    assertThat(filesWithThePerson(cluster)).isZero();
  }

  @Test
  void valuesThatTheRuleHasSinceMadeNullOrInvalidAreErased() throws Exception {
    loadAndCheck(List.of("7", "8", "ann"));
    run("alter", "--as", "integer", "--null", "7", "--max-invalid", "50%").succeeded();
    JsonNode report =
        run("erase", write("gone.txt", "007\nann\nbob\n9\n"), "--confirm", dictionary, "--json")
            .json();
    assertThat(report.toString()).contains("\"rows\":4,\"found\":2,\"not_found\":2");
    write("codes.txt", model.codes(List.of("7", "8", "ann")));
    assertThat(run("decode", "codes.txt", "--out", "-").succeeded().out()).isEqualTo("\n8\n\n");
  }

  @Test
  void anImportedValueIsErasedWhileLoadsAreHeldAndIsStillAKnownPair(TestCluster cluster)
      throws Exception {
    write("old.csv", "value,code\nann,1\n" + person + ",5\nbob,9\n");
    run("import", "old.csv", "--allow-gaps").succeeded();
    run("erase", write("gone.txt", person + "\n"), "--confirm", dictionary, "--no-wait")
        .succeeded();
    assertThat(run("decode", write("codes.txt", "1\n5\n9\n"), "--out", "-").succeeded().out())
        .isEqualTo("ann\n\nbob\n");
    assertThat(run("import", "old.csv").succeeded().out()).contains("every pair already");
    Cli.waitUntil(() -> filesWithThePerson(cluster) == 0);
    assertThat(run("encode", "gone.txt", "--out", "-").succeeded().out()).isEqualTo("5\n");
    run("load", "gone.txt").failed(1, "are held");
  }

  @Test
  void aPointThatMayMarkThousandsErasesNobody(TestCluster cluster) throws Exception {
    create(cluster, new Model(), "--as", "integer");
    run("load", write("ids.txt", List.of("12", "12000", "12345"))).succeeded();

    run("erase", write("german.txt", List.of("12.345", "12.000")), "--confirm", dictionary)
        .failed(1, "Row 2", "plain digits");
    assertThat(committedLoads()).hasSize(1);
    assertThat(run("erase", write("floats.txt", List.of("12.0", "12345.000")), "--dry-run").out())
        .contains("Would erase 2 values");
  }
}
