package dev.permacode.spark.plan;

import dev.permacode.spark.plan.Provenance.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.NamedRelation;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.ConditionalExpression;
import org.apache.spark.sql.catalyst.expressions.ExplodeBase;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.FrameLessOffsetWindowFunction;
import org.apache.spark.sql.catalyst.expressions.GetArrayStructFields;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.Inline;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.expressions.WindowExpression;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Expand;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.types.AtomicType;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.NumericType;

/**
 * Follows columns back through a logical plan. Whatever is not on its two lists breaks the path, so
 * what nobody thought of is refused. Never add to them to mend a wrong answer: see
 * journal/marks.md.
 */
final class Tracer {
  /** Nodes that hand on their children's cells. They go by name, since no Spark has them all. */
  private static final Set<String> NODES =
      Stream.of(
              "Project BatchEvalPython ArrowEvalPython Generate",
              "Filter TypedFilter Sample",
              "Join Union Except Intersect",
              "Aggregate Expand Distinct Deduplicate",
              "Window WindowGroupLimit",
              "Sort GlobalLimit LocalLimit Offset Tail",
              "Repartition RepartitionByExpression RebalancePartitions",
              "View SubqueryAlias ResolvedHint WithCTE CollectMetrics Stashed")
          .flatMap(names -> Stream.of(names.split(" ")))
          .collect(Collectors.toUnmodifiableSet());

  /** Expressions that give a cell of their first argument. So do a cast to long and a window. */
  private static final Set<String> EXPRESSIONS =
      Set.of("Alias", "AggregateExpression", "First", "Last", "Min", "Max");

  /** Others that choose among their first argument's cells. They show marks, and verify none. */
  private static final Set<String> CHOOSERS =
      Set.of("Lag", "Lead", "NthValue", "MaxBy", "MinBy", "Mode");

  private record Columns(List<Attribute> inOrder, Map<ExprId, Integer> positions) {}

  private final IdentityHashMap<LogicalPlan, Columns> outputs = new IdentityHashMap<>();
  private final IdentityHashMap<SparkPlan, Listings> ofCaches = new IdentityHashMap<>();
  private final Listings unplanned = new Listings();
  private final Map<Long, LogicalPlan> withTables = new HashMap<>();

  /** Until its last rules, Spark leaves some tables of a WITH clause apart from their readers. */
  void noteTablesOf(LogicalPlan node) {
    if (node instanceof WithCTE) {
      Catalyst.<CTERelationDef>list(node, "cteDefs")
          .forEach(table -> withTables.put(table.id(), table.child()));
    }
  }

  /** Of an expression over the columns of the plan's children, whose rows {@code input} gives. */
  Provenance ofInput(LogicalPlan plan, Expression cells, SparkPlan input) {
    Walk walk = new CodesWalk();
    walk.expression(plan, cells, new Listings(input));
    return walk.found;
  }

  /** Of all the codes and bitmaps that a function's arguments are made of, as far as that shows. */
  Provenance ofSets(LogicalPlan plan, Expression function) {
    Walk walk = new SetsWalk();
    Catalyst.<Expression>list(function, "children")
        .forEach(it -> walk.expression(plan, it, unplanned));
    return walk.found;
  }

  Provenance ofColumn(LogicalPlan plan, int position) {
    boolean mayBeSets = outputOf(plan).inOrder.get(position).dataType() instanceof BinaryType;
    return walked(plan, position, mayBeSets ? new SetsWalk() : new Walk(false));
  }

  /**
   * Goes on past each break, to all integers and text that the cells are worked out from. That can
   * show that they may be codes, and never whose.
   */
  Provenance suspectsOf(LogicalPlan plan, int position) {
    return walked(plan, position, new Walk(true));
  }

  private Provenance walked(LogicalPlan plan, int position, Walk walk) {
    walk.column(plan, position, unplanned);
    return walk.found;
  }

