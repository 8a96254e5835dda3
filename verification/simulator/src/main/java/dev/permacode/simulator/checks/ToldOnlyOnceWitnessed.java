package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.SimProcess;

/** No load is confirmed, and no version is called the latest, before the witness has it. */
public final class ToldOnlyOnceWitnessed extends Check {
  private long newestTold;

  ToldOnlyOnceWitnessed(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (reply instanceof LoadState.Committed load) {
      note(dictionaryOf(request), load.version().version());
    } else if (request instanceof CatalogRequest.Latest asked
        && reply instanceof Reply.Versions latest) {
      note(asked.dictionary(), latest.lineage().head().version());
    } else if (request instanceof CatalogRequest.ListVersions asked
        && reply instanceof Reply.Versions listed) {
      note(asked.dictionary(), listed.lineage().head().version());
    }
  }

  private static long dictionaryOf(Request<?> ofALoad) {
    return switch (ofALoad) {
      case CatalogRequest.Begin begin -> begin.dictionary();
      case CatalogRequest.Erase erase -> erase.dictionary();
      case CatalogRequest.Report report -> report.writer().dictionary();
      case CatalogRequest.Reports reports -> dictionaryOf(reports.reports().getFirst());
      case CatalogRequest.Withdraw withdraw -> withdraw.writer().dictionary();
      default -> throw new IllegalArgumentException("A load's state answers " + ofALoad);
    };
  }

  private boolean isWatched(long dictionary) {
    return !cluster.truth.isFrozen() && is(dictionary);
  }

  private void note(long dictionary, long version) {
    if (isWatched(dictionary)) {
      newestTold = Math.max(newestTold, version);
      require(
          version <= cluster.witness.newestVersion(dictionary),
          () -> "version " + version + " was told of before the witness had it");
    }
  }

  /** A commit counts for readers from when anyone has been told of it. */
  public long latestOwed() {
    return newestTold;
  }
}
