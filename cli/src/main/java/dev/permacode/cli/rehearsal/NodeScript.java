package dev.permacode.cli.rehearsal;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import java.util.SplittableRandom;

/** What a node rehearses: a first load, and then hours from a crowd of writers and from one. */
final class NodeScript implements Rehearsal.Script {
  private static final int HOURS = 10;
  private static final int HANDSHAKES = 300;
  private static final int CROWD = 64;
  private static final int ROWS_AN_HOUR = 96_000;
  private static final int NEW_USERS_AN_HOUR = 32_000;
  private static final int FIRST_USERS = 400_000;

  @Override
  public void play(MadeUpCluster cluster) {
    cluster.shakeHands(HANDSHAKES);
    for (MadeUpIds ids : MadeUpIds.values()) {
      String name = ids.kind.toString();
      Dictionary dictionary = cluster.create(name, ids);
      write(
          dictionary,
          LoadOptions.defaults(),
          ids.rows(new SplittableRandom(0), FIRST_USERS, 0, FIRST_USERS));
      for (int hour = 0; hour < HOURS; hour++) {
        String id = "hour-" + hour;
        int known = FIRST_USERS + hour * NEW_USERS_AN_HOUR;
        int writers = hour % 5 == 3 ? 1 : CROWD;
        cluster
            .scheduler()
            .parallel(
                writers,
                writers,
                part -> {
                  SplittableRandom random = new SplittableRandom(known + part);
                  Strings rows =
                      ids.rows(random, ROWS_AN_HOUR / writers, known, known + NEW_USERS_AN_HOUR);
                  write(dictionary, new LoadOptions(id, part, writers, true), rows);
                });
      }
      var _ = cluster.client.drop(name);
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
