package dev.permacode.spark.plan;

import dev.permacode.core.PermacodeException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StringType;

/**
 * A write whose query has {@link Assignment}s. They are whole columns of one projection, all of
 * whose rows reach the write, so no code is given for a row that is not written. When it runs, it
 * loads that projection's values, and then writes from the loaded rows.
 */
public final class AssigningWrite {
  private static final Pattern WRITES =
      Pattern.compile("InsertInto.*|AppendData|.*Overwrite.*|.*(?<!Cache)TableAsSelect(Command)?");

  /** Nodes that keep every value of their first child. */
  private static final Set<String> KEEP_ALL =
      Set.of(
          "Project SubqueryAlias ResolvedHint WithCTE Sort Distinct Repartition RepartitionByExpression RebalancePartitions"
              .split(" "));

  /** What renames a column, or fits it to the type of the table's. */
  private static final Pattern WRAPPERS =
      Pattern.compile(
          "Alias|Cast|CheckOverflowInTable.*|AssertNotNull|KnownNotNull|.*WriteSideCheck");

  /** A column of values, and their dictionary's name. */
  public record Choice(String column, String dictionary) {}

  /** Does the load. */
  public interface Loader {
    /** {@code write} gets the frame with a further column of codes for each choice, in order. */
    void load(Dataset<Row> frame, List<Choice> choices, Consumer<Dataset<Row>> write);
  }

  private final LogicalPlan command;

  /** From the command's query down to the projection. */
  private final List<LogicalPlan> path;

  private AssigningWrite(LogicalPlan command, List<LogicalPlan> path) {
    this.command = command;
    this.path = path;
  }

  /** Empty if the plan has no assignment. It throws if it has one anywhere else. */
  public static Optional<AssigningWrite> in(LogicalPlan plan) {
    boolean writes = plan instanceof Command && WRITES.matcher(plan.nodeName()).matches();
    LogicalPlan query = writes ? queryOf(plan) : plan;
    long all = assignmentsIn(query);
    if (all == 0) {
      return Optional.empty();
    }
    List<LogicalPlan> path = new ArrayList<>();
    for (LogicalPlan node = query; writes && KEEP_ALL.contains(node.nodeName()); ) {
      path.add(node);
      if (node instanceof Project
          && columnsOf(node).stream().filter(AssigningWrite::assigns).count() == all) {
        refuseIfItMayBeSkipped(plan);
        refuseUnlessCodesArePassedOn(path);
        return Optional.of(new AssigningWrite(plan, path));
      }
      node = sourceOf(node);
    }
    throw Assignment.misplaced();
  }

  /** Each kind of command has its own name for IF NOT EXISTS. */
  private static void refuseIfItMayBeSkipped(LogicalPlan write) {
    if (partOf(write, "ignoreIfExists", boolean.class).orElse(false)
        || partOf(write, "ifPartitionNotExists", boolean.class).orElse(false)
        || partOf(write, "mode", SaveMode.class).equals(Optional.of(SaveMode.Ignore))) {
      throw PermacodeException.invalid(
          Assignment.FUNCTION
              + " gives out codes for good, and a statement with IF NOT EXISTS may write none of them. Leave that out.");
    }
  }

  /**
   * Every projection above the assigning one must keep the codes. One over a subquery may only
   * choose and rename columns. Any other may be Spark's own, which fits the rows to the table.
   */
  private static void refuseUnlessCodesArePassedOn(List<LogicalPlan> path) {
    int last = path.size() - 1;
    List<Set<ExprId>> codes =
        columnsOf(path.get(last)).stream()
            .filter(AssigningWrite::assigns)
            .map(it -> Set.of(((NamedExpression) it).exprId()))
            .toList();
    for (int i = last - 1; i >= 0; i--) {
      if (path.get(i) instanceof Project select) {
        boolean mayFit = !isSubquery(path.get(i + 1));
        codes = codes.stream().map(copies -> copiesIn(select, copies)).toList();
        if (codes.stream().anyMatch(Set::isEmpty)
            || !(mayFit || columnsOf(select).stream().allMatch(AssigningWrite::isChosen))) {
          throw Assignment.misplaced();
        }
      }
    }
  }

  private static boolean isChosen(Expression column) {
    return (column instanceof Alias alias ? alias.child() : column) instanceof Attribute;
  }

  /** The projection's columns that have the cells of any of these. */
  private static Set<ExprId> copiesIn(Project select, Set<ExprId> columns) {
    return columnsOf(select).stream()
        .filter(it -> unwrapped(it) instanceof Attribute own && columns.contains(own.exprId()))
        .map(it -> ((NamedExpression) it).exprId())
        .collect(Collectors.toSet());
  }

  private static Expression unwrapped(Expression cells) {
    String name =
        cells instanceof StaticInvoke call ? call.functionName() : cells.getClass().getSimpleName();
    boolean canHoldCodes =
        cells.dataType() instanceof NumericType || cells.dataType() instanceof StringType;
    return canHoldCodes && WRAPPERS.matcher(name).matches()
        ? unwrapped(Catalyst.<Expression>list(cells, "children").get(0))
        : cells;
  }

