package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.world.SimProcess;

/** No load is confirmed, and no version is called the latest, before the witness has it. */
public final class ToldOnlyOnceWitnessed extends Check {
  private long newestTold;

  ToldOnlyOnceWitnessed(Cluster cluster) {
    super(cluster);
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (reply instanceof LoadState.Committed load) {
      note(load.version().version());
    } else if (request instanceof CatalogRequest.Latest && reply instanceof Reply.Versions latest) {
      note(latest.lineage().head().version());
    }
  }

  private void note(long version) {
    if (cluster.settings.hasWitness() && !cluster.truth.isFrozen()) {
      newestTold = Math.max(newestTold, version);
      require(
          version <= cluster.witness.newestVersion(),
          () -> "version " + version + " was told of before the witness had it");
    }
  }

  /** With a witness, a commit counts for readers from when anyone has been told of it. */
  public long latestOwed() {
    return cluster.settings.hasWitness() ? newestTold : ledger.latest();
  }
}
