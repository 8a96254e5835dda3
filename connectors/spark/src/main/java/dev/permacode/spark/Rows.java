package dev.permacode.spark;

import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;

/** A frame's rows as {@linkplain Batch batches}, and which of their columns matters. */
record Rows(JavaRDD<byte[]> batches, int columns, int column) {
  interface Reading<R> extends Serializable {
    R read(int partition, Window window);
  }

  static Rows of(Dataset<Row> frame, String column) {
    StructType schema = frame.schema();
    JavaRDD<InternalRow> rows = frame.queryExecution().toRdd().toJavaRDD();
    return new Rows(
        rows.mapPartitions(partition -> new Batch.Packer(partition, schema)),
        schema.size(),
        schema.fieldIndex(column));
  }

  int partitions() {
    return batches.getNumPartitions();
  }

  JavaRDD<InternalRow> append(Addition addition) {
    return map((partition, window) -> new Appender(window, addition.start(partition)));
  }

  /** Runs a job over some partitions. */
  <R extends Record> List<R> run(int[] partitions, Class<R> result, Reading<R> task) {
    return Jobs.run(
        map((partition, window) -> Jobs.result(result, task.read(partition, window))),
        partitions,
        result);
  }

  private <T> JavaRDD<T> map(Reading<Iterator<T>> task) {
    // Copies, so that the task doesn't hold this record and its RDD.
    int width = columns;
    int ordinal = column;
    return batches.mapPartitionsWithIndex(
        (partition, packed) -> task.read(partition, new Window(packed, width, ordinal)), false);
  }
}
