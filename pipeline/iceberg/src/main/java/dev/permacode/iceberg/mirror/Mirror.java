package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.MirroredTable.STAGING;
import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.UnitFile;
import dev.permacode.core.PermacodeException;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableCatalog;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.iceberg.mirror.CommitTries.Need;
import dev.permacode.iceberg.mirror.MirroredTable.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * One run, which makes a target match a view of its source. It may be killed at any point, race
 * other runs, and be repeated. It takes this step until {@code main} is published:
 *
 * <ol>
 *   <li>Load or create the target, and only then take the view. That is of the source as the run
 *       first saw it, unless a file has gone or a rival has published ({@link Footing}).
 *   <li>Refuse another recipe and, without leave to rebuild, others' changes and lost history.
 *   <li>Stop if {@code main} says that it was made from this very view.
 *   <li>Work out what {@code main} must gain, and what it may lose ({@link Planner}).
 *   <li>If a branch is needed or the target's shape must change, commit that alone.
 *   <li>Make the missing units that nobody has made yet, up to a budget.
 *   <li>While units remain, add the files to the staging branch, which readers don't see.
 *       Otherwise, unless a branch has moved meanwhile, publish the whole plan in one commit.
 * </ol>
 *
 * <p>Staged steps only add files, and the branch counts only while {@code main} has not moved. So
 * any run can use any other's steps, and removes only what its own options allow. No file is ever
 * deleted.
 */
public final class Mirror<U extends View.Unit> {
  /**
   * What the user has chosen.
   *
   * @param stepBytes how much of the source one step takes on, which bounds what a kill wastes
   * @param rebuild permits undoing others' changes and replacing lost codes. It forces nothing, so
   *     it may be repeated.
   * @param restate the partitions that are to match the source, whatever they lose
   * @param mayEmpty the same, but only within the bound, so that it does no harm once that has
   *     passed
   */
  public record Options(
      long stepBytes, boolean rebuild, Set<String> restate, Set<String> mayEmpty) {
    public Options(long stepBytes, boolean rebuild, Set<String> restate) {
      this(stepBytes, rebuild, restate, Set.of());
    }

    boolean namesAny() {
      return !restate.isEmpty() || !mayEmpty.isEmpty();
    }

    public Options {
      if (stepBytes < 1) {
        throw new IllegalArgumentException("A step must have room for a unit.");
      }
    }
  }

  /**
   * Takes a view. It must load the source and the dictionaries' marks afresh, and read the table
   * that its argument then gives for that source.
   */
  public interface Views<U extends View.Unit>
      extends Function<UnaryOperator<PinnedTable>, View<U>> {}

  /**
   * What the run's commits did, as far as they are known to have landed.
   *
   * @param changed false if the last step found the target up to date
   * @param filesOfOthers those of the removed files that another program wrote, as by compacting
   * @param partitionsKept how many were found to have files that are not from today's source
   */
  public record Result(
      boolean changed,
      int filesMade,
      int filesRemoved,
      int filesOfOthers,
      int partitionsKept,
      List<String> warnings) {}

  enum Outcome {
    UP_TO_DATE,
    PUBLISHED,
    /** A step was staged, a race was lost, or nobody knows. The next step is the same for all. */
    AGAIN
  }

  private final TableCatalog catalog;
  private final TableName name;
  private final Views<U> views;
  private final Options options;
  private final CommitTries tries;
  private final Footing footing = new Footing();

  /**
   * The files that this run has made and never sent in a commit. One that was sent is not used
   * again, since it may have landed, been removed and expired.
   */
  private List<DataFile> inHand = List.of();

  /** The UUID of the table that those are for. */
  private String inHandFor = "";

  private boolean hasStaged;

  /**
   * Whether a rival has published over this run's steps, as a follower would do again and again.
   */
  private boolean keepsStepsInHand;

  private int filesMade;
  private List<DataFile> removed = List.of();
  private int partitionsKept;
  private List<String> warnings = List.of();

  public Mirror(TableCatalog catalog, TableName target, Views<U> views, Options options) {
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
    return resultOf(outcome);
  }

  Result resultOf(Outcome outcome) {
    long ofOthers = removed.stream().filter(file -> UnitFile.at(file.location()).isEmpty()).count();
    return new Result(
        outcome == Outcome.PUBLISHED,
        filesMade,
        removed.size(),
        (int) ofOthers,
        partitionsKept,
        warnings);
  }

  /**
   * What a run would do. It changes nothing.
   *
   * @param firstStep those of the missing units that one step would make
   */
  public record Preview<U extends View.Unit>(View<U> view, List<U> firstStep, Result result) {}

