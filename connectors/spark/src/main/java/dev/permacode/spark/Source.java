package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.Addition;
import dev.permacode.spark.plan.Frames;
import dev.permacode.spark.plan.Query;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Expression;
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

/** A frame with one column to read, and one to add. */
final class Source {
  /** In a column of codes, the identity of their dictionary. Spark keeps it in Parquet files. */
  private static final String DICTIONARY_KEY = "permacode.dictionary";

  private final Dataset<Row> frame;
  private final StructField read;
  private final DataType readAs;
  private final String added;
  private final Metadata addedMetadata;

  private Source(
      Dataset<Row> frame, StructField read, DataType readAs, String added, Metadata addedMetadata) {
    if (Arrays.stream(frame.columns()).anyMatch(added::equalsIgnoreCase)) {
      throw PermacodeException.invalid(
          "The frame has a column '" + added + "' already. Drop or rename it.");
    }
    this.frame = frame;
    this.read = read;
    this.readAs = readAs;
    this.added = added;
    this.addedMetadata = addedMetadata;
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
    DataType readAs = isBytes ? type : DataTypes.StringType;
    return new Source(frame, field, readAs, field.name() + "_code", origin);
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
    return new Source(frame, field, DataTypes.LongType, field.name() + "_value", Metadata.empty());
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

  SparkSession session() {
    return frame.sparkSession();
  }

  /** The same, without the frame's other columns. */
  Source columnAlone() {
    return new Source(Frames.only(frame, position()), read, readAs, added, addedMetadata);
  }

  /** For reading the rows now. */
  Query query() {
    if (frame.isStreaming()) {
      throw PermacodeException.invalid("This is a stream. Load each batch of it in foreachBatch.");
    }
    return new Query(frame, column(), "permacodeLoad");
  }

  /** The frame with the new column, which is worked out when Spark comes to it. */
  Dataset<Row> add(Addition addition) {
    return Frames.add(frame, column(), addition, added, addedMetadata);
  }

  private Expression column() {
    return Frames.cast(Frames.column(frame, position()), readAs);
  }

  private int position() {
    return frame.schema().fieldIndex(read.name());
  }
}