  private static boolean isSubquery(LogicalPlan node) {
    return node instanceof SubqueryAlias
        || (node instanceof ResolvedHint && isSubquery(sourceOf(node)));
  }

  /** Not every command has it among its children. */
  private static LogicalPlan queryOf(LogicalPlan write) {
    return partOf(write, "query", LogicalPlan.class).orElse(write);
  }

  private static <T> Optional<T> partOf(LogicalPlan write, String name, Class<T> type) {
    return Stream.of(write.getClass().getMethods())
            .anyMatch(it -> it.getName().equals(name) && it.getReturnType() == type)
        ? Optional.of(Catalyst.<T>get(write, name))
        : Optional.empty();
  }

  private static LogicalPlan sourceOf(LogicalPlan node) {
    return node instanceof WithCTE with
        ? with.plan()
        : Catalyst.<LogicalPlan>list(node, "children").get(0);
  }

  private static long assignmentsIn(LogicalPlan plan) {
    return Catalyst.<Expression>list(plan, "expressions").stream()
            .mapToLong(AssigningWrite::assignmentsIn)
            .sum()
        + Stream.of("children", "subqueries")
            .flatMap(kind -> Catalyst.<LogicalPlan>list(plan, kind).stream())
            .mapToLong(AssigningWrite::assignmentsIn)
            .sum();
  }

  private static long assignmentsIn(Expression cells) {
    return (cells instanceof Assignment ? 1 : 0)
        + Catalyst.<Expression>list(cells, "children").stream()
            .mapToLong(AssigningWrite::assignmentsIn)
            .sum();
  }

  private static List<Expression> columnsOf(LogicalPlan projection) {
    return Catalyst.list(projection, "projectList");
  }

  private static boolean assigns(Expression column) {
    return column instanceof Alias alias && alias.child() instanceof Assignment;
  }

  LogicalPlan command() {
    return command;
  }

  /** Returns what the command does. */
  List<InternalRow> run(SparkSession spark, Loader loader) {
    LogicalPlan projection = path.get(path.size() - 1);
    List<NamedExpression> values = new ArrayList<>();
    List<Choice> choices = new ArrayList<>();
    Set<String> taken = new HashSet<>();
    for (Expression column : columnsOf(projection)) {
      if (column instanceof Alias alias && alias.child() instanceof Assignment assignment) {
        String name = nameOf(assignment, values.size(), taken);
        choices.add(new Choice(name, assignment.dictionary()));
        values.add(Catalyst.alias(assignment.child(), name, Metadata.empty()));
      } else {
        Expression cells = column instanceof Alias alias ? alias.child() : column;
        values.add(
            Catalyst.alias(cells, " " + values.size(), ((NamedExpression) column).metadata()));
      }
    }
    List<InternalRow> result = new ArrayList<>();
    Dataset<Row> any = spark.emptyDataFrame();
    loader.load(
        Catalyst.frame(any, withItsTables(Catalyst.select(values, sourceOf(projection)))),
        choices,
        loaded -> {
          LogicalPlan query = above(withCodes(projection, DataFrames.plan(loaded)));
          LogicalPlan write = command.makeCopy(Catalyst.partsWith(command, path.get(0), query));
          result.addAll(
              List.of(Catalyst.frame(any, write).queryExecution().executedPlan().executeCollect()));
        });
    return result;
  }

  /** A load's messages name the column, so it keeps its own name where it can. */
  private static String nameOf(Assignment assignment, int position, Set<String> taken) {
    String own = assignment.child() instanceof Attribute column ? column.name() : "";
    String folded = own.toLowerCase(Locale.ROOT);
    boolean isFree = folded.matches("\\w+(?<!_code)") && taken.add(folded);
    return isFree ? own : "number " + (position + 1);
  }

  /** The rows with the tables of any WITH clause above them. */
  private LogicalPlan withItsTables(LogicalPlan rows) {
    LogicalPlan whole = rows;
    for (int i = path.size() - 1; i >= 0; i--) {
      whole = path.get(i) instanceof WithCTE with ? withSource(with, whole) : whole;
    }
    return whole;
  }

  /** The path's other nodes, above rows that stand for the projection's. */
  private LogicalPlan above(LogicalPlan rows) {
    LogicalPlan whole = rows;
    for (int i = path.size() - 2; i >= 0; i--) {
      whole = path.get(i) instanceof WithCTE ? whole : withSource(path.get(i), whole);
    }
    return whole;
  }

  private static LogicalPlan withSource(LogicalPlan node, LogicalPlan source) {
    return node.makeCopy(Catalyst.partsWith(node, sourceOf(node), source));
  }

  /** The projection's own columns, from the loaded rows. */
  private static LogicalPlan withCodes(LogicalPlan projection, LogicalPlan loaded) {
    List<Attribute> given = Catalyst.output(loaded);
    List<Expression> wanted = columnsOf(projection);
    List<NamedExpression> columns = new ArrayList<>();
    int nextCodes = wanted.size();
    for (Expression column : wanted) {
      Attribute cells = given.get(assigns(column) ? nextCodes++ : columns.size());
      NamedExpression own = (NamedExpression) column;
      columns.add(Catalyst.alias(cells, own.name(), own.exprId(), cells.metadata()));
    }
    return Catalyst.select(columns, loaded);
  }
}
