package dev.permacode.spark.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.types.Metadata;

/**
 * Corrects the metadata that columns are written with. Spark gives them that of the table that they
 * are added to, of a folder's first file or of a union's first part.
 */
public final class WrittenColumns extends Rule<LogicalPlan> {
  /** These hand a schema to another's format, which may give it to any files later. */
  private static final Set<String> MAKERS_OF_TABLES =
      Set.of("SaveIntoDataSourceCommand", "CreateTableAsSelect", "ReplaceTableAsSelect");

  /** Gives the metadata to write in place of the column's. */
  public interface Correction {
    Metadata inFiles(Attribute column, Supplier<Provenance> cells);

    Metadata inTable(Attribute column);
  }

  private final Correction correction;

  public WrittenColumns(Correction correction) {
    this.correction = correction;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (plan instanceof InsertIntoHadoopFsRelationCommand write) {
      return write.mapChildren(
          query ->
              forFiles(
                  IcebergScan.withScansPlanned(query), Catalyst.list(write, "partitionColumns")));
    } else if (MAKERS_OF_TABLES.contains(plan.nodeName())) {
      return forTable(plan);
    }
    // A write need not be the root: it may be below a WITH clause, or in a union of inserts.
    return plan.mapChildren(this::apply);
  }

  private LogicalPlan forFiles(LogicalPlan query, List<Attribute> namesOfFolders) {
    List<Attribute> columns = Catalyst.output(query);
    Tracer tracer = new Tracer();
    return withMetadata(
        query,
        position -> {
          Attribute column = columns.get(position);
          return Catalyst.indexOf(namesOfFolders, column) >= 0
              ? column.metadata()
              : correction.inFiles(column, () -> tracer.ofColumn(query, position));
        });
  }

  /** The query is not among such a command's children. */
  @SuppressWarnings("ReferenceEquality")
  private LogicalPlan forTable(LogicalPlan command) {
    LogicalPlan query = Catalyst.get(command, "query");
    List<Attribute> columns = Catalyst.output(query);
    LogicalPlan right = withMetadata(query, position -> correction.inTable(columns.get(position)));
    return right == query ? command : command.makeCopy(Catalyst.partsWith(command, query, right));
  }

  private static LogicalPlan withMetadata(LogicalPlan query, IntFunction<Metadata> atPosition) {
    List<Attribute> chosen = Catalyst.output(query);
    List<NamedExpression> columns = new ArrayList<>();
    for (Attribute column : chosen) {
      Metadata right = atPosition.apply(columns.size());
      columns.add(
          right.equals(column.metadata()) ? column : Catalyst.alias(column, column.name(), right));
    }
    return columns.equals(chosen) ? query : Catalyst.select(columns, query);
  }
}
