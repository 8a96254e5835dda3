package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.TestWorkers;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Loads in which each worker reads its own machine's files. */
@Execution(ExecutionMode.SAME_THREAD)
final class OwnFilesTest extends Workbench {
  private static final List<Object> OWN =
      List.of("--on-workers", "--own-files", "--expect-workers", 2, "--json");
  private static final List<Object> ALONE =
      List.of("--on-workers", "--own-files", "--expect-workers", 1);
  private static TestCluster cluster;
  private TestWorkers workers;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.of(1, "--no-worker");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createDictionary() throws Exception {
    create(cluster, new Model(), "--replicas", 1);
    workers = new TestWorkers(cli);
  }

  @AfterEach
  void stopWorkers() throws Exception {
    workers.close();
  }

  @Test
  void eachWorkerFollowsItsOwnLinks() throws Exception {
    write("disk/a.txt", "ann\n");
    write("other/disk/b.txt", "bob\n");
    write("other/more/c.txt", "cy\n");
    workers.start(1, "--root", "disk");
    workers.startFrom(cluster.cli(folder.resolve("other")), 1, "--root", "disk", "--root", "more");
    // That link leads elsewhere for each process, as one may on each machine.
    assertThat(run("load", "/proc/self/cwd/disk", "other/more", OWN).json().get("rows").asLong())
        .isEqualTo(3);

    run("load", "disk", OWN).failed(1, "No PATH is under");
    run("load", "disk", "other/more", "lake", OWN).failed(1, "lake is under no worker's --root");
  }

  @Test
  void aPatternAboveTheRootsIsRefusedSinceEachMachineHasOtherDisks() throws Exception {
    write("data/disk1/in/a.txt", "ann\n");
    write("data/disk2/in/b.txt", "bob\n");
    workers.start(1, "--root", "data/disk1");
    workers.start(1, "--root", "data/disk2");
    run("load", "data/disk*/in", OWN).failed(1, "a PATH in each root");
    assertThat(run("load", "data/disk1/i*", "data/disk2/i*", OWN).json().get("rows").asLong())
        .isEqualTo(2);
  }

  @Test
  void aPatternThatEndsInASlashTakesOnlyFolders() throws Exception {
    write("day/hour=7/a.txt", "ann\n");
    write("day/hour=8/b.txt", "bob\n");
    write("day/rejected.txt", "bot\n");
    write("more/c.txt", "cy\n");
    workers.start(1, "--root", "day");
    workers.start(1, "--root", "more");
    assertThat(run("load", "day/*/", "--json").json().get("rows").asLong()).isEqualTo(2);
    assertThat(run("load", "day/*/", "more/*", OWN).json().get("rows").asLong()).isEqualTo(3);
  }

  @Test
  void theRetryOfAPatternMayNameTheFolderAboveButNoOtherPattern() throws Exception {
    write("ev/hour=7/a.txt", "ann\n");
    write("ev/hour=8/a.txt", "bob\n");
    run("load", "ev/hour=*", "--out", "coded").failed(1, "give a folder above both");
    run("load", "ev/hour=7*", "--out", "coded").failed(1, "other PATHs");
    run("load", "ev", "--out", "coded").succeeded();
    assertThat(recordsIn("coded", "open")).isEmpty();
  }

