package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.MirroredTable.STAGING;
import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.TableMark;
import dev.permacode.client.tables.UnitFile;
import dev.permacode.core.PermacodeException;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableCatalog;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.iceberg.mirror.CommitTries.Need;
import dev.permacode.iceberg.mirror.MirroredTable.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;

/**
 * One run, which makes a target match a view of its source. It may be killed at any point, race
 * other runs, and be repeated. It takes this step until {@code main} is published:
 *
 * <ol>
 *   <li>Load or create the target, and only then take the view.
 *   <li>Refuse another recipe and, without leave to rebuild, others' changes and lost history.
 *   <li>Stop if {@code main} says that it was made from this very view.
 *   <li>Compare the view's units with the files of the staging branch, if that forked from today's
 *       {@code main}, or else with those of {@code main}. If the source has only gained files since
 *       {@code main} was made from it, those are the whole difference.
 *   <li>If a branch is needed or the target's shape must change, commit that alone.
 *   <li>Make the missing units, up to a budget.
 *   <li>Unless a branch has moved meanwhile, remove the stale files and add the new in one commit.
 *       It goes to the staging branch while units remain, so readers never see half a run.
 * </ol>
 *
 * <p>Each commit to {@code main} leaves the rows of one view within the bound, and the same rows as
 * before outside it, apart from what a {@link CatchUp} adds, under a mark that covers them all. No
 * file is ever deleted.
 */
public final class Mirror<U extends View.Unit> {
  /**
   * What the user has chosen.
   *
   * @param stepBytes how much of the source one step takes on, which bounds what a kill wastes
   * @param rebuild permits undoing others' changes and replacing lost codes. It forces nothing, so
   *     it may be repeated.
   * @param mayEmpty the partitions that may be emptied although they may be the only copy
   */
  public record Options(long stepBytes, boolean rebuild, Set<String> mayEmpty) {
    public Options {
      if (stepBytes < 1) {
        throw new IllegalArgumentException("A step must have room for a unit.");
      }
    }
  }

  /**
   * What the run's commits did, as far as they are known to have landed.
   *
   * @param changed false if the last step found the target up to date
   * @param filesOfOthers those of the removed files that another program wrote, as by compacting
   */
  public record Result(boolean changed, int filesMade, int filesRemoved, int filesOfOthers) {}

  enum Outcome {
    UP_TO_DATE,
    PUBLISHED,
    /** A step was staged, a race was lost, or nobody knows. The next step is the same for all. */
    AGAIN
  }

  private final TableCatalog catalog;
  private final TableName name;
  private final Supplier<View<U>> views;
  private final Options options;
  private final CommitTries tries;

  /** The UUID of the table that this run created, if it did. */
  private @Nullable String created;

  /** The dictionaries' versions in this run's first view. */
  private @Nullable List<Long> versionsAtStart;

  /** The widest bound that this run's views have had. It moves on during a long run. */
  private @Nullable Bound ownBound;

  private int filesMade;
  private int filesRemoved;
  private int filesOfOthers;

  /** Each call of {@code views} must load the source and the dictionaries' marks afresh. */
  public Mirror(TableCatalog catalog, TableName target, Supplier<View<U>> views, Options options) {
    this.catalog = catalog;
    name = target;
    this.views = views;
    this.options = options;
    tries = new CommitTries(catalog, target);
  }

  /**
   * Call it once.
   *
   * @throws TableRefusal if a person must decide
   * @throws PermacodeException of the kind {@code UNAVAILABLE} if another run may succeed
   */
  public Result run() {
    Outcome outcome = Outcome.AGAIN;
    while (outcome == Outcome.AGAIN) {
      if (Thread.currentThread().isInterrupted()) {
        throw PermacodeException.unavailable("Interrupted.");
      }
      outcome = step();
    }
    return new Result(outcome == Outcome.PUBLISHED, filesMade, filesRemoved, filesOfOthers);
  }

  /**
   * What a run would do. It changes nothing.
   *
   * @param firstStep those of the missing units that one step would make
   */
  public record Preview<U extends View.Unit>(
      View<U> view, int unitsMissing, List<U> firstStep, int filesStale) {}

