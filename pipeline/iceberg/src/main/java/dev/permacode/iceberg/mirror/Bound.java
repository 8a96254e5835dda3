package dev.permacode.iceberg.mirror;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Projections;

/**
 * The partitions whose rows are all from some time on. A run leaves the target's others alone, so
 * that the source's retention doesn't reach them. A null time is earlier than any bound.
 *
 * @param fieldId of the column of times. Not its name, which the source may have changed since the
 *     target last took it.
 * @param least in the column's own unit: days for a date, and microseconds for a timestamp
 */
public record Bound(int fieldId, long least) {
  public static final Bound ALL = new Bound(0, Long.MIN_VALUE);

  static Bound parse(String text) {
    String[] sides = text.split(">=", 2);
    return new Bound(Integer.parseInt(sides[0]), Long.parseLong(sides[1]));
  }

  /** The narrowest bound that holds both. */
  Bound widenedTo(Bound other) {
    return fieldId == other.fieldId ? new Bound(fieldId, Math.min(least, other.least)) : ALL;
  }

  boolean holds(Bound other) {
    return widenedTo(other).equals(this);
  }

  /** Tells which of one table's files are within. It refuses a partition that lies astride. */
  public Predicate<FileScanTask> selector() {
    if (equals(ALL)) {
      return _ -> true;
    }
    Map<Integer, Predicate<StructLike>> bySpec = new HashMap<>();
    return task ->
        bySpec
            .computeIfAbsent(task.spec().specId(), _ -> selector(task.spec()))
            .test(task.partition());
  }

  private Predicate<StructLike> selector(PartitionSpec spec) {
    String column = spec.schema().findColumnName(fieldId);
    if (column == null) {
      throw TableRefusal.unsupported("The column that --since goes by has been dropped.");
    }
    Expression rows = Expressions.greaterThanOrEqual(column, least);
    Evaluator some = new Evaluator(spec.partitionType(), Projections.inclusive(spec).project(rows));
    Evaluator all = new Evaluator(spec.partitionType(), Projections.strict(spec).project(rows));
    return partition -> {
      boolean within = some.eval(partition);
      if (within && !all.eval(partition)) {
        throw TableRefusal.astride(PartitionLoss.nameOf(spec, partition), column);
      }
      return within;
    };
  }

  @Override
  public String toString() {
    return fieldId + ">=" + least;
  }
}
