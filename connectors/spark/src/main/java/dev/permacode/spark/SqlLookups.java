package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.AssigningWrite;
import dev.permacode.spark.plan.Assignment;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.QueryPlanningTracker;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.unsafe.types.UTF8String;
import scala.Option;

/** Turns the SQL functions that name a dictionary into the connector's calls. */
final class SqlLookups {
  /** The versions that are read, by the query that is being analysed. */
  private static final Map<QueryPlanningTracker, Map<List<?>, SparkSnapshot>> PINNED =
      Collections.synchronizedMap(new WeakHashMap<>());

  private SqlLookups() {}

  static Expression lookUp(
      String function,
      List<Expression> arguments,
      BiFunction<SparkSnapshot, Expression, Expression> call) {
    Optional<String> name = dictionaryIn(arguments);
    if (name.isPresent() && arguments.size() == 2) {
      return call.apply(latest(name.get()), arguments.get(0));
    } else if (name.isPresent()
        && arguments.size() == 3
        && arguments.get(2).dataType() instanceof IntegralType
        && constant(arguments.get(2)).orElse(null) instanceof Number version) {
      return call.apply(at(name.get(), version.longValue()), arguments.get(0));
    }
    throw PermacodeException.invalid(
        "Give a column, a dictionary's name and, unless it is the latest, a version, as in %s(user, 'user_id', 7). The name and the version must be constants or variables, and not null."
            .formatted(function));
  }

  static Expression assign(List<Expression> arguments) {
    String name =
        dictionaryIn(arguments)
            .filter(it -> arguments.size() == 2)
            .orElseThrow(
                () ->
                    PermacodeException.invalid(
                        "Give a column and a dictionary's name, as in permacode_assign(user, 'user_id')."));
    // So that a wrong name or type fails before anything runs.
    latest(name).requireTypeOfValues(arguments.get(0));
    return new Assignment(arguments.get(0), name);
  }

  /** As {@link AssigningWrite.Loader}. */
  static void load(
      Dataset<Row> frame, List<AssigningWrite.Choice> choices, Consumer<Dataset<Row>> write) {
    SparkSession spark = frame.sparkSession();
    SparkDictionary all = SparkDictionary.open(spark, choices.get(0).dictionary());
    for (AssigningWrite.Choice other : choices.subList(1, choices.size())) {
      all = all.also(SparkDictionary.open(spark, other.dictionary()), other.column());
    }
    LoadedFrame loaded = all.load(frame, choices.get(0).column());
    try {
      write.accept(loaded.frame());
    } finally {
      loaded.unpersist();
    }
  }

  private static Optional<String> dictionaryIn(List<Expression> arguments) {
    return arguments.stream()
        .skip(1)
        .findFirst()
        .flatMap(SqlLookups::constant)
        .filter(UTF8String.class::isInstance)
        .map(Object::toString);
  }

  private static Optional<Object> constant(Expression argument) {
    return argument.foldable()
        ? Optional.ofNullable(argument.eval(InternalRow.empty()))
        : Optional.empty();
  }

  private static SparkDictionary open(String name) {
    return SparkDictionary.open(SparkSession.active(), name);
  }

  private static SparkSnapshot latest(String name) {
    return pinned(List.of(name), () -> open(name).latest());
  }

  private static SparkSnapshot at(String name, long version) {
    return pinned(List.of(name, version), () -> open(name).at(version));
  }

  /** The same for every call in one query, and in the views that it reads. */
  private static SparkSnapshot pinned(List<?> key, Supplier<SparkSnapshot> pin) {
    Option<QueryPlanningTracker> query = QueryPlanningTracker.get();
    return query.isEmpty()
        ? pin.get()
        : PINNED
            .computeIfAbsent(query.get(), absent -> new ConcurrentHashMap<>())
            .computeIfAbsent(key, absent -> pin.get());
  }
}
