package dev.permacode.spark.plan;

import dev.permacode.spark.plan.ParquetFiles.Listed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.execution.datasources.v2.FileScan;
import org.apache.spark.sql.execution.exchange.ReusedExchangeExec;

/**
 * The files that a physical plan's scans have listed. Rows that a cache or a finished stage holds
 * are from those, though a refresh has given the logical plan's index others since.
 */
final class Listings {
  private record Planned(FileIndex index, AttributeSet columns, Supplier<Stream<Listed>> files) {}

  private final IdentityHashMap<LogicalPlan, Optional<ParquetFiles>> files =
      new IdentityHashMap<>();
  private final List<Planned> scans = new ArrayList<>();

  /** Those whose rows Spark also uses in the place of another scan, under that one's columns. */
  private final List<Planned> reused = new ArrayList<>();

  private final Set<SparkPlan> reusedExchanges = Collections.newSetFromMap(new IdentityHashMap<>());

  /** For a plan that is not physical yet, and will read what its indexes have. */
  Listings() {}

  Listings(SparkPlan plan) {
    visit(plan, scans);
  }

  Optional<ParquetFiles> readBy(LogicalPlan node) {
    return files.computeIfAbsent(
        node, absent -> ParquetFiles.readBy(node, index -> of(node, index)));
  }

  private Optional<List<Listed>> of(LogicalPlan node, FileIndex index) {
    List<Planned> own =
        scans.stream()
            .filter(
                it -> !it.columns.intersect(node.outputSet()).isEmpty() && it.index.equals(index))
            .toList();
    if (own.isEmpty()) {
      own = reused.stream().filter(it -> it.index.equals(index)).toList();
    }
    return own.isEmpty()
        ? Optional.empty()
        : Optional.of(own.stream().flatMap(it -> it.files.get()).distinct().toList());
  }

  private void visit(SparkPlan plan, List<Planned> found) {
    if (plan instanceof FileSourceScanExec scan) {
      found.add(
          new Planned(
              scan.relation().location(),
              scan.outputSet(),
              () -> foldersOf(scan).flatMap(Listed::allIn)));
    } else if (plan instanceof BatchScanExec scan && scan.scan() instanceof FileScan source) {
      found.add(new Planned(source.fileIndex(), scan.outputSet(), () -> filesOf(scan)));
    } else if (plan instanceof AdaptiveSparkPlanExec adaptive) {
      visit(adaptive.executedPlan(), found);
    } else if (plan instanceof QueryStageExec stage) {
      visit(stage.plan(), found);
    } else if (plan instanceof ReusedExchangeExec again && reusedExchanges.add(again.child())) {
      visit(again.child(), reused);
    }
    Catalyst.<SparkPlan>list(plan, "children").forEach(child -> visit(child, found));
  }

  private static Stream<Object> foldersOf(FileSourceScanExec scan) {
    Object selected = Catalyst.get(scan, "selectedPartitions");
    return Catalyst.SPARK_3
        ? Stream.of((Object[]) selected)
        : Catalyst.list(selected, "filePartitionIterator").stream();
  }

  private static Stream<Listed> filesOf(BatchScanExec scan) {
    return Catalyst.<FilePartition>list(scan, "inputPartitions").stream()
        .flatMap(partition -> Stream.of(partition.files()))
        .map(file -> new Listed(file.toPath().toString(), file.modificationTime()));
  }
}
