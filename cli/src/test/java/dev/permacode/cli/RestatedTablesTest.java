package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Revisions of what tables of bitmaps are made from, and of what is made from them. */
final class RestatedTablesTest extends Workbench {
  @BeforeEach
  void loadAnHour(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    write("in/hour=7/a.csv", "campaign,user\n7,ann\n07,bob\n");
    loadAndSumUp("hour=7", 1);
  }

  private void loadAndSumUp(String hour, int revision) throws Exception {
    run(
            "load",
            "in/" + hour,
            "--column=user",
            "--allow-empty",
            "--out=coded/" + hour,
            "--revision=" + revision)
        .succeeded();
    List<String> table = List.of("--column=user_code", "--by=campaign", "--as=bytes", "--table");
    cli.run("bitmap", "coded/" + hour, table, "--out", "tables/" + hour).succeeded();
  }

  @Test
  void anHourThatIsRestatedToNoFilesLeavesTheCounts() throws Exception {
    write("in/hour=8/a.csv", "campaign,user\n7,cy\n");
    loadAndSumUp("hour=8", 1);
    Files.delete(folder.resolve("in/hour=7/a.csv"));
    loadAndSumUp("hour=7", 2);
    assertThat(cli.run("count", "tables").succeeded().out()).isEqualTo("1\n");
    assertThat(cli.run("count", "tables/hour=7").succeeded().out()).isEqualTo("0\n");
  }

  @Test
  void anAudienceOfOtherSpellingsIsNoRetry() throws Exception {
    List<String> audience = List.of("tables", "--where", "campaign=7", "--out", "audience");
    run("decode", audience, "--as", "integer").succeeded();
    run("decode", audience, "--as", "bytes").failed(1, "--revision 2");
    assertThat(lines("audience/audience.txt")).containsExactlyInAnyOrder("ann", "bob");
  }
}