  private Columns outputOf(LogicalPlan plan) {
    return outputs.computeIfAbsent(
        plan,
        absent -> {
          List<Attribute> columns = Catalyst.output(plan);
          Map<ExprId, Integer> positions = new HashMap<>();
          for (int position = 0; position < columns.size(); position++) {
            positions.putIfAbsent(columns.get(position).exprId(), position);
          }
          return new Columns(columns, positions);
        });
  }

  private class Walk {
    private final Provenance found =
        new Provenance(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    private final IdentityHashMap<LogicalPlan, Set<List<Object>>> seen = new IdentityHashMap<>();
    private final boolean passesBreaks;

    /** Of the cells that are being followed. See {@link Suspects#fields}. */
    private List<Integer> fields = List.of();

    Walk(boolean passesBreaks) {
      this.passesBreaks = passesBreaks;
    }

    void column(LogicalPlan plan, int position, Listings listings) {
      if (!seen.computeIfAbsent(plan, absent -> new HashSet<>())
          .add(List.of(position, listings, fields))) {
        return;
      }
      List<Attribute> output = outputOf(plan).inOrder;
      Attribute column = output.get(position);
      boolean isLast = position == output.size() - 1;
      List<LogicalPlan> children = Catalyst.list(plan, "children");
      Optional<Metadata> lookup = Lookup.in(plan).map(it -> it.addition().metadata());
      Optional<ParquetFiles> parquet = listings.readBy(plan);
      found.columns().add(column);
      noteTablesOf(plan);
      if (isLast && lookup.isPresent() && !lookup.get().equals(Metadata.empty())) {
        found.lookups().add(lookup.get());
      } else if (parquet.isPresent()) {
        scan(parquet.get(), column);
      } else if (plan instanceof Stashed stashed
          && stashed.isAtHand()
          && !isLast
          && !passesBreaks) {
        add(stashed.stash().provenanceOf(position));
      } else if (plan instanceof InMemoryRelation cache) {
        SparkPlan filler = cache.cachedPlan();
        cached(
            filler,
            Catalyst.output(filler).get(position),
            ofCaches.computeIfAbsent(filler, absent -> new Listings(filler)));
      } else if (plan instanceof LogicalQueryStage stage) {
        column(stage.logicalPlan(), position, listings);
      } else if (plan instanceof CTERelationRef reader && withTables.containsKey(reader.cteId())) {
        column(Objects.requireNonNull(withTables.get(reader.cteId())), position, listings);
      } else if (plan instanceof Union) {
        children.forEach(child -> column(child, position, listings));
      } else if (children.isEmpty()) {
        Optional<Provenance.OfTable> table = IcebergScan.markOf(plan, column.name());
        table.ifPresent(found.tables()::add);
        if (table.filter(Provenance.OfTable::isCovered).isEmpty() && !plan.maxRows().contains(0L)) {
          found.breaks().add(describeLeaf(plan));
        }
      } else if (keepsState(plan) && !passesBreaks) {
        found.breaks().add("the state of a stream's " + plan.nodeName());
      } else if (!NODES.contains(plan.nodeName()) && !passesBreaks) {
        found.breaks().add(plan.nodeName());
      } else {
        definitionsOf(plan, position, column).forEach(cells -> expression(plan, cells, listings));
      }
    }

    private List<Expression> definitionsOf(LogicalPlan plan, int position, Attribute column) {
      if (plan instanceof Project || plan instanceof Aggregate) {
        String list = plan instanceof Project ? "projectList" : "aggregateExpressions";
        return List.of(Catalyst.<Expression>list(plan, list).get(position));
      } else if (plan.inputSet().contains(column)
          || !(passesBreaks || plan.nodeName().equals("Window"))) {
        return List.of(column);
      } else if (plan instanceof Expand) {
        return Catalyst.list(plan, "projections").stream()
            .map(row -> Catalyst.<Expression>list(row).get(position))
            .toList();
      } else if (plan instanceof Generate generate) {
        Suspects cells = new Suspects(column, fields);
        return Catalyst.<Expression>list(generate.generator(), "children").stream()
            .filter(source -> cells.mayComeFrom(source.dataType()))
            .toList();
      }
      return Catalyst.<Expression>list(plan, "expressions").stream()
          .filter(each -> each instanceof Alias alias && alias.exprId().equals(column.exprId()))
          .toList();
    }

    /** The cells are an expression over the columns of the plan's children. */
    void expression(LogicalPlan plan, Expression cells, Listings listings) {
      List<Expression> arguments = Catalyst.list(cells, "children");
      if (cells instanceof Attribute column) {
        input(plan, column, listings);
      } else if (EXPRESSIONS.contains(cells.getClass().getSimpleName())
          || (cells instanceof WindowExpression && !passesBreaks)
          || (cells instanceof Cast && (cells.dataType() instanceof LongType || passesBreaks))) {
        expression(plan, arguments.get(0), listings);
      } else if (passesBreaks) {
        Suspects these = new Suspects(cells, fields);
        for (Suspects source : these.sources().toList()) {
          fields = source.fields();
          expression(plan, source.cells(), listings);
        }
        fields = these.fields();
      } else if (!(cells instanceof Literal constant && constant.value() == null)) {
        found.breaks().add("%s in %s".formatted(describe(cells), plan.nodeName()));
      }
    }

    private void input(LogicalPlan plan, Attribute column, Listings listings) {
      boolean isHandedOn = false;
      for (LogicalPlan child : Catalyst.<LogicalPlan>list(plan, "children")) {
        isHandedOn |= followInto(child, column, listings);
      }
      if (!isHandedOn) {
        found.breaks().add("a column that %s works out".formatted(plan.nodeName()));
      }
    }

    /** Returns whether the plan has the column. */
    private boolean followInto(LogicalPlan plan, Attribute column, Listings listings) {
      Integer position = outputOf(plan).positions.get(column.exprId());
      if (position != null) {
        column(plan, position, listings);
      }
      return position != null;
    }

    boolean mayBeMarked(DataType type) {
      return passesBreaks ? Suspects.hasIntegers(type) : type instanceof IntegralType;
    }

    private void scan(ParquetFiles parquet, Attribute column) {
      if (!mayBeMarked(column.dataType())) {
        found.breaks().add("a Parquet column of type " + column.dataType().simpleString());
      } else if (!parquet.areReadByName(column)) {
        found.breaks().add("a column that is read from folders' names, or by its field's id");
      } else {
        found.scans().add(new Scan(parquet, column.name()));
      }
    }

    /** A cache keeps its physical plan alone. The topmost node that was planned knows the rest. */
    private void cached(SparkPlan plan, Attribute column, Listings listings) {
      List<SparkPlan> children = Catalyst.list(plan, "children");
      if (plan instanceof AdaptiveSparkPlanExec adaptive) {
        cached(adaptive.inputPlan(), column, listings);
      } else if (plan.logicalLink().isDefined()) {
        LogicalPlan logical = plan.logicalLink().get();
        if (!followInto(logical, column, listings)) {
          found.breaks().add("a cache of " + logical.nodeName());
        }
      } else if (children.size() == 1) {
        cached(children.get(0), column, listings);
      } else {
        found.breaks().add("a cache of " + plan.nodeName());
      }
    }

    private void add(Provenance cached) {
      found.columns().addAll(cached.columns());
      found.lookups().addAll(cached.lookups());
      found.breaks().addAll(cached.breaks());
      found.scans().addAll(cached.scans());
      found.tables().addAll(cached.tables());
    }
  }

