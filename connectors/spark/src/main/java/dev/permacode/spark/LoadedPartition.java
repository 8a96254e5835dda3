package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.Window;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a partition had when it was loaded. If Spark loses it, and reading it again gives other
 * rows, some would be doubled or missing beside the partitions that are still cached.
 *
 * @param origin which {@linkplain Window#origin read} of it that was
 */
record LoadedPartition(int index, long origin, long rowHashes) implements Serializable {
  /** Of the last pass. */
  static List<LoadedPartition> of(Passes passes) {
    return IntStream.range(0, passes.tallies().size())
        .mapToObj(
            at ->
                new LoadedPartition(
                    at, passes.origins().get(at), passes.tallies().get(at).rowHashes()))
        .toList();
  }

  /** Holds one task's rows against those. */
  final class Check {
    private boolean isAsLoaded;
    private long seenHashes;

    /** After each move of the window. */
    void see(Window window) {
      isAsLoaded = window.origin() == origin;
      seenHashes += isAsLoaded ? 0 : window.rowHashes();
    }

    void finish(Window window) {
      while (!isAsLoaded && window.canAdvance()) {
        window.advance(1);
        seenHashes += window.rowHashes();
      }
      if (!isAsLoaded && seenHashes != rowHashes) {
        throw new PermacodeException(
            PermacodeException.Kind.UNAVAILABLE,
            "Spark lost the rows that were loaded in partition %d, and reading it again gave others: the input has changed, or has a shuffle or a column that is not deterministic. Load it again, with the same id if it has not changed."
                .formatted(index));
      }
    }
  }
}
