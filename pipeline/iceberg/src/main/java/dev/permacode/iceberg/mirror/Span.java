package dev.permacode.iceberg.mirror;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.DateTimeUtil;

/**
 * The times that a partition's rows can have, from {@code start} until just before {@code end}, in
 * their column's own unit.
 */
public record Span(long start, long end) {
  /** Of a file that is not partitioned by the column. */
  public static final Span ALWAYS = new Span(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Of the partition of rows that have no time. */
  public static final Span NO_TIME = new Span(Long.MIN_VALUE, Long.MIN_VALUE + 1);

  private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();

  /** What the narrowest of the spec's fields says of the column. */
  public static Span of(PartitionSpec spec, StructLike partition, int fieldId) {
    Span narrowest = ALWAYS;
    for (int position = 0; position < spec.fields().size(); position++) {
      Span span = ofField(spec, partition, position, fieldId);
      narrowest =
          new Span(Math.max(narrowest.start, span.start), Math.min(narrowest.end, span.end));
    }
    return narrowest;
  }

  private static Span ofField(PartitionSpec spec, StructLike partition, int position, int fieldId) {
    PartitionField field = spec.fields().get(position);
    Type type = spec.schema().findType(fieldId);
    String transform = field.transform().toString();
    if (field.sourceId() != fieldId
        || type == null
        || field.transform().isVoid()
        || transform.startsWith("bucket")) {
      return ALWAYS;
    }
    if (!(partition.get(position, Object.class) instanceof Number number)) {
      return NO_TIME;
    }
    long value = number.longValue();
    if (field.transform().isIdentity()) {
      return new Span(value, value + 1);
    } else if (transform.startsWith("truncate")) {
      return new Span(value, value + Long.parseLong(transform.replaceAll("\\D", "")));
    }
    ChronoUnit length = ChronoUnit.valueOf(transform.toUpperCase(Locale.ROOT) + "S");
    ChronoUnit unit = type.typeId() == Type.TypeID.DATE ? ChronoUnit.DAYS : ChronoUnit.MICROS;
    return new Span(
        unit.between(EPOCH, EPOCH.plus(value, length)),
        unit.between(EPOCH, EPOCH.plus(value + 1, length)));
  }

  /** Such as {@code ts_day=2026-01-31}, without the partition's other fields, or "all". */
  static String nameOf(PartitionSpec spec, StructLike partition, int fieldId) {
    Span span = of(spec, partition, fieldId);
    for (int position = 0; !span.equals(ALWAYS) && position < spec.fields().size(); position++) {
      if (ofField(spec, partition, position, fieldId).equals(span)) {
        return spec.partitionToPath(partition).split("/", -1)[position];
      }
    }
    return "all";
  }

  /** As {@code --since} takes it. A timestamp is rounded up to a minute. */
  static String textOf(long time, Type type) {
    long minute = Duration.ofMinutes(1).dividedBy(ChronoUnit.MICROS.getDuration());
    return switch (type.typeId()) {
      case DATE -> LocalDate.ofEpochDay(time).toString();
      case TIMESTAMP ->
          DateTimeUtil.timestampFromMicros(Math.ceilDiv(time, minute) * minute).toString();
      default -> Long.toString(time);
    };
  }
}