  /** It refuses what the first step of {@link #run} would, before that makes any file. */
  public Preview<U> preview() {
    Optional<MirroredTable> target = catalog.find(name).map(MirroredTable::new);
    View<U> view = views.get();
    checkBound(view);
    target.ifPresent(found -> checkOwnership(found, view));
    List<FileScanTask> files =
        target
            .map(
                found ->
                    found.table().files(found.stagedBound().isPresent() ? STAGING : MAIN_BRANCH))
            .orElse(List.of());
    List<U> wanted =
        target
            .map(found -> found.catchUp(view, view.bound()).wanted(view, found.table(), files))
            .orElseGet(() -> view.units(view.bound()));
    FileDifference<U> difference =
        FileDifference.between(wanted, files, view.bound(), currentStamps(view));
    target.ifPresent(found -> checkNoneIsLost(difference.outside(), found, view));
    target.ifPresent(found -> checkUndoesAll(difference.outside(), found, view, view.bound()));
    return new Preview<>(
        view,
        difference.missing().size(),
        view.stepOf(difference.nextUnits(options.stepBytes)),
        difference.stale().size());
  }

  Outcome step() {
    try {
      Optional<PinnedTable> found = catalog.find(name).or(this::create);
      if (found.isEmpty()) {
        tries.countSetback("it was dropped, or its name is that of a view");
        return Outcome.AGAIN;
      }
      // The target is loaded first. Otherwise a slow run could take it back to an older source.
      View<U> view = views.get();
      MirroredTable target = new MirroredTable(found.get());
      checkOwnership(target, view);
      return target.surelyMatches(view) ? Outcome.UP_TO_DATE : resumeOrStart(target, view);
    } catch (NotFoundException expired) {
      tries.countSetback(expired);
      return Outcome.AGAIN;
    }
  }

  private Optional<PinnedTable> create() {
    View<U> view = views.get();
    checkBound(view);
    // A source that the bound can't divide is refused now, before there is a table to leave behind.
    view.units(view.bound());
    Map<String, String> properties =
        Map.of(
            TableProperties.FORMAT_VERSION,
            Integer.toString(view.shape().formatVersion()),
            MirroredTable.RECIPE,
            recipeOf(view));
    // The catalog numbers the fields afresh, and a later commit puts the right ids in.
    catalog
        .create(name, view.shape().schema(), properties)
        .ifPresent(own -> created = own.metadata().uuid());
    // If a rival was first, its recipe is checked like any other.
    return catalog.find(name);
  }

  private static String recipeOf(View<?> view) {
    return view.recipe() + "; dictionaries " + view.mark().dictionaries();
  }

  private void checkOwnership(MirroredTable target, View<U> view) {
    if (!recipeOf(view).equals(target.recipe())) {
      throw TableRefusal.anotherRecipe(name, target.recipe(), recipeOf(view));
    }
    TargetShape.checkSupported(name, target.table().metadata());
    checkBound(view);
    view.shape().checkCanRead(name, target.table().metadata());
    if (!options.rebuild && target.wasChangedByOthers()) {
      throw TableRefusal.changedByOthers(name);
    }
    if (!options.rebuild && target.mark().filter(view.mark()::hasLost).isPresent()) {
      throw TableRefusal.lostHistory(name);
    }
  }

  private static void checkBound(View<?> view) {
    if (!view.lastErasures().isEmpty() && !view.bound().equals(Bound.ALL)) {
      throw TableRefusal.unsupported(
          "A table of decoded values takes no --since, or its older rows would keep erased values.");
    }
  }

  private Outcome resumeOrStart(MirroredTable target, View<U> view) {
    ownBound = ownBound(view);
    Optional<Bound> staged = target.stagedBound();
    if (staged.isPresent()) {
      tries.noteMet(Need.BRANCH);
      // Staged steps may have removed files anywhere within their own bound.
      Bound wider = view.bound().widenedTo(staged.get());
      try {
        return advance(target, view, wider, true);
      } catch (TableRefusal refusal) {
        // What stands in the way may lie outside this run's bound. If so, the branch is given up.
        if (wider.equals(view.bound()) || refusal.reason() == TableRefusal.Reason.CATALOG_FORBIDS) {
          throw refusal;
        }
      }
    }
    return advance(target, view, view.bound(), false);
  }

  private Bound ownBound(View<U> view) {
    return ownBound == null ? view.bound() : ownBound.widenedTo(view.bound());
  }

