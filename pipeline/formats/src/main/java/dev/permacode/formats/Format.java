package dev.permacode.formats;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import org.jspecify.annotations.Nullable;

/** One kind of file. {@link Formats} chooses among them. */
public interface Format {
  /** Opens the named column, or with null the only one. */
  Input open(Source source, @Nullable String column, ReadOptions options);

  /** Opens the rows alone, for a column that is not in the file. */
  TableFile openRows(Source source, ReadOptions options);

  /** Whether even a file with no rows has some bytes. */
  default boolean needsBytes() {
    return true;
  }

  /** False for one value a line, unless a column or a delimiter is given. */
  default boolean hasColumns() {
    return true;
  }

  /** Writes the file as it is, but for the mark on a column of codes if the format has room. */
  default void copyMarked(Source source, String column, Destination to) throws IOException {
    try (InputStream in = Channels.newInputStream(source.open())) {
      in.transferTo(to.out());
    }
  }

  /** Writes a table with the columns {@code value} and {@code code}. */
  void export(Destination to, Batches<Entries> entries) throws IOException;
}
