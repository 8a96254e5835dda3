package dev.permacode.spark;

import java.util.Collections;
import java.util.Iterator;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter;

/** A partition's rows, each with one more cell. As everywhere in Spark, the row is reused. */
final class Appender implements Iterator<InternalRow> {
  private final Window window;
  private final Addition.Worker worker;
  private final UnsafeRowWriter cell = new UnsafeRowWriter(1);
  private final JoinedRow joined = new JoinedRow();
  private Addition.Cells cells = (row, into) -> {};
  private Iterator<Batch> batches = Collections.emptyIterator();
  private Batch batch = new Batch(new byte[0], 0);
  private int leftInBatch;
  private int next;

  Appender(Window window, Addition.Worker worker) {
    this.window = window;
    this.worker = worker;
  }

  @Override
  public boolean hasNext() {
    return next < window.count() || window.canAdvance();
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
    return joined.apply(batch.next(), cell.getRow());
  }

  private void nextBatch() {
    if (!batches.hasNext() && window.canAdvance()) {
      cells = worker.advance(window);
      batches = window.batches().iterator();
      next = 0;
    }
    batch = batches.next();
    leftInBatch = batch.count();
  }
}
