package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.Codec;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.SparkException;
import org.apache.spark.api.java.JavaRDD;

/** Jobs whose tasks each give one record. It travels as bytes, since Kryo can't write records. */
final class Jobs {
  private Jobs() {}

  static <R extends Record> Iterator<byte[]> result(Class<R> type, R result) {
    return List.of(Codec.encode(type, result)).iterator();
  }

  /** Spark takes the result of exactly one attempt at each partition. */
  static <R extends Record> List<R> run(JavaRDD<byte[]> tasks, int[] partitions, Class<R> type) {
    try {
      return Arrays.stream(tasks.collectPartitions(partitions))
          .map(results -> Codec.decode(type, results.get(0)))
          .toList();
    } catch (Exception failure) {
      // Scala throws checked exceptions without declaring them.
      if (failure instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw explain(failure);
    }
  }

  private static PermacodeException explain(Exception failure) {
    if (failure instanceof SparkException
        && failure.getCause() instanceof PermacodeException ours) {
      return new PermacodeException(ours.kind(), ours.getMessage(), failure);
    }
    String firstLine = failure.toString().lines().findFirst().orElseThrow();
    return new PermacodeException(
        PermacodeException.Kind.UNAVAILABLE, "A Spark job failed: " + firstLine, failure);
  }
}
