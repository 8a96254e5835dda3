package dev.permacode.cli.stored;

import static dev.permacode.cli.stored.MakeStoredCopies.STREAMED;
import static dev.permacode.cli.stored.MakeStoredCopies.backupOf;
import static dev.permacode.cli.stored.StoredCluster.filesNamed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.stored.StoredCluster.Answers;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Strings;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What format 6 added. If this fails, fix the product: users have such folders. */
final class StoredCopiesTest extends StoredClusterBench {
  private final StoredCluster stored = StoredCluster.ofFormat("6");

  @Test
  void itsCopiesAndBackupsAreWholeAndItsErasuresHold() throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      StoredCluster.copy(stored.outputs(), folder, ".*");
      start(stored, cluster);
      Cli cli = cliOf(cluster);

      assertStreamedCodes(cli, "growing", STREAMED.size());
      assertStreamedCodes(cli, "growing-next", MakeStoredCopies.COPIED);
      // The word on copied folders was a version of the copy's own, so it can't catch up.
      cli.run("drop", "growing-next", "--confirm", "growing-next").succeeded();
      cli.run("restore", "growing-next", "--from", backupOf("growing"), "--shards", 4).succeeded();
      MakeStoredCopies.replaceByItsCopy(cli, "growing", backupOf("growing"));
      try (Permacode client = Permacode.connect(cluster.address())) {
        for (String name : List.of("grown", "growing")) {
          assertThat(client.dictionary(name).shards()).isEqualTo(4);
          assertStreamedCodes(cli, name, STREAMED.size());
          assertThat(client.dictionary(name).load(Strings.of(List.of("next"))).codes().array())
              .containsExactly(STREAMED.size() + 1);
        }
      }
      cli.run("drop", "grown", "--confirm", "grown").succeeded();
      cli.run("restore", "grown", "--from", backupOf("grown")).succeeded();
      assertStreamedCodes(cli, "grown", STREAMED.size());
    }
  }

  private void assertStreamedCodes(Cli cli, String name, int count) throws Exception {
    List<String> codes = IntStream.rangeClosed(1, count).mapToObj(Integer::toString).toList();
    Files.write(folder.resolve("ids.txt"), STREAMED.subList(0, count));
    Files.write(folder.resolve("codes.txt"), codes);
    assertThat(cli.run("encode", name, "ids.txt", "--out", "-").succeeded().out().lines())
        .isEqualTo(codes);
    assertThat(cli.run("decode", name, "codes.txt", "--out", "-").succeeded().out().lines())
        .isEqualTo(MakeStoredCopies.decoded().subList(0, count));
  }

  @Test
  void itsOldLevelsAreReadAsTheyAre() throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      giveIndexesTheirTimes(cluster);
      StoredCluster.copy(stored.outputs(), folder, ".*");
      Answers users = stored.answers().getFirst();
      List<Path> levels = StoredCluster.oldLevels(cluster.folder(), users.identity());
      assertThat(levels).isNotEmpty();
      start(stored, cluster);
      try (Permacode client = Permacode.connect(cluster.address())) {
        Snapshot latest = client.dictionary(users.name()).latest();
        assertThat(latest.find(Strings.of(users.values())).array())
            .isEqualTo(LongStream.rangeClosed(1, users.values().size()).toArray());
      }
      assertThat(levels).allMatch(Files::exists);
      for (Path log : filesNamed(cluster.folder(), ".*\\.log")) {
        assertThat(log).content().doesNotContain("built again", "disagree");
      }
    }
  }
}
