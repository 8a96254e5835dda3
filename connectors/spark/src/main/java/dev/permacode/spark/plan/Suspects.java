package dev.permacode.spark.plan;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.ArraysZip;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetArrayStructFields;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.WindowSpecDefinition;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;

/**
 * Cells that codes may come from.
 *
 * @param fields the way into their structs to the part that matters, which may be all
 */
record Suspects(Expression cells, List<Integer> fields) {
  /** Expressions whose other arguments only choose among the first one's cells. */
  private static final Set<String> CHOICES =
      Set.of("MaxBy", "MinBy", "ElementAt", "GetArrayItem", "GetMapValue");

  /** Those that these are worked out from. */
  Stream<Suspects> sources() {
    List<Expression> arguments = Catalyst.list(cells, "children");
    if (cells instanceof GetStructField part) {
      return Stream.of(inField(part.child(), part.ordinal()));
    } else if (cells instanceof GetArrayStructFields parts) {
      return Stream.of(inField(parts.child(), parts.ordinal()));
    } else if (!fields.isEmpty()
        && (cells instanceof CreateNamedStruct || cells instanceof ArraysZip)) {
      int position = cells instanceof ArraysZip ? fields.get(0) : 2 * fields.get(0) + 1;
      return Stream.of(new Suspects(arguments.get(position), fields.subList(1, fields.size())));
    } else if (cells instanceof Lookup && !hasIntegers(cells.dataType())) {
      return Stream.empty(); // A decode's text is its values.
    }
    boolean choosesText = isChoice() && cells.dataType() instanceof StringType;
    return arguments.stream()
        .limit(choosesText ? 1 : arguments.size())
        .filter(argument -> !(argument instanceof WindowSpecDefinition)) // It has no type.
        .filter(argument -> mayComeFrom(argument.dataType()) || spellsOut(argument.dataType()))
        .map(argument -> new Suspects(argument, fields));
  }

  private Suspects inField(Expression structs, int position) {
    return new Suspects(structs, Stream.concat(Stream.of(position), fields.stream()).toList());
  }

  private boolean isChoice() {
    return CHOICES.contains(cells.getClass().getSimpleName());
  }

  /** One part of a struct or a map is not suspect for another's sake. */
  boolean mayComeFrom(DataType source) {
    DataType own = elementOf(cells.dataType());
    DataType other = elementOf(source);
    if (!fields.isEmpty()) {
      return DataType.equalsStructurally(own, other, true);
    }
    return hasParts(own) ? hasParts(other) || isPlain(other) : isPlain(own) && isPlain(other);
  }

  /** As {@code to_json} does. */
  private boolean spellsOut(DataType source) {
    return isText(cells.dataType()) && !isChoice() && hasParts(elementOf(source));
  }

  static boolean hasIntegers(DataType type) {
    return elementOf(type) instanceof IntegralType;
  }

  private static DataType elementOf(DataType type) {
    return type instanceof ArrayType array ? elementOf(array.elementType()) : type;
  }

  private static boolean hasParts(DataType type) {
    return type instanceof StructType || type instanceof MapType;
  }

  private static boolean isPlain(DataType type) {
    return type instanceof NumericType || isText(type);
  }

  private static boolean isText(DataType type) {
    return type instanceof StringType || type instanceof BinaryType;
  }
}
