package dev.permacode.spark;

import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Strings;
import java.io.Serializable;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.Platform;

/**
 * How many rows there were, how many were null and how many invalid, and the sums of their cells'
 * and of the whole rows' hashes. Two that are equal are of the same rows, in whatever order.
 */
record Tally(long rows, long nulls, long invalid, long hashes, long rowHashes)
    implements Serializable {
  static final Tally ZERO = new Tally(0, 0, 0, 0, 0);

  /** As the version's rule sees them. */
  static Tally of(Strings cells, long rowHashes, Snapshot version) {
    int[] invalid = {0};
    int withoutValue = version.values(cells, row -> invalid[0]++).nullCount();
    return new Tally(
        cells.count(), withoutValue - invalid[0], invalid[0], hashesOf(cells), rowHashes);
  }

  static long hashesOf(Strings cells) {
    long hashes = 0;
    for (int row = 0; row < cells.count(); row++) {
      long start = (long) Platform.BYTE_ARRAY_OFFSET + cells.start(row);
      hashes += XXH64.hashUnsafeBytes(cells.bytes(), start, cells.length(row), 0);
    }
    return hashes;
  }

  Tally plus(Tally other) {
    return new Tally(
        rows + other.rows,
        nulls + other.nulls,
        invalid + other.invalid,
        hashes + other.hashes,
        rowHashes + other.rowHashes);
  }

  /** Whatever the other columns hold. */
  Tally ofCellsAlone() {
    return new Tally(rows, nulls, invalid, hashes, 0);
  }
}
