package dev.permacode.spark;

import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.spark.plan.Addition;
import dev.permacode.spark.plan.Window;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.util.LongAccumulator;
import org.jspecify.annotations.Nullable;

/**
 * The codes of a loaded frame. They are at hand where a partition was loaded, while Spark has its
 * rows in the cache. Anywhere else, and for rows that were read anew, they are found by string.
 */
record KeptCodes(
    String crew,
    int pass,
    List<LoadedPartition> loaded,
    Encoding byString,
    LongAccumulator lookedUp)
    implements Addition {
  @Override
  public DataType type() {
    return byString.type();
  }

  @Override
  public Worker start(int partition) {
    return new Worker() {
      private @Nullable Gathered kept =
          Pools.find(Pools.sharedKey(crew, pass, 0))
              .flatMap(pool -> pool.take(partition))
              .orElse(null);
      private @Nullable Snapshot snapshot;
      private final LoadedPartition.Check check = loaded.get(partition).new Check();

      @Override
      public Cells advance(Window window) {
        window.advance(kept == null ? Encoding.WINDOW_ROWS : 1);
        check.see(window);
        if (kept != null && kept.covers(window)) {
          Optional<Codes> codes = kept.nextCodes(window.count());
          if (codes.isPresent()) {
            return Encoding.cells(codes.get());
          }
        }
        kept = null;
        snapshot = snapshot == null ? byString.snapshot() : snapshot;
        lookedUp.add(window.count());
        return byString.lookUp(snapshot, partition, window.values());
      }

      @Override
      public void finish(Window window) {
        check.finish(window);
      }
    };
  }
}
