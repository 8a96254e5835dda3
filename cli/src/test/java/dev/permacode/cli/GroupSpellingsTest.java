package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One group is never counted as two without the user's word. */
final class GroupSpellingsTest extends Workbench {
  @BeforeEach
  void connect(TestCluster cluster) throws Exception {
    cli = cluster.cli(folder);
  }

  private Cli.Result bitmap(List<String> groups, Object... options) throws Exception {
    StringBuilder table = new StringBuilder("g,code\n");
    for (int row = 0; row < groups.size(); row++) {
      table.append(groups.get(row)).append(',').append(row + 1).append('\n');
    }
    write("t.csv", table.toString());
    return cli.run(
        "bitmap", "t.csv", "--column", "code", "--by", "g", "--out", "out", List.of(options));
  }

  @ParameterizedTest
  @CsvSource({
    "text, spring-sale, 'Spring-Sale ', spring-sale",
    "text, caf\u00e9, cafe\u0301, caf\u00e9",
    "text, '', \\N, @null",
    "text, '', NULL, @null",
    "boolean, true, t, true",
    "time, 2026-01-05 07:00:00, 2026-01-05 02:00:00.000 America/New_York, 2026-01-05 07:00:00",
    "number, 0.0005, 5.0E-4, 0.0005",
    "number, 0.10, 0.10000000149011612, 0.1"
  })
  void twoSpellingsAreRefusedUntilAKindJoinsThem(String kind, String one, String other, String name)
      throws Exception {
    bitmap(List.of(one, other)).failed(1, "--as " + kind, "--as bytes");
    bitmap(List.of(one, other), "--as", kind).succeeded();
    assertThat(cli.run("count", "out", "--by-name").succeeded().out()).isEqualTo(name + "\t2\n");
  }

  @Test
  void aGroupThatIsCalledTotalIsNoRowOfTotals() throws Exception {
    bitmap(List.of("Shell", "Esso", "Shell", "Total")).failed(1, "totals");
    bitmap(List.of("Shell", "Total", "Shell", "Total")).succeeded();
  }

  @Test
  void namesThatAreTooLongForAFileAreComparedToo() throws Exception {
    List<String> names = List.of("A".repeat(300), "a".repeat(300));
    bitmap(names).failed(1, "--as text");
    bitmap(names, "--as", "text").succeeded();
    assertThat(dataFilesIn("out")).hasSize(1);
  }

  @Test
  void aNumberThatAFloatHoldsExactlyIsNotRounded() throws Exception {
    bitmap(List.of("1000000.125", "1000000.1"), "--as", "number").succeeded();
    assertThat(dataFilesIn("out")).hasSize(2);
  }

  @Test
  void integersInAnotherSpellingAreRefusedSinceAGlobWouldMissThem() throws Exception {
    bitmap(List.of("007", "120", "unknown")).failed(1, "'007'", "--as integer");
    bitmap(List.of("7.0")).failed(1, "'7.0'", "--as integer");
    bitmap(List.of("007"), "--as", "integer").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("7.roaring");
    bitmap(List.of("7.0", "7.1")).succeeded();
  }
}
