package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.values.Reading;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Input;
import dev.permacode.pipeline.input.Selection;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.FolderOutlet;
import dev.permacode.pipeline.output.Outlet;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.Progress;
import dev.permacode.pipeline.tasks.Coding;
import dev.permacode.pipeline.tasks.LoadTask;
import dev.permacode.pipeline.tasks.Pipeline;
import dev.permacode.pipeline.tasks.Target;
import dev.permacode.store.LocalFile;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Running a command again into its folder neither doubles rows nor loses any. */
final class ReplaysTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    write("in/a.csv", "user,n\nann,1\nbob,2\n");
    write("in/b.csv", "user,n\neve,3\n");
  }

  private Cli.Result code(String command, Object... options) throws Exception {
    return run(
        command.replaceAll(" .*", ""),
        Stream.of(command.split(" ")).skip(1).toList(),
        List.of("in", "--column", "user", "--out", "out", "--json"),
        List.of(options));
  }

  private void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to));
  }

  @ParameterizedTest
  @ValueSource(strings = {"load --id hour", "encode"})
  void renamedInputsReplaceTheirOutputs(String command) throws Exception {
    run("load", "in", "--column", "user").succeeded();
    assertThat(code(command).json().get("replayed").asBoolean()).isFalse();
    List<String> rows = lines("out/a.csv");
    rename("in/a.csv", "in/c.csv");
    rename("in/b.csv", "in/d.csv");

    assertThat(code(command).json().get("replayed").asBoolean()).isTrue();
    assertThat(dataFilesIn("out")).containsExactly("c.csv", "d.csv");
    assertThat(manifestsIn("out")).hasSize(1);
    assertThat(lines("out/c.csv")).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"load --id hour", "load", "encode"})
  void fewerOrOtherRowsNeedOverwrite(String command) throws Exception {
    run("load", "in", "--column", "user").succeeded();
    code(command).succeeded();
    List<String> before = filesIn("out");

    write("in/a.csv", "user,n\nann,7\nbob,8\n");
    code(command).failed(1, "a.csv", "--overwrite");
    write("in/a.csv", "user,n\nann,1\nbob,2\n");
    Files.delete(folder.resolve("in/b.csv"));
    code(command).failed(1, "--overwrite");
    assertThat(filesIn("out")).isEqualTo(before);

    code(command, "--overwrite").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("a.csv");
    run("decode", "out", "--column", "user_code", "--out", "values").succeeded();
  }

  @Test
  void aLoadWithNoIdReplacesOnlyTheSameFiles() throws Exception {
    code("load").succeeded();
    write("in/c.csv", "user,n\ncat,4\n");
    assertThat(code("load").json().get("replayed").asBoolean()).isFalse();
    assertThat(manifestsIn("out")).hasSize(1);

    rename("in", "loaded");
    write("in/d.csv", "user,n\ncat,4\n");
    code("load").failed(1, "c.csv", "same bytes", "--id");
    run("load", write("e.csv", "user,n\ncat,4\n"), "--column", "user", "--out", "out").succeeded();
    code("load --id next --append").succeeded();
    assertThat(dataFilesIn("out")).containsExactly("a.csv", "b.csv", "c.csv", "d.csv", "e.csv");
  }

  @Test
  void aRefusalAdvisesRestatingOnlyWhereNoOtherJobWouldGo() throws Exception {
    code("load --id hour").succeeded();
    rename("in", "loaded");
    write("in/c.csv", "user,n\nann,1\ncat,4\n");
    String advice = "a new --id and --replace-partitions, which removes a.csv, b.csv.";
    code("load --id hour --replace-partitions").failed(1, advice);
    code("load --id hour --overwrite").failed(1, "not in it", advice);

    run("load", write("d.csv", "user\ndan\n"), "--id", "next", "--out", "out").succeeded();
    assertThat(code("load --id hour").failed(1, "--overwrite").err()).doesNotContain("partitions");

    code("load --id hour --overwrite").failed(1, "delete its files (a.csv, b.csv)", "forget out`");
    Files.delete(folder.resolve("out/a.csv"));
    Files.delete(folder.resolve("out/b.csv"));
    cli.run("forget", "out").succeeded();
    code("load --id restated").succeeded();
    run("decode", "out", "--column", "user_code", "--out", "values").succeeded();
    assertThat(dataFilesIn("values")).containsExactly("c.csv", "d.csv");
  }

  @Test
  void restatingReplacesJustTheFoldersThatAreWrittenTo() throws Exception {
    for (String name : List.of("dt=1/a.txt", "dt=1/b.txt", "dt=2/a.txt")) {
      write("raw/" + name, "ann\n");
    }
    List<String> backfill = List.of("raw", "--id", "backfill", "--out", "out");
    run("load", backfill).succeeded();
    write("part0/dt=1/b.txt", "bob\n");
    run("load", "part0", "--out", "out").failed(1, "dt=1/b.txt but leaves dt=2/a.txt.");
    write("part1/dt=1/c.txt", "cat\n");
    run("load", "part0/dt=1", "--out", "out/dt=1", "--replace-partitions")
        .failed(1, "load backfill", "whose --out");

    List<String> restate = List.of("--id", "v2", "--out", "out", "--replace-partitions", "--part");
    try (Cli.Running first = start("load", "part0", restate, "0/2")) {
      run("load", "part1", restate, "1/2").succeeded();
      first.await().succeeded();
    }
    run("decode", "out", "--out", "values").succeeded();
    assertThat(dataFilesIn("values")).containsExactly("dt=1/b.txt", "dt=1/c.txt", "dt=2/a.txt");
    assertThat(lines("values/dt=1/b.txt")).containsExactly("bob");
    run("load", backfill, "--replace-partitions").failed(1, "load v2", "has replaced");
  }

  @Test
  void theListOfInvalidRowsComesAndGoesWithItsJob() throws Exception {
    run("alter", "--as", "integer", "--max-invalid", "50%").succeeded();
    write("in/a.csv", "user\n1\nx\n");
    write("in/b.csv", "user\n2\n");
    for (String command : List.of("load --id one", "load --id one", "load --id two --overwrite")) {
      code(command).succeeded();
      assertThat(filesIn("out"))
          .filteredOn(name -> name.startsWith("_permacode_invalid"))
          .hasSize(1);
    }
    write("in/a.csv", "user\n1\n");
    code("load --id three --replace-partitions").succeeded();
    assertThat(filesIn("out")).noneMatch(name -> name.startsWith("_permacode_invalid"));
  }

  @Test
  void aReplayRemovesNoFileThatSomeoneHasEdited() throws Exception {
    code("load --id hour").succeeded();
    write("out/a.csv", "user,n,user_code,note\nann,1,1,checked by hand\n");
    rename("in/a.csv", "in/c.csv");
    code("load --id hour").failed(1, "a.csv was changed", "--overwrite");
    assertThat(lines("out/a.csv")).last().asString().endsWith("by hand");
  }

  @Test
  void parquetIsKnownAgainWhicheverLayoutIsWritten() throws Exception {
    loadAndCheck(users(20_000, 0, 20_000));
    run("export", "--out", "export").succeeded();
    Files.copy(
        folder.resolve("export/part-00000.parquet"),
        Files.createDirectory(folder.resolve("t")).resolve("0.parquet"));
    for (int time = 0; time < 3; time++) {
      List<String> layout = time == 1 ? List.of() : List.of("--codes-only");
      run("encode", "t", "--column", "value", "--out", "out", layout).succeeded();
      assertThat(dataFilesIn("out")).containsExactly(time + ".parquet");
      rename("t/" + time + ".parquet", "t/" + (time + 1) + ".parquet");
    }
  }

  @Test
  void writersThatShareOutDifferentListingsCommitNothing() throws Exception {
    List<String> split = List.of("in", "--column", "user", "--id", "hour", "--split", "--part");
    try (Cli.Running first = start("load", split, "0/2")) {
      awaitBegun("hour");
      write("in/late.csv", "user,n\ncat,4\ndan,5\nfay,6\n");
      run("load", split, "1/2").failed(1, "other files to share out");
      first.await().failed(1, "other files to share out");
    }
    assertThat(committedLoads()).isEmpty();

    try (Cli.Running first = start("load", split, "0/2", "--out", "out")) {
      assertThat(run("load", split, "1/2", "--out", "out", "--json").json().get("size").asLong())
          .isEqualTo(6);
      first.await().succeeded();
    }
    rename("in/late.csv", "in/later.csv");
    run("load", split, "0/2", "--out", "out").succeeded();
    cli.run("bitmap", "out", "--column", "user_code", "--out", "b").failed(1, "other files");
  }

  @Test
  void loadsInOneProcessShareAFolderAndTakeTurnsAtItsMemory(TestCluster cluster) throws Exception {
    Pipeline pipeline = new Pipeline(128 << 20, 64 << 20, folder);
    Outlet out = new FolderOutlet(new LocalFile(folder.resolve("out")));
    ClientOptions options = pipeline.limit(ClientOptions.defaults());
    Semaphore room = new Semaphore(2);
    LoadTask.Committer committer =
        load -> {
          assertThat(room.tryAcquire()).isTrue();
          LoadResult result = load.commit();
          room.release();
          return result;
        };
    try (Permacode client = Permacode.connect(Address.parseList(cluster.address()), options)) {
      Target target = new Target(() -> client.dictionary(dictionary), null);
      Parallel.forEach(
          IntStream.range(0, 8).boxed().toList(),
          hour -> {
            Path file = folder.resolve(write(hour + ".txt", users(2_000, 0, 1_000 + 300 * hour)));
            Selection files = Selection.of(new LocalFile(file));
            Coding coding =
                new Coding(
                    files,
                    List.of(target),
                    Reading.DEFAULT,
                    Framing.USUAL,
                    false,
                    Input.Layout.WHOLE_TABLE);
            pipeline.run(
                new LoadTask(coding, null, Part.WHOLE, false, out, committer), Progress.NONE);
          });
    }
    run("decode", "out", "--out", "values").succeeded();
    for (int hour = 0; hour < 8; hour++) {
      assertThat(lines("values/" + hour + ".txt")).isEqualTo(lines(hour + ".txt"));
    }
  }
}
