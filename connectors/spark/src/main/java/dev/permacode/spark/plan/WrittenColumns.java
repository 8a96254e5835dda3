package dev.permacode.spark.plan;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.types.Metadata;

/**
 * Corrects the metadata that columns of integers are written to files with. Spark gives them that
 * of the table that they are added to, or of a union's first part.
 */
public final class WrittenColumns extends Rule<LogicalPlan> {
  /** Gives the metadata to write in place of Spark's choice. */
  public interface Correction {
    Metadata of(Metadata chosen, Provenance cells);
  }

  private final Correction correction;

  public WrittenColumns(Correction correction) {
    this.correction = correction;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    // Spark 3.5 lifts the clauses that it has not inlined above the write.
    if (plan instanceof WithCTE with
        && with.plan() instanceof InsertIntoHadoopFsRelationCommand write) {
      return with.withNewPlan(corrected(write, with.withNewPlan(write.query())));
    }
    return plan instanceof InsertIntoHadoopFsRelationCommand write
        ? corrected(write, write.query())
        : plan;
  }

  private LogicalPlan corrected(InsertIntoHadoopFsRelationCommand write, LogicalPlan rows) {
    List<Attribute> chosen = Catalyst.output(write.query());
    List<NamedExpression> columns =
        chosen.stream().map(each -> corrected(each, write, rows)).toList();
    return columns.equals(chosen)
        ? write
        : write.mapChildren(query -> Catalyst.select(columns, query));
  }

  private NamedExpression corrected(
      Attribute column, InsertIntoHadoopFsRelationCommand write, LogicalPlan rows) {
    boolean namesFolders = Catalyst.indexOf(Catalyst.list(write, "partitionColumns"), column) >= 0;
    if (namesFolders || !Scan.hasIntegers(column.dataType())) {
      return column;
    }
    Provenance cells = new Provenance(rows, Catalyst.output(rows), column);
    Metadata right = correction.of(column.metadata(), cells);
    return right.equals(column.metadata()) ? column : Catalyst.alias(column, column.name(), right);
  }
}
