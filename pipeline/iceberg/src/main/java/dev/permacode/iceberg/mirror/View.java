package dev.permacode.iceberg.mirror;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.TableMark;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;

/**
 * What a target should hold, given one snapshot of its source and one state of its dictionaries.
 */
public interface View<U extends View.Unit> {
  /** From {@link #earliestRow}, for units that have no live row. */
  long NO_ROWS = Long.MAX_VALUE;

  /** From {@link #earliestRow}, for rows that show no sign of their age. */
  long UNKNOWN_TIME = Long.MIN_VALUE;

  /** One or more of the target's files, in one partition, which come and go together. */
  interface Unit {
    /** Names all that the unit is made from, so that equal keys mean equal rows. */
    String key();

    /** How much must be read to make it. */
    long bytes();

    /** How its files are partitioned. The target gets this spec, under a number of its own. */
    PartitionSpec spec();

    /** Its values for the fields of {@link #spec}. */
    StructLike partition();

    /** How many rows it is made from, unless some are deleted. */
    long mostRows();

    /** How many of those are known to be live. */
    default long leastRows() {
      return mostRows();
    }
  }

  /**
   * What {@link #make} wrote.
   *
   * @param mark covers every code in the files
   */
  record Made(List<DataFile> files, TableMark mark) {}

  /**
   * The events' UUID, the columns' ids and the options. A target keeps one recipe for life. The
   * dictionaries' identities are added to it, so it needs no names, which may change.
   */
  String recipe();

  /** The same recipe as release 0.7.0 wrote it. The next commit rewrites that. */
  default String formerRecipe() {
    return recipe();
  }

  TargetShape shape();

  /** Says which snapshot of the source this is. It goes into the published snapshot's summary. */
  Map<String, String> summary();

  /** Where the user lets the target lose rows. */
  Bound bound();

  /** The id of the target's column that its partitions of time go by, or 0. */
  default int timeField() {
    return bound().fieldId();
  }

  /** Whether the user has given no bound at all, and so expects the source's rows and no others. */
  default boolean isExactCopy() {
    return !isUnion() && bound().equals(Bound.ALL);
  }

  /**
   * Whether readers take the union of the units, as with bitmaps. Such a target doesn't mind two
   * units with the same rows, and is meant to outlive the rows that it was made from.
   */
  default boolean isUnion() {
    return false;
  }

  /** How groups are named. Files that were made under different namings don't belong together. */
  default String naming() {
    return "";
  }

  /** The dictionaries as they were when this view was taken. */
  TableMark mark();

  /** Empty if they are not known. */
  default Optional<RetiredCodes> retiredCodes() {
    return Optional.empty();
  }

  List<U> units();

  /**
   * The units that this view has besides those of an earlier one, if it still has all of those and
   * can tell so without listing them.
   *
   * @param earlier holds that view's {@link #summary}
   */
  default Optional<List<U>> unitsAddedSince(Map<String, String> earlier) {
    return Optional.empty();
  }

  /**
   * The time of the oldest live row that these units are made from, by the finest column that
   * retention is likely to go by, or {@link #NO_ROWS} or {@link #UNKNOWN_TIME}.
   */
  default long earliestRow(List<U> units) {
    return units.isEmpty() ? NO_ROWS : UNKNOWN_TIME;
  }

  /**
   * As many of the first of these units as one step can make, and at least one if there are any.
   */
  default List<U> stepOf(List<U> units) {
    return units;
  }

  /** Writes at least one file for each order, even if it has no rows. */
  Made make(List<UnitOrder<U>> orders);

  /** Copies some of the target's files to names that have another stamp. */
  default List<DataFile> restamp(PinnedTable target, List<FileScanTask> files, Stamp stamp) {
    return Restamping.copies(target, files, stamp, Restamping::copyInTheStore);
  }

  /** Whether the target may have a null for a value that has no code. */
  default boolean allowsMisses() {
    return true;
  }

  /** Whether the user vouches for kept files that Permacode can't vouch for. */
  default boolean trustsOthers() {
    return false;
  }

  /**
   * For a target that holds decoded values: the version of each dictionary's last erasure, or 0, in
   * the order of {@link #mark}. It is empty for any other target.
   */
  default List<Long> lastErasures() {
    return List.of();
  }
}