  /** It refuses what the first step of {@link #run} would, before that makes any file. */
  public Preview<U> preview() {
    Optional<MirroredTable> target = catalog.find(name).map(MirroredTable::new);
    View<U> view = takeView();
    target.ifPresent(found -> checkOwnership(found, view));
    Work<U> work = workFor(target, view);
    return new Preview<>(
        view,
        view.stepOf(work.made.nextUnits(options.stepBytes)),
        new Result(
            !work.plan.changesNoFile(),
            work.made.toMake().size(),
            work.plan.stale().size(),
            0,
            work.plan.kept(),
            work.plan.warningsOfThisRun()));
  }

  Outcome step() {
    try {
      Optional<PinnedTable> found = catalog.find(name).or(this::create);
      if (found.isEmpty()) {
        tries.countSetback("it was dropped, or its name is that of a view");
        return Outcome.AGAIN;
      }
      // The target is loaded first. Otherwise a slow run could take it back to an older source.
      footing.noteTarget(new MirroredTable(found.get()));
      View<U> view = takeView();
      MirroredTable target = new MirroredTable(found.get());
      checkOwnership(target, view);
      if (!options.namesAny() && target.surelyMatches(view)) {
        warnings = target.warnings();
        return Outcome.UP_TO_DATE;
      }
      return advance(target, view);
    } catch (NotFoundException expired) {
      footing.letGo();
      tries.countSetback(expired);
      return Outcome.AGAIN;
    }
  }

  private View<U> takeView() {
    View<U> view = views.apply(footing::sourceGiven);
    if (!view.lastErasures().isEmpty() && !view.bound().equals(Bound.ALL)) {
      throw TableRefusal.unsupported(
          "A table of decoded values takes no --since, or its older rows would keep erased values.");
    }
    return view;
  }

  private Optional<PinnedTable> create() {
    footing.letGo();
    View<U> view = takeView();
    // A source that can't be planned is refused now, before there is a table to leave behind.
    var _ = workFor(Optional.empty(), view);
    footing.letGo();
    Map<String, String> properties =
        Map.of(
            TableProperties.FORMAT_VERSION,
            Integer.toString(view.shape().formatVersion()),
            MirroredTable.RECIPE,
            MirroredTable.recipeOf(view));
    // The catalog numbers the fields afresh, and a later commit puts the right ids in.
    var _ = catalog.create(name, view.shape().schema(), properties);
    // If a rival was first, its recipe is checked like any other.
    return catalog.find(name);
  }

  private void checkOwnership(MirroredTable target, View<U> view) {
    TableMetadata metadata = target.table().metadata();
    boolean hasRecipe = target.hasTheRecipeOf(view);
    // A run that was refused leaves an empty table, which must not bar the advised command.
    if (!hasRecipe && !(target.isUnpublished() && view.shape().fitsSpecsOf(metadata))) {
      throw TableRefusal.anotherRecipe(name, target, MirroredTable.recipeOf(view));
    }
    TargetShape.checkSupported(name, metadata);
    if (!target.isUnpublished()) {
      view.shape().checkCanRead(target);
    }
    if (!options.rebuild && target.wasChangedByOthers()) {
      throw TableRefusal.changedByOthers(name);
    }
    if (!options.rebuild && target.mark().filter(view.mark()::hasLost).isPresent()) {
      throw TableRefusal.lostHistory(name);
    }
  }

  private record Work<U extends View.Unit>(Plan<U> plan, MadeUnits<U> made, boolean resumes) {}

  private Work<U> workFor(Optional<MirroredTable> target, View<U> view) {
    Predicate<Stamp> isCurrent = footing.currentStamps(view);
    boolean resumes = target.filter(found -> found.isStagedFor(view)).isPresent();
    List<FileScanTask> ofMain = new ArrayList<>();
    List<DataFile> staged = new ArrayList<>();
    if (resumes) {
      MirroredTable found = target.orElseThrow();
      for (FileScanTask task : found.table().files(STAGING)) {
        var _ = found.isNewerThanMain(task.file()) ? staged.add(task.file()) : ofMain.add(task);
      }
    }
    Planner<U> planner = new Planner<>(name, view, target, options, isCurrent);
    Plan<U> plan =
        planner
            .ofAddedFiles()
            .orElseGet(
                () ->
                    planner.ofAllFiles(
                        resumes
                            ? ofMain
                            : target.map(it -> it.table().files(MAIN_BRANCH)).orElse(List.of())));
    return new Work<>(plan, MadeUnits.among(plan.missing(), staged, inHand, isCurrent), resumes);
  }

