package dev.permacode.spark.plan;

import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.catalyst.FileSourceOptions;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.PlanExpression;
import org.apache.spark.sql.catalyst.expressions.Unevaluable;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetScan;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetTable;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * A column that is read from a table or from files, by an operator or a logical node.
 *
 * @param runs whether it is in a plan that runs. A recursive query has logical nodes even there.
 */
public record Scan(QueryPlan<?> node, Attribute column, boolean runs) {
  /** A file, and its time of writing when Spark listed it. */
  public record Listed(String path, long writtenMillis) implements Serializable {}

  /**
   * Parquet files, and how Spark reads them.
   *
   * @param wereRead whether Spark has their rows already, so that a file of another time is not
   *     theirs
   */
  public record Files(
      List<Listed> paths, Configuration hadoop, boolean ignoreCorrupt, boolean wereRead) {
    Files(List<Listed> paths, Configuration hadoop, boolean ignoreCorrupt) {
      this(paths, hadoop, ignoreCorrupt, false);
    }

    public Files asRead() {
      return new Files(paths, hadoop, ignoreCorrupt, true);
    }
  }

  /** A logical filter is part of the scan below it, since it may leave out folders. */
  static boolean isOne(QueryPlan<?> node) {
    QueryPlan<?> leaf = node instanceof Filter filter ? filter.child() : node;
    return leaf instanceof FileSourceScanExec
        || leaf instanceof BatchScanExec
        || leaf instanceof LogicalRelation
        || leaf instanceof DataSourceV2Relation;
  }

  public boolean mayHoldCodes() {
    return hasIntegers(column.dataType());
  }

  /** Whether it is that of integers, or of arrays of them. */
  public static boolean hasIntegers(DataType type) {
    return type instanceof ArrayType array
        ? hasIntegers(array.elementType())
        : type instanceof IntegralType;
  }

  /** Those that a running plan has chosen. A logical one has none yet. */
  public Optional<Files> chosenFiles() {
    if (node instanceof FileSourceScanExec files && isParquet(files.relation())) {
      return Optional.of(of(files.relation(), pathsIn(files.inputRDD().partitions())));
    }
    return runs ? possibleFiles() : Optional.empty();
  }

  /** Those that may be read, as far as it shows without running anything. */
  public Optional<Files> possibleFiles() {
    QueryPlan<?> leaf = node instanceof Filter filter ? filter.child() : node;
    List<Expression> conditions =
        node instanceof Filter filter ? List.of(inWordsOf(leaf, filter.condition())) : List.of();
    if (leaf instanceof FileSourceScanExec files && isParquet(files.relation())) {
      List<Expression> ofFolders = Catalyst.list(files, "partitionFilters");
      return Optional.of(of(files.relation(), pathsIn(files.relation().location(), ofFolders)));
    } else if (leaf instanceof LogicalRelation logical
        && logical.relation() instanceof HadoopFsRelation table
        && isParquet(table)) {
      return Optional.of(of(table, pathsIn(table.location(), conditions)));
    } else if (leaf instanceof BatchScanExec batches
        && batches.scan() instanceof ParquetScan parquet) {
      return Optional.of(
          of(parquet.options(), parquet.hadoopConf(), pathsIn(parquet.planInputPartitions())));
    } else if (leaf instanceof DataSourceV2Relation logical
        && logical.table() instanceof ParquetTable table) {
      Configuration hadoop = table.newScanBuilder(table.options()).hadoopConf();
      return Optional.of(of(table.options(), hadoop, pathsIn(table.fileIndex(), conditions)));
    }
    return Optional.empty();
  }

  private static boolean isParquet(HadoopFsRelation table) {
    return table.fileFormat() instanceof ParquetFileFormat;
  }

  private static Files of(HadoopFsRelation table, List<Listed> paths) {
    return new Files(
        paths,
        table.sparkSession().sessionState().newHadoopConfWithOptions(table.options()),
        new FileSourceOptions(table.options()).ignoreCorruptFiles());
  }

  private static Files of(
      CaseInsensitiveStringMap options, Configuration hadoop, List<Listed> paths) {
    return new Files(
        paths,
        hadoop,
        options.getBoolean("ignoreCorruptFiles", SQLConf.get().ignoreCorruptFiles()));
  }

  private static List<Listed> pathsIn(Object[] filePartitions) {
    return Stream.of(filePartitions)
        .flatMap(partition -> Stream.of(((FilePartition) partition).files()))
        .map(file -> new Listed(file.toPath().toString(), file.modificationTime()))
        .distinct()
        .toList();
  }

  private static List<Listed> pathsIn(FileIndex index, List<Expression> conditions) {
    Set<String> keys = Set.copyOf(List.of(index.partitionSchema().fieldNames()));
    List<Expression> ofFolders =
        conditions.stream().flatMap(each -> implied(keys, each).stream()).toList();
    return Catalyst.folders(index, ofFolders).stream()
        .flatMap(folder -> Catalyst.<FileStatusWithMetadata>list(folder, "files").stream())
        .map(file -> new Listed(file.getPath().toString(), file.getModificationTime()))
        .toList();
  }

  /** A query may name a column in any case, and folders go by the table's. */
  private static Expression inWordsOf(QueryPlan<?> table, Expression term) {
    List<Attribute> columns = Catalyst.output(table);
    int position = term instanceof Attribute column ? Catalyst.indexOf(columns, column) : -1;
    return position >= 0 ? columns.get(position) : term.mapChildren(part -> inWordsOf(table, part));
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
