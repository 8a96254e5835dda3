package dev.permacode.spark;

import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.spark.plan.Addition;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** Codes, found by asking the shards about each window's strings. */
record Encoding(Target target, long version, OnMiss onMiss) implements Addition {
  static final int WINDOW_ROWS = 1 << 16;

  /** What to do about a value that is not in the version. */
  enum OnMiss {
    NULL(""),
    FAIL("Load it first, or use find to get null for it."),
    INPUT_CHANGED(
        "The rows that were loaded have left Spark's cache, and the input has changed since. Load it"
            + " again under a new id.");

    private final String advice;

    OnMiss(String advice) {
      this.advice = advice;
    }
  }

  @Override
  public DataType type() {
    return DataTypes.LongType;
  }

  @Override
  public Worker start(int partition) {
    Snapshot snapshot = snapshot();
    return window -> {
      window.advance(WINDOW_ROWS);
      return lookUp(snapshot, partition, window.values());
    };
  }

  Snapshot snapshot() {
    return target.dictionaryForTask().at(version);
  }

  Cells lookUp(Snapshot snapshot, int partition, Strings values) {
    Codes codes = snapshot.find(values);
    if (onMiss != OnMiss.NULL && codes.gaps() > values.nullCount()) {
      throw new PermacodeException(
          PermacodeException.Kind.MISSING,
          "Partition %d has a value that is not in %s. %s"
              .formatted(partition, snapshot, onMiss.advice));
    }
    return cells(codes);
  }

  static Cells cells(Codes codes) {
    return (row, into) -> {
      if (codes.has(row)) {
        into.write(0, codes.get(row));
      } else {
        into.setNullAt(0);
      }
    };
  }

  @Override
  public String toString() {
    String call = onMiss == OnMiss.NULL ? "find" : "encode";
    return "%s at version %d of %s".formatted(call, version, target.name());
  }
}
