package dev.permacode.spark.plan;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.Dependency;
import org.apache.spark.NarrowDependency;
import org.apache.spark.Partition;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDDPartition;

/** Finds the files that an RDD's tasks may read, whatever is cached at the moment. */
final class FilesRead {
  private final Set<RDD<?>> shuffled = new HashSet<>();
  private final Queue<RDD<?>> unvisited = new ArrayDeque<>();

  private FilesRead() {}

  /** The paths that each partition's own task reads, and last those that earlier stages read. */
  static String[][] by(RDD<?> rows) {
    return new FilesRead().find(rows);
  }

  private String[][] find(RDD<?> rows) {
    int partitions = rows.getNumPartitions();
    String[][] paths = new String[partitions + 1][];
    for (int partition = 0; partition < partitions; partition++) {
      Set<String> own = new HashSet<>();
      visit(rows, partition, own);
      paths[partition] = own.toArray(String[]::new);
    }
    Set<String> earlier = new HashSet<>();
    for (RDD<?> stage = unvisited.poll(); stage != null; stage = unvisited.poll()) {
      for (int partition = 0; partition < stage.getNumPartitions(); partition++) {
        visit(stage, partition, earlier);
      }
    }
    paths[partitions] = earlier.toArray(String[]::new);
    return paths;
  }

  private void visit(RDD<?> rows, int partition, Set<String> found) {
    for (Object part : partsOf(rows.partitions()[partition])) {
      if (part instanceof FilePartition some) {
        Stream.of(some.files()).forEach(file -> found.add(file.toPath().toString()));
      }
    }
    for (Dependency<?> input : Catalyst.<Dependency<?>>list(rows, "dependencies")) {
      if (input instanceof NarrowDependency<?> narrow) {
        Catalyst.parents(narrow, partition).forEach(parent -> visit(input.rdd(), parent, found));
      } else if (shuffled.add(input.rdd())) {
        unvisited.add(input.rdd());
      }
    }
  }

  private static List<Object> partsOf(Partition partition) {
    return partition instanceof DataSourceRDDPartition ofSource
        ? Catalyst.inputsOf(ofSource)
        : List.of(partition);
  }
}