  private Outcome advance(MirroredTable target, View<U> view) {
    PinnedTable table = target.table();
    Optional<TableMetadata> moved = target.inAFolderOfItsOwn();
    if (moved.isPresent()) {
      return askFor(Need.FOLDER, table, moved.get());
    }
    keepOnlyFilesOf(table.metadata(), view);
    Work<U> work = workFor(Optional.of(target), view);
    Plan<U> plan = work.plan;
    partitionsKept = plan.kept();
    warnings = plan.warningsOfThisRun();
    TableMetadata shaped = view.shape().applyTo(table.metadata(), plan.missing());
    List<U> units = view.stepOf(work.made.nextUnits(options.stepBytes));
    boolean isLast = units.size() == work.made.toMake().size();
    keepsStepsInHand |= hasStaged && !work.resumes;

    // The branch is opened before any work, since some catalogs have none.
    if (work.resumes) {
      tries.noteMet(Need.BRANCH);
    } else if (!isLast && !keepsStepsInHand) {
      Step opening = new Step(false, List.of(), List.of(), view.mark());
      return askFor(Need.BRANCH, table, target.staging(opening, view));
    }
    // The catalog numbers the specs, and manifests must have those numbers.
    if (!shaped.changes().isEmpty()) {
      return askFor(Need.SHAPE, table, shaped);
    }
    tries.noteMet(Need.SHAPE);
    if (plan.changesNoFile() && target.describes(view, footing.erasures())) {
      return Outcome.UP_TO_DATE;
    }

    View.Made made = make(units, table, view);
    if (made.mark().hasLost(view.mark())) {
      tries.countSetback("a dictionary lost versions, or was replaced, while files were made");
      return Outcome.AGAIN;
    }
    inHand = concat(work.made.unsent(), made.files());
    if (isLast) {
      return publish(target, view, work, made);
    }
    if (!keepsStepsInHand) {
      Step step = new Step(true, List.of(), inHand, made.mark());
      hasStaged |= commit(target, step, now -> now.staging(step, view));
    }
    return Outcome.AGAIN;
  }

  private void keepOnlyFilesOf(TableMetadata table, View<U> view) {
    String identity = table.uuid() + " " + MirroredTable.recipeOf(view);
    inHand =
        identity.equals(inHandFor)
            ? inHand.stream().filter(file -> table.spec(file.specId()) != null).toList()
            : List.of();
    inHandFor = identity;
  }

  private Outcome publish(MirroredTable target, View<U> view, Work<U> work, View.Made made) {
    Plan<U> plan = work.plan;
    List<DataFile> replaced =
        concat(plan.stale(), plan.vouchedFor().stream().map(FileScanTask::file).toList());
    Step step =
        new Step(
            work.resumes,
            concat(replaced, work.made.unwanted()),
            concat(inHand, view.restamp(target.table(), plan.vouchedFor(), made.mark().stamp())),
            made.mark());
    boolean hasMisses =
        plan.keepsMisses()
            || work.made.haveMisses()
            || made.files().stream().anyMatch(file -> nameOf(file).stamp().hasMisses());
    if (!commit(
        target, step, now -> now.publishing(step, view, plan, footing.erasures(), hasMisses))) {
      return Outcome.AGAIN;
    }
    removed = replaced;
    return Outcome.PUBLISHED;
  }

  private Outcome askFor(Need need, PinnedTable table, TableMetadata next) {
    tries.ask(need, table, next);
    return Outcome.AGAIN;
  }

  private View.Made make(List<U> units, PinnedTable table, View<U> view) {
    if (units.isEmpty()) {
      return new View.Made(List.of(), view.mark());
    }
    View.Made made = view.make(units.stream().map(unit -> new UnitOrder<>(unit, table)).toList());
    WholeUnits whole = new WholeUnits();
    made.files().forEach(file -> whole.add(file, nameOf(file)));
    var byKey = whole.byKey();
    // Otherwise the target would be published with rows missing.
    if (byKey.size() != units.size()
        || byKey.values().stream().mapToInt(List::size).sum() != made.files().size()) {
      throw new IllegalStateException("A view did not write each file of each unit once.");
    }
    return made;
  }

  private static UnitFile nameOf(DataFile made) {
    return UnitFile.at(made.location()).orElseThrow();
  }

  private static List<DataFile> concat(List<DataFile> some, List<DataFile> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }

  private boolean commit(
      MirroredTable planned, Step step, Function<MirroredTable, TableMetadata> change) {
    MirroredTable now;
    try {
      now = new MirroredTable(planned.table().refresh());
    } catch (RuntimeException e) {
      tries.countSetback(e);
      return false;
    }
    if (!now.hasTheFootingOf(planned)) {
      tries.countLostRace();
      return false;
    }
    TableMetadata next = change.apply(now);
    inHand = List.of();
    boolean hasLanded = tries.commit(now.table(), next);
    filesMade += hasLanded ? step.added().size() : 0;
    return hasLanded;
  }
}
