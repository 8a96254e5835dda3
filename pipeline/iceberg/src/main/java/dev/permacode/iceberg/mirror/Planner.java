package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.Retention.NEVER;
import static dev.permacode.iceberg.mirror.View.NO_ROWS;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.UnitFile;
import dev.permacode.iceberg.catalog.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;

/**
 * Decides, slice by slice, what a target gains and what it may lose.
 *
 * <p>A file whose unit the source still has can be made again, so it needs no protection. Any other
 * file with rows is an <em>orphan</em>. A slice with no orphans just gains its missing units. One
 * with orphans is either made to <em>match</em> the source, or <em>keeps</em> them:
 *
 * <ol>
 *   <li>It matches if the user has named it.
 *   <li>If retention may have reached it, or it is of bitmaps and has been emptied, it keeps them.
 *       Unless some run's bound has left it behind, the run is refused, since the user may have
 *       meant the delete.
 *   <li>It matches if it is within the bound, or its orphans have lost codes.
 *   <li>Otherwise it keeps them.
 * </ol>
 *
 * <p>Bitmaps that keep orphans still gain, since a union doesn't mind repeats. A copy can't, since
 * the new files may be the orphans' rows again. Kept orphans must be ours, of today's history and
 * under today's names of groups, unless the user vouches for them.
 */
final class Planner<U extends View.Unit> {
  /** What stands in the way of a run, or must be said after it. */
  private enum Trouble {
    CHANGED_BY_OTHERS,
    MAY_BE_RETENTION,
    LOST_CODES,
    RETIRED_CODES,
    OTHER_NAMES,
    CANNOT_CATCH_UP,
    NOT_MATCHED,
    LACKS_ROWS
  }

  private final TableName name;
  private final View<U> view;
  private final Optional<MirroredTable> target;
  private final Mirror.Options options;
  private final Predicate<Stamp> isCurrent;
  private final Retention before;
  private final Predicate<DataFile> mayHaveLostCodes;
  private final boolean undoesOthers;

  private final IdentityHashMap<U, String> keys = new IdentityHashMap<>();
  private final Set<String> wanted = new HashSet<>();
  private final Map<Slice<U>, Long> earliestRows = new HashMap<>();

  /**
   * By path, how many delete files each had when we last published. Only to undo others' change.
   */
  private final Map<String, Integer> published = new HashMap<>();

  private final Set<U> missing = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<DataFile> stale = new ArrayList<>();
  private final List<FileScanTask> vouchedFor = new ArrayList<>();
  private final Map<Trouble, List<Slice<U>>> troubles = new HashMap<>();
  private boolean keepsMisses;
  private int kept;
  private long reachedBefore = NEVER;
  private long keptBefore = NEVER;

  /**
   * For one plan.
   *
   * @param isCurrent tells the stamps of files that would be made the same today
   */
  Planner(
      TableName name,
      View<U> view,
      Optional<MirroredTable> target,
      Mirror.Options options,
      Predicate<Stamp> isCurrent) {
    this.name = name;
    this.view = view;
    this.target = target;
    this.options = options;
    this.isCurrent = isCurrent;
    before =
        target
            .flatMap(MirroredTable::retention)
            .map(known -> known.by(view.timeField()))
            .orElse(Retention.unseen(view.timeField(), NEVER));
    mayHaveLostCodes = target.map(it -> it.mayHaveCodesLostTo(view.mark())).orElse(_ -> false);
    undoesOthers =
        keepsHistory()
            && !view.trustsOthers()
            && target.filter(MirroredTable::wasChangedByOthers).isPresent();
  }

  /** A copy follows its source's retention until some run has given it a bound. */
  private boolean keepsHistory() {
    return view.isUnion() || before.hasLeftAny() || !view.bound().equals(Bound.ALL);
  }

