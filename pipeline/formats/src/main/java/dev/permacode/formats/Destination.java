package dev.permacode.formats;

import dev.permacode.core.env.SystemScheduler;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Where a file is written.
 *
 * @param out is left open
 * @param marks say whose codes each new column of codes has, where the format has room for that.
 *     Ask as late as possible: in a file that was begun before its load's commit, that waits.
 * @param fields every column of a file that is made from nothing, if it is for an Iceberg table
 */
public record Destination(
    OutputStream out,
    SpareCores cores,
    Supplier<List<String>> marks,
    List<TableFields.NewField> fields) {
  public Destination(OutputStream out, SpareCores cores, Supplier<List<String>> marks) {
    this(out, cores, marks, List.of());
  }

  public Destination(OutputStream out, SpareCores cores, List<String> marks) {
    this(out, cores, () -> marks);
  }

  /** For a file that is written alone, and has no mark. */
  public Destination(OutputStream out) {
    this(out, new SpareCores(new SystemScheduler(), Runtime.getRuntime().maxMemory()), List.of());
  }

  /** The marks, if there are any, by the names of the new columns of codes. */
  public Map<String, String> marksOf(List<String> columns) {
    Map<String, String> byColumn = new LinkedHashMap<>();
    List<String> all = marks.get();
    for (int i = 0; i < all.size(); i++) {
      byColumn.put(columns.get(i), all.get(i));
    }
    return byColumn;
  }

  /** By their columns' names. */
  public Map<String, Integer> fieldIds() {
    return fields.stream()
        .collect(Collectors.toMap(TableFields.NewField::name, TableFields.NewField::id));
  }
}
