package dev.permacode.spark.plan;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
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
    if (!(plan instanceof InsertIntoHadoopFsRelationCommand write)) {
      return plan;
    }
    List<Attribute> chosen = Catalyst.output(write.query());
    List<NamedExpression> columns = chosen.stream().map(each -> corrected(each, write)).toList();
    return columns.equals(chosen)
        ? plan
        : plan.mapChildren(query -> Catalyst.select(columns, query));
  }

  private NamedExpression corrected(Attribute column, InsertIntoHadoopFsRelationCommand write) {
    boolean namesFolders = Catalyst.indexOf(Catalyst.list(write, "partitionColumns"), column) >= 0;
    if (namesFolders || !Scan.hasIntegers(column.dataType())) {
      return column;
    }
    Provenance cells = new Provenance(write.query(), Catalyst.output(write.query()), column);
    Metadata right = correction.of(column.metadata(), cells);
    return right.equals(column.metadata()) ? column : Catalyst.alias(column, column.name(), right);
  }
}
