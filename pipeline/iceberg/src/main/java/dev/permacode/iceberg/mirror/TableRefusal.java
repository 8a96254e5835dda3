package dev.permacode.iceberg.mirror;

import dev.permacode.core.PermacodeException;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.Optional;
import org.apache.iceberg.exceptions.NotFoundException;

/** The target's rows are as they were, and a person must decide. The message says how to go on. */
public final class TableRefusal extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public enum Reason {
    ANOTHER_RECIPE,
    CHANGED_BY_OTHERS,
    CANNOT_UNDO,
    LOST_HISTORY,
    KEEPS_LOST_CODES,
    KEEPS_RETIRED_CODES,
    KEEPS_OTHER_NAMES,
    SOURCE_HAS_LOST_CODES,
    UNDIVIDED,
    MAY_BE_RETENTION,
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

  static TableRefusal anotherRecipe(TableName name, MirroredTable target, String wanted) {
    return new TableRefusal(
        Reason.ANOTHER_RECIPE,
        target.recipe().isEmpty()
            ? "%s exists, and Permacode did not make it. Name another table.".formatted(name)
            : ("%s was made from another table, or with other columns, dictionaries or options, or"
                    + " with them in another order. A source that was dropped and created again is"
                    + " another table. %s Its recipe is \"%s\", and this run's \"%s\".")
                .formatted(name, anotherOutput(target), target.recipe(), wanted));
  }

  static TableRefusal anotherSchema(MirroredTable target, String column, String change) {
    return new TableRefusal(
        Reason.ANOTHER_RECIPE,
        "The column %s %s, so the files of %s could no longer be read. %s"
            .formatted(column, change, target.table().name(), anotherOutput(target)));
  }

  private static String anotherOutput(MirroredTable target) {
    return target.mayBeTheOnlyRecord()
        ? "Name another output, and keep this one, which may be the only record of its older days."
            + " count takes several tables of bitmaps together."
        : "Name another output, or drop this one.";
  }

  static TableRefusal cannotUndo(TableName target, Partitions at, Optional<Long> published) {
    return new TableRefusal(
        Reason.CANNOT_UNDO,
        "Another program has changed partitions of %s that this run can't make again: %s. %s"
            .formatted(target, at.names(), undoOrAccept(published)));
  }

  static TableRefusal changedAtAnUnknownPlace(TableName target) {
    return new TableRefusal(
        Reason.CANNOT_UNDO,
        ("Another program has changed %s, perhaps in partitions that this run can't make again."
                + " Permacode's last snapshot has expired, so it can't tell. %s")
            .formatted(target, undoOrAccept(Optional.empty())));
  }

  private static String undoOrAccept(Optional<Long> published) {
    return published.map("To undo that, roll it back to snapshot %d. "::formatted).orElse("")
        + "If the change was meant, and any codes that it added are right, add --assume-same.";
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

  static TableRefusal keepsLostCodes(TableName target, Partitions at) {
    return new TableRefusal(
        Reason.KEEPS_LOST_CODES,
        ("%s has codes from lost versions in partitions that its source can't make again: %s. If"
                + " every lost pair of value and code has been imported, or none was given, add"
                + " --assume-same. Otherwise name another output, and keep this one.")
            .formatted(target, at.names()));
  }

  static TableRefusal keepsRetiredCodes(TableName target, Partitions at) {
    return new TableRefusal(
        Reason.KEEPS_RETIRED_CODES,
        ("%s has codes from lost versions in partitions that its source can't make again: %s. Some"
                + " may be retired, so one value could be counted under two codes. Name another"
                + " output, and keep this one, which can still be counted by itself.")
            .formatted(target, at.names()));
  }

  static TableRefusal keepsOtherNames(TableName target, Partitions at) {
    return new TableRefusal(
        Reason.KEEPS_OTHER_NAMES,
        ("This --as may rename groups, but partitions of %s that this run won't make again would"
                + " keep the old names: %s. Give each column the --as that it had, or bytes if it"
                + " had none, and give this one to count. If it renames no older group, add"
                + " --assume-same.")
            .formatted(target, at.names()));
  }

  static TableRefusal undivided(TableName target) {
    return new TableRefusal(
        Reason.UNDIVIDED,
        ("%s or its source has files that are not partitioned by the time that --since goes by."
                + " Compact the source into its present partitions, and run this once with --since"
                + " all.")
            .formatted(target));
  }

  static TableRefusal mayBeRetention(TableName target, Partitions at) {
    return new TableRefusal(
        Reason.MAY_BE_RETENTION,
        ("The source has lost rows as it would to retention, and %s may be their only record: %s."
                + " To keep them, %s. Only if they must go, name each partition with --restate.")
            .formatted(
                target,
                at.names(),
                at.end()
                    .map(
                        "give a --since that stays clear of the retention, such as --since %s"
                            ::formatted)
                    .orElse("name another output")));
  }

  static TableRefusal cannotCatchUp(TableName target, Partitions at) {
    return new TableRefusal(
        Reason.CANNOT_CATCH_UP,
        ("Partitions have passed out of --since after the last update of %s. The source has more"
                + " rows there, but has rewritten the others, so it can't be told which are new: %s."
                + " Run this once with --since %s to take them in.")
            .formatted(target, at.names(), at.start()));
  }

  static TableRefusal catalogForbids(String message) {
    return new TableRefusal(Reason.CATALOG_FORBIDS, message);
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
