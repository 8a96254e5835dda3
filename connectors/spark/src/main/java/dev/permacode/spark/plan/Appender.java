package dev.permacode.spark.plan;

import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter;
import org.apache.spark.util.TaskCompletionListener;

/** A partition's rows, each with one more cell. As everywhere in Spark, the row is reused. */
final class Appender implements Iterator<InternalRow> {
  private final Window window;
  private final Addition.Worker worker;
  private final UnsafeProjection output;
  private final UnsafeRowWriter cell = new UnsafeRowWriter(1);
  private final JoinedRow joined = new JoinedRow();
  private Addition.Cells cells = (row, into) -> {};
  private Iterator<Batch> batches = Collections.emptyIterator();
  private Batch batch = new Batch(new byte[0], 0);
  private int leftInBatch;
  private int next;
  private boolean finished;

  /** {@code output} chooses among a row's columns and its new cell, which comes last. */
  Appender(Window window, Addition.Worker worker, UnsafeProjection output) {
    this.window = window;
    this.worker = worker;
    this.output = output;
    TaskContext.get()
        .addTaskCompletionListener(
            (TaskCompletionListener)
                task -> {
                  if (!task.isFailed() && !task.isInterrupted()) {
                    finish();
                  }
                });
  }

  private void finish() {
    if (!finished) {
      finished = true;
      worker.finish(window);
    }
  }

  @Override
  public boolean hasNext() {
    if (next < window.count() || window.canAdvance()) {
      return true;
    }
    finish();
    return false;
  }

  @Override
  public InternalRow next() {
    if (leftInBatch == 0) {
      nextBatch();
    }
    leftInBatch--;
    cell.reset();
    cell.zeroOutNullBytes();
    cells.write(next++, cell);
    return output.apply(joined.apply(batch.next(), cell.getRow()));
  }

  private void nextBatch() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    if (!batches.hasNext()) {
      cells = worker.advance(window);
      batches = window.batches().iterator();
      next = 0;
    }
    batch = batches.next();
    leftInBatch = batch.count();
    batch.file().makeCurrent();
  }
}
