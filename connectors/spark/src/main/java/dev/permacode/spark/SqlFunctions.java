package dev.permacode.spark;

import static org.apache.spark.sql.types.DataTypes.BinaryType;
import static org.apache.spark.sql.types.DataTypes.LongType;

import dev.permacode.core.DictionaryTag;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.AssigningWrite;
import dev.permacode.spark.plan.Assignment;
import dev.permacode.spark.plan.Catalyst;
import dev.permacode.spark.plan.LoadThenWrite;
import dev.permacode.spark.plan.Planner;
import dev.permacode.spark.plan.SetAggregate;
import dev.permacode.sql.Bitmaps;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BiFunction;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.UDFRegistration;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.runtime.AbstractFunction1;
import scala.runtime.BoxedUnit;

/**
 * The functions {@code permacode_*}. Name this class in {@code spark.sql.extensions}, or call
 * {@link #register}.
 */
public final class SqlFunctions extends AbstractFunction1<SparkSessionExtensions, BoxedUnit> {
  /** Those of the sessions that were started with this class. */
  private static final Set<SparkSessionExtensions> EXTENDED =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private static final StructType PART =
      new StructType().add("part", LongType, false).add("bitmap", BinaryType, false);

  /** A check is built once for each session, before its first query is analysed. */
  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    EXTENDED.add(extensions);
    extensions.injectCheckRule(
        session -> {
          register(session);
          return SqlFunctions::checkAssignments;
        });
    extensions.injectPlanNormalizationRule(
        session -> LoadThenWrite.rule(session, SqlLookups::load));
    return BoxedUnit.UNIT;
  }

  private static BoxedUnit checkAssignments(LogicalPlan plan) {
    AssigningWrite.in(plan);
    return BoxedUnit.UNIT;
  }

  /** For a session that has started. {@code permacode_assign} needs one that names this class. */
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
    sql.register(
        "permacode_split", ofOne(SqlFunctions::split), DataTypes.createArrayType(PART, false));
    addLookup(spark, "encode", (at, values) -> at.encoding(values, Encoding.OnMiss.FAIL));
    addLookup(spark, "find", (at, values) -> at.encoding(values, Encoding.OnMiss.NULL));
    addLookup(spark, "decode", (at, codes) -> at.decoding(codes, false));
    addLookup(spark, "decode_binary", (at, codes) -> at.decoding(codes, true));
    addLookup(spark, "vouch", SparkSnapshot::vouching);
    Catalyst.register(spark, Assignment.FUNCTION, given -> assign(spark, given));
  }

  private static void addLookup(
      SparkSession spark, String name, BiFunction<SparkSnapshot, Expression, Expression> call) {
    String function = "permacode_" + name;
    Catalyst.register(spark, function, given -> SqlLookups.lookUp(function, given, call));
  }

  /** Spark takes no rule for a write's plan once a session has started. */
  private static Expression assign(SparkSession spark, List<Expression> arguments) {
    if (!EXTENDED.contains(Catalyst.extensions(spark))) {
      throw PermacodeException.invalid(
          "%s needs a session that was started with --conf spark.sql.extensions=%s."
              .formatted(Assignment.FUNCTION, SqlFunctions.class.getName()));
    }
    return SqlLookups.assign(arguments);
  }

  private static Row[] split(byte[] bitmap) {
    return Bitmaps.split(bitmap).stream()
        .map(part -> RowFactory.create(part.number(), part.bitmap()))
        .toArray(Row[]::new);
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
}
