package dev.permacode.iceberg.rows;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.TableFields;
import dev.permacode.formats.parquet.ParquetSummary;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A data file that no commit lists yet.
 *
 * @param name what its task's plan called it
 */
public record WrittenFile(String name, String path, long bytes, ParquetSummary summary) {
  /** For a file whose columns were all written here. */
  public static final Metrics NOTHING_COPIED = new Metrics();

  /**
   * Engines answer {@code min} and {@code count} from a file's statistics, so those are exact or
   * absent.
   *
   * @param added the file's last columns
   * @param copied the statistics of the file that its other columns are from
   * @param schema the target's. The statistics of a column that it lacks would give values away.
   */
  public DataFile describe(
      PartitionSpec spec,
      StructLike partition,
      List<TableFields.NewField> added,
      Metrics copied,
      Schema schema) {
    long rows = summary.rows();
    IntPredicate isKept =
        id -> schema.findField(id) != null && Objects.equals(copied.recordCount(), rows);
    Map<Integer, Long> sizes = only(isKept, copied.columnSizes());
    Map<Integer, Long> values = only(isKept, copied.valueCounts());
    Map<Integer, Long> nulls = only(isKept, copied.nullValueCounts());
    Map<Integer, ByteBuffer> lower = only(isKept, copied.lowerBounds());
    Map<Integer, ByteBuffer> upper = only(isKept, copied.upperBounds());
    for (int i = 0; i < added.size(); i++) {
      TableFields.NewField field = added.get(i);
      ParquetSummary.Added column = summary.added().get(i);
      // In a file with no ids, the name mapping finds a new column by this name.
      if (column.fieldId() != field.id()
          && !(column.fieldId() == 0 && column.name().equals(TableFields.nameById(field.id())))) {
        throw new IllegalStateException(
            "Readers would not find the column %s in %s.".formatted(field.name(), path));
      } else if (field.kind() == TableFields.Kind.TEXT && !column.isText()) {
        throw PermacodeException.invalid(
            "The column %s would have a value that is not UTF-8, which a table's strings must be. Write such values to a folder."
                .formatted(Columns.show(field.name())));
      }
      sizes.put(field.id(), column.bytes());
      values.put(field.id(), rows);
      nulls.put(field.id(), column.nulls());
      if (column.range().getCount() > 0) {
        lower.put(
            field.id(), Conversions.toByteBuffer(Types.LongType.get(), column.range().getMin()));
        upper.put(
            field.id(), Conversions.toByteBuffer(Types.LongType.get(), column.range().getMax()));
      }
    }
    DataFiles.Builder file =
        DataFiles.builder(spec)
            .withPath(path)
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(bytes)
            .withSplitOffsets(rows == 0 ? null : summary.splitOffsets())
            .withMetrics(
                new Metrics(
                    rows,
                    sizes,
                    values,
                    nulls,
                    only(isKept, copied.nanValueCounts()),
                    lower,
                    upper));
    return (spec.isPartitioned() ? file.withPartition(partition) : file).build();
  }

  private static <V> Map<Integer, V> only(IntPredicate isKept, @Nullable Map<Integer, V> byField) {
    Map<Integer, V> kept = new HashMap<>(byField == null ? Map.of() : byField);
    kept.keySet().removeIf(id -> !isKept.test(id));
    return kept;
  }
}
