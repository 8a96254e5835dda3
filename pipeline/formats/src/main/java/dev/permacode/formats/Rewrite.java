package dev.permacode.formats;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.util.List;

/** Writes a file again, in the same format and row order, with new columns. */
public interface Rewrite {
  /**
   * Gives a new column's cells in one section, in batches of any size. It is called once for each,
   * from any thread, and several may be under way at once. What it returns is closed.
   */
  @FunctionalInterface
  interface Cells<T> {
    Batches<T> of(int column, int section);
  }

  /** What --column calls the new columns: with no header their positions. A list has none. */
  List<String> newNames();

  /** The same for one of the input's columns that the output keeps. */
  default String keptName(String column) {
    return column;
  }

  void writeCodes(Destination to, Cells<Codes> codes) throws IOException;

  void writeValues(Destination to, Cells<Strings> values) throws IOException;
}
