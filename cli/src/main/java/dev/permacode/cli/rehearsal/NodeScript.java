package dev.permacode.cli.rehearsal;

import dev.permacode.core.env.Scheduler;
import dev.permacode.server.priority.ReadsFirst;
import java.util.concurrent.Executor;

/** What a node rehearses: first loads, and then hours from crowds of writers and from one. */
record NodeScript(int rounds, Runnable connectToNeighbours) implements Rehearsal.Script {
  private static final int HANDSHAKES = 300;

  /**
   * A shard of so many strings has the kind of index, and the scattered hits, that real ones do.
   */
  private static final int ROWS_OF_A_LARGE_SHARD = 800_000;

  @Override
  public void play(MadeUpCluster cluster) {
    cluster.shakeHands(HANDSHAKES);
    for (int round = 0; round < rounds; round++) {
      playRound(cluster);
    }
  }

  @Override
  public void playEncore(MadeUpCluster cluster) {
    // By now the others have started too.
    connectToNeighbours.run();
    try (Hours last = new Hours(cluster, MadeUpIds.MIXED, 2)) {
      last.load(1, 1, 20_000);
      last.load(1, Hours.CROWD, 8_000);
    }
  }

  @Override
  public Scheduler schedulerOn(Executor threads) {
    return ReadsFirst.whereItIsSafe(threads);
  }

  private static void playRound(MadeUpCluster cluster) {
    for (MadeUpIds ids : MadeUpIds.values()) {
      try (Hours wide = new Hours(cluster, ids, MadeUpCluster.SHARDS)) {
        wide.load(1, 1, 400_000);
        wide.load(2, 1, 96_000);
        wide.load(6, Hours.CROWD, 96_000);
        // Code that runs once for a shard or a load needs many more loads, however small.
        wide.load(15, 2, 12_000);
      }
      try (Hours deep = new Hours(cluster, ids, 1)) {
        deep.load(1, 1, ROWS_OF_A_LARGE_SHARD);
        deep.load(10, Hours.CROWD, 8_000);
      }
    }
  }
}
