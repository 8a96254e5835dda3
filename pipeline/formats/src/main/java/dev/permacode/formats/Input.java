package dev.permacode.formats;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One column of one file, in sections that different threads can read at once. It holds no file
 * open between calls. The sections are the same whichever column was chosen.
 *
 * <p>Trouble with the input is a {@code PermacodeException} that names the file. An {@code
 * IOException} always comes from the output stream.
 */
public interface Input {
  /** Which columns an output has. */
  enum Layout {
    WHOLE_TABLE,
    NEW_COLUMN_ONLY
  }

  /** The column's name, or null in a file that has one value a line. */
  @Nullable String columnName();

  /** Whether the format has no null of its own, so that a writer may put "" for one. */
  default boolean emptyMayBeNull() {
    return false;
  }

  /** What --column calls an output's new column: with no header its position. Null as above. */
  @Nullable String newColumnName(NewColumn column, Layout layout);

  /** Whether the format has room for {@link #marks}. */
  default boolean keepsMarks() {
    return false;
  }

  /** What the file itself says of whose codes its columns hold, by their names. */
  default Map<String, List<String>> marks() {
    return Map.of();
  }

  /** The {@linkplain Source#fingerprint fingerprint} of the bytes that reading the column takes. */
  long fingerprintOfColumn();

  /** How many sections there are, numbered from 0 in row order. There may be none. */
  int sections();

  /** About how many of the file's bytes a section takes, for starting the largest first. */
  long sectionBytes(int section);

  /** The share of the file's bytes that readers have got through, for showing progress. */
  long bytesRead();

  /** It may wait for memory until others have closed theirs, so read one section at a time. */
  Batches<Strings> readValues(int section);

  /** Reads the column as codes. A null has no code; anything else must be a whole number from 1. */
  Batches<Codes> readCodes(int section);

  /** Reads each value's number, in batches that line up with those of {@link #readCodes}. */
  default Batches<int[]> readNumbers(int section, Numbering numbering) {
    return numbering.applyTo(readValues(section));
  }

  /**
   * Refuses a table that has the new column already. Call it before reading, since JSON has no
   * header, and its rows are checked as they are read.
   */
  void checkWritable(NewColumn column, Layout layout);

  /**
   * Writes the file again, in the same format and row order, with a column of codes.
   *
   * @param codes gives each section's codes, in batches of any size. It is called once a section,
   *     from any thread, and several sections may be under way at once. What it returns is closed.
   */
  void writeCodes(Destination to, Layout layout, IntFunction<Batches<Codes>> codes)
      throws IOException;

  /** Like {@link #writeCodes}, with a column of values. They may come from {@link #readCodes}. */
  void writeValues(Destination to, Layout layout, IntFunction<Batches<Strings>> values)
      throws IOException;
}
