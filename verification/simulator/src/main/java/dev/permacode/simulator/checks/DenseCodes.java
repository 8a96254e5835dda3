package dev.permacode.simulator.checks;

import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;

/** Promise 3. Each version follows the last, and uses one code for each string that is new. */
final class DenseCodes extends Check {
  DenseCodes(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
  }

  @Override
  public void committed(Ledger.Entry entry) {
    if (!ledger.endsWith(entry)) {
      return;
    }
    require(
        entry.recorded().version() == ledger.latest() && entry.recorded().size() == entry.size(),
        () ->
            "the catalog has version %d ending at code %d, and the model has version %d ending at %d"
                .formatted(
                    entry.recorded().version(),
                    entry.recorded().size(),
                    ledger.latest(),
                    entry.size()));
  }
}
