package dev.permacode.spark.plan;

import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Metadata;
import org.jspecify.annotations.Nullable;

/**
 * How executors work out a new column from another, a window of rows at a time. Spark takes two
 * that are equal to give the same cells, and shows {@code toString} in its plans and logs.
 */
public interface Addition extends Serializable {
  DataType type();

  default Metadata metadata() {
    return Metadata.empty();
  }

  /**
   * What an inspection has settled.
   *
   * @param addition the one that tasks are to run
   * @param files those that it went by
   */
  record Inspection(Addition addition, List<InspectedFiles> files) {}

  /** On the driver, before any task starts. It may refuse the column. */
  default Inspection inspect(Provenance column) {
    return new Inspection(this, List.of());
  }

  /** On the driver: the cell for a constant, in Spark's own form. Empty if only tasks can tell. */
  default Optional<Literal> ofConstant(@Nullable Object constant) {
    return Optional.empty();
  }

  Worker start(int partition);

  /** For one partition. */
  interface Worker {
    /** Moves the window on, by as many rows as suit it, and gives their cells. */
    Cells advance(Window window);

    /** Called once, after the last row that is wanted. A limit may have left some in the window. */
    default void finish(Window window) {}
  }

  interface Cells {
    /** Writes one row's cell, as the only field of {@code into}. Rows come in order. */
    void write(int row, UnsafeRowWriter into);
  }
}
