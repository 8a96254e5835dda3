package dev.permacode.client.load;

import dev.permacode.client.LoadOptions;
import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.Digests;
import dev.permacode.core.protocol.Routing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Leaves word in a version that a part had more than the share of invalid rows. The share is of all
 * parts' rows, and a version keeps no counts, but it does keep the ids of its runs. So the part
 * adds a run with no strings, whose id ends in a hash of its counts, for its reruns to find.
 */
public final class Excess {
  private static final long HASH_BITS = (1L << 40) - 1;

  private final ShardMap shardMap;
  private final Router router;
  private final Participation participation;
  private final LoadOptions options;
  private @Nullable WriterRun run;

  public Excess(
      ShardMap shardMap, Router router, Participation participation, LoadOptions options) {
    this.shardMap = shardMap;
    this.router = router;
    this.participation = participation;
    this.options = options;
  }

  /** Sends the run for these counts unless it has been sent, and returns its id. */
  public long declare(long rows, long invalid) {
    if (run == null || !tells(run.id, rows, invalid)) {
      long random = shardMap.context.scheduler().randomLong();
      long id = (random & ~HASH_BITS) | hash(rows, invalid);
      WriterRun.Start start = new WriterRun.Start(id, participation.base.head(), false, false);
      run =
          new WriterRun(
              shardMap, router, shardMap.context.newSpool(), start, participation::attempt);
      run.waves.seal();
      run.waves.sendLastWave(true);
    }
    return run.id;
  }

  /** See {@link WriterRun#resendAstray}. */
  public boolean resendAstray(long attempt, Routing routing) {
    return run != null && run.resendAstray(attempt, routing);
  }

  /** Whether the load is committed, and this part had these counts then. */
  public boolean wasCommitted(long rows, long invalid) {
    return participation.committed().stream()
        .flatMapToLong(load -> Arrays.stream(load.runs()))
        .anyMatch(id -> tells(id, rows, invalid));
  }

  private boolean tells(long id, long rows, long invalid) {
    return (id & HASH_BITS) == hash(rows, invalid);
  }

  private long hash(long rows, long invalid) {
    return Digests.fold(options.parts(), options.part(), rows, invalid) & HASH_BITS;
  }

  public void close() {
    if (run != null) {
      run.waves.close();
    }
  }
}
