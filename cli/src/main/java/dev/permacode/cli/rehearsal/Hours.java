package dev.permacode.cli.rehearsal;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import java.util.SplittableRandom;

/** A made-up dictionary's loads, from writers that use the library. Closing it drops it. */
final class Hours implements AutoCloseable {
  /** So many writers take the paths that those of a fleet do. */
  static final int CROWD = 64;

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
                    new LoadOptions("after-" + known, part, writers, true),
                    ids.rows(new SplittableRandom(known + part), rows / writers, known, users)));
  }

  private void write(LoadOptions options, Strings rows) {
    try (Load load = dictionary.begin(options)) {
      RowStream stream = load.newStream();
      stream.add(rows);
      stream.end();
      var _ = load.commit();
      var _ = stream.nextCodes(rows.count());
    }
  }

  @Override
  public void close() {
    var _ = cluster.client.drop(ids.kind.toString());
  }
}
