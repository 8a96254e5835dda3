package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.serializer.SerializerInstance;
import scala.reflect.ClassTag;

/** Jobs whose tasks each give one result. It travels as bytes, since Kryo can't write records. */
final class Jobs {
  private Jobs() {}

  /** Spark takes the result of exactly one attempt at each partition. */
  static <R extends Serializable> List<R> collect(JavaRDD<R> tasks, int[] partitions) {
    return Arrays.stream(tasks.map(Jobs::toBytes).collectPartitions(partitions))
        .map(results -> Jobs.<R>fromBytes(results.get(0)))
        .toList();
  }

  private static byte[] toBytes(Object result) {
    return JavaUtils.bufferToArray(serializer().serialize(result, ClassTag.Any()));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <R> R fromBytes(byte[] bytes) {
    return (R)
        serializer()
            .deserialize(ByteBuffer.wrap(bytes), Jobs.class.getClassLoader(), ClassTag.Any());
  }

  private static SerializerInstance serializer() {
    return SparkEnv.get().closureSerializer().newInstance();
  }

  /** What a job's failure means to the caller. */
  static PermacodeException explain(Exception failure) {
    if (failure instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof PermacodeException ours) {
        return new PermacodeException(ours.kind(), ours.getMessage(), failure);
      }
    }
    String firstLine = failure.toString().lines().findFirst().orElseThrow();
    return new PermacodeException(
        PermacodeException.Kind.UNAVAILABLE, "A Spark job failed: " + firstLine, failure);
  }
}
