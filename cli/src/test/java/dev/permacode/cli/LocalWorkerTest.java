package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Commands that the cluster's worker runs. Its log shows which those were. */
@Execution(ExecutionMode.SAME_THREAD)
final class LocalWorkerTest extends Workbench {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.of(1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    long worker = worker();
    cluster.close();
    assertThat(TestCluster.isRunning(worker)).isFalse();
  }

  @BeforeEach
  void createDictionary() throws Exception {
    if (!TestCluster.isRunning(worker())) {
      cluster.start().succeeded();
    }
    create(cluster, new Model(), "--replicas", 1);
  }

  private static long worker() throws IOException {
    return Long.parseLong(Files.readString(cluster.folder().resolve("worker.pid")).strip());
  }

  private static boolean workerRan(Running command) throws IOException {
    return Files.readString(cluster.folder().resolve("worker.log"))
        .contains(" for process " + command.process().pid() + ":");
  }

  private static Result inWorker(Running command) throws Exception {
    Result result = command.await();
    assertThat(workerRan(command)).as("the worker ran %s", result).isTrue();
    return result;
  }

  private static Result byItself(Running command) throws Exception {
    Result result = command.await();
    assertThat(workerRan(command)).as("the worker ran %s", result).isFalse();
    return result;
  }

  /** More than a pipe holds, so the worker is reading by the end of this. */
  private static Running onceReading(Running command) throws IOException {
    command.process().getOutputStream().write("u1\n".repeat(100_000).getBytes(UTF_8));
    return command;
  }

  @Test
  void itUsesTheCommandsFolderUmaskAndStateFolder() throws Exception {
    List<String> values = users(5_000, 0, 3_000);
    Cli careful =
        cli.inShell("umask 077; exec \"$@\"").with("XDG_STATE_HOME", folder.resolve("state"));
    JsonNode report =
        inWorker(
                careful.start(
                    "load", dictionary, write("in/a.txt", values), "--out", "shut", "--json"))
            .json();
    inWorker(
            cli.inShell("umask 022; exec \"$@\"")
                .start("encode", dictionary, "in", "--out", "open"))
        .succeeded();

    assertThat(report.get("new").asLong()).isEqualTo(model.load(values));
    assertThat(lines("shut/a.txt")).isEqualTo(model.codes(values)).isEqualTo(lines("open/a.txt"));
    assertThat(modeOf("shut/a.txt")).isEqualTo("rw-------");
    assertThat(modeOf("open/a.txt")).isEqualTo("rw-r--r--");
    assertThat(folder.resolve("state/permacode")).isNotEmptyDirectory();
  }

