package dev.permacode.spark.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.PlanExpression;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.execution.ReusedSubqueryExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.UnionExec;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.exchange.ReusedExchangeExec;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.StructType;

/**
 * Where a column's cells come from, as far back as a plan shows that they are passed on unchanged.
 * Spark itself gives a union the metadata of its first part, and a folder that of one file.
 */
public final class Provenance {
  /** In the names of nodes that give what a user's function returns. */
  private static final List<String> FUNCTIONS = List.of("InPandas", "InArrow");

  /** A recursive query, which only Spark 4 has. Its operator has the logical node's name. */
  private static final String LOOP = "UnionLoop";

  private final List<Attribute> columns = new ArrayList<>();
  private final List<Metadata> origins = new ArrayList<>();
  private final List<Scan> scans = new ArrayList<>();
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private final IdentityHashMap<QueryPlan<?>, Set<List<Object>>> traced = new IdentityHashMap<>();

  /** The recursive queries that have been met, by their ids. */
  private final Map<Long, QueryPlan<?>> loops = new HashMap<>();

  /** Likewise the queries of {@code WITH} clauses. */
  private final Map<Long, QueryPlan<?>> named = new HashMap<>();

  private final QueryPlan<?> root;

  /** {@code cells} is an expression over {@code input}, which names the plan's columns. */
  Provenance(QueryPlan<?> plan, List<Attribute> input, Expression cells) {
    this.root = plan;
    for (Attribute column : Catalyst.<Attribute>list(cells.references())) {
      trace(plan, Catalyst.indexOf(input, column), List.of());
    }
  }

  /** Every column that the cells have been in, the nearest first. */
  public List<Attribute> columns() {
    return columns;
  }

  /** The first metadata that the cells had, unless they are from a scan or a checkpoint. */
  public List<Metadata> origins() {
    return origins;
  }

  public List<Scan> scans() {
    return scans;
  }

  public List<Checkpoint> checkpoints() {
    return checkpoints;
  }

  private int ends() {
    return origins.size() + scans.size() + checkpoints.size();
  }

  /** {@code fields} are as in {@link Sources.Cells}. */
  private void trace(QueryPlan<?> plan, int position, List<Integer> fields) {
    if (!traced.computeIfAbsent(plan, absent -> new HashSet<>()).add(List.of(position, fields))) {
      return;
    }
    List<Attribute> output = Catalyst.output(plan);
    Attribute column = withMetadataOf(fields, output.get(position));
    Optional<Lookup> lookup = Lookup.in(plan).filter(last -> position == output.size() - 1);
    columns.add(column);
    int known = ends();
    List<QueryPlan<?>> children = Catalyst.list(plan, "children");
    for (QueryPlan<?> child : children) {
      if (child instanceof CTERelationDef query) {
        named.put(query.id(), query);
      }
    }
    if (plan instanceof Union || plan instanceof UnionExec) {
      children.forEach(child -> trace(child, position, fields));
    } else if (plan.nodeName().equals(LOOP)) {
      loops.put(Catalyst.get(plan, plan instanceof SparkPlan ? "loopId" : "id"), plan);
      trace(Catalyst.get(plan, "anchor"), position, fields);
      trace(Catalyst.get(plan, "recursion"), position, fields);
    } else if (lookup.isPresent()) {
      origins.add(lookup.get().addition().metadata());
    } else if (Scan.isOne(plan)) {
      // Neither footers nor the notes of checkpoints have the marks of fields.
      if (fields.isEmpty()) {
        scans.add(new Scan(plan, column, root instanceof SparkPlan || plan instanceof SparkPlan));
      }
    } else if (plan instanceof InMemoryTableScanExec cache) {
      int cached = Catalyst.indexOf(Catalyst.output(cache.relation()), column);
      trace(cache.relation().cachedPlan(), cached, fields);
    } else if (plan instanceof StashedExec stashed && position < stashed.kept.size()) {
      trace(stashed.stash.source(), stashed.kept.get(position), fields);
    } else if (children.isEmpty()) {
      hiddenIn(plan).ifPresent(inner -> trace(inner, position, fields));
      if (fields.isEmpty()) {
        Checkpoint.at(plan, position, root).ifPresent(checkpoints::add);
      }
    } else {
      Sources.of(plan, position, fields).forEach(source -> trace(source, children));
      if (fields.isEmpty() && isFromAFunction(plan, column, children)) {
        origins.add(column.metadata());
        children.forEach(child -> traceLenders(child, column.metadata()));
      }
    }
    if (ends() == known && !column.metadata().equals(Metadata.empty())) {
      origins.add(column.metadata());
    }
  }

  /** A struct's column has no mark of its own, so it stands for the field that is followed. */
  private static Attribute withMetadataOf(List<Integer> fields, Attribute column) {
    DataType type = column.dataType();
    Metadata metadata = Metadata.empty();
    for (int place : fields) {
      while (type instanceof ArrayType array) {
        type = array.elementType();
      }
      if (!(type instanceof StructType struct) || place >= struct.size()) {
        return column;
      }
      type = struct.fields()[place].dataType();
      metadata = struct.fields()[place].metadata();
    }
    return fields.isEmpty() ? column : column.withMetadata(metadata);
  }

  /** As with {@code mapInPandas}, whose schema is mostly that of its input. */
  private static boolean isFromAFunction(
      QueryPlan<?> plan, Attribute column, List<QueryPlan<?>> children) {
    String name = plan.nodeName();
    return !column.metadata().equals(Metadata.empty())
        && FUNCTIONS.stream().anyMatch(name::contains)
        && children.stream()
            .allMatch(child -> Catalyst.indexOf(Catalyst.output(child), column) < 0);
  }

  private void traceLenders(QueryPlan<?> plan, Metadata metadata) {
    List<Attribute> output = Catalyst.output(plan);
    IntStream.range(0, output.size())
        .filter(position -> output.get(position).metadata().equals(metadata))
        .forEach(position -> trace(plan, position, List.of()));
  }

  private void trace(Sources.Cells source, List<QueryPlan<?>> children) {
    if (source.of() instanceof PlanExpression<?> subquery) {
      trace(subquery.plan(), 0, source.fields());
      return;
    }
    for (QueryPlan<?> child : children) {
      int inChild = Catalyst.indexOf(Catalyst.output(child), (Attribute) source.of());
      if (inChild >= 0) {
        trace(child, inChild, source.fields());
      }
    }
  }

  /** Some leaves stand for a whole plan, whose columns they have in the same positions. */
  private Optional<QueryPlan<?>> hiddenIn(QueryPlan<?> leaf) {
    if (leaf instanceof AdaptiveSparkPlanExec adaptive) {
      return Optional.of(adaptive.executedPlan());
    } else if (leaf instanceof QueryStageExec stage) {
      return Optional.of(stage.plan());
    } else if (leaf instanceof ReusedExchangeExec reused) {
      return Optional.of(reused.child());
    } else if (leaf instanceof ReusedSubqueryExec reused) {
      return Optional.of(reused.child());
    } else if (leaf instanceof InMemoryRelation cache) {
      return Optional.of(cache.cachedPlan());
    } else if (leaf instanceof CTERelationRef use) {
      return Optional.ofNullable(named.get(use.cteId()));
    } else if (leaf.nodeName().equals("UnionLoopRef")) {
      return Optional.ofNullable(loops.get(Catalyst.<Long>get(leaf, "loopId")));
    }
    return Optional.empty();
  }
}
