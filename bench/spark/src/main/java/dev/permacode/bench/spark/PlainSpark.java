package dev.permacode.bench.spark;

import static org.apache.spark.sql.functions.coalesce;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.element_at;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.monotonically_increasing_id;
import static org.apache.spark.sql.functions.spark_partition_id;

import java.util.function.Consumer;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;

/**
 * The hourly load in Spark alone. The dictionary is a bucketed table, so it is scanned once and
 * never shuffled or sorted. The hour is shuffled once, and both joins hash the hour's distinct ids.
 */
final class PlainSpark {
  private static final String TABLE = "dictionary";
  private static final String ID = Application.ID;
  private static final String CODE = Application.CODE;

  /** Where {@code monotonically_increasing_id} puts the partition's number. */
  private static final int PARTITION_SHIFT = 33;

  private final SparkSession spark;
  private final int buckets;
  private long size;

  PlainSpark(SparkSession spark, int buckets) {
    this.spark = spark;
    this.buckets = buckets;
  }

  long size() {
    return size;
  }

  void build(Dataset<Row> entries, long count) {
    append(entries.repartition(buckets, col(ID)));
    size = count;
  }

  private void append(Dataset<Row> entries) {
    entries.select(ID, CODE).write().bucketBy(buckets, ID).mode(SaveMode.Append).saveAsTable(TABLE);
  }

  void load(Dataset<Row> hour, Consumer<Dataset<Row>> write) {
    Dataset<Row> rows = hour.repartition(buckets, col(ID)).persist();
    // An outer join is the anti-join, and gives the old ids' codes from the same scan.
    Dataset<Row> ids =
        rows.select(ID)
            .distinct()
            .hint("shuffle_hash")
            .join(spark.table(TABLE), new String[] {ID}, "left")
            .persist();
    long oldSize = size;
    Dataset<Row> numbered = ids.withColumn(CODE, coalesce(col(CODE), nextCode(ids)));
    write.accept(rows.join(numbered.hint("shuffle_hash"), ID));
    append(numbered.where(col(CODE).gt(oldSize)));
    spark.catalog().clearCache();
  }

  /** The prefix sum of the partitions' new ids, plus a counter that only new ids move. */
  private Column nextCode(Dataset<Row> ids) {
    long[] counts = new long[buckets];
    for (Row count :
        ids.where(col(CODE).isNull()).groupBy(spark_partition_id()).count().collectAsList()) {
      counts[count.getInt(0)] = count.getLong(1);
    }
    long[] offsets = new long[buckets];
    for (int partition = 0; partition < buckets; partition++) {
      offsets[partition] = size + 1 - ((long) partition << PARTITION_SHIFT);
      size += counts[partition];
    }
    return element_at(lit(offsets), spark_partition_id().plus(1))
        .plus(monotonically_increasing_id());
  }
}