  private Outcome advance(MirroredTable target, View<U> view, Bound bound, boolean resumes) {
    PinnedTable table = target.table();
    CatchUp catchUp = target.catchUp(view, bound);
    // With no branch, and units only added, all of the target's files stay and none need be listed.
    Optional<List<U>> added =
        target
            .summaryIfCurrent(view, catchUp.reach())
            .flatMap(earlier -> view.unitsAddedSince(earlier, catchUp.reach()));
    List<FileScanTask> files =
        added.isPresent() ? List.of() : table.files(resumes ? STAGING : MAIN_BRANCH);
    FileDifference<U> difference =
        FileDifference.between(
            added.orElseGet(() -> catchUp.wanted(view, table, files)),
            files,
            bound,
            currentStamps(view));
    checkNoneIsLost(difference.outside(), target, view);
    checkUndoesAll(difference.outside(), target, view, bound);
    checkOlderFilesStay(table, difference.kept(), ownBound(view), bound);
    TableMetadata shaped = view.shape().applyTo(table.metadata(), difference.missing());
    List<U> units = view.stepOf(difference.nextUnits(options.stepBytes));
    boolean isLast = units.size() == difference.missing().size();

    // The branch is opened before any work, since some catalogs have none.
    if (!isLast && !resumes) {
      Step opening = new Step(false, catchUp, difference.stale(), List.of(), view.mark());
      return askFor(Need.BRANCH, table, target.staging(opening), view, difference.stale());
    }
    // The catalog numbers the specs, and manifests must have those numbers.
    if (!shaped.changes().isEmpty()) {
      return askFor(Need.SHAPE, table, shaped, view, List.of());
    }
    tries.noteMet(Need.SHAPE);
    if (units.isEmpty() && difference.stale().isEmpty() && target.describes(view)) {
      return Outcome.UP_TO_DATE;
    }

    View.Made made = make(units, table, view);
    if (made.mark().hasLost(view.mark())) {
      tries.countSetback("a dictionary lost versions, or was replaced, while files were made");
      return Outcome.AGAIN;
    }
    if (isLast) {
      List<DataFile> after =
          Stream.concat(difference.kept().stream(), made.files().stream()).toList();
      checkNothingIsEmptied(table, resumes ? table.files(MAIN_BRANCH) : files, after, view, bound);
    }
    Step step = new Step(resumes, catchUp, difference.stale(), made.files(), made.mark());
    boolean hasMisses = difference.keepsMisses() || FileDifference.haveMisses(namesOf(made));
    if (!commit(target, step, isLast, view, hasMisses)) {
      return Outcome.AGAIN;
    }
    filesMade += made.files().size();
    countRemoved(difference.stale());
    return isLast ? Outcome.PUBLISHED : Outcome.AGAIN;
  }

  /** Tells the stamps of files that would be made the same today, given the same source. */
  private Predicate<Stamp> currentStamps(View<U> view) {
    TableMark now = view.mark();
    // Nulls are held against the run's start, or a busy dictionary would let no staged run end.
    List<Long> versions = now.versions();
    List<Long> atStart = Objects.requireNonNullElse(versionsAtStart, versions);
    List<Long> oldestWithMisses =
        IntStream.range(0, versions.size())
            .mapToObj(i -> Math.min(atStart.get(i), versions.get(i)))
            .toList();
    versionsAtStart = oldestWithMisses;
    Map<Stamp, Boolean> known = new HashMap<>();
    return stamp ->
        known.computeIfAbsent(
            stamp,
            _ ->
                !now.hasLost(stamp)
                    && !stamp.isBefore(view.lastErasures())
                    && !(stamp.hasMisses()
                        && (!view.allowsMisses() || stamp.isBefore(oldestWithMisses))));
  }

  /** The new mark will cover the files that are left alone too. */
  private void checkNoneIsLost(List<DataFile> outside, MirroredTable target, View<U> view) {
    Stream<DataFile> lost = outside.stream().filter(target.mayHaveCodesLostTo(view.mark()));
    SortedSet<String> partitions = PartitionLoss.partitionsOf(lost, target.table().metadata());
    if (!partitions.isEmpty()) {
      throw TableRefusal.lostOutsideTheBound(name, partitions);
    }
  }

  /** Publishing ends the refusal of others' changes, so none that could mislead may be left. */
  private void checkUndoesAll(
      List<DataFile> outside, MirroredTable target, View<U> view, Bound bound) {
    if (target.boundOfHalfARun().filter(half -> !bound.holds(half)).isPresent()) {
      throw TableRefusal.halfARun(name);
    } else if (target.wasChangedByOthers() && !view.trustsOthers()) {
      Stream<DataFile> added = outside.stream().filter(target.mayHaveRowsOfOthers());
      SortedSet<String> partitions = PartitionLoss.partitionsOf(added, target.table().metadata());
      if (!partitions.isEmpty()) {
        throw TableRefusal.addedOutsideTheBound(name, partitions, view.mayBeTheOnlyCopy());
      }
    }
  }

