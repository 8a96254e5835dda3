package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.values.Reading;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Input;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.pipeline.folders.output.FolderOutlet;
import dev.permacode.pipeline.folders.output.OutputRequest;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.tasks.Coding;
import dev.permacode.pipeline.tasks.LoadTask;
import dev.permacode.pipeline.tasks.Pipeline;
import dev.permacode.pipeline.tasks.Target;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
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
  @ValueSource(strings = {"load --id hour", "load", "encode"})
  void fewerOrOtherRowsOrOptionsNeedTheNextRevision(String command) throws Exception {
    run("load", "in", "--column", "user").succeeded();
    assertThat(code(command).json().get("replayed").asBoolean()).isFalse();
    assertThat(code(command).json().get("replayed").asBoolean()).isTrue();
    List<String> before = filesIn("out");

    code(command, "--null", "bob").failed(1, "options", "--revision 2");
    write("in/a.csv", "user,n\nann,7\nbob,8\n");
    code(command).failed(1, "a.csv", "--revision 2");
    write("in/a.csv", "user,n\nann,1\nbob,2\n");
    rename("in/b.csv", "b.csv");
    code(command).failed(1, "b.csv", "--revision 2");
    assertThat(filesIn("out")).isEqualTo(before);
    assertThat(recordsIn("out", "open")).isEmpty();

    code(command, "--revision", 2).succeeded();
    rename("b.csv", "in/b.csv");
    code(command).failed(1, "at revision 2");
    assertThat(dataFilesIn("out")).containsExactly("a.r2.csv");
    run("decode", "out", "--column", "user_code", "--out", "values").succeeded();
    assertThat(dataFilesIn("values")).containsExactly("a.r2.r1.csv");
  }

  @Test
  void aLateFileNeedsNoOptionUnlessTheLoadsIdHasCommitted() throws Exception {
    code("load").succeeded();
    write("in/c.csv", "user,n\ncat,4\n");
    assertThat(code("load").json().get("replayed").asBoolean()).isFalse();
    assertThat(dataFilesIn("out")).containsExactly("a.csv", "b.csv", "c.csv");
    assertThat(manifestsIn("out")).hasSize(1);

    code("load --id hour --revision 2").succeeded();
    write("in/d.csv", "user,n\ndan,5\n");
    code("load --id hour --revision 2").failed(1, "not in it", "--revision 3");
    run("decode", "out", "--column", "user_code", "--out", "values").succeeded();
    code("load --id hour --revision 3").succeeded();
    assertThat(committedLoads()).endsWith("hour@2", "hour@3");
  }

  @Test
  void theListOfInvalidRowsComesAndGoesWithItsJob() throws Exception {
    run("alter", "--as", "integer", "--max-invalid", "50%").succeeded();
    write("in/a.csv", "user\n1\nx\n");
    write("in/b.csv", "user\n2\n");
    for (String command : List.of("load", "load", "load --id two --revision 2")) {
      code(command).succeeded();
      assertThat(filesIn("out"))
          .filteredOn(name -> name.startsWith("_permacode_invalid"))
          .hasSize(1);
    }
    write("in/a.csv", "user\n1\n");
    code("load --id three --revision 3").succeeded();
    assertThat(filesIn("out")).noneMatch(name -> name.startsWith("_permacode_invalid"));
  }

  @Test
  void parquetIsKnownAgainByItsColumnAlone() throws Exception {
    loadAndCheck(users(20_000, 0, 20_000));
    run("export", "--out", "export").succeeded();
    List<String> encode = List.of("export", "--column", "value", "--out", "out", "--json");
    run("encode", encode, "--codes-only").succeeded();
    assertThat(run("encode", encode, "--codes-only").json().get("replayed").asBoolean()).isTrue();
    run("encode", encode).failed(1, "options", "--revision 2");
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
    run("load", split, "0/2", "--out", "elsewhere").succeeded();
    cli.run("bitmap", "out", "elsewhere", "--column", "user_code", "--out", "b")
        .failed(1, "other files");
  }

  @Test
  void loadsInOneProcessShareAFolderAndTakeTurnsAtItsMemory(TestCluster cluster) throws Exception {
    Pipeline pipeline = new Pipeline(128 << 20, 64 << 20, folder);
    Location out = new LocalFile(folder.resolve("out"));
    ClientOptions options = pipeline.limit(ClientOptions.defaults());
    Semaphore room = new Semaphore(2);
    LoadTask.Committer committer =
        (_, _, commit) -> {
          assertThat(room.tryAcquire()).isTrue();
          var _ = commit.get();
          room.release();
        };
    try (Permacode client = Permacode.connect(Address.parseList(cluster.address()), options)) {
      Target target = new Target(dictionary, () -> client.dictionary(dictionary), null);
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
            OutputRequest request =
                new OutputRequest(
                    "load",
                    new Revision("h" + hour, 1),
                    Part.WHOLE,
                    Set.of(OutputRequest.Option.APPEND));
            try (FolderOutlet outlet =
                FolderOutlet.begin(out, request, files.paths(), new SystemScheduler())) {
              pipeline.run(
                  new LoadTask(
                      coding,
                      "h" + hour,
                      Part.WHOLE,
                      false,
                      LoadTask.Terms.USUAL,
                      outlet,
                      committer),
                  StepListener.NONE);
            }
          });
    }
    run("decode", "out", "--out", "values").succeeded();
    for (int hour = 0; hour < 8; hour++) {
      assertThat(lines("values/" + hour + ".txt")).isEqualTo(lines(hour + ".txt"));
    }
  }
}
