package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.Layout;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Violation;
import java.util.function.Supplier;

/** A failure carries the name of the check's class. */
abstract class Check implements Observer {
  final Cluster cluster;
  final Ledger ledger;

  Check(Cluster cluster) {
    this(cluster, cluster.ledger);
  }

  Check(Cluster cluster, Ledger ledger) {
    this.cluster = cluster;
    this.ledger = ledger;
  }

  final Layout layout() {
    return cluster.truth.layout(ledger);
  }

  final boolean exists() {
    return cluster.truth.ledgers().contains(ledger);
  }

  final boolean is(long dictionary) {
    return exists() && layout().spec().id() == dictionary;
  }

  final Autopsy examine(Drive.Image disk) {
    return new Autopsy(cluster.truth, ledger, disk);
  }

  final void require(boolean holds, Supplier<String> otherwise) {
    if (!holds) {
      Violation violation = new Violation(getClass().getSimpleName(), otherwise.get());
      cluster.world.fail(violation);
      throw violation;
    }
  }
}
