package dev.permacode.formats.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.SortingColumn;

/** Takes a column, or a field of a struct, out of a footer. */
final class ColumnRemoval {
  private ColumnRemoval() {}

  /** A name that the file lacks, as a partition's, changes nothing. */
  static void remove(Footer footer, String name) {
    footer.columnsTowards(name).stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .ifPresent(column -> remove(footer.metadata(), column));
  }

  static void remove(FileMetaData metadata, Footer.Column column) {
    List<SchemaElement> schema = Objects.requireNonNull(metadata.schema);
    List<Integer> path = pathTo(column.element(), schema);
    int leaf = path.getLast();
    // No struct may be empty, so one goes with its only field.
    while (path.size() > 2 && schema.get(path.get(path.size() - 2)).num_children == 1) {
      path.removeLast();
    }
    if (metadata.isSetKey_value_metadata()) {
      List<String> names = path.stream().skip(1).map(at -> schema.get(at).name).toList();
      metadata.setKey_value_metadata(StoredSchemas.without(metadata.key_value_metadata, names));
    }
    schema.subList(path.removeLast(), leaf + 1).clear();
    schema.get(path.getLast()).num_children--;
    if (metadata.getColumn_ordersSize() > column.chunkIndex()) {
      metadata.column_orders.remove(column.chunkIndex());
    }
    metadata.row_groups.forEach(group -> removeChunk(group, column.chunkIndex()));
  }

  /** The positions of the root, of each struct around the element, and of the element. */
  @SuppressWarnings("ReferenceEquality") // Fields of two structs may be equal.
  private static List<Integer> pathTo(SchemaElement element, List<SchemaElement> schema) {
    List<Integer> path = new ArrayList<>(List.of(0));
    int[] childrenLeft = schema.stream().mapToInt(each -> each.num_children).toArray();
    for (int at = 1; schema.get(at - 1) != element; at++) {
      while (childrenLeft[path.getLast()]-- <= 0) {
        path.removeLast();
      }
      path.add(at);
    }
    return path;
  }

  private static void removeChunk(RowGroup group, int index) {
    group.columns.remove(index);
    if (group.isSetSorting_columns()) {
      List<SortingColumn> keys =
          group.sorting_columns.stream().takeWhile(key -> key.column_idx != index).toList();
      keys.forEach(key -> key.column_idx -= key.column_idx > index ? 1 : 0);
      group.setSorting_columns(keys.isEmpty() ? null : keys);
    }
  }
}
