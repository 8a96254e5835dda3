package dev.permacode.simulator.workload;

import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;

/**
 * A load's writers freeze as its commit is proposed. They wake after a later load, perhaps when
 * they count as gone, and must still get the codes of their own version.
 */
public final class PausedWriterDrill implements Observer {
  private final Cluster cluster;
  private boolean paused;

  private PausedWriterDrill(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The cluster must be whole. */
  public static void run(Workload workload) {
    Cluster cluster = workload.cluster;
    PausedWriterDrill drill = new PausedWriterDrill(cluster);
    int before = cluster.ledger.latest();
    cluster.observe(drill);
    workload.newJob().start();
    workload.checks.recovery().await(() -> drill.paused ? List.of() : List.of("a commit"));
    workload.loadWithin(Duration.ofSeconds(2));
    cluster.world.runFor(cluster.chance.millis(5, 12_000));
    for (SimProcess writer : cluster.clients()) {
      cluster.coverage.reachIf(
          writer.isPaused()
              && cluster.ledger.latest() > before
              && cluster.truth.isOfACommittedLoad(writer),
          Case.PAUSED_WRITER_WAKES_AFTER_THE_COMMIT);
      writer.resume();
    }
  }

  @Override
  public void proposed(Command command) {
    if (command instanceof Command.Commit && !paused) {
      paused = true;
      cluster.world.log("FAULT", () -> "every writer is paused");
      cluster.clients().forEach(SimProcess::pause);
    }
  }
}
