package dev.permacode.formats;

import dev.permacode.core.env.SystemScheduler;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a file is written.
 *
 * @param out is left open
 * @param marks say whose codes each new column of codes has, where the format has room for that
 */
public record Destination(OutputStream out, SpareCores cores, List<String> marks) {
  /** For a file that is written alone, and has no mark. */
  public Destination(OutputStream out) {
    this(out, new SpareCores(new SystemScheduler(), Runtime.getRuntime().maxMemory()), List.of());
  }

  /** The marks, if there are any, by the names of the new columns of codes. */
  public Map<String, String> marksOf(List<String> columns) {
    Map<String, String> byColumn = new LinkedHashMap<>();
    for (int i = 0; i < marks.size(); i++) {
      byColumn.put(columns.get(i), marks.get(i));
    }
    return byColumn;
  }
}
