package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.spark.plan.Addition;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Metadata;

/** An addition whose cells are one version's codes. A path that ends in one is verified. */
interface MarkedCodes extends Addition {
  Mark mark();

  @Override
  default DataType type() {
    return DataTypes.LongType;
  }

  @Override
  default Metadata metadata() {
    return Marks.asMetadata(mark());
  }
}