  @Test
  void theCommandsUmaskAndOptionsReachTheWorkers() throws Exception {
    write("lake/in/a.txt", "ann\nbob\n");
    workers.start(1, "--root", "lake");
    under("077")
        .run("load", dictionary, "lake/in", "--on-workers", "--out", "lake/out")
        .succeeded();
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(folder.resolve("lake/out/a.txt"))))
        .isEqualTo("rw-------");

    write("lake/out/a.txt", "1\n1\n");
    List<String> bitmap = List.of("bitmap", "lake/out", "--on-workers", "--out", "bits");
    cli.run(bitmap).failed(1, "--allow-incomplete");
    cli.run(bitmap, "--allow-incomplete").succeeded();
  }

  @Test
  void aLoadThatReachesNoWorkerIsMissedAndPartitionsCanBeRestated() throws Exception {
    write("a/in/region=eu/a.txt", "ann\n");
    write("b/in/region=us/b.txt", "bob\n");
    run("load", "a/in", "--out", "shared/hour=7").succeeded();
    List<Object> hour = List.of("a/in", "b/in", OWN, "--out", "shared/hour=8");
    List<String> day = List.of("bitmap", "shared", "--out", "bits", "--json");
    run("load", hour).failed(1, "the cluster lists 0");
    cli.run(day).failed(1, "hour=8 is incomplete");

    workers.start(1, "--root", "a", "--root", "shared");
    workers.start(1, "--root", "b", "--root", "shared");
    run("load", hour).succeeded();
    assertThat(recordsIn("shared", "open")).isEmpty();
    write("a/in/region=eu/a.txt", "ann\ncy\n");
    run("load", hour, "--revision", 2).succeeded();
    assertThat(cli.run(day).json().get("rows").asLong()).isEqualTo(4);

    Files.move(folder.resolve("b/in/region=us"), folder.resolve("b/in/region=eu"));
    run("load", hour, "--revision", 3).failed(1, "has no file for that folder");
  }

  @Test
  void aReplayIntoAMisspeltDictionaryStopsReadersOnlyIfItHadALateFile() throws Exception {
    write("lake/in/a.txt", "ann\n");
    workers.start(1, "--root", "lake");
    List<Object> hour = List.of("lake/in", ALONE, "--out", "lake/out");
    run("load", hour).succeeded();
    cli.run("load", "misspelt", hour).failed(1, "misspelt");
    assertThat(recordsIn("lake/out", "open")).isEmpty();
    write("lake/in/late.txt", "bob\n");
    cli.run("load", "misspelt", hour).failed(1, "misspelt");
    cli.run("bitmap", "lake/out", "--out", "bits").failed(1, "incomplete");
  }

  @Test
  void leavingOutADamagedFileTakesTheNextRevision() throws Exception {
    write("lake/in/a.csv", "u,n\nann,1\n");
    workers.start(1, "--root", "lake");
    for (List<?> way : List.of(List.of(), List.of("--on-workers"), ALONE)) {
      List<Object> hour = List.of("lake/in", way, "--column", "u", "--out", "lake/" + way.size());
      write("lake/in/b.csv", "u,n\nbob,1\n");
      write("lake/in/c.csv", "u,n\n" + "cy,1\n".repeat(500_000) + "\"dee,1\n");
      run("load", hour).failed(1, "c.csv");
      Files.delete(folder.resolve("lake/in/c.csv"));
      run("load", hour).failed(1, "lacks c.csv", "--revision 2");
      run("load", hour, "--revision", 2).succeeded();
    }
  }

  @Test
  void aLoadThatFailedBeforeAnyWorkerReadIsHeldToItsPaths() throws Exception {
    write("lake/a/a.txt", "ann\n");
    write("lake/b/b.txt", "bob\n");
    workers.start(1, "--root", "lake");
    run(
            "load",
            "lake/a",
            "lake/b",
            "--out",
            "lake/out",
            "--on-workers",
            "--own-files",
            "--expect-workers",
            2)
        .failed(1, "--expect-workers is 2");
    run("load", "lake/a", "--out", "lake/out", ALONE).failed(1, "other PATHs");
    run("load", "lake/a", "lake/b", "--out", "lake/out", ALONE).succeeded();
    assertThat(recordsIn("lake/out", "open")).isEmpty();
  }

  @Test
  void aPartWhoseDiskHangsEndsTheLoad() throws Exception {
    write("lake/in/a.txt", "ann\n");
    Files.createDirectories(folder.resolve("lake/out/_permacode/log"));
    // Opening a pipe that nobody writes to never returns.
    cli.launchedBy("mkfifo").run("lake/out/_permacode/log/_1").succeeded();
    workers.start(1, "--root", "lake");
    run("load", "lake/in", ALONE, "--out", "lake/out", "--timeout", 10).failed(1, "stood still");
    assertThat(committedLoads()).isEmpty();
  }

  @Test
  void theFoldersFollowTheUmask() throws Exception {
    write("lake/in/a.txt", "ann\n");
    workers.start(1, "--root", "lake");
    for (String mode : List.of("rwxrwxrwx", "rwxr-xr-x")) {
      makeFolder("lake/" + mode, mode);
      String out = "lake/" + mode + "/day/hour=7";
      under("077").run("load", dictionary, "lake/in", ALONE, "--out", out).succeeded();
      for (String made : List.of("/..", "", "/_permacode/open")) {
        assertThat(Files.getPosixFilePermissions(folder.resolve(out + made)))
            .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      }
    }
  }

  @Test
  void theCommandMakesNoFolderThatWouldShutOutAWorker() throws Exception {
    write("in/a.txt", "ann\n");
    makeFolder("coded", "rwxrwxr-x");
    List<Object> load = List.of("load", dictionary, "in", ALONE, "--out", "coded/hour=7");
    under("022").run(load).failed(1, "the cluster lists 0");
    assertThat(folder.resolve("coded")).isEmptyDirectory();
    under("002").run(load).failed(1, "the cluster lists 0");
    assertThat(recordsIn("coded", "open")).isNotEmpty();
  }

  @Test
  void anHourWhoseFolderOnlyWorkersMayMakeLeavesNoTraceIfNoneIsUp() throws Exception {
    write("in/a.txt", "ann\n");
    makeFolder("coded", "rwxrwxr-x");
    run("load", "in", "--out", "coded/hour=6").succeeded();
    under("022").run("load", dictionary, "in", ALONE, "--out", "coded/hour=7").failed(1, "lists 0");
    cli.run("bitmap", "coded", "--out", "bits").succeeded();
  }

  @Test
  void anyPartOfARetryEndsTheCommandsNote() throws Exception {
    write("a.txt", "ann\n");
    write("b.txt", "bob\n");
    makeFolder("second", "rwxr-xr-x");
    run("load", "b.txt", ALONE, "--id", "h", "--out", "second").failed(1, "the cluster lists 0");
    try (var first =
        cli.start("load", dictionary, "a.txt", "--id", "h", "--part", "0/2", "--out", "first")) {
      run("load", "b.txt", "--id", "h", "--part", "1/2", "--out", "second").succeeded();
      first.await().succeeded();
    }
    assertThat(recordsIn("second", "open")).isEmpty();
  }

  @Test
  void theCommandsNoteStaysIfAWorkerCanLeaveNone() throws Exception {
    write("other/lake/in/a.txt", "ann\n");
    write("other/lake/out", "in the worker's way");
    makeFolder("lake", "rwxr-xr-x");
    workers.startFrom(cluster.cli(folder.resolve("other")), 1, "--root", "lake");
    run("load", "other/lake/in", ALONE, "--out", "/proc/self/cwd/lake/out")
        .failed(1, "can't be written");
    cli.run("bitmap", "lake", "--out", "bits").failed(1, "out is incomplete");
  }

  private void makeFolder(String name, String mode) throws Exception {
    Files.setPosixFilePermissions(
        Files.createDirectories(folder.resolve(name)), PosixFilePermissions.fromString(mode));
  }

  private Cli under(String umask) {
    return cli.launchedBy(
        "bash", "-c", "umask " + umask + "; exec \"$0\" \"$@\"", Cli.LAUNCHER.toString());
  }
}
