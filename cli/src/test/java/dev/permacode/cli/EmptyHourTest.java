package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What is decoded from an hour that is restated to no files. */
final class EmptyHourTest extends Workbench {
  @BeforeEach
  void loadAnHour(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    write("in/a.csv", "campaign,user\n7,ann\n");
    loadAndSumUp(1);
  }

  private void loadAndSumUp(int revision) throws Exception {
    run("load", "in", "--column=user", "--allow-empty", "--out=coded", "--revision=" + revision)
        .succeeded();
    cli.run("bitmap", "coded", "--column=user_code", "--by=campaign", "--table", "--out=table")
        .succeeded();
  }

  @Test
  void itsCodesAndItsTableDecodeToNothing() throws Exception {
    List<List<String>> requests =
        List.of(
            List.of("coded", "--column=user_code"),
            List.of("table"),
            List.of("table", "--where=campaign=7"));
    for (int i = 0; i < requests.size(); i++) {
      run("decode", requests.get(i), "--out=values" + i).succeeded();
      assertThat(folder.resolve("values" + i)).isDirectoryContaining("glob:**/a*");
    }
    Files.delete(folder.resolve("in/a.csv"));
    loadAndSumUp(2);

    for (int i = 0; i < requests.size(); i++) {
      assertThat(run("decode", requests.get(i), "--out=-").succeeded().out()).isEmpty();
      run("decode", requests.get(i), "--out=values" + i, "--revision=2").succeeded();
      assertThat(folder.resolve("values" + i)).isDirectoryNotContaining("glob:**/a*");
    }
  }

  @Test
  void aFolderThatNoRunHasFinishedIsStillRefused() throws Exception {
    Files.createDirectory(folder.resolve("none"));
    run("decode", "none", "--out=-").failed(1, "no input files");
    run("decode", "none", "--out=-", "--allow-incomplete").failed(1, "no input files");
  }
}
