package dev.permacode.formats;

import dev.permacode.core.strings.Strings;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One file's rows, in sections that different threads can read at once. It holds no file open
 * between calls. The sections are the same whichever column was chosen.
 *
 * <p>Trouble with the input is a {@code PermacodeException} that names the file. An {@code
 * IOException} always comes from the output stream.
 */
public interface TableFile {
  /** Whether the format has room for {@link #marks}. */
  default boolean keepsMarks() {
    return false;
  }

  /** What the file itself says of whose codes its columns hold, by their names. */
  default Map<String, List<String>> marks() {
    return Map.of();
  }

  /**
   * The columns whose {@link #marks} another program has copied, each with any seals that Python
   * made of its codes. See {@link dev.permacode.core.MarkSeals}.
   */
  default Map<String, List<String>> copiedMarks() {
    return Map.of();
  }

  /** How many sections there are, numbered from 0 in row order. There may be none. */
  int sections();

  /**
   * How many of the file's rows come before a section. It is known only if another process can read
   * and check that section alone.
   */
  default OptionalLong rowsBefore(int section) {
    return OptionalLong.empty();
  }

  /**
   * These rows, for a reader of none of the file's own columns. It makes the checks of where rows
   * start and end that reading a column would have made.
   */
  default TableFile alone() {
    return this;
  }

  /** How many rows a section has, if that is known without reading it. */
  default OptionalLong rowsIn(int section) {
    return OptionalLong.empty();
  }

  /** Gives one value, or null, for each row of the section. An empty line gets a null. */
  Batches<Strings> repeat(int section, byte @Nullable [] value);

  /**
   * The file again, with a new column for each of these of its own. It refuses a table that can't
   * be given them. Call it before reading, since JSON has no header, and its rows are checked as
   * they are read.
   */
  Rewrite rewrite(List<Input> columns, NewColumn kind, Input.Layout layout);
}
