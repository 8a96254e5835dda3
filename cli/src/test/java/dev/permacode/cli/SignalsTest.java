package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.MutedRelay;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.core.env.Address;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Signals at awkward moments, and those that must do nothing. */
final class SignalsTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  /** Waits until the launcher has turned into Java, and hardly longer. */
  private static Running onceJava(Running command) throws Exception {
    Path name = Path.of("/proc/" + command.process().pid() + "/comm");
    while (!Files.readString(name).equals("java\n")) {
      Thread.sleep(1);
    }
    return command;
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 15, 30, 60, 120})
  void aCommandThatIsStoppedWhileJavaStartsSaysOnlyThat(int millis) throws Exception {
    try (Running load = onceJava(start("load", "-", "--format", "txt"))) {
      Thread.sleep(millis);
      assertThat(load.signal("TERM").await().failed(1).err())
          .isEqualTo("permacode: Interrupted.\n");
    }
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 60, 250})
  void aNodeThatIsStoppedWhileItStartsEndsCleanly(int millis) throws Exception {
    String address = "127.0.0.1:" + TestCluster.ports();
    try (Running node =
        onceJava(cli.start("node", "--data", "data", "--listen", address, "--seeds", address))) {
      Thread.sleep(millis);
      assertThat(node.signal("TERM").await().succeeded().err())
          .contains("Handing over")
          .doesNotContain("permacode: ");
    }
  }

  @Test
  void aNodeThatIsStoppedStillNamesItsOwnTrouble() throws Exception {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + taken.getLocalPort();
      onceJava(cli.start("node", "--data", "data", "--listen", address, "--seeds", address))
          .signal("TERM")
          .await()
          .failed(1, address);
    }
  }

  @Test
  void aCreateThatIsStoppedBeforeItsAnswerDoesNotSayThatItFailed() throws Exception {
    try (TestCluster own = TestCluster.of(1, "--no-worker");
        MutedRelay relay = new MutedRelay(Address.parse(own.address()), "unanswered");
        Running create =
            Cli.in(folder)
                .with("PERMACODE_CLUSTER", relay.address())
                .start("create", "unanswered", "--replicas=1", "--timeout=600")) {
      Cli.waitUntil(() -> own.cli(folder).run("list").out().contains("unanswered"));
      create.signal("TERM").await().failed(3, "Interrupted", "may have taken effect");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"load", "encode"})
  void inputThatEndsWithASignalIsNotTakenAsWhole(String command) throws Exception {
    run("load", write("known.txt", "id\n")).succeeded();
    try (Running cut = onceJava(start(command, "-", "--out", "out"))) {
      // More than a pipe holds, so the command is reading by the end of this.
      cut.process().getOutputStream().write("id\n".repeat(30_000).getBytes(UTF_8));
      cut.process().toHandle().destroy();
      cut.feed("").await().failed(1, "Interrupted");
    }
    assertWroteNothing("out");
    assertThat(committedLoads()).hasSize(1);
  }

  @Test
  void aSignalThatWasIgnoredStaysIgnoredAndSigquitEndsNothing() throws Exception {
    Cli underNohup = cli.inShell("trap '' HUP; exec \"$@\"");
    try (Running load = onceJava(underNohup.start("load", dictionary, "-", "--format", "txt"))) {
      load.signal("HUP").signal("QUIT").feed("a\n").await().succeeded();
    }
    assertThat(committedLoads()).hasSize(1);
  }

  @Test
  void commandsWorkWhereEnvCannotBlockSignals() throws Exception {
    Path env = folder.resolve(write("old/env", "#!/bin/sh\necho unknown option >&2; exit 125\n"));
    Files.setPosixFilePermissions(env, PosixFilePermissions.fromString("rwx------"));
    cli = cli.with("PATH", env.getParent() + ":" + System.getenv("PATH"));
    loadAndCheck(users(100, 0, 100));
    try (Running load = onceJava(start("load", "-", "--format", "txt"))) {
      assertThat(load.signal("TERM").await().status()).isNotZero();
    }
  }
}