  /** For sets, which also come through whatever gives its arguments' members. */
  private class SetsWalk extends Walk {
    SetsWalk() {
      super(false);
    }

    @Override
    boolean mayBeMarked(DataType type) {
      return type instanceof IntegralType || type instanceof BinaryType;
    }

    @Override
    void expression(LogicalPlan plan, Expression cells, Listings listings) {
      if (cells instanceof ScalarSubquery subquery) {
        column(subquery.plan(), 0, listings);
      } else if (MergedSets.isOurs(cells) || cells instanceof ConditionalExpression) {
        Catalyst.<Expression>list(cells, "children").stream()
            .filter(it -> !(it.dataType() instanceof BooleanType))
            .forEach(it -> expression(plan, it, listings));
      } else if (wholeOf(plan, cells).isPresent()) {
        expression(plan, wholeOf(plan, cells).get(), listings);
      } else {
        codes(plan, cells, listings);
      }
    }

    final void codes(LogicalPlan plan, Expression cells, Listings listings) {
      super.expression(plan, cells, listings);
      // The break stays, so these can name a dictionary, and never verify a code.
      codesBehind(plan, cells).ifPresent(source -> expression(plan, source, listings));
      if (cells instanceof FrameLessOffsetWindowFunction lagOrLead) {
        expression(plan, Catalyst.get(lagOrLead, "default"), listings);
      }
    }

