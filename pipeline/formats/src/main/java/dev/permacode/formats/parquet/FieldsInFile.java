package dev.permacode.formats.parquet;

import dev.permacode.formats.Columns;
import dev.permacode.formats.TableFields;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/** Finds a table's columns in one of its files, as Iceberg's specification says. */
record FieldsInFile(Footer footer, TableFields fields, boolean hasIds) {
  /** Ids from here on are Iceberg's own, such as those of the rows' lineage in their table. */
  private static final int FIRST_RESERVED_ID = Integer.MAX_VALUE - 200;

  FieldsInFile(Footer footer, TableFields fields) {
    this(
        footer,
        fields,
        footer.metadata().schema.stream().skip(1).anyMatch(SchemaElement::isSetField_id));
    var _ = TableFileIds.giveBack(footer);
  }

  TableFields.Stored named(String name) {
    return Objects.requireNonNull(fields.read().get(name), name);
  }

  /** The column to read, unless every row has the same value. */
  Optional<Footer.Column> toRead(String name) {
    TableFields.Stored field = named(name);
    return field.isConstant() ? Optional.empty() : find(field).map(found -> typedAs(field, found));
  }

  private Optional<Footer.Column> find(TableFields.Stored field) {
    if (!hasIds && field.names().own().isEmpty()) {
      throw new BadData(
          "it has no field ids, and its table has no name mapping to tell which column is which. Compact it, or set schema.name-mapping.default.");
    }
    List<Footer.Column> all = all();
    if (hasIds) {
      return all.stream()
          .filter(it -> it.element().isSetField_id() && it.element().field_id == field.id())
          .findFirst();
    }
    Optional<String> doubt =
        field.names().doubtAbout(all.stream().map(Footer.Column::name).toList());
    if (doubt.isPresent()) {
      throw new BadData(doubt.get());
    }
    return all.stream().filter(it -> field.names().own().contains(it.name())).findFirst();
  }

  /** The columns, and the fields of their structs. */
  List<Footer.Column> all() {
    return footer.columnsAndFields();
  }

  /**
   * The table says what bytes mean. Some writers don't mark a UUID as one, and it would then get a
   * code for its bytes beside the one for its text.
   */
  private static Footer.Column typedAs(TableFields.Stored field, Footer.Column column) {
    SchemaElement element = column.element().deepCopy();
    boolean isMarked =
        element.isSetLogicalType()
            && (element.logicalType.isSetUUID() || element.logicalType.isSetJSON());
    if (field.isUuid() && element.type == Type.FIXED_LEN_BYTE_ARRAY) {
      element.setLogicalType(LogicalType.UUID(new UUIDType()));
    } else if (isMarked || element.converted_type == ConvertedType.JSON) {
      element.unsetLogicalType();
      element.unsetConverted_type();
    }
    return new Footer.Column(column.name(), element, column.chunkIndex(), column.optionalLevels());
  }

  /** What the new columns are called in the output. */
  List<String> newNames() {
    return fields.added().stream()
        .map(
            field ->
                hasIds && footer.names().stream().noneMatch(it -> Columns.clash(it, field.name()))
                    ? field.name()
                    : TableFields.nameById(field.id()))
        .toList();
  }

  /**
   * A file with no ids gets none: beside a column that has one, readers pass over all the others.
   */
  Map<String, Integer> newIds() {
    Map<String, Integer> ids = new HashMap<>();
    List<String> names = newNames();
    for (int i = 0; hasIds && i < names.size(); i++) {
      ids.put(names.get(i), fields.added().get(i).id());
    }
    return ids;
  }

  /** Readers would take the source's row lineage for the target's, so that goes too. */
  void removeUnwanted() {
    List<TableFields.Stored> unwanted = new ArrayList<>(fields.removed());
    for (Footer.Column column : footer.columns()) {
      if (column.element().field_id >= FIRST_RESERVED_ID && column.element().num_children <= 0) {
        unwanted.add(
            new TableFields.Stored(
                column.element().field_id, TableFields.Names.UNMAPPED, false, false, null));
      }
    }
    for (TableFields.Stored field : unwanted) {
      // Until none is left, as a file with no ids may have it under two of its names.
      for (Footer.Column found; (found = find(field).orElse(null)) != null; ) {
        ColumnRemoval.remove(footer.metadata(), found);
      }
    }
  }
}
