package dev.permacode.spark.plan;

import dev.permacode.core.PermacodeException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.spark.NarrowDependency;
import org.apache.spark.package$;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Ascending$;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression$;
import org.apache.spark.sql.catalyst.expressions.NullsFirst$;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.apache.spark.sql.execution.ProjectExec$;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.PartitionDirectory;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDDPartition;
import org.apache.spark.sql.internal.SessionState;
import org.apache.spark.sql.types.Metadata;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.collection.JavaConverters;
import scala.collection.immutable.Seq;

/**
 * The calls that can't be linked once for every Spark, and so go by reflection. {@code Seq} is
 * another type in Scala 2.13, and Spark 4 moved methods to subclasses that 3.5 doesn't have.
 *
 * <p>An override that returns a {@code Seq} declares the immutable one. That serves Scala 2.13, and
 * javac's bridge to it serves 2.12.
 */
public final class Catalyst {
  public static final boolean SPARK_3 = package$.MODULE$.SPARK_VERSION().startsWith("3.");
  private static final Class<?> SEQ = method(TreeNode.class, "children").getReturnType();

  private Catalyst() {}

  public static <T> Seq<T> seq(List<T> list) {
    return JavaConverters.asScalaIterator(list.iterator()).toList();
  }

  @SuppressWarnings("unchecked") // The caller knows of what.
  static <T> List<T> list(Object seq) {
    List<T> list = new ArrayList<>();
    if (seq instanceof scala.collection.Iterator) {
      ((scala.collection.Iterator<T>) seq).foreach(list::add);
    } else {
      ((scala.collection.Iterable<T>) seq).foreach(list::add);
    }
    return list;
  }

  /** Calls a method that takes nothing and gives a {@code Seq}. */
  static <T> List<T> list(Object owner, String name) {
    return list(get(owner, name));
  }

  static List<Attribute> output(QueryPlan<?> plan) {
    return list(plan, "output");
  }

  static int indexOf(List<Attribute> columns, Attribute column) {
    return columns.stream().map(Attribute::exprId).toList().indexOf(column.exprId());
  }

  static UnsafeProjection projection(List<Expression> bound) {
    return call(method(UnsafeProjection.class, "create", SEQ), null, seq(bound));
  }

  static SparkPlan project(List<NamedExpression> columns, SparkPlan child) {
    return call(
        method(ProjectExec$.class, "apply", SEQ, SparkPlan.class),
        ProjectExec$.MODULE$,
        seq(columns),
        child);
  }

  static LogicalPlan select(List<? extends NamedExpression> columns, LogicalPlan child) {
    return make(Project.class, seq(columns), child);
  }

  static List<PartitionDirectory> folders(FileIndex index, List<Expression> conditions) {
    Method listFiles = method(FileIndex.class, "listFiles", SEQ, SEQ);
    return list(Catalyst.<Object>call(listFiles, index, seq(conditions), seq(List.of())));
  }

  static List<Integer> parents(NarrowDependency<?> input, int partition) {
    Method getParents = method(NarrowDependency.class, "getParents", int.class);
    return list(Catalyst.<Object>call(getParents, input, partition));
  }

  /** Later Sparks have one at most. */
  static List<Object> inputsOf(DataSourceRDDPartition partition) {
    boolean hasMany =
        Arrays.stream(partition.getClass().getMethods())
            .anyMatch(method -> method.getName().equals("inputPartitions"));
    return list(get(partition, hasMany ? "inputPartitions" : "inputPartition"), "iterator");
  }

  static Expression withOuterColumn(SubqueryExpression subquery, Attribute column) {
    List<Expression> outer = list(subquery, "outerAttrs");
    outer.add(column);
    return subquery.makeCopy(partsWith(subquery, get(subquery, "outerAttrs"), seq(outer)));
  }

  /** A node's parts, for its copy, with one of them replaced. */
  @SuppressWarnings("ReferenceEquality")
  static Object[] partsWith(TreeNode<?> node, Object old, Object replacement) {
    return IntStream.range(0, node.productArity())
        .mapToObj(node::productElement)
        .map(part -> part == old ? replacement : part)
        .toArray();
  }

