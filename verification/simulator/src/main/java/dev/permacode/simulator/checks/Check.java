package dev.permacode.simulator.checks;

import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Violation;
import java.util.function.Supplier;

/** A failure carries the name of the check's class. */
abstract class Check implements Observer {
  final Cluster cluster;
  final Ledger ledger;

  Check(Cluster cluster) {
    this.cluster = cluster;
    this.ledger = cluster.ledger;
  }

  final void require(boolean holds, Supplier<String> otherwise) {
    if (!holds) {
      Violation violation = new Violation(getClass().getSimpleName(), otherwise.get());
      cluster.world.fail(violation);
      throw violation;
    }
  }
}
