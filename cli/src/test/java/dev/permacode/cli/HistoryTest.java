package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.TestWorkers;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator meets lost history, and does as the messages and docs/history.md say. */
final class HistoryTest extends Workbench {
  private void load(String name, String... values) throws Exception {
    run("load", write(name + ".txt", List.of(values)), "--id", name, "--out", "coded/" + name)
        .succeeded();
  }

  private static void inFolderOf(TestCluster cluster, String script) throws Exception {
    Cli.in(cluster.folder()).launchedBy("bash", "-ec", script).run().succeeded();
  }

  /** Node 0 misses a load, node 1 loses its disk, and node 2 is slow to return. */
  private void loseTheSecondLoad(TestCluster cluster) throws Exception {
    create(cluster, new Model(), "--shards", 3);
    load("first", "ann", "bob");
    Cli.waitUntil(() -> run("verify").status() == 0);
    long missing = cluster.pid(0);
    cluster.signal("TERM", 0);
    Cli.waitUntil(() -> !TestCluster.isRunning(missing));
    load("lost", "cat", "dan", "eve");
    cluster.stop().succeeded();
    inFolderOf(cluster, "rm -r node-1; mv node-2 slow");
    cluster.start("--no-wait").succeeded();

    run("load", write("next.txt", "fay\ngus\ncat\n"))
        .failed(1, "may have lost its newest versions", "--after CODE", "for good");
    run("decode", "coded/first", "--version", 1, "--out", "early")
        .failed(1, "may have lost its newest versions");
    List<String> nodes = List.of(cluster.address().split(","));
    cli.run("resume", "--nothing-lost", "--without", nodes.get(1) + "," + nodes.get(2))
        .failed(1, "Something is lost");
    run("decode", "coded/first", "--version", 1, "--out", "back").succeeded();
    assertThat(lines("back/first.txt")).containsExactly("ann", "bob");
  }

  @Test
  void theMissingDiskEndsTheWaitWithNothingLost() throws Exception {
    try (TestCluster cluster = TestCluster.of(3)) {
      loseTheSecondLoad(cluster);
      cluster.stop().succeeded();
      inFolderOf(cluster, "rm -r node-2; mv slow node-2");
      cluster.start().succeeded();
      load("next", "fay", "gus", "cat");
      cli.run("bitmap", "coded", "--out", "all").succeeded();
      assertThat(cli.run("count", "all").succeeded().out().strip()).isEqualTo("7");
    }
  }

  @Test
  void resumingAfterTheHighestCodeInTheManifestsReusesNone() throws Exception {
    try (TestCluster cluster = TestCluster.of(3)) {
      loseTheSecondLoad(cluster);
      String highest = Page.read("docs/history.md").runShell(cli).out().strip();
      assertThat(highest).isEqualTo("5");
      assertThat(run("resume", "--after", highest, "--json").json().get("retired").asLong())
          .isEqualTo(3);
      load("next", "fay", "gus", "cat");
      assertThat(lines("coded/next/next.txt")).containsExactlyInAnyOrder("6", "7", "8");
      cli.run("bitmap", "coded", "--out", "mixed").failed(1, "different histories");
      run("decode", "coded/lost", "--out", "wrong").failed(1, "different histories");

      run("load", "lost.txt", "--id", "lost", "--out", "coded/lost", "--revision", 2).succeeded();
      cli.run("bitmap", "coded", "--out", "all").succeeded();
      assertThat(cli.run("count", "all").succeeded().out().strip()).isEqualTo("7");
      assertThat(run("export", "--format", "csv", "--out", "-").succeeded().out().lines().skip(1))
          .map(line -> line.split(",", -1)[1])
          .containsExactly("1", "2", "6", "7", "8", "9", "10");
      assertThat(run("versions", "--json").json().get(1).get("retired").asLong()).isEqualTo(3);
      Cli.waitUntil(() -> run("verify").status() == 0);
    }
  }

  @Test
  void aCommandThatHasSeenMoreRefusesARestoredCluster() throws Exception {
    try (TestCluster cluster = TestCluster.thatLosesItsWitness()) {
      create(cluster, new Model(), "--replicas", 1);
      cluster.stop().succeeded();
      inFolderOf(cluster, "cp -a node-0 copy");
      cluster.start().succeeded();
      load("lost", "ann", "bob");
      cluster.stop().succeeded();
      inFolderOf(cluster, "rm -r node-0; mv copy node-0");
      cluster.start().failed(1, "The nodes are running", "resume --nothing-lost");
      run("load", write("next.txt", "cat\n")).failed(1, "copies", "permacode resume --help");
      assertThat(cli.run("resume", "--help").succeeded().out().replaceAll("\\s+", " "))
          .contains("permacode status")
          .doesNotContain("permacode versions");
      List<String> late = List.of("next.txt", "--append", "--id", "late", "--out", "coded/lost");
      run("load", late).failed(1, "permacode resume");
      cli.run("bitmap", "coded", "--out", "b").failed(1, "incomplete", "failed");
      run("resume", "--after", 1).failed(1, "seen codes of", "up to 2");
      cli.run("resume", "--nothing-lost").failed(1, "up to 2");
      assertThat(run("resume", "--after", 2).succeeded().out()).contains("repeat the erasures");
      load("next", "cat");
      assertThat(lines("coded/next/next.txt")).containsExactly("3");
    }
  }

