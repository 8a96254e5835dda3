package dev.permacode.iceberg.mirror;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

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
    if (before.isEmpty()) {
      return new TreeSet<>();
    }
    Set<List<String>> left =
        withRows(after).map(file -> valuesOf(file, table)).collect(Collectors.toSet());
    return partitionsOf(
        withRows(before).filter(file -> !left.contains(valuesOf(file, table))), table);
  }

  /** Tells a partition without its fields' names, which change when their columns are renamed. */
  private static List<String> valuesOf(DataFile file, TableMetadata table) {
    PartitionSpec spec = table.spec(file.specId());
    return IntStream.range(0, spec.fields().size())
        .mapToObj(
            i -> {
              PartitionField field = spec.fields().get(i);
              Object value = file.partition().get(i, Object.class);
              return field.sourceId() + " " + field.transform() + " " + textOf(value);
            })
        .toList();
  }

  private static String textOf(@Nullable Object value) {
    return value instanceof ByteBuffer bytes
        ? Arrays.toString(ByteBuffers.toByteArray(bytes))
        : String.valueOf(value);
  }

  private static Stream<DataFile> withRows(Collection<DataFile> files) {
    return files.stream().filter(file -> file.recordCount() > 0);
  }
}
