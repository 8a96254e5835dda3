package dev.permacode.iceberg.rows;

import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.mirror.Span;
import dev.permacode.iceberg.mirror.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.apache.iceberg.Accessor;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Finds the earliest value that some files' live rows have in a column of dates or timestamps. It
 * reads only files that have deletes or no statistics, and could have an earlier one than the rest.
 */
public record EarliestTime(PinnedTable table, NestedField column) {
  /** For rows that have only nulls there. */
  private static final long AFTER_ALL_TIMES = View.NO_ROWS / 2;

  /** Its rows are no earlier than {@code least}. If it is exact, one of them is that early. */
  private record Bounded(FileScanTask file, long least, boolean isExact) {}

  /** In the column's own unit, or {@link View#NO_ROWS}. */
  public long among(List<FileScanTask> files) {
    Map<String, Metrics> metrics = table.metricsOf(files);
    List<Bounded> earliestFirst =
        files.stream()
            .filter(file -> file.file().recordCount() > 0)
            .map(file -> bounded(file, Objects.requireNonNull(metrics.get(file.file().location()))))
            .sorted(Comparator.comparingLong(Bounded::least).thenComparing(it -> !it.isExact))
            .toList();
    SharedDeletes deletes = new SharedDeletes();
    long earliest = View.NO_ROWS;
    for (Bounded next : earliestFirst) {
      if (next.least < earliest) {
        earliest = Math.min(earliest, next.isExact ? next.least : read(next, deletes));
      }
    }
    return earliest;
  }

  private Bounded bounded(FileScanTask file, Metrics metrics) {
    Optional<ByteBuffer> lower =
        Optional.ofNullable(metrics.lowerBounds()).map(bounds -> bounds.get(column.fieldId()));
    Long nulls =
        Objects.requireNonNullElse(metrics.nullValueCounts(), Map.<Integer, Long>of())
            .get(column.fieldId());
    boolean isPlain = file.deletes().isEmpty();
    if (lower.isPresent()) {
      Number least = Conversions.fromByteBuffer(column.type(), lower.get());
      return new Bounded(file, least.longValue(), isPlain);
    } else if (Objects.equals(nulls, metrics.recordCount())) {
      return new Bounded(file, AFTER_ALL_TIMES, isPlain);
    }
    return new Bounded(
        file, Span.of(file.spec(), file.partition(), column.fieldId()).start(), false);
  }

  private long read(Bounded bounded, SharedDeletes deletes) {
    Schema schema = table.metadata().schema();
    Accessor<StructLike> cells = schema.accessorForField(column.fieldId());
    InternalRecordWrapper asStored = new InternalRecordWrapper(schema.asStruct());
    long earliest = View.NO_ROWS;
    try (CloseableIterable<Record> rows =
        LiveRows.read(table, bounded.file, deletes, new LongAdder())) {
      for (Record row : rows) {
        Object cell = cells.get(asStored.wrap(row));
        earliest =
            Math.min(earliest, cell instanceof Number time ? time.longValue() : AFTER_ALL_TIMES);
        if (earliest == bounded.least) {
          break;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return earliest;
  }
}
