package dev.permacode.cli.stored;

import static dev.permacode.cli.stored.StoredCluster.filesNamed;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.Frame;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** What 0.5.0 erased stays so after the upgrade. */
final class EarlierErasuresTest extends StoredClusterBench {
  private static final String NAME = "Kunigunde_Oberholzer";
  private static final String FIRST_MANIFEST = "00000001.manifest";

  /**
   * Starts a cluster in which 0.5.0 loaded "user_1" and the name with a 7 into "d", made the backup
   * "before", erased the name, and made the backup "after".
   */
  private Cli upgradeAfterAnErasure(TestCluster cluster) throws Exception {
    StoredCluster stored = new StoredCluster(StoredCluster.ALL.resolveSibling("erased-by-0.5.0"));
    copyToFreePorts(stored, cluster);
    StoredCluster.copy(stored.outputs(), folder, ".*");
    start(stored, cluster);
    return cliOf(cluster);
  }

  @Test
  void anotherClusterKnowsOfThemAsSoonAsStatusIsClean() throws Exception {
    Path witness = Files.createDirectory(folder.resolve("witness"));
    try (TestCluster other = TestCluster.of(1, "--witness", witness);
        TestCluster cluster = new TestCluster()) {
      awaitACleanStatus(upgradeAfterAnErasure(cluster));
      cluster.signal("KILL", 0, 1, 2);

      Cli cli = cliOf(other);
      assertThatARestoreFromBeforeHidesTheName(cli);
    }
  }

  @Test
  void aRestoreListsThemForOtherCopiesOnlyOnceItIsResumed() throws Exception {
    Path witness = Files.createDirectory(folder.resolve("witness"));
    StoredCluster stored = new StoredCluster(StoredCluster.ALL.resolveSibling("erased-by-0.5.0"));
    StoredCluster.copy(stored.outputs().resolve("after"), folder.resolve("after"), ".*");
    try (TestCluster cluster = TestCluster.of(1, "--witness", witness)) {
      Cli cli = cliOf(cluster);
      cli.run("restore", "d", "--from", "after", "--replicas", 1).succeeded();
      // It would have this problem for as long as a list is yet to be written.
      Cli.waitUntil(() -> !cli.run("status").out().contains("lacks the lists"));
      assertThat(filesNamed(witness, ".*erased")).isEmpty();

      cli.run("resume", "d").succeeded();
      assertThat(filesNamed(witness, ".*erased")).hasSize(1);
    }
  }

  /** As the upgrade's steps say. It has a problem until the leader has written the lists. */
  private static void awaitACleanStatus(Cli cli) throws Exception {
    Cli.waitUntil(() -> cli.run("status", "--json").json().get("problems").isEmpty());
  }

  private static void assertThatARestoreFromBeforeHidesTheName(Cli cli) throws Exception {
    cli.run("restore", "d", "--from", "before", "--replicas", 1).succeeded();
    assertThat(cli.run("export", "d", "--format", "csv", "--out", "-").succeeded().out())
        .contains("user_1")
        .doesNotContain(NAME);
  }

  @Test
  void oldBackupsAreJudgedAndRewritten() throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      Cli cli = upgradeAfterAnErasure(cluster);

      StoredCluster.copy(folder.resolve("after"), folder.resolve("rewritten"), ".*");
      assertThat(filesWithTheName("rewritten")).isNotEmpty();
      cli.run("backup", "d", "--to", "rewritten").succeeded();
      assertThat(filesWithTheName("rewritten")).isEmpty();

      backUpAcrossTheUpgrade(cli, "mixed");
      assertThat(filesWithTheName("mixed")).isNotEmpty();
      cli.run("backup", "d", "--to", "mixed").succeeded();
      assertThat(filesWithTheName("mixed")).isEmpty();

      awaitACleanStatus(cli);
      cli.run("drop", "d", "--confirm", "d").succeeded();
      assertThatARestoreFromBeforeHidesTheName(cli);
      cli.run("drop", "d", "--confirm", "d").succeeded();
      cli.run("restore", "d", "--from", "after").succeeded();
    }
  }

  /**
   * Leaves what a run does that read the rules before the upgrade, and whose workers began after.
   */
  private void backUpAcrossTheUpgrade(Cli cli, String backup) throws Exception {
    cli.run("backup", "d", "--to", backup).succeeded();
    Path file = folder.resolve(backup).resolve(FIRST_MANIFEST);
    BackupManifest now = read(file);
    BackupManifest mixed =
        new BackupManifest(
            now.spec(),
            read(folder.resolve("after").resolve(FIRST_MANIFEST)).rules(),
            now.head(),
            now.versions(),
            now.shardDigests(),
            now.parts(),
            now.partsDigest(),
            now.firstRun());
    Files.write(file, Frame.encode(BackupManifest.class, mixed, FormatLevel.newest()));
  }

  private static BackupManifest read(Path manifest) throws Exception {
    return Frame.decode(BackupManifest.class, Files.readAllBytes(manifest), "It");
  }

  private List<Path> filesWithTheName(String backup) throws Exception {
    List<Path> found = new ArrayList<>();
    for (Path file : filesNamed(folder.resolve(backup), ".*")) {
      String text = Files.readString(file, ISO_8859_1).toLowerCase(Locale.ROOT);
      if (text.contains(NAME.toLowerCase(Locale.ROOT))) {
        found.add(file);
      }
    }
    return found;
  }
}
