package dev.permacode.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Columns;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.parquet.format.SchemaElement;

/**
 * The field ids of new columns. Some readers, such as Iceberg's, find a column by its id and not by
 * its name. So an id follows from the name alone, and is the same in every file of every run.
 */
final class FieldIds {
  /**
   * Tables count their ids from 1, and Protocol Buffers' end below 2^29. Iceberg reserves those
   * just below 2^31, and needs room above ours for columns that are added later.
   */
  private static final int FIRST = 1 << 30;

  private static final int COUNT = 1 << 29;

  private FieldIds() {}

  /**
   * By the new columns' names. A file with no ids gets none: beside a column that has one, readers
   * would pass over all the others.
   *
   * @param keepsColumns whether the file's own columns are written too, so that their ids are taken
   */
  static Map<String, Integer> forNew(
      List<String> names, List<SchemaElement> schema, boolean keepsColumns) {
    Map<Integer, String> taken = new HashMap<>();
    schema.stream()
        .skip(1)
        .filter(SchemaElement::isSetField_id)
        .forEach(element -> taken.put(element.field_id, element.name));
    Map<String, Integer> ids = new HashMap<>();
    if (taken.isEmpty()) {
      return ids;
    } else if (!keepsColumns) {
      taken.clear();
    }
    for (String name : names) {
      int id = of(name);
      String owner = taken.put(id, name);
      if (owner != null) {
        throw new BadData(
            "the new column %s would have the field id %d, as %s has. Drop that column, or use --codes-only or --values-only."
                .formatted(Columns.show(name), id, Columns.show(owner)));
      }
      ids.put(name, id);
    }
    return ids;
  }

  /** Case doesn't count, since the files of one table may differ in it. */
  private static int of(String name) {
    CRC32C checksum = new CRC32C();
    checksum.update(name.toLowerCase(Locale.ROOT).getBytes(UTF_8));
    return FIRST + (int) (checksum.getValue() % COUNT);
  }
}
