package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.ValueKind;
import dev.permacode.spark.plan.Addition;
import dev.permacode.spark.plan.DataFrames;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/**
 * A frame with one column to read, and one to add.
 *
 * @param path its position, and then that of each field on the way into a struct
 * @param readAs the type that the column is cast to
 * @param suffix makes the new column's name. It is empty for one that takes this one's place.
 */
record Source(
    Dataset<Row> frame, String column, List<Integer> path, DataType readAs, String suffix) {
  Source {
    if (!suffix.isEmpty()
        && Arrays.stream(frame.columns()).anyMatch((column + suffix)::equalsIgnoreCase)) {
      throw PermacodeException.invalid(
          "The frame has a column '" + column + suffix + "' already. Drop or rename it.");
    }
  }

  /** Strings and bytes are taken as they are, and integers as their decimal text. */
  static Source ofValues(Dataset<Row> frame, String column, ValueKind kind) {
    List<Integer> path = new ArrayList<>();
    StructField field = field(frame.schema(), column, path);
    return new Source(
        frame, field.name(), path, typeOfValues(field.name(), field.dataType(), kind), "_code");
  }

  /** What a column of values is cast to. */
  static DataType typeOfValues(String column, DataType type, ValueKind kind) {
    boolean isBytes = type instanceof StringType || type instanceof BinaryType;
    // A double's text shows whether it may have lost digits. A float's doesn't.
    boolean mayBeInteger = type instanceof DoubleType || type instanceof DecimalType;
    if (!isBytes && !isInteger(type) && !(mayBeInteger && kind == ValueKind.INTEGER)) {
      throw PermacodeException.invalid(
          "Column '%s' is %s, which has no one exact text. Values are strings, bytes or integers: %scast it to one of those."
              .formatted(
                  column,
                  type.simpleString(),
                  mayBeInteger
                      ? "if it holds integers, set the option as to \"integer\", and otherwise "
                      : ""));
    }
    return isBytes ? type : DataTypes.StringType;
  }

  static Source ofCodes(Dataset<Row> frame, String column, String suffix) {
    List<Integer> path = new ArrayList<>();
    StructField field = field(frame.schema(), column, path);
    if (path.size() > 1) {
      throw PermacodeException.invalid(
          "'%s' is in a struct, where codes have no mark. Select it as a column first."
              .formatted(column));
    }
    return new Source(
        frame, field.name(), path, typeOfCodes(field.name(), field.dataType()), suffix);
  }

  /** What a column of codes is cast to. */
  static DataType typeOfCodes(String column, DataType type) {
    if (!(type instanceof IntegralType || type instanceof NullType)) {
      throw PermacodeException.invalid(
          "Column '%s' is %s, but codes are integers.".formatted(column, type.simpleString()));
    }
    return DataTypes.LongType;
  }

  private static boolean isInteger(DataType type) {
    return type instanceof IntegralType
        || type instanceof NullType
        || (type instanceof DecimalType decimal && decimal.scale() == 0);
  }

  /** Under its whole name, such as {@code user.id}. It adds to the path. */
  private static StructField field(StructType schema, String name, List<Integer> path) {
    List<StructField> fields = List.of(schema.fields());
    List<StructField> exact = fields.stream().filter(f -> f.name().equals(name)).toList();
    List<StructField> found =
        exact.isEmpty()
            ? fields.stream().filter(f -> f.name().equalsIgnoreCase(name)).toList()
            : exact;
    int dot = name.indexOf('.');
    if (found.isEmpty() && dot > 0) {
      StructField outer = field(schema, name.substring(0, dot), path);
      if (outer.dataType() instanceof StructType struct) {
        StructField inner = field(struct, name.substring(dot + 1), path);
        return DataTypes.createStructField(
            outer.name() + "." + inner.name(), inner.dataType(), true);
      }
    }
    if (found.size() != 1) {
      throw PermacodeException.invalid(
          "The frame has %s column '%s'. Its columns are: %s."
              .formatted(
                  found.isEmpty() ? "no" : "more than one",
                  name,
                  String.join(", ", schema.fieldNames())));
    }
    path.add(schema.fieldIndex(found.get(0).name()));
    return found.get(0);
  }

  /** The same column in a frame that starts with this one's columns. */
  Source in(Dataset<Row> wider) {
    return new Source(wider, column, path, readAs, suffix);
  }

  /** The same, without the frame's other columns. */
  Source columnAlone() {
    List<Integer> alone = new ArrayList<>(path);
    alone.set(0, 0);
    return new Source(DataFrames.only(frame, position()), column, alone, readAs, suffix);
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

  /** The same, for an addition that reads these values with the codes. */
  Dataset<Row> add(Addition addition, Expression values) {
    WrittenMarks.join(frame.sparkSession());
    return DataFrames.add(frame, DataFrames.pair(cells(), values), addition, column + suffix);
  }

  /** For {@code C_code}, the frame's one column {@code C} as text or bytes, if it can hold ids. */
  Optional<Expression> valuesBeside() {
    StructField[] fields = frame.schema().fields();
    int[] found =
        IntStream.range(0, fields.length)
            .filter(at -> column.equalsIgnoreCase(fields[at].name() + "_code"))
            .toArray();
    if (found.length != 1) {
      return Optional.empty();
    }
    Expression values = DataFrames.column(frame, found[0]);
    DataType type = values.dataType();
    if (type instanceof StringType || type instanceof BinaryType) {
      return Optional.of(values);
    }
    return type instanceof NumericType
        ? Optional.of(DataFrames.cast(values, DataTypes.StringType))
        : Optional.empty();
  }

  /** The same, with the new column in the place of the one that is read. */
  Dataset<Row> replace(Addition addition) {
    WrittenMarks.join(frame.sparkSession());
    return DataFrames.replace(frame, position(), cells(), addition);
  }

  private Expression cells() {
    Expression cells = DataFrames.column(frame, position());
    for (int field : path.subList(1, path.size())) {
      cells = new GetStructField(cells, field, Option.empty());
    }
    return DataFrames.cast(cells, readAs);
  }

  private int position() {
    return path.get(0);
  }
}
