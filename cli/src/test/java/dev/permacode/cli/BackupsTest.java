package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Backup;
import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.store.LocalFile;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Backups and restores, as docs/backups.md tells of them. */
final class BackupsTest extends Workbench {
  @Test
  void aDestroyedClustersDictionaryGoesOnInASmallerOne() throws Exception {
    List<String> first = users(300_000, 0, 200_000);
    long backedUp;
    try (TestCluster old = TestCluster.of(3)) {
      create(old, new Model(), "--shards", 2);
      loadAndCheck(first);
      cli.run("bitmap", "load-1", "--out", "monday").succeeded();
      assertThat(run("backup", "--to", "b", "--json").json().get("strings").asLong())
          .isEqualTo(model.size());
      long added = loadAndCheck(users(1000, 199_000, 201_000)).get("new").asLong();
      assertThat(run("backup", "--to", "b", "--json").json().get("strings").asLong())
          .isEqualTo(added);
      assertThat(run("backup", "--to", "b", "--json").json().get("bytes").asLong()).isZero();
      backedUp = model.size();
      loadAndCheck(List.of("late"));
    }
    assertThat(
            Cli.in(folder)
                .run("restore", dictionary, "--from", "b", "--check-only", "--json")
                .json()
                .get("strings")
                .asLong())
        .isEqualTo(backedUp);

    try (TestCluster next = TestCluster.of(1)) {
      cli = next.cli(folder);
      assertThat(run("restore", "--from", "b").succeeded().out()).contains("replicas: 1");
      assertThat(cli.run("status").out()).contains("decodes nothing");
      run("verify").succeeded();
      run("load", "load-3.txt").failed(1, "restored", "permacode resume");

      run("resume", "--after", model.size()).succeeded();
      run("decode", "load-1", "--out", "back").succeeded();
      assertThat(lines("back/load-1.txt")).isEqualTo(first);
      run("load", write("next.txt", List.of("late", first.getFirst())), "--out", "tuesday")
          .succeeded();
      assertThat(lines("tuesday/next.txt"))
          .containsExactly(Long.toString(model.size() + 1), model.code(first.getFirst()));
      cli.run("bitmap", "tuesday", "--out", "bits").succeeded();
      assertThat(cli.run("count", "monday", "bits").succeeded().out().strip())
          .isEqualTo(Long.toString(first.stream().distinct().count() + 1));
      run("decode", "load-3", "--out", "wrong").failed(1, "different histories");
    }
  }

  @Test
  void aFirmMovesInLosesItsClusterAndStillCountsExactly() throws Exception {
    String secret = "Zoe~Quixote";
    write("old/pairs.csv", "id,id_code\nann,3\n" + secret + ",1\nbob,2\n");
    try (TestCluster first = TestCluster.of(3)) {
      create(first, new Model(), "--shards", 4);
      run("import", "old", "--column", "id", "--code-column", "id_code").succeeded();
      // The old system's portable Roaring bitmap of the codes 1, 2 and 3.
      Files.write(
          Files.createDirectory(folder.resolve("old-bits")).resolve("@all.roaring"),
          HexFormat.of().parseHex("3a300000010000000000020010000000010002000300"));
      run("mark", "old-bits", "--assume-same", "--out", "bits/sunday").succeeded();
      run("resume").succeeded();
      loadDay("monday", "bob", "cy", secret);
      run("backup", "--to", "b").succeeded();
      assertThat(bytesOf("b")).contains(secret);
      run("erase", write("gone.txt", List.of(secret)), "--confirm", dictionary).succeeded();
      run("backup", "--to", "b").succeeded();

      assertThat(bytesOf("b")).doesNotContain(secret);
      loadDay("tuesday", "cy", "dee", "eve");
    }
    try (TestCluster second = TestCluster.of(3)) {
      cli = second.cli(folder);
      run("restore", "--from", "b", "--version", 1).succeeded();
      cli.with("XDG_STATE_HOME", folder.resolve("unseen")).run("resume", dictionary).succeeded();
      assertThat(run("decode", write("codes.txt", "1\n2\n"), "--out", "-").succeeded().out())
          .isEqualTo("\nbob\n");
      run("drop", "--confirm", dictionary).succeeded();

      run("restore", "--from", "b").succeeded();
      run("import", "coded/tuesday", "--column", "id", "--code-column", "id_code").succeeded();
      run("resume").succeeded();
      loadDay("wednesday", "eve", "fay", "ann", secret);
      cli.run("count", "bits").failed(1, "different histories");
      run("mark", "coded/tuesday", "--column", "id", "--out", "again").succeeded();
      cli.run("bitmap", "again", "--column", "id_code", "--out", "tuesday").succeeded();

      assertThat(
              cli.run("count", "bits/sunday", "bits/monday", "tuesday", "bits/wednesday")
                  .succeeded()
                  .out())
          .isEqualTo("7\n");
      assertThat(count("bits/sunday")).isEqualTo(3);
      assertThat(count("bits/sunday", "bits/monday")).isEqualTo(4);
      assertThat(count("bits/monday", "tuesday")).isEqualTo(5);
      assertThat(count("tuesday", "bits/wednesday")).isEqualTo(6);
      assertThat(count("bits/sunday", "bits/wednesday")).isEqualTo(5);
      assertThat(run("decode", "codes.txt", "--out", "-").succeeded().out()).isEqualTo("\nbob\n");
    }
  }

