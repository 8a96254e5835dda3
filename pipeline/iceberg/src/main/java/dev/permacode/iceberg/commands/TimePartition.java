package dev.permacode.iceberg.commands;

import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.mirror.Span;
import dev.permacode.iceberg.mirror.View;
import dev.permacode.iceberg.rows.EarliestTime;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/**
 * A field of a partition spec that divides rows by their times.
 *
 * @param position among the spec's fields
 * @param column the date or timestamp that it is worked out from
 */
record TimePartition(int position, NestedField column, Grain grain) {
  /** How long a partition is, from the shortest. All are in UTC. */
  enum Grain {
    /** A timestamp as it is. */
    INSTANT(ChronoUnit.MICROS),
    HOUR(ChronoUnit.HOURS),
    DAY(ChronoUnit.DAYS),
    MONTH(ChronoUnit.MONTHS),
    YEAR(ChronoUnit.YEARS);

    private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();

    private final ChronoUnit unit;

    Grain(ChronoUnit unit) {
      this.unit = unit;
    }

    /** Partitions are numbered from 1970. */
    Instant startOf(long number) {
      return EPOCH.plus(number, unit).toInstant(ZoneOffset.UTC);
    }

    Instant startOf(Instant time) {
      long number = unit.between(EPOCH, LocalDateTime.ofInstant(time, ZoneOffset.UTC));
      return startOf(startOf(number).isAfter(time) ? number - 1 : number);
    }

    /** Such as {@code _day}, which ends the name that Iceberg gives to such a field. */
    String suffix() {
      return "_" + name().toLowerCase(Locale.ROOT);
    }
  }

  /** The shortest come first. */
  static List<TimePartition> of(PartitionSpec spec) {
    List<TimePartition> found = new ArrayList<>();
    for (int position = 0; position < spec.fields().size(); position++) {
      PartitionField field = spec.fields().get(position);
      NestedField column = spec.schema().findField(field.sourceId());
      if (column == null || !isTime(column.type())) {
        continue;
      }
      Grain grain =
          switch (field.transform().toString()) {
            case "identity" -> isDate(column.type()) ? Grain.DAY : Grain.INSTANT;
            case "hour" -> Grain.HOUR;
            case "day" -> Grain.DAY;
            case "month" -> Grain.MONTH;
            case "year" -> Grain.YEAR;
            default -> null;
          };
      if (grain != null) {
        found.add(new TimePartition(position, column, grain));
      }
    }
    found.sort(Comparator.comparing(TimePartition::grain));
    return found;
  }

  /** The shortest that goes by this column. */
  static Optional<TimePartition> of(PartitionSpec spec, int columnId) {
    return of(spec).stream().filter(it -> it.column.fieldId() == columnId).findFirst();
  }

  static boolean isTime(Type type) {
    return isDate(type) || type.typeId() == Type.TypeID.TIMESTAMP;
  }

  static boolean isDate(Type type) {
    return type.typeId() == Type.TypeID.DATE;
  }

  /** Empty for the partition of rows that have no time. */
  Optional<Long> numberOf(FileScanTask file) {
    return Optional.ofNullable(file.partition().get(position, Number.class)).map(Number::longValue);
  }

  /** The first value of a column of this type from this time on, in the column's own unit. */
  static long valueOf(Type type, Instant start) {
    return isDate(type)
        ? Math.ceilDiv(start.getEpochSecond(), Duration.ofDays(1).toSeconds())
        : ChronoUnit.MICROS.between(Instant.EPOCH, start);
  }

  /**
   * As {@link View#earliestRow}. Retention can take part of a partition of dates only by another
   * column, which is taken to be the table's first of timestamps.
   */
  static long earliestRow(PinnedTable table, List<FileScanTask> files) {
    Optional<NestedField> divider =
        of(table.metadata().spec()).stream().findFirst().map(TimePartition::column);
    if (divider.isEmpty()) {
      return files.stream().anyMatch(it -> it.file().recordCount() > 0)
          ? View.UNKNOWN_TIME
          : View.NO_ROWS;
    }
    NestedField finest =
        Stream.concat(divider.stream(), table.metadata().schema().columns().stream())
            .filter(column -> column.type().typeId() == Type.TypeID.TIMESTAMP)
            .findFirst()
            .orElse(divider.get());
    Map<Long, List<FileScanTask>> oldestFirst = new TreeMap<>();
    for (FileScanTask file : files) {
      Span span = Span.of(file.spec(), file.partition(), divider.get().fieldId());
      long start = span.equals(Span.NO_TIME) ? Long.MAX_VALUE : span.start();
      oldestFirst.computeIfAbsent(start, _ -> new ArrayList<>()).add(file);
    }
    EarliestTime times = new EarliestTime(table, finest);
    for (Map.Entry<Long, List<FileScanTask>> partition : oldestFirst.entrySet()) {
      long time = times.among(partition.getValue());
      if (time != View.NO_ROWS) {
        // Another column may not be the events' time, so the date counts too.
        boolean hasADate = Math.abs((double) partition.getKey()) <= Integer.MAX_VALUE;
        return !finest.equals(divider.get()) && hasADate ? time + partition.getKey() : time;
      }
    }
    return View.NO_ROWS;
  }
}