  private String modeOf(String name) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name)));
  }

  @Test
  void standardStreamsCarryData() throws Exception {
    List<String> values = users(400_000, 0, 3_000);
    Result result =
        inWorker(start("load", "-", "--out", "-").feed(String.join("\n", values) + "\n"))
            .succeeded();
    model.load(values);
    assertThat(result.out().lines().toList()).isEqualTo(model.codes(values));
    assertThat(result.err()).contains("is version 1");

    Cli headed = cli.inShell("exec \"$@\" > >(head -1)");
    Result cut = inWorker(headed.start("encode", dictionary, write("a.txt", values), "--out", "-"));
    assertThat(cut.status()).isEqualTo(1);
    assertThat(cut.err()).isEmpty();
    inWorker(cli.inShell("exec \"$@\" >/dev/full").start("versions", dictionary))
        .failed(1, "No space left");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "absent.txt",
        "a.csv",
        "a.csv --column x --out a.csv/below",
        "a.csv --credential /absent.pem",
        "a.csv --split",
        "--nonsense",
        "--help"
      })
  void messagesAndStatusesAreThoseOfALocalRun(String line) throws Exception {
    write("a.csv", "x,y\n1,2\n");
    List<String> words = List.of(line.split(" ", -1));
    Result local = byItself(start("load", words, "--local"));
    assertThat(inWorker(start("load", words)))
        .usingRecursiveComparison()
        .ignoringFields("command")
        .isEqualTo(local);
  }

  @Test
  void progressShowsOnATerminal() throws Exception {
    Cli onTerminal = cli.inShell("script -qec \"$*\" /dev/null");
    assertThat(onTerminal.run("load", dictionary, write("a.txt", "a\n")).succeeded().out())
        .contains("Committing (");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "exec \"$@\" a.txt --memory 256m",
        "exec \"$@\" /dev/fd/3 --format txt 3<a.txt",
        "ln -s /dev/stdin b.txt; exec \"$@\" b.txt <a.txt",
        "ulimit -f 100000; exec \"$@\" a.txt",
        "PERMACODE_JAVA_OPTS=-Xss2m exec \"$@\" a.txt",
        "ln -s \"$LIB\" another-build; PERMACODE_LIB=$PWD/another-build exec \"$@\" a.txt"
      })
  void aCommandThatTheWorkerCannotStandInForDoesItsOwnWork(String script) throws Exception {
    write("a.txt", "a\nb\n");
    String lib =
        Files.readString(Path.of("/proc/" + worker() + "/environ"))
            .replaceAll("(?s).*PERMACODE_LIB=([^\0]*).*", "$1");
    Running load = cli.with("LIB", lib).inShell(script).start("load", dictionary, "--json");
    assertThat(byItself(load).json().get("new").asLong()).isEqualTo(2);
  }

  @Test
  void aPausedWorkerHoldsNothingUpAndRunsNothingLater() throws Exception {
    Cli.signal("STOP", worker());
    try {
      Running stopped = start("load", write("b.txt", "b\n"));
      Path name = Path.of("/proc/" + stopped.process().pid() + "/comm");
      Cli.waitUntil(() -> Files.readString(name).equals("java\n"));
      stopped.signal("TERM");
      byItself(start("load", write("a.txt", "a\n"))).succeeded();
      byItself(stopped).failed(1, "Interrupted");
    } finally {
      Cli.signal("CONT", worker());
    }
    awaitUsefulWorker();
    assertThat(committedLoads()).hasSize(1);
  }

  @Test
  void inputThatEndsWithASignalIsNotCommitted() throws Exception {
    Running load = onceReading(start("load", "-", "--out", "out"));
    load.process().toHandle().destroy();
    assertThat(inWorker(load.feed("")).failed(1).err()).isEqualTo("permacode: Interrupted.\n");
    assertWroteNothing("out");
    assertThat(committedLoads()).isEmpty();
  }

  @Test
  void anIgnoredSignalStaysIgnored() throws Exception {
    Running load =
        onceReading(cli.inShell("trap '' HUP; exec \"$@\"").start("load", dictionary, "-"));
    inWorker(load.signal("HUP").signal("QUIT").feed("")).succeeded();
  }

  @Test
  void aKilledCommandCommitsNothingAndFreesTheWorker() throws Exception {
    Running load = onceReading(start("load", "-"));
    load.close();
    Cli.waitUntil(() -> workerRan(load));
    assertThat(inWorker(start("versions", "--json")).json()).isEmpty();
  }

  @Test
  void aCommandThatIsKilledWhileItsJvmStartsFreesTheWorker() throws Exception {
    Running load = start("load", "-");
    Path name = Path.of("/proc/" + load.process().pid() + "/comm");
    while (!Files.readString(name).equals("java\n")) {
      Thread.onSpinWait();
    }
    Thread.sleep(15);
    load.close();

    awaitUsefulWorker();
    assertThat(committedLoads()).isEmpty();
  }

  private void awaitUsefulWorker() throws Exception {
    Cli.waitUntil(
        () -> {
          Running versions = start("versions");
          versions.await().succeeded();
          return workerRan(versions);
        });
  }

  @Test
  void aWorkersDeathInMidLoadIsStatus3() throws Exception {
    Running first = start("load", write("a.txt", "a\n"), "--id", "both", "--part", "0/2");
    awaitBegun("both");
    Cli.signal("KILL", worker());
    first.await().failed(3, "worker", "again");

    first = start("load", "a.txt", "--id", "both", "--part", "0/2");
    run("load", write("b.txt", "b\n"), "--id", "both", "--part", "1/2").succeeded();
    first.await().succeeded();
    assertThat(committedLoads()).containsExactly("both");
  }

  @Test
  void twoPartsOfALoadDoNotWaitForEachOthersTurn() throws Exception {
    Running first = start("load", write("a.txt", "a\n"), "--id", "both", "--part", "0/2");
    awaitBegun("both");
    byItself(start("load", write("b.txt", "b\n"), "--id", "both", "--part", "1/2")).succeeded();
    inWorker(first).succeeded();
  }

  private Running startLargeLoad() throws Exception {
    return start("load", write("large.txt", ("u".repeat(1023) + "\n").repeat(33 << 10)));
  }

  @Test
  void aLargeLoadWaitsForABriefCommand() throws Exception {
    Running first = onceReading(start("load", "-"));
    Path busy =
        Path.of(
            "/tmp/permacode-" + Files.getAttribute(Path.of("/proc/self"), "unix:uid"),
            cluster.address().replace(':', '-') + "." + worker() + ".busy");
    // So the first has only just begun, however slow this machine is.
    BooleanSupplier renew = () -> busy.toFile().setLastModified(System.currentTimeMillis());
    assertThat(renew.getAsBoolean()).isTrue();

    Running large = startLargeLoad();
    Cli.waitUntil(() -> renew.getAsBoolean() && isAsleep(large));
    first.feed("");
    Cli.waitUntil(() -> !renew.getAsBoolean());

    inWorker(first).succeeded();
    inWorker(large).succeeded();
  }

  private static boolean isAsleep(Running launcher) {
    return launcher
        .process()
        .children()
        .anyMatch(child -> child.info().command().orElse("").endsWith("/sleep"));
  }

  @Test
  void aLargeLoadPassesALongCommand() throws Exception {
    Running endless = onceReading(start("load", "-"));
    byItself(startLargeLoad()).succeeded();
    inWorker(endless.feed("")).succeeded();
  }

  @Test
  void keptConnectionsServeOnlyTheCredentialThatOpenedThem() throws Exception {
    try (TestCluster secure = TestCluster.of(1, "--tls")) {
      Path keys = secure.folder().resolve("credentials");
      Cli caller = secure.cli(folder);
      caller
          .run("create", "d", "--replicas", 1, "--credential", keys.resolve("admin.pem"))
          .succeeded();
      List<String> load = List.of("load", "d", write("a.txt", "a\n"));
      caller.run(load, "--credential", keys.resolve("load.pem")).succeeded();
      caller.run(load, "--credential", keys.resolve("read.pem")).failed(1, "'load'");
      caller.run(load).failed(1, "needs a credential");
      caller.run(load, "--credential", keys.resolve("load.pem")).succeeded();
      assertThat(Files.readAllLines(secure.folder().resolve("worker.log")))
          .filteredOn(line -> line.contains("Ran load"))
          .hasSize(4);
    }
  }

  @Test
  void anIdleWorkerGivesItsMemoryBackToAMachineThatIsShort() throws Exception {
    Path machine = folder.resolve(write("meminfo", "MemTotal: 800000 kB\nMemAvailable: 1 kB\n"));
    // By another name, so that the commands find only this worker.
    cli =
        cli.with("PERMACODE_JAVA_OPTS", "-Dpermacode.meminfo=" + machine)
            .with("PERMACODE_CLUSTER", cluster.address().replace("127.0.0.1", "localhost"));
    try (Running worker = cli.start("worker", "--memory", "4g")) {
      Cli.waitUntil(() -> Files.readString(worker.err()).contains("Ready"));
      write("a.txt", users(1_000_000, 0, 1_000_000));
      Cli.waitUntil(
          () -> {
            run("load", "a.txt").succeeded();
            Thread.sleep(1500);
            return Files.readString(worker.err()).matches("(?s).*Restarting.*Ready.*Ran load.*");
          });
      worker.signal("TERM").await().succeeded();
    }
  }

  @Test
  void aClusterCanDoWithoutOneAndASmallOneSpills() throws Exception {
    try (TestCluster other = TestCluster.of(1, "--no-worker")) {
      assertThat(other.folder().resolve("worker.pid")).doesNotExist();
      other.start("--worker-memory", "255m").failed(2, "--worker-memory 256m");
      other.cli(folder).run("worker", "--memory", "128m").failed(2, "--memory 256m");
      other.start("--worker-memory", "256m").succeeded();
      create(other, new Model(), "--replicas", 1);
      loadAndCheck(users(1_500_000, 0, 1_500_000));

      assertThat(other.folder().resolve("worker.log")).content().contains("Ran load");
      String pid = Files.readString(other.folder().resolve("worker.pid")).strip();
      String peak =
          Files.readString(Path.of("/proc", pid, "status"))
              .replaceAll("(?s).*RssAnon:\\s*(\\d+).*", "$1");
      assertThat(Long.parseLong(peak)).isLessThan(256 << 10);
    }
  }
}
