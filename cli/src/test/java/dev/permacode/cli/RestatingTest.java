package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hours that are loaded again, fail, or expire, as the command meets them. */
final class RestatingTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    write("old/a.txt", "withdrawn\n");
    write("new/b.txt", "right\n");
  }

  private Cli.Result load(String path, Object... options) throws Exception {
    return run("load", path, "--out", "out", List.of(options));
  }

  private Cli.Result loadInOutage(String path, Object... options) throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return load(
          path,
          List.of(options),
          "--cluster",
          "127.0.0.1:" + silent.getLocalPort(),
          "--timeout",
          1);
    }
  }

  private void delete(String... names) throws Exception {
    for (String name : names) {
      Files.delete(folder.resolve(name));
    }
  }

  @Test
  void aLoadThatMetNoClusterCannotUndoItsRestatement() throws Exception {
    loadInOutage("old", "--id", "hour").failed(3);
    load("new", "--id", "again", "--replace-partitions").succeeded();
    load("old", "--id", "hour", "--replace-partitions").failed(1, "load again", "has replaced");
    assertThat(run("decode", "out", "--out", "-").succeeded().out()).isEqualTo("right\n");
  }

  @Test
  void aFailedHourIsMissedWhateverIsLoadedBesideIt() throws Exception {
    loadInOutage("old").failed(1);
    load("new", "--id", "next").succeeded();
    cli.run("bitmap", "out", "--out", "b").failed(1, "incomplete");
    load("old").succeeded();
    load("missing.txt", "--id", "third").failed(1, "no such file");
    cli.run("bitmap", "out", "--out", "b").failed(1, "load third", "failed");
  }

  @Test
  void anInputThatHasGoneFromThePathMayBeRestatedOrAddedTo() throws Exception {
    load("old", "--id", "hour").succeeded();
    delete("old/a.txt");
    write("old/c.txt", "more\n");
    load("old", "--id", "next").failed(1, "old/a.txt", "--append", "--replace-partitions");
    load("old", "--id", "next", "--append").succeeded();
    load("new", "--id", "elsewhere").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("a.txt", "b.txt", "c.txt");
  }

  @Test
  void anInputThatWasCompressedIsNotAddedAgain() throws Exception {
    load("old").succeeded();
    try (OutputStream out =
        new GZIPOutputStream(Files.newOutputStream(folder.resolve("old/a.txt.gz")))) {
      Files.copy(folder.resolve("old/a.txt"), out);
    }
    delete("old/a.txt");
    load("old").failed(1, "--append");
    load("old/a.txt.gz").failed(1, "--append");
  }

  @Test
  void aRestatementThatLacksAPartitionMustSaySo() throws Exception {
    write("in/c=de/a.txt", "ann\n");
    write("in/c=xx/a.txt", "bot\n");
    load("in", "--id", "hour").succeeded();
    delete("in/c=xx/a.txt");
    load("in", "--id", "again", "--replace-partitions").failed(1, "c=xx/a.txt", "--append");
    load("in", "--id", "again", "--replace-partitions", "--append").succeeded();
  }

  @Test
  void aFileOfNoJobOrAnotherJobsColumnsGoOnlyWithOverwrite() throws Exception {
    write("t.csv", "id,spend\nann,5\n");
    load("t.csv", "--column", "id", "--id", "hour").succeeded();
    load("t.csv", "--column", "id", "--codes-only").failed(1, "belongs to load hour");
    write("out/notes.txt", "keep\n");
    load("new", "--replace-partitions").failed(1, "notes.txt", "--overwrite");
    load("new", "--replace-partitions", "--overwrite").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("b.txt");
  }

  @Test
  void aDayOfABackfillIsLoadedAgainOnlyOnceItIsForgotten() throws Exception {
    write("raw/day=1/a.txt", "withdrawn\n");
    load("raw", "--id", "backfill").succeeded();
    delete("out/day=1/a.txt");
    run("load", "new", "--out", "out/day=1").failed(1, "load backfill", "forget");
    cli.run("forget", "out/day=1").succeeded();
    run("load", "new", "--out", "out/day=1").succeeded();
    load("raw", "--id", "backfill").failed(1, "forget", "--overwrite");
    assertThat(dataFilesIn("out/day=1")).containsExactly("b.txt");
  }

  @Test
  void aPartWhoseFolderHasExpiredCanBeForgotten() throws Exception {
    try (Cli.Running first =
        start("load", "old", "--id", "all", "--part", "0/2", "--out", "lake/day=0")) {
      run("load", "new", "--id", "all", "--part", "1/2", "--out", "lake/day=1").succeeded();
      first.await().succeeded();
    }
    assertThat(cli.run("forget", "lake/day=7", "--json").json().path("parts").asInt(0)).isZero();
    Files.move(folder.resolve("lake/day=0"), folder.resolve("expired"));
    run("decode", "lake", "--out", "-").failed(1, "part 0/2");
    cli.run("forget", "lake/day=0").succeeded();
    assertThat(run("decode", "lake", "--out", "-").succeeded().out()).isEqualTo("right\n");
  }

  @Test
  void aPartThatIsRunAgainExceedsTheShareOfInvalidRowsOnlyWhereItDidBefore() throws Exception {
    run("alter", "--as", "integer", "--max-invalid", "25%").succeeded();
    List<String> first =
        List.of(write("0.csv", "id,name\n1,ann\nx,bob\n"), "--id", "hour", "--part", "0/2");
    try (Cli.Running other =
        start("load", write("1.txt", "2\n3\n"), "--id", "hour", "--part", "1/2")) {
      run("load", first, "--column", "id", "--out", "out").succeeded();
      other.await().succeeded();
    }
    run("load", first, "--column", "id", "--out", "out").succeeded();
    run("load", first, "--column", "name", "--out", "wrong").failed(1, "invalid values in 2 of 2");
  }

  @Test
  void aManifestDeletesNothingThroughALink() throws Exception {
    load("old", "--id", "hour").succeeded();
    write("other/ledger.txt", "x\n");
    Files.createSymbolicLink(folder.resolve("out/_x"), Path.of("../other"));
    delete("out/a.txt");
    Path manifest = folder.resolve("out/" + manifestsIn("out").getFirst());
    Files.writeString(
        manifest, Files.readString(manifest).replace("\"a.txt\"", "\"_x/ledger.txt\""));
    load("old", "--id", "hour").failed(1, "a link");
    assertThat(lines("other/ledger.txt")).containsExactly("x");
  }

  @Test
  void markRefusesANullBesideAValueThatHasACode() throws Exception {
    load("new").succeeded();
    write("t.csv", "id,id_code\nright,\n");
    run("mark", "t.csv", "--column", "id", "--out", "marked").failed(1, "row 1", "a null");
    write("t.csv", "id,id_code\nright,1\nunknown,\n,\n");
    run("mark", "t.csv", "--column", "id", "--out", "marked").succeeded();
  }

  @Test
  void anEmptyBucketDoesNotStopATablesSecondColumn() throws Exception {
    write("table/000000_0", "ann\u0001phone\nbob\u0001tablet\n");
    write("table/000001_0", "");
    List<String> hive =
        List.of(
            "--format",
            "txt",
            "--no-header",
            "--delimiter",
            "\\001",
            "--quote",
            "none",
            "--escape",
            "none");
    run("load", "table", hive, "--column", "1", "--out", "first").succeeded();
    run("load", "first", hive, "--column", "2", "--out", "second").succeeded();
    assertThat(lines("second/000000_0.txt")).hasSize(2);
  }
}
