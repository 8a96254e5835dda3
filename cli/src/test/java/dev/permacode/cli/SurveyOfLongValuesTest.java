package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.io.Writer;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A run that must read a dictionary's strings for their spellings keeps to its memory. */
final class SurveyOfLongValuesTest extends Workbench {
  @Test
  void oneRowIsLoadedBesideMoreStringsThanFit(TestCluster cluster) throws Exception {
    create(cluster, new Model(), "--as", "bytes", "--replicas", 1);
    try (Writer urls = Files.newBufferedWriter(folder.resolve("urls.txt"))) {
      for (int url = 0; url < 2500; url++) {
        urls.write(url + "y".repeat(60_000) + "\n");
      }
    }
    run("load", "urls.txt").succeeded();

    List<String> options = List.of("--as", "integer", "--memory", "256m", "--json");
    assertThat(run("load", write("one.txt", "7\n"), options).json().get("size").asLong())
        .isEqualTo(2501);
  }
}
