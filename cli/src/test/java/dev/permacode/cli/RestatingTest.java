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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aLoadWithNoIdThatFindsAShardDownIsMissed() throws Exception {
    try (TestCluster own = TestCluster.of(3)) {
      create(own, new Model(), "--replicas", 1);
      load("old").succeeded();
      write("old/c.txt", users(1000, 0, 1000));
      own.signal("KILL", 2);
      assertThat(load("old", "--timeout", 3).status()).isNotZero();
      cli.run("bitmap", "out", "--out", "b").failed(1, "incomplete");
    }
  }

  @Test
  void aLoadThatIsDeniedIsMissed() throws Exception {
    try (TestCluster own = TestCluster.of(1, "--tls")) {
      Path credentials = own.folder().resolve("credentials");
      cli = own.cli(folder).with("PERMACODE_CREDENTIAL", credentials.resolve("admin.pem"));
      run("create", "--replicas", 1).succeeded();
      load("old").succeeded();
      for (List<String> id : List.of(List.<String>of(), List.of("--append", "--id", "hour"))) {
        String hour = id.isEmpty() ? "old" : "new";
        write("old/late.txt", "late\n");
        load(hour, id, "--credential", credentials.resolve("read.pem")).failed(1, "role 'load'");
        cli.run("bitmap", "out", "--out", "b").failed(1, "incomplete");
        load(hour, id).succeeded();
        cli.run("bitmap", "out", "--out", "b").succeeded();
      }
    }
  }

  @Test
  void aLoadWithNoIdThatIsStoppedIsMissedBesideOthers() throws Exception {
    load("old").succeeded();
    try (Cli.Running stopped = start("load", "-", "--format", "txt", "--out", "out")) {
      Cli.waitUntil(() -> !recordsIn("out", "open").isEmpty());
      stopped.signal("TERM").await().failed(1, "Interrupted");
    }
    cli.run("bitmap", "out", "--out", "b").failed(1, "incomplete");
  }

  private String rows() throws Exception {
    return run("decode", "out", "--out", "-").succeeded().out();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRetryOfAFailedLoadUndoesItsRestatement(boolean named) throws Exception {
    List<String> id = named ? List.of("--id", "hour") : List.of();
    loadInOutage("old", id, "--revision", 2).failed(named ? 3 : 1);
    load("new", id, "--revision", 3).succeeded();
    // With the same files, with those fetched again to another folder, and with one more.
    write("fetched/a.txt", "withdrawn\n");
    load("old", id, "--revision", 2).failed(1, "at revision 3", "--revision 4");
    load("fetched", id, "--revision", 2, "--overwrite").failed(1, "at revision 3");
    load("old", "new", id).failed(1, "at revision 3");
    assertThat(rows()).isEqualTo("right\n");
  }

  @Test
  void aRefusedReplayWithALateFileStopsNoReader() throws Exception {
    write("in/day=1/a.txt", "withdrawn\n");
    load("in").succeeded();
    write("in/day=1/late.txt", "late\n");
    write("fix/all.txt", "right\nlate\n");
    run("load", "fix", "--out", "out/day=1", "--revision", 2).succeeded();
    load("in").failed(1, "out/day=1", "at revision 2");
    assertThat(rows()).isEqualTo("right\nlate\n");
  }

  @Test
  void aLateFileFollowsARestatementThatForgetHasAmended() throws Exception {
    write("in/day=2/a.txt", "amy\n");
    write("in/day=2/_temporary/0/b.txt", "bob\n");
    load("in").failed(1, "still arriving");
    write("fix/day=0/c.txt", "right\n");
    write("fix/day=1/c.txt", "right\n");
    load("fix", "--revision", 2).succeeded();
    delete("out/day=0/c.r2.txt");
    cli.run("forget", "out/day=0").succeeded();
    write("late/day=1/late.txt", "late\n");
    load("late", "--append", "--id", "late").failed(1, "the same --id and --revision 2");
    load("late", "--append", "--id", "late", "--revision", 2).succeeded();
    assertThat(dataFilesIn("out")).containsExactly("day=1/c.r2.txt", "day=1/late.r2.txt");
    cli.run("bitmap", "out", "--out", "b").succeeded();
  }

  @Test
  void aFailedHourIsMissedWhateverIsLoadedBesideIt() throws Exception {
    loadInOutage("old", "--append", "--id", "h1").failed(3, "--id h1");
    load("new", "--append", "--id", "h2").succeeded();
    cli.run("bitmap", "out", "--out", "b").failed(1, "load h1 failed");
    cli.run("forget", "out", "--id", "h1").succeeded();
    load("old", "--append", "--id", "h1").failed(1, "at revision 2");
    cli.run("forget", "out", "--id", "h2").failed(1, "b.txt", "Delete them first");
    assertThat(rows()).isEqualTo("right\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"encode", "decode", "mark"})
  void otherCommandsHaveRevisionsAndIdsToo(String command) throws Exception {
    load("old").succeeded();
    List<String> rest = optionsOf(command);
    String table = tableFor(command);
    run(command, write("t/a.csv", table), rest).succeeded();
    compress("t/a.csv");
    run(command, "t", rest).failed(1, "made/a.csv", "--append", "--revision 2");
    run(command, "t", rest, "--revision", 2).succeeded();
    run(command, write("b.csv", table), rest, "--revision", 2, "--append", "--id", "b").succeeded();
    run(command, "t", rest, "--revision", 2).succeeded();
    assertThat(dataFilesIn("made")).containsExactly("a.r2.csv.gz", "b.r2.csv");
  }

  @Test
  void aRestatementRemovesOtherProgramsFilesOnlyWithOverwrite() throws Exception {
    write("out/part-0.csv", "id_code\n7\n");
    load("new", "--revision", 2).failed(1, "part-0.csv", "--overwrite");
    load("new", "--revision", 2, "--overwrite").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("b.r2.txt");
    cli.run("bitmap", "out/b.r2.txt", "--out", "out").failed(1, "b.r2.txt", "--overwrite");
    cli.run("bitmap", "out/b.r2.txt", "--out", "out", "--overwrite").failed(1, "is an input");
  }

  @Test
  void earlierFormsAreRefusedWithTheNewOnes() throws Exception {
    load("old", "--replace-partitions").failed(2, "--replace-partitions");
    load("old", "--append").failed(2, "--append needs an --id");
    load("old", "--revision", 0).failed(2, "from 1");
    run("export", "--out", "out", "--append").failed(2, "replaces the last");
    assertThat(folder.resolve("out")).doesNotExist();
  }

  @Test
  void aLoadIsRefusedAFolderThatHasAVersionWhichTheClusterLacks() throws Exception {
    load("old", "--append", "--id", "h1").succeeded();
    // As it would be after a restore that nothing else shows.
    Path entry = folder.resolve("out/_permacode/log/_1");
    Files.writeString(entry, Files.readString(entry).replace(":1:1,", ":9:50,"));
    load("new", "--append", "--id", "h2").failed(1, "codes up to 50", "permacode resume");
    assertThat(committedLoads()).containsExactly("h1");
  }

  @Test
  void aLoadIsRefusedAFolderOfAnotherDictionaryOfItsName() throws Exception {
    load("old", "--append", "--id", "h1").succeeded();
    try (TestCluster other = TestCluster.of(1)) {
      cli = other.cli(folder);
      run("create", "--replicas", 1).succeeded();
      load("new", "--append", "--id", "h2").failed(1, "another dictionary of this name");
      assertThat(committedLoads()).isEmpty();
      load("new", "--revision", 2, "--overwrite").succeeded();
      assertThat(rows()).isEqualTo("right\n");
    }
  }

  private static List<String> optionsOf(String command) {
    return List.of("--column", command.equals("decode") ? "id_code" : "id", "--out", "made");
  }

  private static String tableFor(String command) {
    return command.equals("encode") ? "id\nwithdrawn\n" : "id,id_code\nwithdrawn,1\n";
  }

  private void compress(String name) throws Exception {
    try (OutputStream out =
        new GZIPOutputStream(Files.newOutputStream(folder.resolve(name + ".gz")))) {
      Files.copy(folder.resolve(name), out);
    }
    delete(name);
  }

  @Test
  void aPartThatIsRefusedItsFolderEndsTheOthers() throws Exception {
    write("out/a.txt", "another program's\n");
    List<String> load = List.of("--id", "hour", "--out", "out", "--part");
    try (Cli.Running other = start("load", "new", load, "1/2")) {
      run("load", "old", load, "0/2").failed(1, "exists already");
      other.await().failed(1, "exists already");
    }
    delete("out/a.txt");
    try (Cli.Running other = start("load", "new", load, "1/2")) {
      run("load", "old", load, "0/2").succeeded();
      other.await().succeeded();
    }
  }

  @Test
  void aPartWhoseFolderHasExpiredCanBeForgotten() throws Exception {
    write("more/c.txt", "more\n");
    try (Cli.Running first =
            start("load", "old", "--id", "all", "--part", "0/3", "--out", "lake/day=4");
        Cli.Running second =
            start("load", "more", "--id", "all", "--part", "1/3", "--out", "lake/day=5")) {
      run("load", "new", "--id", "all", "--part", "2/3", "--out", "lake/day=6").succeeded();
      first.await().succeeded();
      second.await().succeeded();
    }
    Files.move(folder.resolve("lake/day=4"), folder.resolve("expired"));
    assertThat(partsForgotten("lake/day=1")).isZero();
    run("decode", "lake", "--out", "-").failed(1, "part 0/3");
    assertThat(partsForgotten("lake/day=4")).isOne();
    run("decode", "lake", "--out", "values").succeeded();

    // One folder doesn't show where the other parts were.
    Files.move(folder.resolve("lake/day=5"), folder.resolve("expired-too"));
    assertThat(partsForgotten("lake/day=5")).isZero();
    run("decode", "lake", "--out", "-").failed(1, "part 1/3", "--id all");
    assertThat(partsForgotten("lake/day=5", "--id", "all")).isOne();
    assertThat(run("decode", "lake", "--out", "-").succeeded().out()).isEqualTo("right\n");
  }

  private int partsForgotten(String... args) throws Exception {
    return cli.run("forget", List.of(args), "--json").json().get("parts").asInt();
  }

  @Test
  void aPartThatIsRunAgainWithNoOutputIsHeldToTheShareOfInvalidRows() throws Exception {
    run("alter", "--as", "integer", "--max-invalid", "25%").succeeded();
    List<String> first =
        List.of(write("0.csv", "id,name\n1,ann\n2,bob\n"), "--id", "hour", "--part", "0/2");
    try (Cli.Running other =
        start("load", write("1.txt", "2\n3\n"), "--id", "hour", "--part", "1/2")) {
      run("load", first, "--column", "id").succeeded();
      other.await().succeeded();
    }
    run("load", first, "--column", "name").failed(1, "invalid");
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
    load("old", "--id", "hour").failed(1, "damaged");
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
