package dev.permacode.iceberg.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.TableFields;
import dev.permacode.formats.Times;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table, or a field of a struct.
 *
 * @param name the whole name, such as {@code user.id}
 */
public record TableColumn(PinnedTable table, String name, NestedField field) {
  /** Case counts only if some column has the very name. */
  public static Optional<TableColumn> find(PinnedTable table, String name) {
    Schema schema = table.metadata().schema();
    return Optional.ofNullable(schema.findField(name))
        .or(() -> Optional.ofNullable(schema.caseInsensitiveFindField(name)))
        .map(field -> withId(table, field.fieldId()));
  }

  /** With null, the table's only column. The option is what named it. */
  public static TableColumn named(PinnedTable table, @Nullable String name, String option) {
    List<String> names =
        table.metadata().schema().columns().stream().map(NestedField::name).toList();
    if (name == null && names.size() != 1) {
      throw PermacodeException.invalid(
          "%s has the columns %s. Choose one with %s."
              .formatted(table.name(), Columns.list(names), option));
    }
    String wanted = name == null ? names.getFirst() : name;
    return find(table, wanted)
        .orElseThrow(
            () ->
                PermacodeException.invalid(
                    "%s has no column %s, only %s. Check %s."
                        .formatted(
                            table.name(), Columns.show(wanted), Columns.list(names), option)));
  }

  /** Refuses one that has been dropped, or has no one value in a row. */
  public static TableColumn withId(PinnedTable table, int id) {
    Schema schema = table.metadata().schema();
    NestedField field = schema.findField(id);
    if (field == null) {
      throw PermacodeException.invalid(
          table.name() + " has lost a column that this command reads.");
    }
    TableColumn column = new TableColumn(table, schema.findColumnName(id), field);
    if (!field.type().isPrimitiveType()
        || !column.parents().stream().allMatch(it -> it.type().isStructType())) {
      throw column.refusal(
          "is nested, or is in a list or map. Name a plain column, or a struct's field as in user.id.");
    }
    return column;
  }

  public int id() {
    return field.fieldId();
  }

  /** The problem follows the column's name, and ends with a full stop. */
  public PermacodeException refusal(String problem) {
    return PermacodeException.invalid(
        "The column %s of %s %s".formatted(Columns.show(name), table.name(), problem));
  }

  /** From the outermost. */
  private List<NestedField> parents() {
    return TypeUtil.ancestorFields(table.metadata().schema(), id()).reversed();
  }

  /**
   * How the column is found in one of the table's Parquet files. It is empty if only Iceberg's own
   * reader can tell the values: a default in a struct that may be null, or a constant of a rare
   * type.
   */
  Optional<TableFields.Stored> in(FileScanTask file) {
    List<PartitionField> parts = file.spec().fields();
    int position =
        IntStream.range(0, parts.size())
            .filter(i -> parts.get(i).sourceId() == id() && parts.get(i).transform().isIdentity())
            .findFirst()
            .orElse(-1);
    boolean isConstant = position >= 0;
    Object value =
        isConstant ? file.partition().get(position, Object.class) : field.initialDefault();
    List<NestedField> parents = parents();
    if (!isConstant
        && !parents.isEmpty()
        && (value != null || parents.stream().anyMatch(it -> it.initialDefault() != null))) {
      return Optional.empty();
    }
    return value == null
        ? Optional.of(stored(isConstant, null))
        : textOf(value).map(text -> stored(isConstant, text));
  }

  /** For a file that has the table's present schema. */
  TableFields.Stored inWholeFile() {
    return stored(false, null);
  }

  private TableFields.Stored stored(boolean isConstant, byte @Nullable [] otherwise) {
    return new TableFields.Stored(
        id(),
        MappedNames.of(table, id()),
        field.type().typeId() == Type.TypeID.UUID,
        isConstant,
        otherwise);
  }

  /** The text must be the one that reading the value from a Parquet file gives. */
  private Optional<byte[]> textOf(Object value) {
    if (value instanceof ByteBuffer bytes && field.type().typeId() != Type.TypeID.UUID) {
      return Optional.of(ByteBuffers.toByteArray(bytes));
    }
    String text =
        switch (field.type().typeId()) {
          case STRING, INTEGER, LONG, BOOLEAN -> value.toString();
          case UUID -> value instanceof UUID ? value.toString() : null;
          case DATE -> DateTimeUtil.dateFromDays((Integer) value).toString();
          case TIMESTAMP -> Times.text(Instant.EPOCH.plus((Long) value, ChronoUnit.MICROS));
          default -> null;
        };
    return Optional.ofNullable(text).map(it -> it.getBytes(UTF_8));
  }

  /**
   * Empty, unless the name mapping gives the column other names than its own. A file without ids
   * may then have gained or lost it, so that is part of what the file's codes are made from.
   */
  String otherNames() {
    List<String> names = MappedNames.of(table, id()).own();
    return names.isEmpty() || names.equals(List.of(name)) ? "" : id() + "=" + new TreeSet<>(names);
  }
}
