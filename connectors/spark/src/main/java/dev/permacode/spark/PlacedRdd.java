package dev.permacode.spark;

import dev.permacode.spark.plan.Catalyst;
import java.util.List;
import org.apache.spark.Partition;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.BlockManagerId;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;

/** Asks Spark to compute each partition on a certain executor. It is free not to. */
final class PlacedRdd<T> extends RDD<T> {
  private static final long serialVersionUID = 1L;

  private final RDD<T> parent;
  private final transient List<String> places;

  private PlacedRdd(RDD<T> parent, List<String> places) {
    super(parent, parent.elementClassTag());
    this.parent = parent;
    this.places = places;
  }

  static <T> JavaRDD<T> of(JavaRDD<T> rdd, List<String> places) {
    return new PlacedRdd<>(rdd.rdd(), places).toJavaRDD();
  }

  /** This executor, as Spark's {@code TaskLocation} spells it. */
  static String here() {
    BlockManagerId id = SparkEnv.get().blockManager().blockManagerId();
    return "executor_" + id.host() + "_" + id.executorId();
  }

  @Override
  public Partition[] getPartitions() {
    return parent.partitions();
  }

  @Override
  public Iterator<T> compute(Partition partition, TaskContext context) {
    return parent.iterator(partition, context);
  }

  @Override
  public Seq<String> getPreferredLocations(Partition partition) {
    return Catalyst.seq(List.of(places.get(partition.index())));
  }
}
