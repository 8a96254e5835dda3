package dev.permacode.faults.trials;

import dev.permacode.faults.clients.ClientThreads;
import dev.permacode.faults.clients.Launcher;
import dev.permacode.faults.clients.Subject;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** An operator's commands, each run until it succeeds, while a node is killed. */
record Backups(Trial trial) {
  /** About as long as a command takes. */
  private static final int LATEST_KILL_MILLIS = 2500;

  void backUpAll() throws IOException {
    for (Subject subject : trial.workload.subjects()) {
      run("backup", subject.name, "--to", folderOf(subject));
    }
  }

  void dropAndRestoreAll() throws IOException {
    for (Subject subject : trial.workload.subjects()) {
      run("drop", subject.name, "--confirm", subject.name);
      run("restore", "restored", "--from", folderOf(subject));
      run("rename", "restored", subject.name);
      trial.probe.forget(subject);
    }
  }

  private String folderOf(Subject subject) {
    return trial.cluster.files().resolve("backup-" + subject.name).toString();
  }

  private void run(String... arguments) throws IOException {
    Launcher launcher = trial.cluster.launcher(trial.cluster.clientParty(Trial.PROBE));
    ProcessBuilder command = launcher.command(List.of(arguments)).redirectErrorStream(true);
    Node victim = trial.random.nextBoolean() ? trial.leader() : trial.anyOf(trial.cluster.nodes);
    try (ClientThreads operator = new ClientThreads(trial.recorder)) {
      operator.start(
          () -> trial.recorder.expectSoon(arguments[0] + " succeeds", () -> failureOf(command)));
      Waits.sleep(trial.random.nextInt(LATEST_KILL_MILLIS));
      trial.recorder.fault("kill, during a " + arguments[0], victim);
      victim.kill();
      trial.cluster.mend();
    }
    trial.awaitStatus("the node is back", status -> status.problems().isEmpty());
  }

  private static String failureOf(ProcessBuilder command) {
    try {
      Process process = command.start();
      String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return process.onExit().join().exitValue() == 0 ? "" : "It failed: " + said;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
