package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One load by several writers, and writers that are stopped. */
final class PartsTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  private Running part(String part, Object... args) throws Exception {
    return start("load", "--id", "hour", "--part", part, "--out", "out", "--json", List.of(args));
  }

  @ParameterizedTest(name = "{0} files")
  @ValueSource(ints = {2, 7})
  void splitSharesOutEveryFileOnce(int files) throws Exception {
    List<String> all = new ArrayList<>();
    for (int file = 0; file < files; file++) {
      all.addAll(lines(write("in/" + file + ".txt", users(2_000 * (file + 1), 0, 10_000 + file))));
    }
    List<Running> parts = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      parts.add(part(part + "/3", "in", "--split"));
    }
    long rows = 0;
    for (Running part : parts) {
      rows += part.await().json().get("rows").asLong();
    }

    model.load(all);
    assertThat(rows).isEqualTo(all.size());
    assertThat(committedLoads()).containsExactly("hour");
    for (String file : filesIn("in")) {
      assertThat(lines("out/" + file)).isEqualTo(model.codes(lines("in/" + file)));
    }
    assertThat(manifestsIn("out")).hasSize(3);
    run("decode", "out", "--out", "values").succeeded();
    Files.delete(folder.resolve("out/" + manifestsIn("out").get(1)));
    run("decode", "out", "--out", "again").failed(1, "incomplete", "part 1/3");
  }

  @Test
  void nothingIsWrittenBeforeTheCommitAndADeadWriterIsRunAgain() throws Exception {
    write("a.txt", users(1_000, 0, 1_000));
    write("b.txt", users(1_000, 500, 1_500));
    try (Running first = part("0/2", "a.txt")) {
      awaitBegun("hour");
      assertThat(first.process().isAlive()).isTrue();
    }
    assertThat(dataFilesIn("out")).isEmpty();
    assertThat(manifestsIn("out")).isEmpty();
    assertThat(committedLoads()).isEmpty();

    try (Running again = part("0/2", "a.txt")) {
      part("1/2", "b.txt").await().succeeded();
      again.await().succeeded();
    }
    model.load(Stream.concat(lines("a.txt").stream(), lines("b.txt").stream()).toList());
    assertThat(lines("out/a.txt")).isEqualTo(model.codes(lines("a.txt")));
    assertThat(lines("out/b.txt")).isEqualTo(model.codes(lines("b.txt")));
    assertThat(filesIn("out")).hasSize(4);
  }

  @Test
  void eachWriterMayCodeASecondColumnOfItsOwnPart() throws Exception {
    for (String column : List.of("user", "page")) {
      List<Running> writers = new ArrayList<>();
      for (int part = 0; part < 2; part++) {
        String in =
            column.equals("user") ? write(part + ".csv", "user,page\nann,home\n") : "user" + part;
        writers.add(
            start(
                "load",
                in,
                "--column",
                column,
                "--id",
                column,
                "--part",
                part + "/2",
                "--out",
                column + part));
      }
      for (Running writer : writers) {
        writer.await().succeeded();
      }
    }
    run("decode", "page0", "--column", "user_code", "--out", "x").failed(1, "part 1/2");
    run("decode", "page0", "page1", "--column", "user_code", "--out", "x").succeeded();
  }

  @Test
  void aStalledWriterAndItsReplacementBothFinish() throws Exception {
    model.load(List.of("a", "b"));
    try (Running stalled = part("0/2", write("a.txt", "a\n"), "--timeout", 600)) {
      awaitBegun("hour");
      stalled.signal("STOP");
      try (Running replacement = part("0/2", "a.txt")) {
        part("1/2", write("b.txt", "b\n")).await().succeeded();
        replacement.await().succeeded();
      }
      run("decode", "out", "--out", "values").succeeded();
      stalled.signal("CONT").await().succeeded();
    }
    assertThat(lines("out/a.txt")).containsExactly(model.code("a"));
    assertThat(filesIn("out")).hasSize(4);
  }

  @Test
  void aKilledLoadHoldsItsFolderUntilItIsRestated() throws Exception {
    write("a.txt", "a\n");
    run("load", write("b.txt", "b\n"), "--out", "out").succeeded();
    try (Running _ = part("0/2", "a.txt", "--append")) {
      awaitBegun("hour");
    }
    run("decode", "out", "--out", "values").failed(1, "incomplete", "load hour");
    run("load", "a.txt", "--out", "out", "--append", "--id", "hour", "--revision", 2).succeeded();
    run("decode", "out", "--out", "values").succeeded();
  }

  @Test
  void noPartReplacesAnothersFile() throws Exception {
    write("zero/a.txt", "a\n");
    write("one/a.txt", "b\n");
    try (Running zero = part("0/2", "zero")) {
      awaitBegun("hour");
      part("1/2", "one").await().failed(1, "a.txt belongs to", "another name");
      assertThat(zero.await().status()).isIn(1, 3);
    }
    assertThat(committedLoads()).isEmpty();
    run("decode", "out", "--out", "values").failed(1, "incomplete");
    try (Running zero = part("0/2", "zero")) {
      part("1/2", write("b.txt", "b\n")).await().succeeded();
      zero.await().succeeded();
    }
    run("decode", "out", "--out", "values").succeeded();
  }

  @Test
  void norIfTheyStartAtOnce() throws Exception {
    write("zero/a.txt", "a\n");
    write("one/a.txt", "b\n");
    try (Running zero = part("0/2", "zero", "--timeout", 15);
        Running one = part("1/2", "one", "--timeout", 15)) {
      assertThat(List.of(zero.await(), one.await()))
          .allSatisfy(result -> assertThat(result.status()).isIn(1, 3))
          .anySatisfy(result -> result.failed(1, "a.txt belongs to"));
    }
    assertThat(committedLoads()).isEmpty();
    assertThat(filesIn("out")).isEmpty();
  }

  @Test
  void aPartThatCannotWriteTellsTheOthers() throws Exception {
    write("disk", "no folder");
    try (Running zero = part("0/2", write("a.txt", "a\n"))) {
      awaitBegun("hour");
      run("load", write("b.txt", "b\n"), "--id", "hour", "--part", "1/2", "--out", "disk/out")
          .failed(1, "can't be written");
      zero.await().failed(1, "disk/out");
    }
  }

  @Test
  void ifNoneWasWaitingItsRefusalDoesNotMeetTheRerun() throws Exception {
    write("out", "no folder");
    part("0/2", write("a.txt", "a\n")).await().failed(1, "can't be written");
    Files.delete(folder.resolve("out"));
    try (Running one = part("1/2", write("b.txt", "b\n"))) {
      awaitBegun("hour");
      assertThat(one.process().waitFor(5, TimeUnit.SECONDS)).as("it has ended").isFalse();
      part("0/2", "a.txt").await().succeeded();
      one.await().succeeded();
    }
  }

  /** Writes far more than a pipe holds, so the command is copying its input when this returns. */
  private static void awaitReading(Running command) throws IOException {
    command.process().getOutputStream().write("id\n".repeat(1 << 20).getBytes(UTF_8));
  }

  @Test
  void aKilledLoadLeavesNoCopyOfStandardInput() throws Exception {
    try (Running load = start("load", "-", "--spill-dir", "spill")) {
      awaitReading(load);
      load.signal("KILL").await();
    }
    assertThat(folder.resolve("spill")).isEmptyDirectory();
  }

  @Test
  void anInterruptWhileReadingIsStatus1() throws Exception {
    try (Running load = start("load", "-", "--spill-dir", "spill", "--out", "out")) {
      awaitReading(load);
      load.signal("TERM").await().failed(1, "Interrupted");
    }
    assertThat(filesIn("spill")).isEmpty();
    assertThat(committedLoads()).isEmpty();
  }

  @Test
  void anInterruptedWriterWithdrawsItsPart() throws Exception {
    try (Running writer = part("0/2", write("a.txt", "a\n"))) {
      Cli.waitUntil(this::isOpen);
      writer.signal("TERM").await().failed(1, "Interrupted");
    }
    part("1/2", write("b.txt", "b\n"), "--timeout", 5).await().failed(1, "part");
    assertThat(committedLoads()).isEmpty();
  }

  private boolean isOpen() throws Exception {
    return cli.run("status", "--json")
        .json()
        .get("loads")
        .findValuesAsString("dictionary")
        .contains(dictionary);
  }

  @Test
  void anInterruptAfterTheCommitIsStatus3() throws Exception {
    write("a.txt", users(200_000, 0, 1_000));
    // Nobody reads the codes from this pipe, so the command can't finish.
    Cli blocked = cli.inShell("mkfifo pipe; exec \"$@\" 1<>pipe");
    try (Running load = blocked.start("load", dictionary, "a.txt", "--id", "hour", "--out", "-")) {
      Cli.waitUntil(() -> !committedLoads().isEmpty());
      load.signal("TERM").await().failed(3, "Interrupted", "--id hour");
    }
  }

  @Test
  void aWriterThatGivesUpWithStatus1IsNeverCommitted() throws Exception {
    part("0/2", write("a.txt", "a\n"), "--timeout", 10).await().failed(1, "part");
    part("1/2", write("b.txt", "b\n"), "--timeout", 10).await().failed(1, "part");
    assertThat(committedLoads()).isEmpty();
    assertWroteNothing("out");
    run("decode", "out", "--out", "values").failed(1, "load hour failed");
  }
}