  @Test
  void anEarlierVersionIsErasedFromByTheNewestRule(TestCluster cluster) throws Exception {
    String id = "3f2504e0-4f89-41d3-9a0c-0305e82c3301";
    create(cluster, new Model(), "--shards", 1);
    loadAndCheck(List.of(id));
    run("alter", "--as", "uuid").succeeded();
    run("backup", "--to", "b").succeeded();
    run("drop", "--confirm", dictionary).succeeded();
    run("restore", "--from", "b", "--version", 1).succeeded();

    String request = write("gone.txt", List.of(id.toUpperCase(Locale.ROOT)));
    assertThat(run("erase", request, "--dry-run", "--json").json().get("found").asLong()).isOne();
    run("erase", request, "--confirm", dictionary).failed(1, "has not been resumed");
    run("resume").succeeded();
    assertThat(
            run("erase", request, "--confirm", dictionary, "--json").json().get("found").asLong())
        .isOne();
  }

  private long count(String... bitmaps) throws Exception {
    return Long.parseLong(cli.run("count", List.of(bitmaps)).succeeded().out().strip());
  }

  private void loadDay(String day, String... ids) throws Exception {
    run(
            "load",
            write(day + ".csv", "id\n" + String.join("\n", ids) + "\n"),
            "--column",
            "id",
            "--out",
            "coded/" + day)
        .succeeded();
    cli.run("bitmap", "coded/" + day, "--column", "id_code", "--out", "bits/" + day).succeeded();
  }

  private String bytesOf(String backup) throws Exception {
    StringBuilder all = new StringBuilder();
    for (String file : filesIn(backup)) {
      all.append(
          Files.readString(folder.resolve(backup).resolve(file), StandardCharsets.ISO_8859_1));
    }
    Backup.open(new LocalFile(folder.resolve(backup)), OptionalLong.empty())
        .plainBlocks()
        .forEach(block -> all.append(new String(block, StandardCharsets.ISO_8859_1)));
    return all.toString();
  }

  @Test
  void aBackupThatIsUnfinishedOrDamagedIsNeverTakenForWhole(TestCluster cluster) throws Exception {
    create(cluster, new Model(), "--shards", 1);
    loadAndCheck(List.of("ann", "bob"));
    run("backup", "--to", "load-1").failed(1, "has other files");
    run("backup", "--to", "b").succeeded();
    Files.delete(folder.resolve("b/00000001.manifest"));
    run("restore", "--from", "b", "--check-only").failed(1, "no finished backup");
    write("b/.permacode-half-written", "ann");
    run("backup", "--to", "b").succeeded();
    assertThat(filesIn("b")).hasSize(3);
    run("restore", "--from", "b").failed(1, "exists already");
    run("restore", "--from", "b", "--version", 2).failed(1, "no version 2");

    Path part = folder.resolve("b").resolve(filesIn("b").getFirst());
    byte[] sound = Files.readAllBytes(part);
    Files.delete(part);
    // Those of killed runs don't stand in for it.
    write("b/00000001-0123456789abcdef.strings", "ann");
    write("b/00000002-0123456789abcdef.strings", "ann");
    run("backup", "--to", "b").failed(1, "files have gone");
    byte[] damaged = sound.clone();
    damaged[damaged.length - 1] ^= 1;
    Files.write(part, damaged);
    run("restore", "--from", "b", "--check-only").failed(1, "is damaged");
    run("drop", "--confirm", dictionary).succeeded();
    run("restore", "--from", "b").failed(1, "is damaged");
    run("decode", "load-1", "--out", "early").failed(1, "being restored");

    Files.write(part, sound);
    run("restore", "--from", "b").succeeded();
    run("resume").succeeded();
    loadAndCheck(List.of("bob", "cy"));
    run("backup", "--to", "b").succeeded();
    assertThat(filesIn("b")).hasSize(5);

    run("drop", "--confirm", dictionary).succeeded();
    run("restore", "--from", "b", "--version", 1).succeeded();
    run("backup", "--to", "b").failed(1, "another history");
    create(cluster, new Model());
    run("backup", "--to", "b").failed(1, "another dictionary");
    run("backup", "--to", "empty").succeeded();
    run("drop", "--confirm", dictionary).succeeded();
    run("restore", "--from", "empty").succeeded();
  }
}