  @Test
  void anOutputFolderKnowsOfALostVersionUnderAnyName() throws Exception {
    try (TestCluster cluster = TestCluster.thatLosesItsWitness()) {
      create(cluster, new Model(), "--replicas", 1);
      cluster.stop().succeeded();
      inFolderOf(cluster, "cp -a node-0 copy");
      cluster.start().succeeded();
      List<String> hourly = List.of("--out", "coded", "--append", "--id");
      run("load", write("lost.txt", "ann\n"), hourly, "lost").succeeded();
      cluster.stop().succeeded();
      inFolderOf(cluster, "rm -r node-0; mv copy node-0");
      cluster.start().failed(1, "resume --nothing-lost");
      Cli other = cli.with("XDG_STATE_HOME", folder.resolve("state"));
      other.run("resume", "--nothing-lost").succeeded();

      other.run("rename", dictionary, "people").succeeded();

      other
          .run("load", "people", write("next.txt", "bob\n"), hourly, "next")
          .failed(1, "does not lead to");
    }
  }

  @Test
  void aLoadOfOwnFilesNotesAndHeedsWhatTheCommandHasSeen() throws Exception {
    try (TestCluster cluster = TestCluster.thatLosesItsWitness()) {
      create(cluster, new Model(), "--replicas", 1);
      cluster.stop().succeeded();
      inFolderOf(cluster, "cp -a node-0 copy");
      cluster.start().succeeded();
      loadOnANewWorker("ann").succeeded();
      cluster.stop().succeeded();
      inFolderOf(cluster, "rm -r node-0; mv copy node-0");
      cluster.start().failed(1, "resume --nothing-lost");
      cli.with("XDG_STATE_HOME", folder.resolve("state"))
          .run("resume", "--nothing-lost")
          .succeeded();

      loadOnANewWorker("bob").failed(1, "this client has seen", "committed nothing");
    }
  }

  private Result loadOnANewWorker(String value) throws Exception {
    String file = write("lake/" + value + ".txt", List.of(value));
    try (TestWorkers workers = new TestWorkers(cli.with("XDG_STATE_HOME", folder.resolve(value)))) {
      workers.start(1, "--root", "lake");
      return run("load", file, "--on-workers", "--own-files", "--expect-workers", 1);
    }
  }

  @Test
  void theRecipeFindsTheHighestCodeOfAnyColumn() throws Exception {
    try (TestCluster cluster = TestCluster.of(1)) {
      create(cluster, new Model(), "--replicas", 1);
      cli.run("create", "campaign", "--replicas", 1).succeeded();
      write("hour.csv", "user,campaign\nann,mail\nbob,mail\ncat,mail\n");
      run("load", "hour.csv", "--column", "user", "--out", "half").succeeded();
      cli.run("load", "campaign", "half", "--column", "campaign", "--out", "coded").succeeded();

      assertThat(Page.read("docs/history.md").runShell(cli).out().strip()).isEqualTo("3");
    }
  }

  @Test
  void aLostAlterIsShownAndMustBeRepeatedOrGivenUp() throws Exception {
    try (TestCluster cluster = TestCluster.of(1)) {
      create(cluster, new Model(), "--replicas", 1);
      cluster.stop().succeeded();
      inFolderOf(cluster, "cp -a node-0/catalog copy");
      cluster.start().succeeded();
      run("alter", "--null", "opted-out").succeeded();
      cluster.stop().succeeded();
      inFolderOf(cluster, "rm -r node-0/catalog; mv copy node-0/catalog");
      cluster.start().failed(1, "are stopped");

      run("resume", "--after", 0).failed(1, "The lost rule: --null='opted-out'", "--old-rule");
      cli.run("resume", "--nothing-lost", "--old-rule").failed(2, "--after");
      assertThat(run("alter", "--json").json().get("nulls")).isEmpty();
      run("resume", "--after", 0, "--old-rule").succeeded();
      load("next", "opted-out");
      assertThat(lines("coded/next/next.txt")).containsExactly("1");
    }
  }

  @Test
  void norDoesItVouchForARestoreThatLacksAWholeDictionary() throws Exception {
    try (TestCluster cluster = TestCluster.thatLosesItsWitness()) {
      create(cluster, new Model(), "--replicas", 1);
      cluster.stop().succeeded();
      inFolderOf(cluster, "cp -a node-0 copy");
      cluster.start().succeeded();
      cli.run("create", "later", "--replicas", 1).succeeded();
      cli.run("load", "later", write("later.txt", "ann\nbob\n"), "--out", "coded").succeeded();
      cluster.stop().succeeded();
      inFolderOf(cluster, "rm -r node-0; mv copy node-0");
      cluster.start().failed(1, "resume --nothing-lost");

      cli.run("resume", "--nothing-lost").failed(1, "this client has seen a dictionary");
      run("resume", "--after", 0).succeeded();
      load("next", "cat");
    }
  }
}
