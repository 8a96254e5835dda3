package dev.permacode.simulator.workload;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;

/** Something that an operator runs again, in a new process, until it is done. */
abstract class OperatorJob {
  final Workload workload;
  final Cluster cluster;
  final Ledger ledger;
  final Chance chance;
  private boolean finished;

  OperatorJob(Workload workload) {
    this.workload = workload;
    this.cluster = workload.cluster;
    this.ledger = workload.ledger;
    this.chance = cluster.chance;
  }

  /** Returns whether it is done. */
  abstract boolean attempt(SimProcess operator, Permacode client);

  boolean isFinished() {
    return finished;
  }

  void launch(Duration delay) {
    cluster.world.after(
        delay,
        () -> {
          SimProcess operator = cluster.newClient("writer");
          operator.atDeath(
              () -> {
                if (!finished) {
                  launch(chance.millis(1, 3_000));
                }
              });
          operator.execute(
              () -> {
                try (Permacode client = workload.connect(operator)) {
                  finished = attempt(operator, client);
                } catch (PermacodeException failure) {
                  workload.tolerate(operator, failure);
                }
                operator.kill();
              });
        });
  }
}
