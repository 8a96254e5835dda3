package dev.permacode.iceberg.mirror;

import dev.permacode.core.PermacodeException;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.SortedSet;
import java.util.stream.Collectors;
import org.apache.iceberg.exceptions.NotFoundException;

/** The target's rows are as they were, and a person must decide. The message says how to go on. */
public final class TableRefusal extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final int PARTITIONS_NAMED = 10;

  public enum Reason {
    ANOTHER_RECIPE,
    CHANGED_BY_OTHERS,
    CHANGED_OUTSIDE_THE_BOUND,
    LOST_HISTORY,
    LOST_OUTSIDE_THE_BOUND,
    SOURCE_HAS_LOST_CODES,
    ASTRIDE_THE_BOUND,
    WOULD_EMPTY_PARTITIONS,
    CANNOT_CATCH_UP,
    CATALOG_FORBIDS,
    UNSUPPORTED
  }

  private final Reason reason;

  private TableRefusal(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }

  public static TableRefusal unsupported(String message) {
    return new TableRefusal(Reason.UNSUPPORTED, message);
  }

  public static TableRefusal sourceHasLostCodes(TableName source) {
    return new TableRefusal(
        Reason.SOURCE_HAS_LOST_CODES,
        ("%s has codes that are not known to be from its dictionary's present history. Run the"
                + " command that writes it, with --rebuild.")
            .formatted(source));
  }

  static TableRefusal anotherRecipe(TableName target, String has, String wanted) {
    return new TableRefusal(
        Reason.ANOTHER_RECIPE,
        has.isEmpty()
            ? "%s exists, and Permacode did not make it. Name another table.".formatted(target)
            : ("%s was made from another table, or with other columns, dictionaries or options. A"
                    + " source that was dropped and created again is another table. Name another"
                    + " output, or drop this one. Its recipe is \"%s\", and this run's \"%s\".")
                .formatted(target, has, wanted));
  }

  static TableRefusal anotherSchema(TableName target, String column, String change) {
    return new TableRefusal(
        Reason.ANOTHER_RECIPE,
        ("The column %s %s, so the files of %s could no longer be read. Name another output, or"
                + " drop this one.")
            .formatted(column, change, target));
  }

  static TableRefusal addedOutsideTheBound(
      TableName target, SortedSet<String> partitions, boolean mayBeTrusted) {
    return new TableRefusal(
        Reason.CHANGED_OUTSIDE_THE_BOUND,
        ("Another program has put rows into partitions of %s that --since leaves alone: %s. Widen"
                + " --since to take them in or, if the source no longer has them, delete them.%s")
            .formatted(
                target,
                list(partitions),
                mayBeTrusted ? " If you know that their codes are right, add --assume-same." : ""));
  }

  static TableRefusal halfARun(TableName target) {
    return new TableRefusal(
        Reason.CHANGED_OUTSIDE_THE_BOUND,
        ("%s was rolled back to the middle of a run that had an earlier --since. Give that --since,"
                + " or roll it back to a snapshot that its history lists as once current.")
            .formatted(target));
  }

  static TableRefusal changedByOthers(TableName target) {
    return new TableRefusal(
        Reason.CHANGED_BY_OTHERS,
        ("Another program has changed the rows of %s. Make such changes in the source. To undo"
                + " this one, add --rebuild.")
            .formatted(target));
  }

  static TableRefusal lostHistory(TableName target) {
    return new TableRefusal(
        Reason.LOST_HISTORY,
        ("%s has codes from versions that its dictionary has lost. To make those files again, add"
                + " --rebuild, and then do the same for whatever was made from this table.")
            .formatted(target));
  }

  static TableRefusal lostOutsideTheBound(TableName target, SortedSet<String> partitions) {
    return new TableRefusal(
        Reason.LOST_OUTSIDE_THE_BOUND,
        ("%s may have codes from lost versions in partitions that --since leaves alone: %s. Widen"
                + " --since to take them in or, if the source no longer has them, delete them.")
            .formatted(target, list(partitions)));
  }

  static TableRefusal astride(String partition, String column) {
    return new TableRefusal(
        Reason.ASTRIDE_THE_BOUND,
        ("The partition %s can have values of %s on both sides of --since. Give a time at which a"
                + " partition starts, or all.")
            .formatted(partition, column));
  }

  static TableRefusal wouldEmpty(TableName target, SortedSet<String> partitions) {
    return new TableRefusal(
        Reason.WOULD_EMPTY_PARTITIONS,
        ("The source has no rows left for partitions of %s, which may be their only record: %s. To"
                + " keep them, give a later --since. To empty them, name each with --empty.")
            .formatted(target, list(partitions)));
  }

  static TableRefusal cannotCatchUp(TableName target, SortedSet<String> partitions) {
    return new TableRefusal(
        Reason.CANNOT_CATCH_UP,
        ("Partitions have passed out of --since after the last update of %s. The source has new"
                + " files there, and no longer has those that these were made from: %s. Run this"
                + " once with a time as --since, such as 2026-01-31. The partitions from that time"
                + " on will match the source, so choose the first that its retention has not reached.")
            .formatted(target, list(partitions)));
  }

  static TableRefusal catalogForbids(String message) {
    return new TableRefusal(Reason.CATALOG_FORBIDS, message);
  }

  private static String list(SortedSet<String> partitions) {
    int more = partitions.size() - PARTITIONS_NAMED;
    return partitions.stream()
        .limit(PARTITIONS_NAMED)
        .collect(Collectors.joining(", ", "", more > 0 ? " and " + more + " more" : ""));
  }

  /** Runs a command's work, so that it fails as other commands do. */
  public static <R> R explaining(Parallel.Pending<R> work)
      throws IOException, InterruptedException {
    try {
      return work.get();
    } catch (TableRefusal refusal) {
      throw PermacodeException.invalid(String.valueOf(refusal.getMessage()));
    } catch (NotFoundException gone) {
      throw PermacodeException.unavailable(
          gone.getMessage() + ". If its snapshot has just expired, run the command again.");
    }
  }
}
