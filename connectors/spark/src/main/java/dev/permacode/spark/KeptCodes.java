package dev.permacode.spark;

import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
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
 *
 * @param tallies what each partition had when it was loaded
 * @param origins which read of each partition that was
 */
record KeptCodes(
    String crew,
    int pass,
    List<Tally> tallies,
    List<Long> origins,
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
      private boolean isAsLoaded;
      private long rowHashes;

      @Override
      public Cells advance(Window window) {
        window.advance(kept == null ? Encoding.WINDOW_ROWS : 1);
        isAsLoaded = window.origin() == origins.get(partition);
        rowHashes += isAsLoaded ? 0 : window.rowHashes();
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

      // Beside partitions that are still cached, other rows would be doubled or missing.
      @Override
      public void finish(Window window) {
        while (!isAsLoaded && window.canAdvance()) {
          window.advance(1);
          rowHashes += window.rowHashes();
        }
        if (!isAsLoaded && rowHashes != tallies.get(partition).rowHashes()) {
          throw new PermacodeException(
              PermacodeException.Kind.UNAVAILABLE,
              "Spark lost the rows that were loaded in partition %d, and reading it again gave others: the input has changed, or has a shuffle or a column that is not deterministic. Load it again, with the same id if it has not changed."
                  .formatted(partition));
        }
      }
    };
  }
}
