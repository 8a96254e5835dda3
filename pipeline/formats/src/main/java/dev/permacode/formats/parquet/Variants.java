package dev.permacode.formats.parquet;

import dev.permacode.formats.Columns;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * A VARIANT is stored like a struct, but a row's value may be in any of several fields, by its
 * type. So no one field holds all of the ids, and none is read.
 */
final class Variants {
  private static final String METADATA = "metadata";
  private static final Set<String> FIELDS = Set.of(METADATA, "value", "typed_value");

  private Variants() {}

  /** Refuses the name of a variant, or of anything in one. */
  static void checkOutside(Footer footer, String wanted) {
    String inside = wanted + ".";
    List<Footer.Column> columns = footer.columnsTowards(inside);
    for (Footer.Column group : columns) {
      String prefix = group.name() + ".";
      if (group.element().num_children > 0
          && inside.regionMatches(true, 0, prefix, 0, prefix.length())
          && isVariant(group.element(), fieldsOf(prefix, columns))) {
        throw new BadData(
            "the column %s is a VARIANT, whose values are spread over several fields."
                    .formatted(Columns.show(group.name()))
                + " Write the ids as a column of their own, as with variant_get in Spark.");
      }
    }
  }

  private static List<SchemaElement> fieldsOf(String prefix, List<Footer.Column> columns) {
    return columns.stream()
        .filter(column -> column.name().equals(prefix + column.element().name))
        .map(Footer.Column::element)
        .toList();
  }

  /** Spark 4.0 and other early writers give it no logical type, so its shape tells too. */
  private static boolean isVariant(SchemaElement group, List<SchemaElement> fields) {
    return (group.isSetLogicalType() && group.logicalType.isSetVARIANT())
        || (fields.size() > 1
            && fields.stream().allMatch(field -> FIELDS.contains(field.name))
            && fields.stream().anyMatch(Variants::isMetadata));
  }

  private static boolean isMetadata(SchemaElement field) {
    return field.name.equals(METADATA)
        && field.type == Type.BYTE_ARRAY
        && field.repetition_type == FieldRepetitionType.REQUIRED
        && !field.isSetConverted_type()
        && !field.isSetLogicalType();
  }
}
