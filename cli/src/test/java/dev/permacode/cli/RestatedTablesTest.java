package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.core.Sha256;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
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

  @Test
  void aTableShowsThatItLacksALateFile() throws Exception {
    String before = digestInTable("tables/hour=7");
    assertThat(before).isEqualTo(digestOfFilesIn("coded/hour=7"));

    write("in/hour=7/b.csv", "campaign,user\n7,cy\n");
    loadAndSumUp("hour=7", 1);
    assertThat(digestInTable("tables/hour=7"))
        .isEqualTo(digestOfFilesIn("coded/hour=7"))
        .isNotEqualTo(before);
  }

  @Test
  void aTableTellsOfFilesThatNoManifestLists() throws Exception {
    List<String> digests = new ArrayList<>();
    for (String name : List.of("a", "b")) {
      write("loose/" + name + ".csv", "code\n1\n");
      cli.run("bitmap", "loose", "--column=code", "--table", "--out", name).succeeded();
      digests.add(digestInTable(name));
    }
    assertThat(digests).doesNotHaveDuplicates();
  }

  private String digestInTable(String table) throws Exception {
    String file = Files.readString(folder.resolve(table + "/bitmaps-00000.parquet"), ISO_8859_1);
    return Pattern.compile("\"digest\" ?: ?\"(\\w+)")
        .matcher(file)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  /** As docs/tables.md says. */
  private String digestOfFilesIn(String output) throws Exception {
    StringBuilder lines = new StringBuilder();
    try (Stream<Path> files = Files.list(folder.resolve(output))) {
      for (Path file : files.filter(it -> it.toString().endsWith(".csv")).sorted().toList()) {
        CRC32C checksum = new CRC32C();
        checksum.update(Files.readAllBytes(file));
        lines.append(
            "%s\t%d\t%08x\n".formatted(file.getFileName(), Files.size(file), checksum.getValue()));
      }
    }
    return Sha256.hexOf(lines.toString().getBytes(UTF_8));
  }
}