  /** Retention may since have reached what only a killed run's wider bound takes in. */
  private void checkOlderFilesStay(PinnedTable table, List<DataFile> kept, Bound own, Bound bound) {
    if (own.holds(bound)) {
      return;
    }
    Set<String> staying = kept.stream().map(DataFile::location).collect(Collectors.toSet());
    Stream<DataFile> going =
        table.files(MAIN_BRANCH).stream()
            .filter(bound.selector().and(own.selector().negate()))
            .map(FileScanTask::file)
            .filter(file -> !staying.contains(file.location()));
    SortedSet<String> partitions = PartitionLoss.partitionsOf(going, table.metadata());
    if (!partitions.isEmpty()) {
      throw TableRefusal.wouldEmpty(name, partitions);
    }
  }

  /**
   * Retention looks like any other delete. So no partition may be emptied that may be the only
   * copy.
   *
   * @param after the files that there would be within the step's bound
   */
  private void checkNothingIsEmptied(
      PinnedTable table, List<FileScanTask> main, List<DataFile> after, View<U> view, Bound bound) {
    Predicate<FileScanTask> mayGo =
        task ->
            !view.mayBeTheOnlyCopy()
                || options.mayEmpty.contains(PartitionLoss.nameOf(task.spec(), task.partition()));
    List<DataFile> guarded =
        main.stream()
            .filter(bound.selector())
            .filter(mayGo.negate())
            .map(FileScanTask::file)
            .toList();
    SortedSet<String> emptied = PartitionLoss.between(guarded, after, table.metadata());
    if (!emptied.isEmpty()) {
      throw TableRefusal.wouldEmpty(name, emptied);
    }
  }

  private Outcome askFor(
      Need need, PinnedTable table, TableMetadata next, View<U> view, List<DataFile> removed) {
    try {
      if (tries.ask(need, table, next)) {
        countRemoved(removed);
      }
      return Outcome.AGAIN;
    } catch (TableRefusal forbidden) {
      dropIfUnused(view, forbidden);
      throw forbidden;
    }
  }

  /** Takes back this run's table, unless a rival has given it the schema that rows would need. */
  private void dropIfUnused(View<U> view, TableRefusal forbidden) {
    try {
      catalog
          .find(name)
          .filter(now -> now.metadata().uuid().equals(created))
          .filter(now -> now.head(MAIN_BRANCH) == null)
          .filter(now -> !now.metadata().schema().sameSchema(view.shape().schema()))
          .ifPresent(_ -> catalog.drop(name));
    } catch (PermacodeException e) {
      throw TableRefusal.catalogForbids(
          "%s The table was left empty. %s".formatted(forbidden.getMessage(), e.getMessage()));
    }
  }

  private View.Made make(List<U> units, PinnedTable table, View<U> view) {
    if (units.isEmpty()) {
      return new View.Made(List.of(), view.mark());
    }
    View.Made made = view.make(units.stream().map(unit -> new UnitOrder<>(unit, table)).toList());
    Map<String, List<UnitFile>> byKey =
        namesOf(made).stream().collect(Collectors.groupingBy(UnitFile::key));
    // Otherwise the target would be published with rows missing.
    if (byKey.size() != units.size()
        || !byKey.values().stream().allMatch(FileDifference::areOneWholeUnit)) {
      throw new IllegalStateException("A view did not write each file of each unit once.");
    }
    return made;
  }

  private static List<UnitFile> namesOf(View.Made made) {
    return made.files().stream().map(file -> UnitFile.at(file.location()).orElseThrow()).toList();
  }

  private boolean commit(
      MirroredTable planned, Step step, boolean isLast, View<U> view, boolean hasMisses) {
    MirroredTable now;
    try {
      now = new MirroredTable(planned.table().refresh());
    } catch (RuntimeException e) {
      tries.countSetback(e);
      return false;
    }
    if (!now.hasTheFootingOf(planned)) {
      tries.countSetback("another program or run changed it meanwhile");
      return false;
    }
    return tries.commit(
        now.table(), isLast ? now.publishing(step, view, hasMisses) : now.staging(step));
  }

  private void countRemoved(List<DataFile> files) {
    filesRemoved += files.size();
    filesOfOthers +=
        (int) files.stream().filter(file -> UnitFile.at(file.location()).isEmpty()).count();
  }
}
