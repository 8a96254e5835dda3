package dev.permacode.formats;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One kind of file. {@link Formats} chooses among them. */
public interface Format {
  /** Opens the named column, or with null the only one. */
  Input open(Source source, @Nullable String column, ReadOptions options);

  /** False for one value a line, which is opened whatever column is asked for. */
  default boolean hasColumns() {
    return true;
  }

  /** Writes a table with the columns {@code value} and {@code code}. */
  void export(Destination to, Batches<Entries> entries) throws IOException;
}
