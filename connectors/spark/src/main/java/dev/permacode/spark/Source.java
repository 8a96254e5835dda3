package dev.permacode.spark;

import static org.apache.spark.sql.functions.col;

import dev.permacode.core.PermacodeException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** A frame with one column to read, and one to add. */
final class Source {
  /** In a column of codes, the identity of their dictionary. Spark keeps it in Parquet files. */
  private static final String DICTIONARY_KEY = "permacode.dictionary";

  private final String converted = "permacode_" + UUID.randomUUID().toString().replace("-", "");
  private final StructField added;
  private final Dataset<Row> frame;
  private final String read;

  private Source(
      Dataset<Row> input, String column, boolean convert, DataType as, StructField added) {
    if (input.isStreaming()) {
      throw PermacodeException.invalid("This is a stream. Use each batch of it in foreachBatch.");
    }
    if (Arrays.stream(input.columns()).anyMatch(added.name()::equalsIgnoreCase)) {
      throw PermacodeException.invalid(
          "The frame has a column '" + added.name() + "' already. Drop or rename it.");
    }
    this.added = added;
    this.frame = convert ? input.select(col("*"), named(column).cast(as).as(converted)) : input;
    this.read = convert ? converted : column;
  }

  /** Strings and bytes are taken as they are, and integers as their decimal text. */
  static Source ofValues(Dataset<Row> frame, String column, Target target) {
    StructField field = field(frame, column);
    DataType type = field.dataType();
    boolean isBytes = type instanceof StringType || type instanceof BinaryType;
    if (!isBytes && !isInteger(type)) {
      throw PermacodeException.invalid(
          "Column '%s' is %s, which has no one exact text. Values are strings, bytes or integers: cast it to one of those."
              .formatted(field.name(), type.simpleString()));
    }
    Metadata origin = new MetadataBuilder().putString(DICTIONARY_KEY, target.identity()).build();
    StructField codes = new StructField(field.name() + "_code", DataTypes.LongType, true, origin);
    return new Source(frame, field.name(), !isBytes, DataTypes.StringType, codes);
  }

  static Source ofCodes(Dataset<Row> frame, String column, Target target) {
    StructField field = field(frame, column);
    DataType type = field.dataType();
    if (!(type instanceof IntegralType || type instanceof NullType)) {
      throw PermacodeException.invalid(
          "Column '%s' is %s, but codes are integers."
              .formatted(field.name(), type.simpleString()));
    }
    Metadata origin = field.metadata();
    if (origin.contains(DICTIONARY_KEY)
        && !origin.getString(DICTIONARY_KEY).equals(target.identity())) {
      throw PermacodeException.invalid(
          "Column '%s' has the codes of another dictionary than this cluster's '%s'."
              .formatted(field.name(), target.name()));
    }
    StructField values =
        DataTypes.createStructField(field.name() + "_value", DataTypes.StringType, true);
    return new Source(
        frame, field.name(), !type.equals(DataTypes.LongType), DataTypes.LongType, values);
  }

  private static boolean isInteger(DataType type) {
    return type instanceof IntegralType
        || type instanceof NullType
        || (type instanceof DecimalType decimal && decimal.scale() == 0);
  }

  private static StructField field(Dataset<Row> frame, String name) {
    List<StructField> fields = List.of(frame.schema().fields());
    List<StructField> exact = fields.stream().filter(f -> f.name().equals(name)).toList();
    List<StructField> found =
        exact.isEmpty()
            ? fields.stream().filter(f -> f.name().equalsIgnoreCase(name)).toList()
            : exact;
    if (found.size() != 1) {
      throw PermacodeException.invalid(
          "The frame has %s column '%s'. Its columns are: %s."
              .formatted(
                  found.isEmpty() ? "no" : "more than one",
                  name,
                  String.join(", ", frame.columns())));
    }
    return found.get(0);
  }

  private static Column named(String name) {
    return col("`" + name.replace("`", "``") + "`");
  }

  Rows rows() {
    return Rows.of(frame, read);
  }

  Rows columnAlone() {
    return Rows.of(frame.select(named(read)), read);
  }

  Dataset<Row> add(Addition addition) {
    return add(rows(), addition);
  }

  /** The input, as these {@link #rows} of it, with the new column. */
  Dataset<Row> add(Rows rows, Addition addition) {
    return toFrame(frame.sparkSession(), rows.append(addition).rdd(), frame.schema().add(added))
        .drop(converted);
  }

  /** By reflection, because Spark 4 moved the method to a subclass that 3.5 doesn't have. */
  @SuppressWarnings("unchecked") // It returns a DataFrame in both.
  private static Dataset<Row> toFrame(
      SparkSession spark, RDD<InternalRow> rows, StructType schema) {
    try {
      return (Dataset<Row>)
          spark
              .getClass()
              .getMethod("internalCreateDataFrame", RDD.class, StructType.class, boolean.class)
              .invoke(spark, rows, schema, false);
    } catch (ReflectiveOperationException e) {
      throw new PermacodeException(
          PermacodeException.Kind.TOO_NEW, "Spark " + spark.version() + " is not supported.", e);
    }
  }
}
