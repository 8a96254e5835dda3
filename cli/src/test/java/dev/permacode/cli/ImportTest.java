package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Moving in with another system's codes. */
final class ImportTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  private static List<String> table(IntStream users, IntToLongFunction code) {
    return Stream.concat(
            Stream.of("value,code"),
            users.mapToObj(each -> user(each) + "," + code.applyAsLong(each)))
        .toList();
  }

  private List<String> exported(Object... options) throws Exception {
    return run("export", "--format", "csv", "--out", "-", List.of(options))
        .succeeded()
        .out()
        .lines()
        .toList();
  }

  @Test
  void aTableThatIsCutInItsLastCodeIsRefused() throws Exception {
    String whole =
        String.join("\n", table(IntStream.range(0, 2_000), user -> 1_000_000 + 3L * user));

    run("import", write("cut.csv", whole.substring(0, whole.length() - 3)), "--allow-gaps")
        .failed(1, "cut short");
    run("import", write("whole.csv", whole), "--allow-gaps").succeeded();
  }

  @Test
  void anOldSystemIsFollowedUntilTheSwitchAndKeepsEveryCode() throws Exception {
    IntStream repeating =
        IntStream.concat(IntStream.range(0, 20_000), new Random(1).ints(5_000, 0, 9));
    write("monday.csv", table(repeating, user -> user + 1));
    assertThat(run("import", "monday.csv", "--json").json().toString())
        .endsWith(
            """
        "version":1,"rows":25000,"known":0,"new":20000,"retired":0,"size":20000}""");
    write("hour.txt", List.of(user(7), "newcomer", user(29_999)));
    run("load", "hour.txt").failed(1, "are held", "permacode resume " + dictionary);

    List<String> all = table(IntStream.range(0, 30_000), user -> user + 1);
    assertThat(run("import", write("tuesday.csv", all)).succeeded().out())
        .contains("version 2", "10,000 new pairs", "20,000 known");
    assertThat(run("import", "tuesday.csv").succeeded().out()).contains("has every pair already");
    run("load", "hour.txt").failed(1, "are held");
    assertThat(run("resume").succeeded().out()).contains("above 30000");
    run("resume").succeeded();

    assertThat(run("load", "hour.txt", "--out", "-").succeeded().out().lines())
        .containsExactly("8", "30001", "30000");
    assertThat(exported("--version", 2)).isEqualTo(all);
    assertThat(exported("--since", 1))
        .hasSize(10_002)
        .startsWith("value,code", all.get(20_001))
        .endsWith("newcomer,30001");
    run("export", "--since", 5, "--out", "-").failed(2, "--since");
    assertThat(
            run("encode", "hour.txt", "--version", 1, "--missing", "null", "--out", "-")
                .succeeded()
                .out())
        .isEqualTo("8\n\n\n");
    run("verify").succeeded();
  }

  @Test
  void oldBitmapsAreCountedWithNewOnesOnceTheyAreMarked() throws Exception {
    cli.run("bitmap", write("codes.txt", "1\n3\n"), "--out", "old").succeeded();
    run("import", write("old.csv", "value,code\nann,2\nbob,1\n")).succeeded();
    run("mark", "old", "--assume-same", "--out", "early").failed(1, "Code 3");
    run("import", write("more.csv", "value,code\ncy,3\n")).succeeded();
    run("resume").succeeded();
    run("load", write("a.txt", "cy\ndee\n"), "--out", "hour").succeeded();
    cli.run("bitmap", "hour", "--out", "new").succeeded();
    cli.run("count", "old", "new").failed(1, "no mark");
    run("mark", "old", "--out", "marked").failed(2, "--assume-same");
    run("mark", "old", "--assume-same", "--out", "marked").succeeded();
    assertThat(cli.run("count", "marked", "new").succeeded().out().strip()).isEqualTo("3");
  }

  @Test
  void gapsNeedAWordAndAreNeverFilled() throws Exception {
    // As Spark numbers rows: each partition starts at a multiple of 2^33.
    List<String> pairs =
        table(
            IntStream.range(0, 9_000).filter(user -> user % 7 != 3),
            user -> ((long) (user / 3_000) << 33) + user % 3_000 + 2);
    write("old.csv", pairs);
    run("import", "old.csv").failed(1, "--allow-gaps", "no value has 1", "no value has 5");
    JsonNode result = run("import", "old.csv", "--allow-gaps", "--json").json();
    long size = (2L << 33) + 3_001;
    assertThat(result.get("retired").asLong()).isEqualTo(size - (pairs.size() - 1));
    assertThat(exported()).isEqualTo(pairs);
    for (long gap : new long[] {1, 5, 3_002, 1L << 33}) {
      run("decode", write("gap.txt", "2\n" + gap + "\n"), "--out", "-")
          .failed(1, "Code " + gap + " is retired");
    }
    run("import", write("late.csv", "value,code\nlate,5\n")).failed(1, "used or retired");
    write("spent.csv", "value,code\nlast,%d\n,%d\n".formatted(size + 1, size + 2));
    run("import", "spent.csv").failed(1, "no value has " + (size + 2));
    run("import", "spent.csv", "--allow-gaps").succeeded();
    run("decode", write("gap.txt", (size + 2) + "\n"), "--out", "-").failed(1, "is retired");
    run("resume").succeeded();
    assertThat(run("load", write("a.txt", "late\n"), "--out", "-").succeeded().out().strip())
        .isEqualTo(Long.toString(size + 3));
    run("verify").succeeded();
  }

  @Test
  void anyWrongPairRefusesThemAllAndHoldsNoLoad() throws Exception {
    run("load", write("a.txt", "ann\n")).succeeded();
    write("bad.csv", "value,code\nann,7\nbob,2\nbob,3\ncy,4\ndee,4\neve,1\n");
    run("import", "bad.csv", "--allow-gaps")
        .failed(
            1,
            "Nothing was imported",
            "has 2 and 3",
            "4 is for",
            "dee",
            "1 in the dictionary",
            "eve");
    run("import", write("zero.csv", "value,code\nbob,0\n")).failed(1, "zero.csv");
    run("import", write("high.csv", "value,code\nbob," + (1L << 47) + "\n"), "--allow-gaps")
        .failed(1, "2^47", "high.csv, row 1");
    run("import", write("half.csv", "value,code\nbob,2\n,\ncy,\n-,3\n"), "--null", "-")
        .failed(1, "Values with no code: 1", "half.csv, row 3", "half.csv, row 4");
    run("import", write("spent.csv", "value,code\n,3\n"), "--allow-gaps").failed(1, "--after");
    run("import", write("null.csv", "value,code\nNULL,2\n")).failed(1, "--null");
    run("import", write("other.csv", "id,n\nbob,2\n"), "--column", "id").failed(1, "--code-column");
    run("load", "a.txt").succeeded();
    assertThat(exported()).containsExactly("value,code", "ann,1");
  }

  @Test
  void anExportMovesIntoAnotherDictionaryInLittleMemory(TestCluster cluster) throws Exception {
    loadAndCheck(users(600_000, 0, 1_000_000));
    run("export", "--out", "table").succeeded();
    List<String> before = exported();
    create(cluster, new Model());
    run("import", "table", "--memory", "64m").succeeded();
    assertThat(exported().equals(before)).isTrue();
  }
}
