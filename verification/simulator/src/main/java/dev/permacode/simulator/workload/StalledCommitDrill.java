package dev.permacode.simulator.workload;

import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A coordinator stalls just before it proposes a commit. It wakes when its node leads again, after
 * another leader has committed a rival. The attempt is still open, but its parent is not the head
 * (R1).
 */
public final class StalledCommitDrill implements Observer {
  private static final Duration STEP = Duration.ofMillis(50);
  private static final int MOST_HANDOVERS = 10;

  private final Cluster cluster;
  private final CompletableFuture<Host> stalled = new CompletableFuture<>();
  private final CompletableFuture<Boolean> woken = new CompletableFuture<>();

  private StalledCommitDrill(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The cluster must be whole, and is left with writers paused. */
  public static void run(Workload workload) {
    Cluster cluster = workload.cluster;
    if (cluster.voters() == 1) {
      return;
    }
    StalledCommitDrill drill = new StalledCommitDrill(cluster);
    cluster.observe(drill);
    workload.newJob().start();
    workload
        .checks
        .recovery()
        .await(() -> drill.stalled.isDone() ? List.of() : List.of("a commit"));
    Host first = drill.stalled.join();
    cluster.world.log("FAULT", () -> "a commit stalls on " + first.name());
    cluster.clients().forEach(SimProcess::pause);
    drill.passLeadUntil(leader -> !leader.equals(first));
    workload.loadWithin(Duration.ofSeconds(2));
    drill.passLeadUntil(first::equals);
    drill.woken.complete(true);
    cluster.world.runFor(STEP.multipliedBy(4));
  }

  private void passLeadUntil(Predicate<Host> wanted) {
    for (int tries = 0;
        tries < MOST_HANDOVERS && cluster.leader().filter(wanted).isEmpty();
        tries++) {
      Optional<Host> leader = cluster.leader();
      leader.ifPresent(Host::handOverLead);
      cluster.world.runUntil(
          () -> cluster.leader().isPresent() && !cluster.leader().equals(leader),
          STEP.multipliedBy(10));
    }
  }

  /** Runs on the coordinator's own thread. */
  @Override
  public void proposed(Command command) {
    if (command instanceof Command.Commit && !stalled.isDone()) {
      Host leader = cluster.leader().orElseThrow();
      stalled.complete(leader);
      leader.process().join(woken);
    }
  }
}
