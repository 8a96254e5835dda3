package dev.permacode.cli.rehearsal;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import java.util.SplittableRandom;

/** What a node rehearses: first loads, and then hours from crowds of writers and from one. */
record NodeScript(int rounds) implements Rehearsal.Script {
  private static final int HANDSHAKES = 300;
  private static final int CROWD = 64;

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

  private static void playRound(MadeUpCluster cluster) {
    for (MadeUpIds ids : MadeUpIds.values()) {
      try (Hours wide = new Hours(cluster, ids, MadeUpCluster.SHARDS)) {
        wide.load(1, 1, 400_000);
        wide.load(2, 1, 96_000);
        wide.load(6, CROWD, 96_000);
        // Code that runs once for a shard or a load needs many more loads, however small.
        wide.load(15, 2, 12_000);
      }
      try (Hours deep = new Hours(cluster, ids, 1)) {
        deep.load(1, 1, ROWS_OF_A_LARGE_SHARD);
        deep.load(10, CROWD, 8_000);
      }
    }
  }

  private static final class Hours implements AutoCloseable {
    private final MadeUpCluster cluster;
    private final MadeUpIds ids;
    private final Dictionary dictionary;
    private int users;

    Hours(MadeUpCluster cluster, MadeUpIds ids, int shards) {
      this.cluster = cluster;
      this.ids = ids;
      this.dictionary = cluster.create(ids.kind.toString(), ids, shards);
    }

    void load(int times, int writers, int rows) {
      for (int i = 0; i < times; i++) {
        load(writers, rows);
        cluster.awaitCompilers();
      }
    }

    @Override
    public void close() {
      var _ = cluster.client.drop(ids.kind.toString());
    }

    private void load(int writers, int rows) {
      int known = users;
      users += known == 0 ? rows : rows / 3;
      cluster
          .scheduler()
          .parallel(
              writers,
              writers,
              part ->
                  write(
                      dictionary,
                      new LoadOptions("after-" + known, part, writers, true),
                      ids.rows(new SplittableRandom(known + part), rows / writers, known, users)));
    }
  }

  private static void write(Dictionary dictionary, LoadOptions options, Strings rows) {
    try (Load load = dictionary.begin(options)) {
      RowStream stream = load.newStream();
      stream.add(rows);
      stream.end();
      var _ = load.commit();
    }
  }
}
