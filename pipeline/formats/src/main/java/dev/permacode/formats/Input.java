package dev.permacode.formats;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One column of one file. */
public interface Input extends TableFile {
  /** Which columns an output has. */
  enum Layout {
    WHOLE_TABLE,
    /** All but those that the new ones are made from. */
    WITHOUT_ORIGINALS,
    NEW_COLUMN_ONLY
  }

  /** The column's name, or null in a file that has one value a line. */
  @Nullable String columnName();

  /** Whether no row has the column, so that all are null. */
  default boolean isAbsent() {
    return false;
  }

  /** Whether the format has no null of its own, so that a writer may put "" for one. */
  default boolean emptyMayBeNull() {
    return false;
  }

  /** Whether the column's type is text, and not bytes. See {@link Strings#isText}. */
  default boolean isText() {
    return true;
  }

  /** The {@linkplain Source#fingerprint fingerprint} of the bytes that reading the column takes. */
  long fingerprintOfColumn();

  /** About how many of the file's bytes a section takes, for starting the largest first. */
  long sectionBytes(int section);

  /** The share of the file's bytes that readers have got through, for showing progress. */
  long bytesRead();

  /** It may wait for memory until others have closed theirs, so read one section at a time. */
  Batches<Strings> readValues(int section);

  /** Reads the column as codes. A null has no code; anything else must be a whole number from 1. */
  Batches<Codes> readCodes(int section);

  /** Reads each value's number, in batches that line up with those of {@link #readCodes}. */
  default Batches<int[]> readNumbers(int section, ValueNumbering numbering) {
    return numbering.applyTo(readValues(section));
  }

  /** The same for some of a Parquet file's rows, which begin and end with row groups. */
  default Batches<int[]> readNumbers(RowGroups rows, ValueNumbering numbering) {
    throw new UnsupportedOperationException("Only Parquet has row groups.");
  }

  /**
   * The section's row groups, by their places in it, of which the dictionary pages alone show that
   * no row has this number. Every entry of those pages is numbered.
   */
  default BitSet rowGroupsWithout(int section, ValueNumbering numbering, int number) {
    return new BitSet();
  }

  /** The file again, with a new column for this one alone. */
  default Rewrite rewrite(NewColumn kind, Layout layout) {
    return rewrite(List.of(this), kind, layout);
  }
}
