package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.KnownIssue;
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
  void aLoadThatMetNoClusterCannotUndoItsRestatement() throws Exception {
    loadInOutage("old", "--id", "hour").failed(3);
    load("new", "--id", "again", "--replace-partitions").succeeded();
    load("old", "--id", "hour", "--replace-partitions").failed(1, "load again", "has replaced");
    assertThat(run("decode", "out", "--out", "-").succeeded().out()).isEqualTo("right\n");
  }

  @Test
  void aRestatedOutageShutsOutItsOwnFilesAndNotTheNextHours() throws Exception {
    loadInOutage("old", "--append").failed(1);
    load("new", "--id", "again", "--replace-partitions").succeeded();
    load("old", "--append").failed(1, "has replaced", "delete out/_permacode-");
    delete("old/a.txt");
    write("old/c.txt", "more\n");
    load("old", "--append").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("b.txt", "c.txt");
  }

  @Test
  void aLoadWithNoIdThatFindsAShardDownIsMissed() throws Exception {
    try (TestCluster own = TestCluster.of(3)) {
      create(own, new Model(), "--replicas", 1);
      load("old").succeeded();
      own.signal("KILL", 2);
      assertThat(load(write("c.txt", users(1000, 0, 1000)), "--timeout", 3).status()).isNotZero();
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
      for (List<String> id : List.of(List.<String>of(), List.of("--id", "hour"))) {
        String hour = write("hour-%d.txt".formatted(id.size()), "user-%d\n".formatted(id.size()));
        load(hour, id, "--credential", credentials.resolve("read.pem")).failed(1, "role 'load'");
        cli.run("bitmap", "out", "--out", "b").failed(1, "incomplete");
        load(hour, id).succeeded();
        cli.run("bitmap", "out", "--out", "b").succeeded();
      }
    }
  }

  @Test
  void aRestatementWithAnUnchangedFileIsNoReplay() throws Exception {
    load("old").succeeded();
    load(write("late/c.txt", "late\n")).succeeded();
    write("new/a.txt", "withdrawn\n");
    load("new", "--replace-partitions").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("a.txt", "b.txt");
  }

  @Test
  void aCommandThatHasGainedReplacePartitionsIsNoReplay() throws Exception {
    load("old").succeeded();
    load("new").succeeded();
    load("old", "--replace-partitions").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("a.txt");
  }

  @Test
  void anEmptyFileIsNoNewRowsForALateRun() throws Exception {
    write("old/empty.txt", "");
    load("old", "--replace-partitions").succeeded();
    load("new", "--id", "again", "--replace-partitions").succeeded();
    load("old", "--replace-partitions").failed(1, "has replaced");
    write("old/empty.txt", "filled\n");
    load("old", "--replace-partitions").succeeded();
  }

  @Test
  void aLoadWithNoIdCannotUndoOneThatAddedToItsFiles() throws Exception {
    load("old/a.txt", "--replace-partitions").succeeded();
    load("old/a.txt", "new/b.txt", "--replace-partitions").succeeded();
    load("old/a.txt", "--replace-partitions").failed(1, "give an --id");
    assertThat(dataFilesIn("out")).containsExactly("a.txt", "b.txt");
    load("new/b.txt", "--replace-partitions").succeeded();
  }

  @Test
  void aLateRunDoesNotUndoACorrectionOfItsOptions() throws Exception {
    write("in/a.txt", "ann\nguest\n");
    load("in").succeeded();
    load("in", "--null", "guest").succeeded();
    load("in").failed(1, "a.txt", "--overwrite");
    load("in", "--replace-partitions").failed(1, "a.txt", "--overwrite");
    load("in", "--null", "guest").succeeded();
    assertThat(lines("out/a.txt")).containsExactly("1", "");
    assertThat(run("decode", "out", "--out", "-").succeeded().out()).doesNotContain("guest");

    load("in", "--overwrite").succeeded();
    load("in").succeeded();
    load("in", "--null", "guest").failed(1, "--overwrite");
  }

  @Test
  void norDoesARetryByItsIdOrAfterAnOutage() throws Exception {
    write("in/a.txt", "ann\nguest\n");
    load("in", "--id", "hour").succeeded();
    load("in", "--id", "hour", "--null", "guest").succeeded();
    load("in", "--id", "hour").failed(1, "a.txt", "--overwrite");

    write("next/b.txt", "bob\nguest\n");
    loadInOutage("next").failed(1);
    load("next", "--null", "guest").succeeded();
    load("next").failed(1, "b.txt", "--overwrite");
    assertThat(List.of(lines("out/a.txt"), lines("out/b.txt"))).allMatch(rows -> rows.contains(""));
  }

  @Test
  void aCorrectionThatFailedIsNotOvertakenByAReplay() throws Exception {
    load("old").succeeded();
    loadInOutage("old", "--null", "withdrawn").failed(1);
    load("old").succeeded();
    load("old", "--null", "withdrawn").succeeded();
  }

  @Test
  void overwriteAloneDoesNotUndoTheRestatementOfFilesThatChangedHands() throws Exception {
    load("old", "--id", "hour").succeeded();
    load("old").succeeded();
    load("new", "--id", "again", "--replace-partitions").succeeded();
    load("old", "--id", "hour", "--overwrite").failed(1, "load again", "--replace-partitions");
    assertThat(run("decode", "out", "--out", "-").succeeded().out()).isEqualTo("right\n");
    load("old", "--id", "hour", "--overwrite", "--replace-partitions").succeeded();
    load("old", "--id", "hour", "--overwrite").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("a.txt");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadAndItsCorrectionThatBothFailedAreRetriedInOrder(boolean named) throws Exception {
    List<String> id = named ? List.of("--id", "hour") : List.of();
    write("in/a.txt", "ann\nguest\n");
    loadInOutage("in", id).failed(named ? 3 : 1);
    loadInOutage("in", id, "--null", "guest").failed(named ? 3 : 1);
    assertThat(filesIn("out")).hasSize(2);
    load("in", id).succeeded();
    load("in", id, "--null", "guest").succeeded();
    load("in", id).failed(1, "a.txt", "--overwrite");
    assertThat(run("decode", "out", "--out", "-").succeeded().out()).doesNotContain("guest");
  }

  @Test
  void aLateRunDoesNotUndoOptionsThatChangedOnlyLaterHours() throws Exception {
    load("old").succeeded();
    load("old", "--null", "guest").succeeded();
    write("old/c.txt", "guest\n");
    load("old", "--null", "guest").succeeded();
    load("old").failed(1, "--overwrite");
    load("old", "--null", "guest").succeeded();
  }

  @Test
  void aRestatingRetryFromAnotherFolderDoesNotUndoARestatement() throws Exception {
    loadInOutage("old", "--replace-partitions").failed(1);
    load("new", "--id", "again", "--replace-partitions").succeeded();
    load(write("fetched/a.txt", "withdrawn\n"), "--replace-partitions");

    List<String> now = dataFilesIn("out");
    KnownIssue.expectFailure(
        "more-retries-undo-restatements", () -> assertThat(now).containsExactly("b.txt"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "day=1/"})
  void aFailedEncodesGlobWithOneMoreFileDoesNotUndoARestatement(String day) throws Exception {
    String withdrawn = write("in/" + day + "a.txt", "withdrawn\n");
    write("fix/" + day + "b.txt", "right\n");
    run("encode", day.isEmpty() ? withdrawn : "in", "--out", "made").failed(1);
    run("load", "old", "new").succeeded();
    run("encode", "fix", "--out", "made", "--replace-partitions").succeeded();
    String more = write("more/c.txt", "right\n");
    run("encode", day.isEmpty() ? withdrawn : "in", more, "--out", "made")
        .failed(1, "has replaced", "another folder");
    assertThat(dataFilesIn("made/" + day)).containsExactly("b.txt");
    cli.run("bitmap", "made", "--out", "b").failed(1, "incomplete");
    run("encode", more, "--out", "made").succeeded();
    if (day.isEmpty()) {
      cli.run("bitmap", "made", "--out", "b").succeeded();
    }
  }

  @Test
  void theNextExportToAFailedEncodesPathsIsNoRetry() throws Exception {
    List<String> rest = List.of("--out", "made", "--replace-partitions");
    run("encode", "old/a.txt", rest).failed(1);
    run("load", "old", "new").succeeded();
    run("encode", "new", rest).succeeded();
    run("encode", write("old/a.txt", "right\n"), write("old/c.txt", "right\n"), rest).succeeded();
    assertThat(dataFilesIn("made")).containsExactly("a.txt", "c.txt");
  }

  @Test
  void aFailedNightOfARestatingEncodeStopsNoWiderWindow() throws Exception {
    List<String> rest = List.of("--out", "made", "--replace-partitions");
    List<String> days =
        List.of(
            write("in/1.txt", "right\n"),
            write("in/2.txt", "right\n"),
            write("in/3.txt", "right\n"));
    run("encode", days.subList(0, 2), rest).failed(1);
    run("load", "old", "new").succeeded();
    run("encode", days.subList(1, 3), rest).succeeded();
    run("encode", days, rest).succeeded();
    assertThat(dataFilesIn("made")).containsExactly("1.txt", "2.txt", "3.txt");
  }

  @Test
  void anEncodeDoesNotUndoARestatementAfterItsDayWasAwayForAnHour() throws Exception {
    write("in/day=0/x.txt", "right\n");
    write("in/day=1/a.txt", "withdrawn\n");
    run("encode", "in", "--out", "made").failed(1);
    run("load", "old", "new").succeeded();
    write("fix/day=1/b.txt", "right\n");
    run("encode", "fix", "--out", "made", "--replace-partitions").succeeded();
    Files.move(folder.resolve("in/day=1"), folder.resolve("held"));
    run("encode", "in", "--out", "made").succeeded();
    write("in/day=2/c.txt", "right\n");
    run("encode", "in", "--out", "made").succeeded();
    Files.move(folder.resolve("held"), folder.resolve("in/day=1"));
    run("encode", "in", "--out", "made").failed(1, "has replaced");
    assertThat(dataFilesIn("made/day=1")).containsExactly("b.txt");
    cli.run("bitmap", "made", "--out", "b").succeeded();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatCameAfterARestatementIsNotTakenForAStagedOne(boolean amended) throws Exception {
    write("in/day=2/a.txt", "amy\n");
    write("in/day=2/_temporary/0/b.txt", "bob\n");
    load("in").failed(1);
    write("fix/day=0/c.txt", "right\n");
    write("fix/day=1/c.txt", "right\n");
    load("fix", "--id", "fix", "--replace-partitions").succeeded();
    Files.move(folder.resolve("in/day=2/_temporary"), folder.resolve("moved"));
    write("in/day=2/b.txt", "bob\n");
    load("in").succeeded();
    write("in/day=1/late.txt", "late\n");
    if (!amended) {
      load("in").succeeded();
      return;
    }
    delete("out/day=0/c.txt");
    cli.run("forget", "out/day=0").succeeded();

    Cli.Result hourly = load("in");
    KnownIssue.expectFailure("amended-restatement-refuses-a-late-file", hourly::succeeded);
  }

  @Test
  void otherRowsMayBeReadWithTheOptionsOfBefore() throws Exception {
    load("old", "--replace-partitions").succeeded();
    load("old", "--replace-partitions", "--exact").succeeded();
    write("old/a.txt", "rewritten\n");
    load("old", "--replace-partitions").succeeded();
    load("new").succeeded();
  }

  @Test
  void aLateRunForCodesOnlyDoesNotReplaceTheTable() throws Exception {
    write("t.csv", "id,spend\nann,5\n");
    List<String> codesOnly = List.of("--column", "id", "--codes-only", "--replace-partitions");
    load("t.csv", codesOnly).succeeded();
    load("t.csv", "--column", "id", "--replace-partitions").succeeded();
    load("t.csv", codesOnly).failed(1, "t.csv", "--overwrite");
    assertThat(lines("out/t.csv")).containsExactly("id,spend,id_code", "ann,5,1");
  }

  @Test
  void aFailedLoadIsMadeGoodInAnotherDictionaryOnlyFromItsOwnFiles() throws Exception {
    cli.run("load", "mistyped", "old", "--id", "hour", "--out", "out").failed(1, "mistyped");
    load("old", "--id", "hour").succeeded();
    cli.run("bitmap", "out", "--out", "b").succeeded();
    cli.run("load", "devices", write("d.txt", "tv\n"), "--id", "next", "--out", "out").failed(1);
    load("new", "--id", "next").succeeded();
    cli.run("bitmap", "out", "--out", "b").failed(1, "load next into devices", "failed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"current", "current/.", "./current/./", "current/../current/."})
  void anInputHasGoneWhenThePathsLinkLeadsElsewhere(String path) throws Exception {
    Files.createSymbolicLink(folder.resolve("current"), Path.of("old"));
    load(path, "--id", "hour").succeeded();
    delete("current");
    Files.createSymbolicLink(folder.resolve("current"), Path.of("new"));
    load(path, "--id", "again").failed(1, "old/a.txt", "--append");
  }

  @Test
  void aLoadWithNoIdThatFailsOnItsInputIsMissedBesideOthers() throws Exception {
    load("old").succeeded();
    load("missing.txt").failed(1, "no such file");
    cli.run("bitmap", "out", "--out", "b").failed(1, "incomplete");
    load("new").succeeded();
    cli.run("bitmap", "out", "--out", "b").succeeded();
  }

  @Test
  void aFailedEncodeIsMissedBesideOthers() throws Exception {
    load("old").succeeded();
    run("encode", "new", "--out", "out").failed(1);
    cli.run("bitmap", "out", "--out", "b").failed(1, "incomplete");
    load("new/b.txt").succeeded();
    cli.run("bitmap", "out", "--out", "b").succeeded();
  }

  @Test
  void aLoadWithNoIdThatIsStoppedIsMissedBesideOthers() throws Exception {
    load("old").succeeded();
    try (Cli.Running stopped = start("load", "-", "--format", "txt", "--out", "out")) {
      Cli.waitUntil(() -> filesIn("out").stream().anyMatch(name -> name.endsWith(".claim")));
      stopped.signal("TERM").await().failed(1, "Interrupted");
    }
    cli.run("bitmap", "out", "--out", "b").failed(1, "incomplete");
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
    compress("old/a.txt");
    load("old").failed(1, "--append");
    load("old/a.txt.gz").failed(1, "--append");
  }

  @ParameterizedTest
  @ValueSource(strings = {"encode", "decode", "mark"})
  void norIsItByAnotherCommand(String command) throws Exception {
    load("old").succeeded();
    List<String> rest = optionsOf(command);
    String table = tableFor(command);
    run(command, write("t/a.csv", table), rest).succeeded();
    compress("t/a.csv");
    run(command, "t/a.csv.gz", rest).failed(1, "t/a.csv", "--append", "--replace-partitions");
    run(command, "t/a.csv.gz", rest, "--replace-partitions").succeeded();
    run(command, "t/a.csv.gz", rest).succeeded();
    run(command, write("t/b.csv", table), rest).succeeded();
    assertThat(dataFilesIn("made")).containsExactly("a.csv.gz", "b.csv");
    compress("t/b.csv");
    run(command, "t/b.csv.gz", rest, "--append").succeeded();
  }

  @ParameterizedTest
  @ValueSource(strings = {"encode", "decode", "mark"})
  void norIsAnExportThatALinkNowLeadsTo(String command) throws Exception {
    load("old").succeeded();
    List<String> rest = optionsOf(command);
    String table = tableFor(command);
    write("v1/a.csv", table);
    write("v2/b.csv", table);
    Files.createSymbolicLink(folder.resolve("current"), Path.of("v1"));
    run(command, "current", rest).succeeded();
    delete("current");
    Files.createSymbolicLink(folder.resolve("current"), Path.of("v2"));
    run(command, "current", rest).failed(1, "v1/a.csv", "--append", "--replace-partitions");
    run(command, "current", rest, "--replace-partitions").succeeded();
    run(command, "current", rest).succeeded();
    assertThat(dataFilesIn("made")).containsExactly("b.csv");
  }

  @Test
  void aFailedEncodeCannotUndoOneThatAddedToItsFiles() throws Exception {
    List<String> rest = List.of("--out", "made", "--replace-partitions");
    run("encode", "old", rest).failed(1);
    run("load", "old", "new").succeeded();
    run("encode", "old", "new", rest).succeeded();
    run("encode", "old", rest).failed(1, "has since added to them", "--overwrite");
    assertThat(dataFilesIn("made")).containsExactly("a.txt", "b.txt");
    run("encode", "old", rest, "--overwrite").succeeded();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "day=1/"})
  void norOneThatRestatedIt(String day) throws Exception {
    write("first/" + day + "a.txt", "withdrawn\n");
    write("second/" + day + "b.txt", "right\n");
    run("encode", "first", "--out", "made").failed(1);
    run("load", "old", "new").succeeded();
    run("encode", "second", "--out", "made", "--replace-partitions").succeeded();
    for (String name : filesIn("made")) {
      if (name.endsWith(".claim")) {
        cli.run("forget", "made/" + name).succeeded();
      }
    }
    run("encode", "first", "--out", "made").failed(1, "--overwrite");
    run("decode", "made", "--out", "-").succeeded();
    assertThat(dataFilesIn("made/" + day)).containsExactly("b.txt");
    run("encode", "first", "--out", "made", "--overwrite", "--replace-partitions").succeeded();
    run("encode", "first", "--out", "made").succeeded();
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
  void aForgottenRestatementIsNotRefusedForTheFileThatItKept() throws Exception {
    write("in/day=1/a.txt", "ann\n");
    load("in", "--id", "one").succeeded();
    write("in/day=1/b.txt", "bob\n");
    load("in", "--id", "two", "--replace-partitions").succeeded();
    delete("out/day=1/a.txt", "out/day=1/b.txt");
    cli.run("forget", "out/day=1").succeeded();
    load("in", "--id", "two", "--overwrite").succeeded();
  }

  @Test
  void aRetryDoesNotUndoARestatementAfterItsDayWasAwayForAnHour() throws Exception {
    write("in/day=0/x.txt", "xena\n");
    load("in").succeeded();
    write("in/day=1/a.txt", "withdrawn\n");
    assertThat(loadInOutage("in").status()).isNotZero();
    write("fix/day=1/b.txt", "right\n");
    load("fix", "--id", "fix", "--replace-partitions").succeeded();
    Files.move(folder.resolve("in/day=1"), folder.resolve("held"));
    write("in/day=2/c.txt", "cat\n");
    load("in").succeeded();
    Files.move(folder.resolve("held"), folder.resolve("in/day=1"));
    load("in").failed(1, "load fix", "has replaced");
    assertThat(dataFilesIn("out/day=1")).containsExactly("b.txt");
    cli.run("bitmap", "out", "--out", "b").succeeded();
  }

  @Test
  void aRefusedReplayLeavesNoWordOfALateFileWhoseRowsTheRestatementHas() throws Exception {
    write("in/day=1/a.txt", "withdrawn\n");
    load("in").succeeded();
    write("in/day=1/late.txt", "late\n");
    write("fix/day=1/all.txt", "right\nlate\n");
    load("fix", "--id", "fix", "--replace-partitions").succeeded();
    load("in").failed(1, "has replaced");

    Cli.Result reader = cli.run("bitmap", "out", "--out", "b");
    KnownIssue.expectFailure("fixes-for-failed-hours-went-wrong", reader::succeeded);
  }

  @Test
  void aLoadWithMoreFilesIsNoReplay() throws Exception {
    load("old").succeeded();
    write("old/c.txt", "more\n");
    assertThat(load("old", "--json").json().get("replayed").asBoolean()).isFalse();
    assertThat(load("old", "--json").json().get("replayed").asBoolean()).isTrue();
  }

  @Test
  void aNewFileWithNoRowsDoesNotLetALateRunUndoACorrection() throws Exception {
    write("t/a.csv", "id\nann\nguest\n");
    load("t", "--column", "id").succeeded();
    load("t", "--column", "id", "--null", "guest").succeeded();
    List<String> corrected = lines("out/a.csv");
    write("t/b.csv", "id\n");
    load("t", "--column", "id").failed(1, "a.csv", "other options", "--overwrite");
    assertThat(lines("out/a.csv")).isEqualTo(corrected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--null=guest", "--overwrite"})
  void anHourThatComesWithCorrectedOptionsIsMissedUntilOneOfThemIsChosen(String choice)
      throws Exception {
    write("in/a.txt", "ann\nguest\n");
    load("in").succeeded();
    load("in", "--null", "guest").succeeded();
    write("in/b.txt", "bob\n");
    load("in").failed(1, "a.txt", "--overwrite");
    cli.run("bitmap", "out", "--out", "b").failed(1, "incomplete");
    load("in", choice).succeeded();
    cli.run("bitmap", "out", "--out", "b").succeeded();
    write("in/c.txt", "cat\n");
    load("in", choice.equals("--overwrite") ? List.of() : choice).succeeded();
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
