package dev.permacode.iceberg.mirror;

import java.util.Collection;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;

/** Names partitions as users do, and finds those that a commit would empty. */
final class PartitionLoss {
  private PartitionLoss() {}

  /** Such as {@code ts_day=2026-01-31}. An unpartitioned table has the one partition "all". */
  static String nameOf(PartitionSpec spec, StructLike partition) {
    return spec.isUnpartitioned() ? "all" : spec.partitionToPath(partition);
  }

  static SortedSet<String> partitionsOf(Stream<DataFile> files, TableMetadata table) {
    return files
        .map(file -> nameOf(table.spec(file.specId()), file.partition()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** It goes by rows, since a source whose retention writes delete files still has its files. */
  static SortedSet<String> between(
      Collection<DataFile> before, Collection<DataFile> after, TableMetadata table) {
    SortedSet<String> emptied = partitionsOf(withRows(before), table);
    if (!emptied.isEmpty()) {
      emptied.removeAll(partitionsOf(withRows(after), table));
    }
    return emptied;
  }

  private static Stream<DataFile> withRows(Collection<DataFile> files) {
    return files.stream().filter(file -> file.recordCount() > 0);
  }
}
