package dev.permacode.spark;

import dev.permacode.core.strings.Strings;
import java.io.Serializable;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.Platform;

/**
 * How many rows there were and how many were null, and the sum of their values' hashes. Two that
 * are equal are of the same values, in whatever order.
 */
record Tally(long rows, long nulls, long hashes) implements Serializable {
  static final Tally ZERO = new Tally(0, 0, 0);

  static Tally of(Strings values) {
    long hashes = 0;
    for (int row = 0; row < values.count(); row++) {
      long start = (long) Platform.BYTE_ARRAY_OFFSET + values.start(row);
      hashes += XXH64.hashUnsafeBytes(values.bytes(), start, values.length(row), 0);
    }
    return new Tally(values.count(), values.nullCount(), hashes);
  }

  Tally plus(Tally other) {
    return new Tally(rows + other.rows, nulls + other.nulls, hashes + other.hashes);
  }
}