  static Alias alias(Expression cells, String name, Metadata metadata) {
    return alias(cells, name, NamedExpression$.MODULE$.newExprId(), metadata);
  }

  static Alias alias(Expression cells, String name, ExprId id, Metadata metadata) {
    Seq<String> none = seq(List.of());
    return make(Alias.class, cells, name, id, none, Option.apply(metadata), none);
  }

  static LogicalPlan generate(Expression generator, Attribute cells, LogicalPlan child) {
    return make(
        Generate.class,
        generator,
        seq(List.of()),
        false,
        Option.empty(),
        seq(List.of(cells)),
        child);
  }

  static LogicalPlan sort(Attribute by, LogicalPlan child) {
    SortOrder rising =
        make(SortOrder.class, by, Ascending$.MODULE$, NullsFirst$.MODULE$, seq(List.of()));
    return make(Sort.class, seq(List.of(rising)), true, child);
  }

  /** By its full constructor. The options that a later Spark has added to that are left empty. */
  static <T> T make(Class<T> type, Object... arguments) {
    Constructor<?> full =
        Collections.max(
            List.of(type.getConstructors()),
            Comparator.comparingInt(Constructor::getParameterCount));
    Object[] all = Arrays.copyOf(arguments, full.getParameterCount());
    Arrays.fill(all, arguments.length, all.length, Option.empty());
    try {
      return type.cast(full.newInstance(all));
    } catch (ReflectiveOperationException e) {
      throw unsupported(e);
    }
  }

  static Column column(Expression expression) {
    if (SPARK_3) {
      return new Column(expression);
    }
    try {
      Class<?> utilities = Class.forName("org.apache.spark.sql.classic.ExpressionUtils");
      return call(method(utilities, "column", Expression.class), null, expression);
    } catch (ClassNotFoundException e) {
      throw unsupported(e);
    }
  }

  /** A frame of the same session as another. */
  static Dataset<Row> frame(Dataset<Row> other, LogicalPlan plan) {
    Method session = method(other.getClass(), "sparkSession");
    Method ofRows = method(other.getClass(), "ofRows", session.getReturnType(), LogicalPlan.class);
    return call(ofRows, null, other.sparkSession(), plan);
  }

  /** Adds a SQL function to the session, which is built from its resolved arguments. */
  public static void register(
      SparkSession spark, String name, Function<List<Expression>, Expression> builder) {
    functions(spark)
        .createOrReplaceTempFunction(name, arguments -> builder.apply(list(arguments)), "java_udf");
  }

  private static FunctionRegistry functions(SparkSession spark) {
    return Catalyst.<SessionState>get(spark, "sessionState").functionRegistry();
  }

  public static SparkSessionExtensions extensions(SparkSession spark) {
    return get(spark, "extensions");
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  static <T> T get(Object owner, String name) {
    return call(method(owner.getClass(), name), owner);
  }

  private static Method method(Class<?> owner, String name, Class<?>... parameters) {
    try {
      return owner.getMethod(name, parameters);
    } catch (NoSuchMethodException e) {
      throw unsupported(e);
    }
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <T> T call(Method method, @Nullable Object owner, Object... arguments) {
    try {
      return (T) method.invoke(owner, arguments);
    } catch (InvocationTargetException e) {
      throw Catalyst.<RuntimeException>asItIs(e.getCause() == null ? e : e.getCause());
    } catch (IllegalAccessException e) {
      throw unsupported(e);
    }
  }

  /** Scala throws checked exceptions without declaring them, and its callers catch them. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <E extends Throwable> E asItIs(Throwable failure) throws E {
    throw (E) failure;
  }

  private static PermacodeException unsupported(ReflectiveOperationException cause) {
    return new PermacodeException(
        PermacodeException.Kind.TOO_NEW,
        "Spark " + package$.MODULE$.SPARK_VERSION() + " is not supported.",
        cause);
  }
}
