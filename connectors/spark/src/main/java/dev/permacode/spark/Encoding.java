package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Codes, found by asking the shards about each window's strings. */
record Encoding(Target target, Mark mark, Rule rule, Reading reading, OnMiss onMiss)
    implements MarkedCodes {
  static final int WINDOW_ROWS = 1 << 16;

  /** What to do about a value that is not in the version. */
  enum OnMiss {
    NULL(""),
    FAIL("To get null for it, use find, or in SQL permacode_find."),
    INPUT_CHANGED(
        "The rows that were loaded have left Spark's cache, and the input has changed since. Load it"
            + " again under a new id.");

    private final String advice;

    OnMiss(String advice) {
      this.advice = advice;
    }
  }

  @Override
  public Worker start(int partition) {
    Snapshot snapshot = snapshot();
    return window -> {
      window.advance(WINDOW_ROWS);
      return lookUp(snapshot, partition, window.valuesUpTo(mostBytes()));
    };
  }

  /** A cell that is too long for a value is invalid, so a find takes it for a null. */
  private int mostBytes() {
    return onMiss == OnMiss.NULL ? Strings.MAX_VALUE_BYTES : Integer.MAX_VALUE;
  }

  @Override
  public Optional<Literal> ofConstant(@Nullable Object constant) {
    Strings cell = new Strings();
    byte[] bytes = constant instanceof UTF8String text ? text.getBytes() : (byte[]) constant;
    if (bytes == null || bytes.length > mostBytes()) {
      cell.addNull();
    } else {
      cell.add(bytes, 0, bytes.length);
    }
    Codes code = codesOf(snapshot(), "a constant", cell);
    return Optional.of(new Literal(code.has(0) ? code.get(0) : null, type()));
  }

  Snapshot snapshot() {
    return target.snapshotForTask(mark).under(rule).reading(reading);
  }

  Cells lookUp(Snapshot snapshot, int partition, Strings cells) {
    return cells(codesOf(snapshot, place(partition), cells));
  }

  private Codes codesOf(Snapshot snapshot, String place, Strings cells) {
    if (onMiss == OnMiss.NULL) {
      return snapshot.find(cells);
    }
    Strings values = snapshot.values(cells, row -> refuseInvalid(place));
    return snapshot.encode(values, row -> place, onMiss.advice);
  }

  /** It quotes no value, since Spark writes a task's failure to its logs. */
  private void refuseInvalid(String place) {
    // The load has counted its invalid rows, and they stay null.
    if (onMiss != OnMiss.INPUT_CHANGED) {
      throw PermacodeException.invalid(
          "The value at %s %s. To see it, use find, or in SQL permacode_find, which gives it a null code."
              .formatted(place, rule.kind().whyNot()));
    }
  }

  static String place(int partition) {
    return "a row of partition " + partition;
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
    return "%s at version %d of %s".formatted(call, mark.version(), target.name());
  }
}
