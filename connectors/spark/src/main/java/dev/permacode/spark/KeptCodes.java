package dev.permacode.spark;

import dev.permacode.client.Snapshot;
import org.apache.spark.util.LongAccumulator;
import org.jspecify.annotations.Nullable;

/**
 * The codes of a loaded frame. They are at hand where a partition was loaded, while Spark has its
 * rows in the cache. Anywhere else, and for rows that were read anew, they are found by string.
 */
record KeptCodes(String crew, Encoding byString, LongAccumulator lookedUp) implements Addition {
  @Override
  public Worker start(int partition) {
    return new Worker() {
      private @Nullable Gathered kept =
          Pools.find(Pools.sharedKey(crew)).flatMap(pool -> pool.take(partition)).orElse(null);
      private @Nullable Snapshot snapshot;

      @Override
      public Cells advance(Window window) {
        window.advance(kept == null ? Encoding.WINDOW_ROWS : 1);
        if (kept != null && kept.covers(window)) {
          return Encoding.cells(kept.nextCodes(window.count()));
        }
        kept = null;
        snapshot = snapshot == null ? byString.snapshot() : snapshot;
        lookedUp.add(window.count());
        return byString.lookUp(snapshot, partition, window);
      }
    };
  }
}
