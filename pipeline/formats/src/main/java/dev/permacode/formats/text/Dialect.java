package dev.permacode.formats.text;

import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How one file spells its rows, as learned from its start. */
interface Dialect {
  @Nullable String columnName();

  /** The file's rows, in spans of about that many bytes that can be parsed apart. */
  List<Span> sections(int sectionBytes);

  Rows rows(Window window);

  /** The same rows, which need not be checked or have their values found. */
  default Rows rowsToCopy(Window window) {
    return rows(window);
  }

  /** How to write the file's output. Refuses a table that has the new column already. */
  OutputStyle output(NewColumn column, Layout layout);
}
