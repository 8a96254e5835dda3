package dev.permacode.iceberg.mirror;

import dev.permacode.client.tables.TableMark;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/**
 * What a target should hold, given one snapshot of its source and one state of its dictionaries.
 */
public interface View<U extends View.Unit> {
  /** One or more of the target's files, in one partition, which come and go together. */
  interface Unit {
    /** Names all that the unit is made from, so that equal keys mean equal rows. */
    String key();

    /** How much must be read to make it. */
    long bytes();

    /** How its files are partitioned. The target gets this spec, under a number of its own. */
    PartitionSpec spec();
  }

  /**
   * What {@link #make} wrote.
   *
   * @param mark covers every code in the files
   */
  record Made(List<DataFile> files, TableMark mark) {}

  /**
   * The source's UUID, the columns' ids and the options. A target keeps one recipe for life. The
   * dictionaries' identities are added to it, so it needs no names, which may change.
   */
  String recipe();

  TargetShape shape();

  /** Says which snapshot of the source this is. It goes into the published snapshot's summary. */
  Map<String, String> summary();

  /** The part of the target that the user wants brought up to date. */
  Bound bound();

  /**
   * Where the bound was at the target's last update, if it moves with the clock. See {@link
   * CatchUp}.
   */
  default Bound reach() {
    return bound();
  }

  /** The dictionaries as they were when this view was taken. */
  TableMark mark();

  /** The units within a bound, which may be wider than the user's. */
  List<U> units(Bound bound);

  /**
   * The units within a bound that this view has besides those of an earlier one, if it still has
   * all of those and can tell so without listing them.
   *
   * @param earlier holds that view's {@link #summary}
   */
  default Optional<List<U>> unitsAddedSince(Map<String, String> earlier, Bound bound) {
    return Optional.empty();
  }

  /**
   * As many of the first of these units as one step can make, and at least one if there are any.
   */
  default List<U> stepOf(List<U> units) {
    return units;
  }

  /** Writes at least one file for each order, even if it has no rows. */
  Made make(List<UnitOrder<U>> orders);

  /** Whether the target may outlive the rows that it was made from, as bitmaps do. */
  default boolean mayBeTheOnlyCopy() {
    return false;
  }

  /** Whether two units with the same rows do no harm, as when readers take their union. */
  default boolean mayRepeatRows() {
    return false;
  }

  /** Whether the target may have a null for a value that has no code. */
  default boolean allowsMisses() {
    return true;
  }

  /** Whether the user vouches for the codes that another program has put in the target. */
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