  /** If the source has only gained files since {@code main} matched it, no others are listed. */
  Optional<Plan<U>> ofAddedFiles() {
    if (target.isEmpty() || options.namesAny()) {
      return Optional.empty();
    }
    MirroredTable main = target.get();
    return main.summaryIfCurrent(view)
        .flatMap(view::unitsAddedSince)
        .flatMap(
            added -> {
              Optional<Retention> after =
                  view.isExactCopy()
                      ? Optional.empty()
                      : before.leaving(view.bound().least()).gaining(added, view);
              added.forEach(this::want);
              return view.isExactCopy() || after.isPresent()
                  ? Optional.of(
                      new Plan<>(
                          added, List.of(), List.of(), false, after, 0, main.warnings(), List.of()))
                  : Optional.empty();
            });
  }

  private void want(U unit) {
    if (!keys.containsKey(unit)) {
      keys.put(unit, UnitKeys.hash(unit.key()));
      if (!wanted.add(keys.get(unit))) {
        throw TableRefusal.unsupported(
            "The source lists one file twice in one commit. Compact it, or remove the repeat.");
      }
    }
  }

  /** Compares all of the view's units with these files of {@code main}. */
  Plan<U> ofAllFiles(List<FileScanTask> files) {
    List<U> units = view.units();
    keys.clear();
    wanted.clear();
    units.forEach(this::want);
    boolean isPlain = view.isExactCopy() && !keepsHistory() && options.restate().isEmpty();
    List<Slice<U>> slices =
        Slice.of(isPlain ? 0 : view.timeField(), units, files, removedByOthers(files));
    checkDivided(slices);
    long front = keepsHistory() ? before.frontIn(slices, this::earliestRow) : NEVER;
    for (int i = 0; i < slices.size(); i++) {
      plan(slices.get(i), slices.get(Math.max(0, i - 1)), front);
    }
    refuseTroubles();
    return new Plan<>(
        units.stream().filter(missing::contains).toList(),
        stale,
        vouchedFor,
        keepsMisses,
        view.isExactCopy()
            ? Optional.empty()
            : Optional.of(
                before
                    .leaving(view.bound().least())
                    .after(reachedBefore, keptBefore, slices, this::earliestRow)),
        kept,
        warnings(),
        options.restate().stream()
            .filter(named -> slices.stream().noneMatch(slice -> slice.isAmong(Set.of(named))))
            .sorted()
            .toList());
  }

  private long earliestRow(Slice<U> slice) {
    return earliestRows.computeIfAbsent(slice, _ -> view.earliestRow(slice.units));
  }

  private List<FileScanTask> removedByOthers(List<FileScanTask> files) {
    if (!undoesOthers) {
      return List.of();
    }
    Optional<List<FileScanTask>> then = target.orElseThrow().lastPublishedFiles();
    if (then.isEmpty() && (before.hasReachedAny() || !view.bound().equals(Bound.ALL))) {
      throw TableRefusal.changedAtAnUnknownPlace(name);
    }
    then.orElse(List.of()).forEach(it -> published.put(it.file().location(), it.deletes().size()));
    Set<String> left = files.stream().map(it -> it.file().location()).collect(Collectors.toSet());
    return then.orElse(List.of()).stream()
        .filter(it -> !left.contains(it.file().location()))
        .toList();
  }

  private void checkDivided(List<Slice<U>> slices) {
    if (view.bound().fieldId() != 0
        && slices.stream().anyMatch(slice -> slice.span().equals(Span.ALWAYS))) {
      throw TableRefusal.undivided(name);
    }
  }

