package dev.permacode.formats.text;

import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Rewrite;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** How one file spells its rows, as learned from its start. */
interface Dialect {
  @Nullable String columnName();

  /** See {@link Rewrite#newNames}. */
  default List<String> newNames(List<String> originals, NewColumn kind, Layout layout) {
    return kind.namesFor(originals);
  }

  /** See {@link Rewrite#keptName}. */
  default String keptName(String column, List<String> dropped) {
    return column;
  }

  /** Whether another column's dialect cuts the file into the same rows and cells. */
  default boolean agreesWith(Dialect other) {
    return getClass() == other.getClass();
  }

  /** See {@link Input#emptyMayBeNull}. */
  default boolean emptyMayBeNull() {
    return true;
  }

  /** The file's rows, in spans of about that many bytes that can be parsed apart. */
  List<Span> sections(int sectionBytes);

  Rows rows(Window window);

  /** Gives the check for one pass over a section, by its number. */
  IntFunction<RowCheck> checks(int sections);

  /** The same, where no cell becomes a value. It refuses a header that may be a row. */
  default IntFunction<RowCheck> checksOfRows(int sections) {
    return checks(sections);
  }

  /**
   * The same rows, which need not be checked or have their values found. Copies lack those columns.
   */
  default Rows rowsToCopy(Window window, List<String> dropped) {
    return rows(window);
  }

  /** How to write the file's output. Refuses a table that has a new column already. */
  OutputStyle output(List<String> originals, NewColumn kind, Layout layout);
}
