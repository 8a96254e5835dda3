package dev.permacode.spark.plan;

import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.PlanExpression;
import org.apache.spark.sql.catalyst.expressions.Unevaluable;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetScan;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetTable;
import org.apache.spark.sql.internal.SQLConf;
import org.jspecify.annotations.Nullable;

/** The plain Parquet files that a node may read, as far as it shows without running anything. */
public final class ParquetFiles {
  /** A file, and its time of writing when Spark listed it. */
  public record Listed(String path, long writtenMillis) implements Serializable {
    static Stream<Listed> allIn(Object folder) {
      return Catalyst.<FileStatusWithMetadata>list(folder, "files").stream()
          .map(file -> new Listed(file.getPath().toString(), file.getModificationTime()));
    }
  }

  interface EarlierListing {
    /** Nothing, if Spark has no scan of the node yet. */
    Optional<List<Listed>> of(FileIndex index);
  }

  private final EarlierListing planned;
  private final FileIndex index;
  private final List<Expression> conditions;
  private final Supplier<Configuration> hadoop;
  private @Nullable List<Listed> listed;

  private ParquetFiles(
      EarlierListing planned,
      FileIndex index,
      List<Expression> conditions,
      Supplier<Configuration> hadoop) {
    this.planned = planned;
    this.index = index;
    this.conditions = conditions;
    this.hadoop = hadoop;
  }

  /** A filter counts as part of the scan below it, since it may leave out folders. */
  static Optional<ParquetFiles> readBy(LogicalPlan node, EarlierListing planned) {
    LogicalPlan leaf = node instanceof Filter filter ? filter.child() : node;
    // Delta's format is a subclass, and its marks are those of the table's first write.
    if (leaf instanceof LogicalRelation logical
        && logical.relation() instanceof HadoopFsRelation table
        && table.fileFormat().getClass() == ParquetFileFormat.class) {
      return Optional.of(
          new ParquetFiles(
              planned,
              table.location(),
              conditionsOf(node),
              () -> table.sparkSession().sessionState().newHadoopConfWithOptions(table.options())));
    } else if (leaf instanceof DataSourceV2Relation logical
        && logical.table() instanceof ParquetTable table) {
      return Optional.of(
          new ParquetFiles(
              planned,
              table.fileIndex(),
              conditionsOf(node),
              () -> table.newScanBuilder(table.options()).hadoopConf()));
    } else if (leaf instanceof DataSourceV2ScanRelation logical
        && logical.scan() instanceof ParquetScan scan) {
      return Optional.of(
          new ParquetFiles(
              planned,
              scan.fileIndex(),
              Catalyst.list(scan, "partitionFilters"),
              scan::hadoopConf));
    }
    return Optional.empty();
  }

  /** Whether the column's cells are those that the files have under its name. */
  boolean areReadByName(Attribute column) {
    boolean hasId = column.metadata().contains("parquet.field.id");
    return Stream.of(index.partitionSchema().fieldNames())
            .noneMatch(column.name()::equalsIgnoreCase)
        && !(hasId && SQLConf.get().parquetFieldIdReadEnabled());
  }

  public Configuration hadoop() {
    return hadoop.get();
  }

  /** As at the first call. */
  public synchronized List<Listed> list() {
    if (listed == null) {
      listed = planned.of(index).orElseGet(this::listIndex);
    }
    return listed;
  }

  private List<Listed> listIndex() {
    Set<String> keys = Set.copyOf(List.of(index.partitionSchema().fieldNames()));
    List<Expression> ofFolders =
        conditions.stream().flatMap(each -> implied(keys, each).stream()).toList();
    return Catalyst.folders(index, ofFolders).stream().flatMap(Listed::allIn).toList();
  }

  private static List<Expression> conditionsOf(LogicalPlan node) {
    return node instanceof Filter filter
        ? List.of(inWordsOf(Catalyst.output(filter.child()), filter.condition()))
        : List.of();
  }

  /** A query may name a column in any case, and folders go by the table's. */
  private static Expression inWordsOf(List<Attribute> table, Expression term) {
    int position = term instanceof Attribute column ? Catalyst.indexOf(table, column) : -1;
    return position >= 0 ? table.get(position) : term.mapChildren(part -> inWordsOf(table, part));
  }

  /** What the condition demands of these columns alone, if anything. */
  private static Optional<Expression> implied(Set<String> columns, Expression condition) {
    if (condition instanceof And both) {
      return Stream.of(both.left(), both.right())
          .flatMap(side -> implied(columns, side).stream())
          .reduce(And::new);
    } else if (condition instanceof Or either) {
      return implied(columns, either.left())
          .flatMap(left -> implied(columns, either.right()).map(right -> new Or(left, right)));
    }
    return Optional.of(condition).filter(term -> needsOnly(columns, term));
  }

  private static boolean needsOnly(Set<String> columns, Expression term) {
    if (term instanceof Attribute column) {
      return columns.contains(column.name());
    }
    return term.deterministic()
        && !(term instanceof PlanExpression || term instanceof Unevaluable)
        && Catalyst.<Expression>list(term, "children").stream()
            .allMatch(part -> needsOnly(columns, part));
  }
}