  private void plan(Slice<U> slice, Slice<U> previous, long front) {
    boolean isWithin = view.bound().holds(slice.span());
    List<FileScanTask> orphans = new ArrayList<>();
    Set<String> keysThere = new HashSet<>();
    List<U> lacking = sortFiles(slice, orphans, keysThere);
    slice.gone.forEach(task -> nameOf(task).map(UnitFile::key).ifPresent(keysThere::add));
    boolean lostOrphans = slice.gone.stream().anyMatch(it -> isOrphan(it, nameOf(it)));
    if ((orphans.isEmpty() && !lostOrphans)
        || !keepsHistory()
        || slice.isAmong(options.restate())
        || (isWithin && slice.isAmong(options.mayEmpty()))) {
      match(lacking, orphans);
      return;
    }
    // No retention goes by a time that is null.
    boolean isReached =
        slice.span().equals(Span.NO_TIME)
            ? front != NEVER && !hasRows(slice)
            : slice.span().start() < front;
    boolean wasLeft = slice.span().end() <= before.leftBefore();
    // Where the user expects retention, it may have passed over an older partition, or late rows
    // may hide how far it has come.
    boolean isOnlyRecord =
        isReached
            || ((view.isUnion() || !isWithin) && !hasRows(slice))
            || (wasLeft
                && (!hasRows(slice) || !hasRows(previous) || previous.span().start() < front));
    List<FileScanTask> lost =
        orphans.stream().filter(it -> mayHaveLostCodes.test(it.file())).toList();
    if (!isOnlyRecord && (isWithin || !lost.isEmpty())) {
      match(lacking, orphans);
      return;
    }
    if (lostOrphans || (undoesOthers && !orphans.stream().allMatch(this::isAsPublished))) {
      note(Trouble.CHANGED_BY_OTHERS, slice);
    }
    if (isWithin) {
      note(wasLeft && !view.isExactCopy() ? Trouble.NOT_MATCHED : Trouble.MAY_BE_RETENTION, slice);
    }
    checkKept(slice, lost);
    kept++;
    keptBefore = slice.span().end();
    reachedBefore = isReached ? slice.span().end() : reachedBefore;
    gainBesideOrphans(slice, lacking, keysThere, isReached);
  }

  /**
   * Finds the slice's orphans, and marks as stale its other files that are not as they would be
   * made now.
   *
   * @param keysThere gains the keys of the wanted units that have any file here
   * @return the units that the target then lacks
   */
  private List<U> sortFiles(Slice<U> slice, List<FileScanTask> orphans, Set<String> keysThere) {
    WholeUnits sound = new WholeUnits();
    List<DataFile> ours = new ArrayList<>();
    Set<String> unsound = new HashSet<>();
    for (FileScanTask task : slice.files) {
      Optional<UnitFile> file = nameOf(task);
      if (isOrphan(task, file)) {
        orphans.add(task);
        continue;
      }
      ours.add(task.file());
      file.map(UnitFile::key).ifPresent(keysThere::add);
      if (file.isPresent() && task.deletes().isEmpty() && isCurrent.test(file.get().stamp())) {
        sound.add(task.file(), file.get());
      } else {
        unsound.add(task.file().location());
      }
    }
    Map<String, List<WholeUnits.Named>> held = sound.byKey();
    // A path may be listed twice, and removing it removes both.
    held.values()
        .removeIf(unit -> unit.stream().anyMatch(it -> unsound.contains(it.file().location())));
    held.keySet().retainAll(wanted);
    Set<DataFile> staying = Collections.newSetFromMap(new IdentityHashMap<>());
    held.values().forEach(unit -> unit.forEach(it -> staying.add(it.file())));
    ours.stream().filter(file -> !staying.contains(file)).forEach(stale::add);
    keepsMisses |= held.values().stream().anyMatch(WholeUnits::haveMisses);
    return slice.units.stream().filter(unit -> !held.containsKey(keys.get(unit))).toList();
  }

  private static Optional<UnitFile> nameOf(FileScanTask task) {
    return UnitFile.at(task.file().location());
  }

  private boolean isOrphan(FileScanTask task, Optional<UnitFile> file) {
    return task.file().recordCount() > 0 && file.filter(it -> wanted.contains(it.key())).isEmpty();
  }

  private boolean hasRows(Slice<U> slice) {
    return slice.units.stream().anyMatch(unit -> unit.leastRows() > 0)
        || earliestRow(slice) != NO_ROWS;
  }

  private void match(List<U> lacking, List<FileScanTask> orphans) {
    missing.addAll(lacking);
    orphans.forEach(orphan -> stale.add(orphan.file()));
  }

