package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The promises of an output folder. */
final class OutputTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    write("in/a.txt", "a\nb\n");
    write("other/a.txt", "c\n");
  }

  @Test
  void theManifestNamesTheDictionaryTheVersionAndTheFiles() throws Exception {
    run("load", "in", "--out", "out", "--sync").succeeded();

    assertThat(filesIn("out")).hasSize(2);
    JsonNode manifest =
        JsonMapper.shared().readTree(folder.resolve("out/" + manifestsIn("out").getFirst()));
    assertThat(manifest.get("version").asLong()).isEqualTo(1);
    assertThat(manifest.get("files").toString()).isEqualTo("{\"a.txt\":4}");
    assertThat(
            cli.run("status", "--json").json().get("dictionaries").findValuesAsString("identity"))
        .contains(manifest.get("job").get("dictionary_identity").asString());
  }

  @Test
  void clashesAreRefusedBeforeLoading() throws Exception {
    write("taken/a.txt", "another program's\n");
    write("coded.csv", "id,id_code\na,1\n");

    run("load", "in", "other", "--out", "out").failed(1, "in/a.txt", "other/a.txt");
    run("load", "in", "other", "--out", "-").failed(1, "one file");
    run("load", "in/a.txt", "--out", "in").failed(1, "replace the input");
    Files.createSymbolicLink(folder.resolve("link"), Path.of("in"));
    run("load", "in/a.txt", "--out", "link").failed(1, "replace the input");
    run("load", "in", "--out", "in/codes").failed(1, "in the input folder");
    run("load", "in", "--out", "taken").failed(1, "a.txt exists");
    run("load", "in", "--out", "taken/a.txt/below").failed(1, "taken/a.txt");
    run("load", "coded.csv", "--column", "id", "--out", "out").failed(1, "id_code");

    assertThat(committedLoads()).isEmpty();
    assertThat(filesIn("in")).containsExactly("a.txt");
    assertThat(lines("in/a.txt")).containsExactly("a", "b");
    assertThat(filesIn("taken")).containsExactly("a.txt");
    assertThat(lines("taken/a.txt")).containsExactly("another program's");
  }

  @Test
  void aNewColumnThatAReaderWouldTakeForAnotherIsRefused() throws Exception {
    write("t.csv", "id,Id_Code\na,1\n");
    write("t.jsonl", "{\"id\":1}\n{\"id\":2,\"ID_CODE\":1}\n");
    write("parts/ID_code=7/t.csv", "id,n\na,1\n");
    run("load", "t.csv", "--column", "id", "--out", "out").failed(1, "Id_Code");
    run("load", "t.jsonl", "--column", "id", "--out", "lines").failed(1, "line 2", "ID_CODE");
    run("load", "parts", "--column", "id", "--out", "all", "--codes-only").failed(1, "ID_code=7");
    run("export", "--out", "code=1/out").failed(1, "code=1");
    assertThat(committedLoads()).isEmpty();
  }

  @Test
  void aManifestBesideJsonIsNoJson() throws Exception {
    write("t.json", "{\"id\":\"a\"}\n");
    List<String> split = List.of("t.json", "--id", "hour", "--split", "--out", "out", "--part");
    try (Cli.Running withNoFile = start("load", split, "1/2")) {
      run("load", split, "0/2").succeeded();
      withNoFile.await().succeeded();
    }
    assertThat(manifestsIn("out")).hasSize(2);
    for (String manifest : manifestsIn("out")) {
      assertThat(manifest).doesNotContain(".json");
      assertThat(lines("out/" + manifest).getFirst()).startsWith("#");
    }
    run("load", "out", "--column", "id_code").failed(1, "holds codes");
  }

  @Test
  void aFileThatHasLostRowsMakesNoFailedLoadGood() throws Exception {
    write("hour/a.txt", "ann\n");
    write("hour/b.txt", "bob\ncy\n");
    run("load", "hour", "--out", "out", "--max-new", 0).failed(1);
    for (String left : List.of("", "bob\n")) {
      write("hour/b.txt", left);
      run("load", "hour", "--out", "out").failed(1, "7 bytes in b.txt", "--revision 2");
    }
    write("hour/b.txt", "bob\ncy\n");
    run("load", "hour", "--out", "out").succeeded();
  }

  @Test
  void aLoadThatFailedBeforeItReadStandardInputIsMadeGoodOnlyBySome() throws Exception {
    cli.start("load", "absent", "-", "--out", "out").feed("").await().failed(1);
    start("load", "-", "--out", "out").feed("").await().failed(1, "standard input");
    run("load", "in", "--out", "out").failed(1, "standard input");
    start("load", "-", "--out", "out").feed("ann\n").await().succeeded();
    assertThat(recordsIn("out", "open")).isEmpty();
  }

  @Test
  void aQuietHourDoesNotLetAForgottenDayEmptyItsTable() throws Exception {
    write("day/hour=1/a.csv", "u\nann\n");
    write("day/hour=2/a.csv", "u\n");
    run("load", "day", "--column", "u", "--out", "coded").succeeded();
    Object[] sum = {"bitmap", "coded", "--column", "u_code", "--table", "--out", "table"};
    cli.run(sum).succeeded();
    Files.move(folder.resolve("coded/hour=1"), folder.resolve("expired"));
    cli.run("forget", "coded").succeeded();
    cli.run(sum).failed(1, "deleted and forgotten");
    assertThat(cli.run("count", "table").succeeded().out()).isEqualToIgnoringWhitespace("1");
  }

  @Test
  void aFailedLoadsFolderIsNotPassedOverUntilItIsRunAgain() throws Exception {
    run("load", "in", "--out", "days/1").succeeded();
    run("load", write("b.csv", "id\nc\nd,e\n"), "--out", "days/2").failed(1, "line 3");
    run("decode", "days", "--out", "values").failed(1, "days/2", "failed");
    run("load", "other", "--append", "--id", "late", "--out", "days/2").succeeded();
    run("decode", "days", "--out", "values").failed(1, "days/2", "failed");
    run("load", write("b.csv", "id\nc\n"), "--out", "days/2", "--revision", 2, "--overwrite")
        .succeeded();
    run("decode", "days/2/b.r2.csv", "--column", "id_code", "--out", "values")
        .failed(1, "other PATHs");
    run("decode", "days/2/b.r2.csv", "--column", "id_code", "--out", "hour").succeeded();
    assertThat(recordsIn("days/2", "open")).isEmpty();
  }

  @Test
  void aFailureBeforeAnyReadingLeavesWordToo() throws Exception {
    run("load", "in", "--out", "days/1").succeeded();
    List<List<String>> failing =
        List.of(
            List.of("load", dictionary, "missing.txt"),
            List.of("export", "no-such-dictionary"),
            List.of("bitmap", "in"),
            List.of("load", dictionary, "in", "--credential", "missing.pem"),
            List.of("decode", dictionary, "missing.txt"));
    for (List<String> command : failing) {
      cli.run(command, "--out", "days/2").failed(1);
      String note = recordsIn("days/2", "open").getLast();
      cli.run("bitmap", "days", "--out", "b").failed(1, "failed", "permacode forget", note);
      cli.run("forget", note).succeeded();
    }
    cli.run("bitmap", "days", "--out", "b").succeeded();
  }

  @Test
  void aRefusedRetryOfAForgottenDayLeavesNoWord() throws Exception {
    run("load", "other", "--out", "days/1").succeeded();
    run("load", "in", "--out", "days/2").succeeded();
    Files.delete(folder.resolve("days/2/a.txt"));
    cli.run("forget", "days/2").succeeded();
    run("load", "in", "--out", "days/2").failed(1, "forgotten", "--revision 2");
    cli.run("bitmap", "days", "--out", "b").succeeded();
  }

  @Test
  void anInputMayLieBelowItsOutput() throws Exception {
    run("load", "in", "--out", "day/coded").succeeded();
    cli.run("bitmap", "day/coded", "--out", "day").succeeded();
    run("load", "other", "--out", ".", "--append", "--id", "top").succeeded();
    run("load", write("raw.txt", "d\n")).succeeded();
  }

  @Test
  void aGlobOrOneFileAnswersForEveryJobOfItsFolder() throws Exception {
    run("load", "in", "--id", "first", "--out", "out").succeeded();
    run("load", write("b.txt", "c\n"), "--append", "--id", "second", "--out", "out").succeeded();
    write("more/day/c.txt", "d\n");
    run("load", "more", "--append", "--id", "third", "--out", "out").succeeded();
    Cli glob = cli.inShell("exec \"$@\" out/*");
    glob.run("bitmap", "--out", "b").succeeded();
    cli.inShell("exec \"$@\" out/*/*").run("bitmap", "--out", "b").succeeded();
    Files.delete(folder.resolve("out/day/c.txt"));
    glob.run("bitmap", "--out", "b").failed(1, "out/day", "c.txt is missing");
    cli.run("bitmap", "out/a.txt", "--out", "b").succeeded();
    Files.delete(folder.resolve("out/b.txt"));
    cli.run("bitmap", "out/a.txt", "--out", "b").failed(1, "b.txt is missing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"load", "encode"})
  void anOldDayCanBeDeletedAndForgotten(String command) throws Exception {
    write("raw/dt=1/a.txt", "a\n");
    write("raw/dt=2/a.txt", "b\n");
    run("load", "raw").succeeded();
    run(command, "raw", "--out", "out").succeeded();
    Files.move(folder.resolve("out/dt=1"), folder.resolve("expired"));
    run("decode", "out", "--out", "-").failed(1, "dt=1 is missing", "permacode forget");

    cli.run("forget", "out/dt=2").failed(1, "Nothing was forgotten");
    assertThat(cli.run("forget", "out/dt=1", "--json").json().get("files").asInt()).isOne();
    run(command, "raw", "--out", "out").failed(1, "out/dt=1", "forgotten");
    Files.delete(folder.resolve("raw/dt=1/a.txt"));
    run(command, "raw", "--out", "out").succeeded();
    assertThat(run("decode", "out", "--out", "-").succeeded().out()).isEqualTo("b\n");
  }

  @Test
  void onlyTheSameLoadMayReplaceAFile() throws Exception {
    run("load", "in", "--id", "first", "--out", "out").succeeded();
    List<String> codes = lines("out/a.txt");

    run("load", "other", "--out", "out").failed(1, "--id first");
    run("encode", "in", "--id", "first", "--out", "out").failed(1, "another command");
    run("load", "other", "--append", "--id", "other", "--out", "out").failed(1, "load first");
    run("decode", "out", "--out", "values").failed(1, "load other failed");
    cli.run("forget", "out", "--id", "other").succeeded();
    write("out/a.txt", "damaged");
    run("load", "in", "--id", "first", "--out", "out").succeeded();
    run("load", write("b.txt", "c\n"), "--append", "--id", "second", "--out", "out").succeeded();
    assertThat(lines("out/a.txt")).isEqualTo(codes);
    assertThat(manifestsIn("out")).hasSize(3);
    assertThat(committedLoads()).containsExactly("first", "second");
    run("decode", "out", "--out", "values").succeeded();
    run("decode", "out", "--out", "values").succeeded();
    assertThat(lines("values/b.txt")).containsExactly("c");
  }

  @Test
  void aLaterLoadStopsOnlyTheRerunsWhoseResultItMayChange() throws Exception {
    run("encode", "in", "--missing", "null", "--out", "misses").succeeded();
    for (String input : List.of("in", "other")) {
      run("load", input).succeeded();
      run("encode", "in", "--out", "codes").succeeded();
      run("decode", "codes", "--out", "values").succeeded();
    }

    assertThat(lines("values/a.txt")).containsExactly("a", "b");
    assertThat(manifestsIn("values")).hasSize(1);
    run("encode", "in", "--missing", "null", "--out", "misses").failed(1, "a.txt", "--revision 2");
  }

  @Test
  void aRerunClearsWhatKilledRunsLeft() throws Exception {
    List<String> part = List.of("in", "--id", "hour", "--part", "0/2", "--out", "out");
    try (Cli.Running killed = start("load", part)) {
      awaitBegun("hour");
      killed.signal("KILL").await();
    }
    // What it would have left later.
    String run = recordsIn("out", "open").getFirst().replaceAll(".*(_[0-9a-f]{16})_.*", "$1");
    write("out/_permacode/drafts/" + run + "_0", "1\n");

    try (Cli.Running other = start("load", "other", "--id", "hour", "--part", "1/2")) {
      run("load", part).succeeded();
      other.await().succeeded();
    }
    assertThat(filesIn("out")).containsExactly(manifestsIn("out").getFirst(), "a.txt");
    assertThat(recordsIn("out", "drafts")).isEmpty();
    assertThat(recordsIn("out", "open")).isEmpty();
  }

  @Test
  void aResultThatCannotBePrintedIsAFailure() throws Exception {
    Cli full = cli.inShell("exec \"$@\" >/dev/full");
    full.run("load", dictionary, "in", "--id", "hour", "--json").failed(3, "No space", "--id hour");
    full.run("versions", dictionary).failed(1, "No space");
  }

  @Test
  void aReaderThatLeavesEarlyDrawsAMessageOnlyFromALoad() throws Exception {
    write("many.txt", users(100_000, 0, 100_000));
    Cli head = cli.inShell("set -o pipefail; \"$@\" | head -1");
    head.run("load", dictionary, "many.txt", "--out", "-").failed(3, "committed as version 1");

    Cli.Result export = head.run("export", dictionary, "--format", "csv", "--out", "-");
    assertThat(export.status()).isEqualTo(1);
    assertThat(export.out()).isEqualTo("value,code\n");
    assertThat(export.err()).isEmpty();
  }

  @Test
  void filesWithNoEndingTakeTheFormatGiven() throws Exception {
    write("hive/day=1/000000_0", "id,n\nx,1\n");
    write("hive/_SUCCESS", "");
    write("hive/more.tsv", "id\tn\ny\t2\n");

    run("load", "hive", "--column", "id").failed(1, "000000_0");
    run("load", "hive", "--column", "id", "--format", "csv", "--out", "out", "--codes-only")
        .succeeded();

    model.load(List.of("x", "y"));
    assertThat(committedLoads()).hasSize(1);
    assertThat(lines("out/day=1/000000_0.csv"))
        .containsExactly("id_code", model.codes(List.of("x")).getFirst());
    assertThat(lines("out/more.tsv"))
        .containsExactly("id_code", model.codes(List.of("y")).getFirst());
  }

  @Test
  void decodeRefusesAnIncompleteFolder() throws Exception {
    write("in/day/b.txt", "c\n");
    run("load", "in", "--out", "out").succeeded();
    run("decode", "out/day", "--out", "part").succeeded();
    Files.delete(folder.resolve("out/a.txt"));

    run("decode", "out", "--out", "values").failed(1, "incomplete", "a.txt");
    write("out/day/c.txt", "1\n");
    run("decode", "out/day", "--out", "values").failed(1, "c.txt is left over");
    Files.delete(folder.resolve("out/day/c.txt"));
    write("out/a.txt", "1\n");
    run("decode", "out", "--out", "values").failed(1, "incomplete", "cut");
    run("decode", "out", "--out", "values", "--allow-incomplete").succeeded();
  }

  @Test
  void decodeRefusesAnotherDictionarysCodesUnlessNoManifestTells(TestCluster cluster)
      throws Exception {
    run("load", "in", "--out", "days/1").succeeded();
    create(cluster, new Model());
    loadAndCheck(List.of("x", "y"));

    run("decode", "days", "--out", "values").failed(1, "different dictionary");
    run("decode", "days/1/a.txt", "--out", "values").failed(1, "different dictionary");
    Files.copy(folder.resolve("days/1/a.txt"), folder.resolve("copy.txt"));
    assertThat(run("decode", "copy.txt", "--out", "-").succeeded().out().lines())
        .containsExactlyInAnyOrder("x", "y");
  }

  @Test
  void aFailureToWriteAfterTheCommitIsStatus3() throws Exception {
    List<String> values = users(400_000, 0, 500);
    write("in/large.csv", Stream.concat(Stream.of("id"), values.stream()).toList());
    // Files may have 8 MB: enough for the libraries that Java unpacks, but not for the table.
    Cli limited = cli.inShell("ulimit -f 8000; exec \"$@\"");

    limited
        .run("load", dictionary, "in", "--exact", "--id", "hour", "--out", "out")
        .failed(3, "version 1", "--id hour");
    assertWroteNothing("out");
    // Its rows are missed even among those of other jobs.
    run("encode", write("later.txt", "a\n"), "--append", "--id", "later", "--out", "out")
        .succeeded();
    run("decode", "out", "--out", "values").failed(1, "load hour failed");
    cli.inShell("exec \"$@\" >/dev/full")
        .run("load", dictionary, "in/a.txt", "--id", "hour", "--out", "-")
        .failed(3, "No space left", "--id hour");

    run("load", "in", "--exact", "--id", "hour", "--out", "out", "--codes-only", "--append")
        .succeeded();
    model.load(Stream.concat(Stream.of("a", "b"), values.stream()).toList());
    assertThat(lines("out/a.txt")).isEqualTo(model.codes(List.of("a", "b")));
    assertThat(committedLoads()).containsExactly("hour");
  }
}
