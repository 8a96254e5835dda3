package dev.permacode.spark;

import static org.apache.spark.sql.types.DataTypes.BinaryType;
import static org.apache.spark.sql.types.DataTypes.LongType;

import dev.permacode.core.DictionaryTag;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.Catalyst;
import dev.permacode.spark.plan.Planner;
import dev.permacode.spark.plan.SetAggregate;
import dev.permacode.sql.Bitmaps;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.UDFRegistration;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.unsafe.types.UTF8String;
import scala.Option;
import scala.runtime.AbstractFunction1;
import scala.runtime.BoxedUnit;

/**
 * The functions {@code permacode_*}. Name this class in {@code spark.sql.extensions}, or call
 * {@link #register}.
 */
public final class SqlFunctions extends AbstractFunction1<SparkSessionExtensions, BoxedUnit> {
  /** A check is built once for each session, before its first query is analysed. */
  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    extensions.injectCheckRule(
        session -> {
          register(session);
          return plan -> BoxedUnit.UNIT;
        });
    return BoxedUnit.UNIT;
  }

  public static void register(SparkSession spark) {
    Planner.join(spark); // First, since the others trace the nodes that it makes.
    WrittenMarks.join(spark);
    MergedMarks.join(spark);
    UDFRegistration sql = spark.udf();
    for (SetAggregate.Kind kind : SetAggregate.Kind.values()) {
      Catalyst.register(spark, kind.function(), given -> aggregate(kind, given));
    }
    sql.register("permacode_and", ofTwo(Bitmaps::and), BinaryType);
    sql.register("permacode_or", ofTwo(Bitmaps::or), BinaryType);
    sql.register("permacode_andnot", ofTwo(Bitmaps::andNot), BinaryType);
    sql.register("permacode_count", ofOne(Bitmaps::count), LongType);
    sql.register(
        "permacode_codes", ofOne(Bitmaps::codes), DataTypes.createArrayType(LongType, false));
    Catalyst.register(spark, "permacode_encode", given -> lookUp(given, SparkSnapshot::encoding));
    Catalyst.register(
        spark,
        "permacode_decode",
        given -> lookUp(given, (at, codes) -> at.decoding(codes, false)));
    Catalyst.register(
        spark,
        "permacode_decode_binary",
        given -> lookUp(given, (at, codes) -> at.decoding(codes, true)));
    Catalyst.register(spark, "permacode_vouch", given -> lookUp(given, SparkSnapshot::vouching));
  }

  private static UDF1<byte[], Object> ofOne(UDF1<byte[], Object> function) {
    return function;
  }

  private static UDF2<byte[], byte[], byte[]> ofTwo(UDF2<byte[], byte[], byte[]> function) {
    return function;
  }

  private static Expression aggregate(SetAggregate.Kind kind, List<Expression> arguments) {
    if (arguments.size() != 1) {
      throw PermacodeException.invalid(kind.function() + " takes one argument.");
    }
    Expression cells = arguments.get(0);
    DataType given = cells.dataType();
    DataType wanted = kind == SetAggregate.Kind.BITMAP ? LongType : BinaryType;
    if (kind == SetAggregate.Kind.BITMAP) {
      requireIntegers(given);
    } else if (!(given.equals(wanted)
        || given instanceof StringType
        || given instanceof NullType)) {
      throw PermacodeException.invalid(
          "Bitmaps are binary, and these are of the type %s.".formatted(given.simpleString()));
    }
    return new SetAggregate(
        given.equals(wanted) ? cells : new Cast(cells, wanted, Option.empty()),
        kind,
        DictionaryTag.NONE,
        0,
        0);
  }

  /** A float has lost digits, and text may become null. */
  private static void requireIntegers(DataType type) {
    if (!(type instanceof IntegralType
        || type instanceof NullType
        || (type instanceof DecimalType decimal && decimal.scale() == 0))) {
      throw PermacodeException.invalid(
          "Codes must be integers, and these are of the type %s. Read them as bigint."
              .formatted(type.simpleString()));
    }
  }

  private static Expression lookUp(
      List<Expression> arguments, BiFunction<SparkSnapshot, Expression, Expression> call) {
    if (arguments.size() == 3
        && arguments.get(1) instanceof Literal dictionary
        && dictionary.value() instanceof UTF8String name
        && arguments.get(2) instanceof Literal version
        && version.dataType() instanceof IntegralType
        && version.value() instanceof Number number) {
      SparkDictionary opened = SparkDictionary.open(SparkSession.active(), name.toString());
      return call.apply(opened.at(number.longValue()), arguments.get(0));
    }
    throw PermacodeException.invalid(
        "Give a column, a dictionary's name and a version, as in permacode_encode(user, 'user_id', 7).");
  }
}