  private boolean isAsPublished(FileScanTask task) {
    return published.getOrDefault(task.file().location(), -1) == task.deletes().size();
  }

  /** The new mark will cover the orphans too, and readers will take their groups for today's. */
  private void checkKept(Slice<U> slice, List<FileScanTask> lost) {
    MirroredTable main = target.orElseThrow();
    if (!view.trustsOthers()
        && main.naming().filter(old -> !old.equals(view.naming())).isPresent()) {
      note(Trouble.OTHER_NAMES, slice);
    }
    if (lost.isEmpty()) {
      return;
    }
    // A copy would undo another program's deletes.
    if (!lost.stream()
        .allMatch(it -> it.deletes().isEmpty() && main.hasCodesBack(it.file(), view))) {
      note(Trouble.RETIRED_CODES, slice);
    } else if (!view.trustsOthers()) {
      note(Trouble.LOST_CODES, slice);
    }
    vouchedFor.addAll(lost);
  }

  private void gainBesideOrphans(
      Slice<U> slice, List<U> lacking, Set<String> keysThere, boolean isReached) {
    Map<Boolean, List<U>> isSafe =
        lacking.stream()
            .collect(
                Collectors.partitioningBy(
                    unit -> view.isUnion() || keysThere.contains(keys.get(unit))));
    missing.addAll(isSafe.getOrDefault(true, List.of()));
    List<U> leftOut = isSafe.getOrDefault(false, List.of());
    if (leftOut.isEmpty()) {
      return;
    }
    long has = slice.files.stream().mapToLong(it -> it.file().recordCount()).sum();
    long most = slice.units.stream().mapToLong(View.Unit::mostRows).sum();
    boolean wasWithinTheLastBound =
        before.leftBefore() <= slice.span().start() && !slice.span().equals(Span.NO_TIME);
    if (!isReached
        && wasWithinTheLastBound
        && slice.units.stream().mapToLong(View.Unit::leastRows).sum() > has) {
      note(Trouble.CANNOT_CATCH_UP, slice);
    } else if (most > has
        // Deleted rows, which the target keeps, may hide as many new ones.
        || (most < has && !isReached)
        || (slice.span().end() < before.reachedBefore()
            && leftOut.stream().anyMatch(unit -> unit.leastRows() > 0))) {
      note(Trouble.LACKS_ROWS, slice);
    }
  }

  private void note(Trouble trouble, Slice<U> slice) {
    troubles.computeIfAbsent(trouble, _ -> new ArrayList<>()).add(slice);
  }

  private Optional<Partitions> having(Trouble trouble) {
    return Optional.ofNullable(troubles.get(trouble)).map(slices -> Partitions.of(slices, view));
  }

  private void refuseTroubles() {
    Optional<TableRefusal> first =
        having(Trouble.CHANGED_BY_OTHERS)
            .map(at -> TableRefusal.cannotUndo(name, at, target.orElseThrow().lastPublishedId()))
            .or(
                () ->
                    having(Trouble.MAY_BE_RETENTION)
                        .map(at -> TableRefusal.mayBeRetention(name, at)))
            .or(
                () ->
                    having(Trouble.RETIRED_CODES)
                        .map(at -> TableRefusal.keepsRetiredCodes(name, at)))
            .or(() -> having(Trouble.LOST_CODES).map(at -> TableRefusal.keepsLostCodes(name, at)))
            .or(() -> having(Trouble.OTHER_NAMES).map(at -> TableRefusal.keepsOtherNames(name, at)))
            .or(
                () ->
                    having(Trouble.CANNOT_CATCH_UP)
                        .map(at -> TableRefusal.cannotCatchUp(name, at)));
    if (first.isPresent()) {
      throw first.get();
    }
  }

  private List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    having(Trouble.NOT_MATCHED).ifPresent(at -> warnings.add(at.notMatched()));
    having(Trouble.LACKS_ROWS).ifPresent(at -> warnings.add(at.lackRows()));
    return warnings;
  }
}
