package dev.permacode.faults.trials;

import dev.permacode.faults.check.Event;
import dev.permacode.faults.clients.ClientThreads;
import dev.permacode.faults.clients.Subject;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * More than can be survived: every voter goes back in time. What remembers more must stop all
 * commits, and the cluster must be whole again once the newest folders are put back.
 *
 * @param part what is rolled back, of each voter's folder
 */
record LostHistory(Function<Node, Path> part) implements Trial.Script {
  private static final int VOTERS = 3;

  @Override
  public void play(Trial trial) throws IOException {
    List<Node> voters = trial.cluster.nodes.subList(0, VOTERS);
    stopAndCopy(voters, ".old");
    trial.cluster.mend();
    trial.audit.awaitProgress();
    trial.workload.stop();
    trial.audit.awaitProgress();
    trial.audit.awaitHealing();
    stopAndCopy(voters, ".newest");

    trial.recorder.fault("roll back every voter", voters);
    restartFrom(trial, voters, ".old");
    // Loads are waiting as the voters start, to get in before any node has spoken up.
    try (ClientThreads threads = new ClientThreads(trial.recorder)) {
      for (Subject subject : trial.workload.subjects()) {
        SplittableRandom random = trial.random.split();
        threads.start(() -> expectHalt(trial, subject, random));
      }
    }
    trial.awaitStatus(
        "status says that the cluster has halted",
        status -> !status.ready() && status.problems().toString().contains("lost"));
    // Any answer would be an old version, which the checker would find.
    trial.workload.subjects().forEach(trial.probe::latest);
    // Time for a node to delete, wrongly, what this catalog has never heard of.
    Waits.sleep(3000);

    restartFrom(trial, voters, ".newest");
    trial.audit.awaitProgress();
    trial.startClients();
  }

  private void stopAndCopy(List<Node> voters, String copy) throws IOException {
    voters.forEach(Node::kill);
    for (Node voter : voters) {
      Folders.snapshot(part.apply(voter), voter.sibling(copy));
    }
  }

  private void restartFrom(Trial trial, List<Node> voters, String copy) throws IOException {
    voters.forEach(Node::kill);
    for (Node voter : voters) {
      Folders.snapshot(voter.sibling(copy), part.apply(voter));
    }
    trial.cluster.mend();
  }

  static void expectHalt(Trial trial, Subject subject, SplittableRandom random) {
    trial.recorder.expectSoon(
        "a catalog that lost history refuses loads, and says so",
        () -> {
          Event.Load run = trial.probe.load(subject, subject.newLoad(50, random));
          return run.message().startsWith("HALTED") ? "" : run.outcome() + " " + run.message();
        });
  }
}
