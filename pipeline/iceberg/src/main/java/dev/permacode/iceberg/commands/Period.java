package dev.permacode.iceberg.commands;

import dev.permacode.formats.Times;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.mirror.TableRefusal;
import dev.permacode.iceberg.rows.TableColumn;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.Optional;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The group that bitmaps are partitioned by: the hour, day, month or year that rows' times are in.
 * It is known from a file's partition alone.
 *
 * @param name such as {@code ts_day}
 * @param column the source's dates or timestamps
 */
record Period(String name, NestedField column, TimePartition.Grain grain) {
  /**
   * The name is that of a column which the table is partitioned by, or one with an ending such as
   * {@code _day}.
   */
  static Optional<Period> named(PinnedTable table, String name) {
    PartitionSpec spec = table.metadata().spec();
    Optional<TableColumn> itself = TableColumn.find(table, name);
    for (TimePartition times : TimePartition.of(spec)) {
      PartitionField field = spec.fields().get(times.position());
      String column = spec.schema().findColumnName(field.sourceId()).replace('.', '_');
      if (itself.isPresent()
          ? itself.get().id() == field.sourceId() && field.transform().isIdentity()
          : field.name().equalsIgnoreCase(name)) {
        return Optional.of(new Period(name, times.column(), times.grain()));
      }
      for (TimePartition.Grain grain :
          EnumSet.range(TimePartition.Grain.HOUR, TimePartition.Grain.YEAR)) {
        if (itself.isEmpty()
            && grain.compareTo(times.grain()) >= 0
            && name.equalsIgnoreCase(column + grain.suffix())) {
          return Optional.of(new Period(name, times.column(), grain));
        }
      }
    }
    return Optional.empty();
  }

  /** A date, or for hours a timestamp like the source's. */
  Type type() {
    return grain.compareTo(TimePartition.Grain.DAY) >= 0 ? Types.DateType.get() : column.type();
  }

  /** Whether all of a file's rows are known to be before a time, or to have none. */
  boolean endsBy(FileScanTask file, Instant time) {
    return TimePartition.of(file.spec(), column.fieldId())
        .filter(
            times ->
                times
                    .numberOf(file)
                    .map(number -> !times.grain().startOf(number + 1).isAfter(time))
                    .orElse(true))
        .isPresent();
  }

  /** Whether all of a file's rows are in one period. */
  boolean divides(FileScanTask file) {
    return TimePartition.of(file.spec(), column.fieldId())
        .filter(it -> it.grain().compareTo(grain) <= 0)
        .isPresent();
  }

  /** When the file's period starts. It is empty for rows that have no time. */
  Optional<Instant> startOf(FileScanTask file) {
    if (!divides(file)) {
      throw TableRefusal.unsupported(
          "The file %s is from before its table was partitioned as %s needs. Compact the events into their present partitions, or give a later --since."
              .formatted(file.file().location(), name));
    }
    TimePartition times = TimePartition.of(file.spec(), column.fieldId()).orElseThrow();
    return times.numberOf(file).map(number -> grain.startOf(times.grain().startOf(number)));
  }

  /** The name of the file's group. */
  Optional<String> textOf(FileScanTask file) {
    return startOf(file)
        .map(
            start ->
                TimePartition.isDate(type())
                    ? LocalDate.ofInstant(start, ZoneOffset.UTC).toString()
                    : Times.text(start));
  }
}
