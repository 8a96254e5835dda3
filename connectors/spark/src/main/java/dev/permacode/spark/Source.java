package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.ValueKind;
import dev.permacode.spark.plan.Addition;
import dev.permacode.spark.plan.DataFrames;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Query;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;

/**
 * A frame with one column to read, and one to add.
 *
 * @param readAs the type that the column is cast to
 * @param suffix makes the new column's name. It is empty for one that takes this one's place.
 */
record Source(Dataset<Row> frame, String column, DataType readAs, String suffix) {
  Source {
    if (!suffix.isEmpty()
        && Arrays.stream(frame.columns()).anyMatch((column + suffix)::equalsIgnoreCase)) {
      throw PermacodeException.invalid(
          "The frame has a column '" + column + suffix + "' already. Drop or rename it.");
    }
  }

  /** Strings and bytes are taken as they are, and integers as their decimal text. */
  static Source ofValues(Dataset<Row> frame, String column, ValueKind kind) {
    StructField field = field(frame, column);
    DataType type = field.dataType();
    boolean isBytes = type instanceof StringType || type instanceof BinaryType;
    // A double's text shows whether it may have lost digits. A float's doesn't.
    boolean mayBeInteger = type instanceof DoubleType || type instanceof DecimalType;
    if (!isBytes && !isInteger(type) && !(mayBeInteger && kind == ValueKind.INTEGER)) {
      throw PermacodeException.invalid(
          "Column '%s' is %s, which has no one exact text. Values are strings, bytes or integers: %scast it to one of those."
              .formatted(
                  field.name(),
                  type.simpleString(),
                  mayBeInteger
                      ? "if it holds integers, set the option as to \"integer\", and otherwise "
                      : ""));
    }
    return new Source(frame, field.name(), isBytes ? type : DataTypes.StringType, "_code");
  }

  static Source ofCodes(Dataset<Row> frame, String column, String suffix) {
    StructField field = field(frame, column);
    DataType type = field.dataType();
    if (!(type instanceof IntegralType || type instanceof NullType)) {
      throw PermacodeException.invalid(
          "Column '%s' is %s, but codes are integers."
              .formatted(field.name(), type.simpleString()));
    }
    return new Source(frame, field.name(), DataTypes.LongType, suffix);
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

  /** The same, without the frame's other columns. */
  Source columnAlone() {
    return new Source(DataFrames.only(frame, position()), column, readAs, suffix);
  }

  /** As far as it shows before the frame is run. */
  Provenance provenance() {
    return DataFrames.provenance(frame, position());
  }

  /** For reading the rows now. */
  Query query() {
    if (frame.isStreaming()) {
      throw PermacodeException.invalid("This is a stream. Load each batch of it in foreachBatch.");
    }
    return new Query(frame, position(), cells(), "permacodeLoad");
  }

  /** The frame with the new column, which is worked out when Spark comes to it. */
  Dataset<Row> add(Addition addition) {
    WrittenMarks.join(frame.sparkSession());
    return DataFrames.add(frame, cells(), addition, column + suffix);
  }

  /** The same, with the new column in the place of the one that is read. */
  Dataset<Row> replace(Addition addition) {
    WrittenMarks.join(frame.sparkSession());
    return DataFrames.replace(frame, position(), cells(), addition);
  }

  private Expression cells() {
    return DataFrames.cast(DataFrames.column(frame, position()), readAs);
  }

  private int position() {
    return frame.schema().fieldIndex(column);
  }
}