    /**
     * The step back from a part of a split bitmap. Any other source of arrays or structs breaks the
     * path itself.
     */
    private Optional<Expression> wholeOf(LogicalPlan plan, Expression cells) {
      if (holdsNoSets(cells)) {
        return Optional.empty();
      } else if (MergedSets.splits(cells)
          || cells instanceof GetStructField
          || cells instanceof GetArrayStructFields) {
        return Optional.of(Catalyst.<Expression>list(cells, "children").get(0));
      } else if (plan instanceof Generate generate
          && (generate.generator() instanceof ExplodeBase || generate.generator() instanceof Inline)
          && cells instanceof Attribute column
          && !plan.inputSet().contains(column)) {
        return Optional.of(Catalyst.<Expression>list(generate.generator(), "children").get(0));
      }
      return Optional.empty();
    }

    /**
     * What has the same codes in another form, or more of them: an argument, a bitmap or an array.
     */
    private Optional<Expression> codesBehind(LogicalPlan plan, Expression cells) {
      if ((cells instanceof Cast && cells.dataType() instanceof NumericType)
          || CHOOSERS.contains(cells.getClass().getSimpleName())
          || MergedSets.listsCodes(cells)) {
        return Optional.of(Catalyst.<Expression>list(cells, "children").get(0));
      } else if (plan instanceof Generate generate
          && generate.generator() instanceof ExplodeBase explode
          && cells instanceof Attribute column) {
        List<Attribute> made = Catalyst.list(generate, "generatorOutput");
        boolean isElement = made.get(made.size() - 1).exprId().equals(column.exprId());
        return isElement ? Optional.of(explode.child()) : Optional.empty();
      }
      return Optional.empty();
    }
  }

  /**
   * For a lookup's codes. It has every break of a plain walk, and also finds the marks of the
   * bitmaps that the codes were listed from, which can disprove a vouch.
   */
  private final class CodesWalk extends SetsWalk {
    @Override
    void expression(LogicalPlan plan, Expression cells, Listings listings) {
      if (holdsNoSets(cells)) {
        codes(plan, cells, listings);
      } else {
        super.expression(plan, cells, listings);
      }
    }
  }

  private static boolean holdsNoSets(Expression cells) {
    return cells.dataType() instanceof AtomicType && !(cells.dataType() instanceof BinaryType);
  }

  /** Its cells may be those of any earlier batch, or of an earlier run. */
  private static boolean keepsState(LogicalPlan plan) {
    return plan instanceof Join join
        ? join.left().isStreaming() && join.right().isStreaming()
        : plan instanceof Aggregate && plan.isStreaming();
  }

  private static String describe(Expression cells) {
    if (cells instanceof Cast) {
      return "a cast to " + cells.dataType().simpleString();
    }
    return cells instanceof Literal ? "a constant" : cells.prettyName();
  }

  private static String describeLeaf(LogicalPlan leaf) {
    String what = "";
    if (leaf instanceof LogicalRDD) {
      what = "a checkpoint, an RDD or a stream's batch";
    } else if (leaf instanceof LogicalRelation table) {
      Object source =
          table.relation() instanceof HadoopFsRelation folder
              ? folder.fileFormat()
              : table.relation();
      what = source.getClass().getSimpleName();
    } else if (leaf instanceof NamedRelation table) {
      what = table.name();
    }
    return what.isEmpty() ? leaf.nodeName() : "%s (%s)".formatted(leaf.nodeName(), what);
  }
}
