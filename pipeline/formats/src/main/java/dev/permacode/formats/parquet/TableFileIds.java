package dev.permacode.formats.parquet;

import dev.permacode.formats.Source;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.RowGroup;

/** The field ids in the footer of a table's file. */
public final class TableFileIds {
  private TableFileIds() {}

  /** The file's columns and their structs' fields, or none if it has field ids. */
  public static List<String> namesIfNoIds(Source file) {
    FieldsInFile fields =
        new FieldsInFile(Footer.read(file), Objects.requireNonNull(file.fields()));
    return fields.hasIds() ? List.of() : fields.all().stream().map(Footer.Column::name).toList();
  }

  /**
   * Whether it is a file of bitmaps in which release 0.7.0 gave a group's column no id. That befell
   * a column whose name had a dot, and engines read it as nulls.
   */
  public static boolean lacksSome(Source file) {
    return giveBack(Footer.read(file));
  }

  /** Copies such a file, with its ids. */
  public static void copyMended(Source source, OutputStream to) throws IOException {
    Footer footer = Footer.read(source);
    var _ = giveBack(footer);
    try (RangeReader file = new RangeReader(source)) {
      file.select(0, footer.start());
      file.copyRemaining(to);
      TableWriter.writeFooter(footer.metadata(), to);
    } catch (BadData e) {
      throw source.invalid(e.problem());
    }
  }

  /**
   * Mends the footer in memory, and tells whether it had need of that. A table of bitmaps numbers
   * its columns from 1, and the last one always had its id.
   */
  static boolean giveBack(Footer footer) {
    List<Footer.Column> columns = footer.columns();
    if (!StoredSchemas.asMap(footer.metadata().key_value_metadata)
            .containsKey(BitmapTableWriter.MADE_FROM_KEY)
        || columns.getLast().element().field_id != columns.size()) {
      return false;
    }
    List<Footer.Column> lacking =
        columns.stream().filter(column -> !column.element().isSetField_id()).toList();
    for (Footer.Column column : lacking) {
      String name = column.name().replace('.', '_');
      column.element().setName(name).setField_id(column.chunkIndex() + 1);
      for (RowGroup group : Objects.requireNonNull(footer.metadata().row_groups)) {
        Objects.requireNonNull(group.columns.get(column.chunkIndex()).meta_data)
            .setPath_in_schema(List.of(name));
      }
    }
    return !lacking.isEmpty();
  }
}
