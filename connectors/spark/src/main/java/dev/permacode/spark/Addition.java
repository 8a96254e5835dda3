package dev.permacode.spark;

import java.io.Serializable;
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter;

/** How executors work out a new column, a window of rows at a time. */
interface Addition extends Serializable {
  Worker start(int partition);

  /** For one partition. */
  interface Worker {
    /** Moves the window on, by as many rows as suit it, and gives their cells. */
    Cells advance(Window window);
  }

  interface Cells {
    /** Writes one row's cell, as the only field of {@code into}. */
    void write(int row, UnsafeRowWriter into);
  }
}
