package dev.permacode.formats.text;

import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** How one file spells its rows, as learned from its start. */
interface Dialect {
  @Nullable String columnName();

  /** See {@link Input#newColumnName}. */
  default @Nullable String newColumnName(NewColumn column, Layout layout) {
    String name = columnName();
    return name == null ? null : column.nameFor(name);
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

  /** The same rows, which need not be checked or have their values found. */
  default Rows rowsToCopy(Window window) {
    return rows(window);
  }

  /** How to write the file's output. Refuses a table that has the new column already. */
  OutputStyle output(NewColumn column, Layout layout);
}
