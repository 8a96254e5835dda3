package dev.permacode.iceberg.mirror;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.client.Mark;
import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.TableMark;
import dev.permacode.client.tables.UnitFile;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableFolder;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/** What {@link Mirror} keeps in a target's properties and snapshots, and how it is read back. */
public record MirroredTable(PinnedTable table) {
  public static final String STAGING = "permacode_staging";

  /** A property, which is set when the table is created and whenever it is published. */
  static final String RECIPE = "permacode.recipe";

  /** In each snapshot's summary, and for {@code main} a property too, as snapshots expire. */
  static final String MARK = TableMark.KEY;

  /** A property: the last of the table's marks that a rebuild found lost. */
  static final String LOST_MARK = "permacode.lost-mark";

  /** In each snapshot's summary: where {@code main} was, and for a staged step its recipe too. */
  static final String FORK = "permacode.forked-from";

  /** In a published snapshot's summary: the bound that it was made within. */
  static final String SINCE = "permacode.since";

  /**
   * In a published snapshot's summary, and a property: its {@link Retention}, unless it has none.
   */
  static final String RETENTION = "permacode.retention";

  /** In a published snapshot's summary, and a property: its view's naming of groups. */
  static final String NAMING = "permacode.naming";

  /** A property: the {@link RetiredCodes} under the table's mark. */
  static final String RETIRED = "permacode.retired";

  /** In a published snapshot's summary: what each run must say of it, a line for each. */
  static final String WARNINGS = "permacode.warnings";

  /** In a published snapshot's summary: the dictionaries' last erasures, if they count. */
  static final String ERASURES = "permacode.erasures";

  /** In a published snapshot's summary: whether a file within its bound has misses. */
  static final String HAS_MISSES = "permacode.has-misses";

  /**
   * The change that one step makes to the target's files.
   *
   * @param mark covers all of the target's codes afterwards
   */
  record Step(boolean resumes, List<DataFile> stale, List<DataFile> added, TableMark mark) {}

  public String recipe() {
    return table.metadata().property(RECIPE, "");
  }

  static String recipeOf(View<?> view) {
    return withDictionaries(view.recipe(), view);
  }

  private static String withDictionaries(String recipe, View<?> view) {
    return recipe + "; dictionaries " + view.mark().dictionaries();
  }

  boolean hasTheRecipeOf(View<?> view) {
    return recipe().equals(recipeOf(view))
        || recipe().equals(withDictionaries(view.formerRecipe(), view));
  }

  /** Whether Permacode created it, and no reader has ever seen a row in it. */
  public boolean isUnpublished() {
    return !recipe().isEmpty() && mark().isEmpty() && table.head(MAIN_BRANCH) == null;
  }

  /** Whether it may have rows that nothing else has. */
  boolean mayBeTheOnlyRecord() {
    return !isUnpublished()
        && (recipe().startsWith("bitmap") || retention().filter(Retention::hasLeftAny).isPresent());
  }

  /**
   * The table in another folder, if it is new and its own has another table's files. Some catalogs
   * place a table by its name, and a renamed table stays where it was. Removing either table's
   * orphan files would then delete the other.
   */
  Optional<TableMetadata> inAFolderOfItsOwn() {
    TableMetadata metadata = table.metadata();
    String suffix = "-" + metadata.uuid();
    return metadata.snapshots().isEmpty()
            && !metadata.location().endsWith(suffix)
            && TableFolder.hasFilesOfOthers(table)
        ? Optional.of(metadata.updateLocation(metadata.location() + suffix))
        : Optional.empty();
  }

  /** Empty until the table is first published. */
  Optional<TableMark> mark() {
    return property(MARK);
  }

  /** The property of a target whose codes are in these columns, in the order of its marks. */
  public static Map<String, String> codeFields(List<Integer> ids) {
    return ids.isEmpty()
        ? Map.of()
        : Map.of(
            TableMark.CODE_FIELDS,
            ids.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  /**
   * The mark of a column, if it has codes of ours. {@link #markOf} tells whether it covers the
   * files.
   */
  public Optional<Mark> markOfField(int id) {
    return TableMark.ofField(table.metadata().properties(), id);
  }

  /** What our last snapshot was made from. The properties tell once that has expired. */
  public Optional<SourceSnapshot> source() {
    return SourceSnapshot.in(
        lastOwnSnapshot().map(Snapshot::summary).orElse(table.metadata().properties()));
  }

  private Optional<TableMark> property(String key) {
    return Optional.ofNullable(table.metadata().properties().get(key)).map(TableMark::parse);
  }

  /**
   * For a view whose source this table is: the mark that covers these files of {@code main}. The
   * table's mark alone proves nothing, since a rollback can bring back files with lost codes.
   */
  public TableMark markOf(Collection<FileScanTask> files) {
    TableMark mark =
        mark()
            .orElseThrow(
                () ->
                    TableRefusal.unsupported(
                        "Permacode has published no codes in %s.".formatted(table.name())));
    if (files.stream().map(FileScanTask::file).anyMatch(mayHaveCodesLostTo(mark))) {
      throw TableRefusal.sourceHasLostCodes(table.name());
    }
    return mark;
  }

  /** Tells which files of {@code main} are not known to have only codes of this history. */
  Predicate<DataFile> mayHaveCodesLostTo(TableMark now) {
    boolean othersMay = marksOfUnstamped().stream().anyMatch(now::hasLost);
    Map<Stamp, Boolean> lost = new HashMap<>();
    return file ->
        UnitFile.at(file.location())
            .map(ours -> lost.computeIfAbsent(ours.stamp(), now::hasLost))
            .orElse(othersMay);
  }

  /**
   * A file that another program has compacted has no stamp, and its rows are those of our last
   * snapshot. If that has expired, it could have been any that the table has ever had.
   */
  private List<TableMark> marksOfUnstamped() {
    return lastPublished()
        .map(own -> List.of(TableMark.parse(Objects.requireNonNull(own.summary().get(MARK)))))
        .orElseGet(() -> lastingMarks().toList());
  }

  private Stream<TableMark> lastingMarks() {
    return Stream.concat(mark().stream(), property(LOST_MARK).stream());
  }

  /** Whether each code that a file of a lost history can have is known to be in use again. */
  boolean hasCodesBack(DataFile file, View<?> view) {
    Predicate<TableMark> isBack =
        lost -> view.retiredCodes().filter(it -> it.spareAllOf(lost, view.mark())).isPresent();
    return UnitFile.at(file.location())
        .map(
            ours ->
                Stream.concat(marksOfUnstamped().stream(), lastingMarks())
                    .filter(lost -> !lost.hasLost(ours.stamp()))
                    .anyMatch(isBack))
        .orElseGet(() -> marksOfUnstamped().stream().allMatch(isBack));
  }

  /** Empty for a table that release 0.7.0 last published. */
  public Optional<RetiredCodes> retiredCodes() {
    return Optional.ofNullable(table.metadata().properties().get(RETIRED)).map(RetiredCodes::parse);
  }

  private Optional<Snapshot> lastOwnSnapshot() {
    return lastOnMain(MirroredTable::isOwn);
  }

  /** Whether our last snapshot is known to be from a release that checks the files it writes. */
  public boolean hasPassedTheChecks() {
    return lastOwnSnapshot().map(Snapshot::summary).filter(SourceSnapshot::isChecked).isPresent();
  }

  /** A rollback to the middle of a run counts. */
  public boolean wasChangedByOthers() {
    return lastOnMain(each -> isOwn(each) || !DataOperations.REPLACE.equals(each.operation()))
        .map(change -> !isPublished(change))
        .orElseGet(() -> ExpiredCommits.mayHaveChangedRows(table));
  }

  /** The snapshot to roll back to, in order to undo what others have done since. */
  Optional<Long> lastPublishedId() {
    return lastPublished().map(Snapshot::snapshotId);
  }

  private Optional<Snapshot> lastPublished() {
    return lastOnMain(MirroredTable::isPublished);
  }

  /** Empty if that snapshot has expired. */
  Optional<List<FileScanTask>> lastPublishedFiles() {
    return mark().isEmpty() ? Optional.of(List.of()) : lastPublished().map(table::files);
  }

  /** A summary goes back with a rollback. A property stands in once the snapshot has expired. */
  private Optional<String> lasting(String key) {
    return Optional.ofNullable(
        lastPublished().map(Snapshot::summary).orElse(table.metadata().properties()).get(key));
  }

  /** No rollback takes back a bound, and release 0.7.0 recorded only its snapshots' bounds. */
  Optional<Retention> retention() {
    Optional<Retention> latest =
        Optional.ofNullable(table.metadata().properties().get(RETENTION)).map(Retention::parse);
    Optional<Retention> own =
        lasting(RETENTION)
            .map(Retention::parse)
            .or(
                () ->
                    lastPublished()
                        .map(MirroredTable::boundOf)
                        .filter(bound -> !bound.equals(Bound.ALL))
                        .map(bound -> Retention.unseen(bound.fieldId(), bound.least())));
    return latest
        .map(
            last ->
                own.orElse(Retention.unseen(last.timeField(), Retention.NEVER))
                    .by(last.timeField())
                    .leaving(last.leftBefore()))
        .or(() -> own);
  }

  /** Release 0.7.0 has it only as part of what its keys ended in. Empty if it is not known. */
  Optional<String> naming() {
    return lasting(NAMING)
        .or(() -> lastPublished().map(Snapshot::summary).flatMap(SourceSnapshot::formerNaming));
  }

  /** The id of the column that its runs have gone by, or 0. */
  public int timeField() {
    return retention().map(Retention::timeField).orElse(0);
  }

  List<String> warnings() {
    return lastPublished().map(it -> it.summary().get(WARNINGS)).orElse("").lines().toList();
  }

  private static Bound boundOf(Snapshot published) {
    return Bound.parse(Objects.requireNonNull(published.summary().get(SINCE)));
  }

  /** A run's staged steps become ancestors of the one that it publishes. */
  private static boolean isPublished(Snapshot snapshot) {
    return isOwn(snapshot) && snapshot.summary().containsKey(HAS_MISSES);
  }

  private Optional<Snapshot> lastOnMain(Predicate<Snapshot> wanted) {
    Snapshot main = table.head(MAIN_BRANCH);
    if (main != null) {
      for (Snapshot each :
          SnapshotUtil.ancestorsOf(main.snapshotId(), table.metadata()::snapshot)) {
        if (wanted.test(each)) {
          return Optional.of(each);
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isOwn(Snapshot snapshot) {
    return snapshot.summary() != null && snapshot.summary().containsKey(FORK);
  }

  /** Whether there are staged steps of this recipe, and {@code main} has not moved since. */
  boolean isStagedFor(View<?> view) {
    Snapshot step = table.head(STAGING);
    return step != null && forkFor(view).equals(step.summary().get(FORK));
  }

  /**
   * Release 0.7.0's steps also removed files. Its fork has no recipe, so neither takes the other's.
   */
  private String forkFor(View<?> view) {
    return idOf(MAIN_BRANCH) + " " + UnitKeys.hash(recipeOf(view));
  }

  /** Tells the staging branch's own files from those that it shares with {@code main}. */
  boolean isNewerThanMain(DataFile file) {
    Snapshot main = table.head(MAIN_BRANCH);
    return main == null || file.dataSequenceNumber() > main.sequenceNumber();
  }

  /** Whether, given the right files, publishing this view would tell readers nothing new. */
  boolean describes(View<?> view, List<Long> erasures) {
    return publishedIn(view.mark())
        .filter(main -> main.summary().entrySet().containsAll(summaryOf(view, erasures).entrySet()))
        .filter(main -> main.summary().containsKey(RETENTION) != view.isExactCopy())
        .isPresent();
  }

  /** The head of {@code main}, if it is a run's last word and none of its codes is lost. */
  private Optional<Snapshot> publishedIn(TableMark now) {
    return Optional.ofNullable(table.head(MAIN_BRANCH))
        .filter(MirroredTable::isPublished)
        .filter(
            main -> !now.hasLost(TableMark.parse(Objects.requireNonNull(main.summary().get(MARK)))))
        .filter(_ -> mark().filter(mark -> !now.hasLost(mark)).isPresent());
  }

  private static Map<String, String> summaryOf(View<?> view, List<Long> erasures) {
    Map<String, String> summary = new HashMap<>(view.summary());
    if (!erasures.isEmpty()) {
      summary.put(ERASURES, erasures.toString());
    }
    return summary;
  }

  /** Whether {@code main} is known to have the view's files, without a look at any manifest. */
  boolean surelyMatches(View<?> view) {
    return describes(view, view.lastErasures())
        && summaryIfCurrent(view).isPresent()
        && view.shape().applyTo(table.metadata(), List.of()).changes().isEmpty();
  }

  /**
   * The summary of {@code main}, if a run with this view's options would change none of its files,
   * given the source that it names.
   */
  Optional<Map<String, String>> summaryIfCurrent(View<?> view) {
    String erasures = summaryOf(view, view.lastErasures()).get(ERASURES);
    return publishedIn(view.mark())
        .filter(main -> boundOf(main).holds(view.bound()))
        .map(Snapshot::summary)
        .filter(summary -> summary.containsKey(RETENTION) != view.isExactCopy())
        .filter(_ -> retention().filter(it -> it.timeField() != view.timeField()).isEmpty())
        .filter(summary -> "false".equals(summary.get(HAS_MISSES)))
        .filter(summary -> Objects.equals(summary.get(ERASURES), erasures));
  }

  /** Whether a step that was planned on the other holds on this. An expiry needn't cost a step. */
  boolean hasTheFootingOf(MirroredTable other) {
    TableMetadata mine = table.metadata();
    TableMetadata theirs = other.table.metadata();
    return mine.uuid().equals(theirs.uuid())
        && mine.location().equals(theirs.location())
        && idOf(MAIN_BRANCH).equals(other.idOf(MAIN_BRANCH))
        && idOf(STAGING).equals(other.idOf(STAGING))
        && mine.specsById().keySet().equals(theirs.specsById().keySet());
  }

  String idOf(String branch) {
    Snapshot head = table.head(branch);
    return head == null ? "none" : Long.toString(head.snapshotId());
  }

  /** The metadata with the step on the staging branch. */
  TableMetadata staging(Step step, View<?> view) {
    return draft(step, STAGING, Map.of(FORK, forkFor(view)));
  }

  /** The metadata with the step, and any staged before it, on {@code main}. */
  TableMetadata publishing(
      Step step, View<?> view, Plan<?> plan, List<Long> erasures, boolean hasMisses) {
    Map<String, String> learned = new HashMap<>(Map.of(NAMING, view.naming()));
    plan.retention().ifPresent(retention -> learned.put(RETENTION, retention.toString()));
    Map<String, String> summary = summaryOf(view, erasures);
    summary.putAll(learned);
    summary.put(FORK, idOf(MAIN_BRANCH));
    summary.put(SINCE, view.bound().toString());
    summary.put(HAS_MISSES, Boolean.toString(hasMisses));
    summary.put(WARNINGS, String.join("\n", plan.warnings()));
    // Not every catalog keeps an empty value.
    summary.values().removeIf(String::isEmpty);
    learned.values().removeIf(String::isEmpty);
    String branch = step.resumes ? STAGING : MAIN_BRANCH;
    TableMetadata drafted = draft(step, branch, summary);
    // A property can't be a commit's condition, so these change only when main does.
    Map<String, String> lasting = new HashMap<>(learned);
    lasting.put(MARK, step.mark.toString());
    lasting.put(RECIPE, recipeOf(view));
    view.retiredCodes().ifPresent(retired -> lasting.put(RETIRED, retired.toString()));
    mark().filter(step.mark::hasLost).ifPresent(lost -> lasting.put(LOST_MARK, lost.toString()));
    SourceSnapshot.in(summary).ifPresent(source -> lasting.putAll(source.asEntries()));
    lasting.putAll(ExpiredCommits.propertiesOf(drafted.snapshot(drafted.ref(branch).snapshotId())));
    return TableMetadata.buildFrom(drafted)
        .removeProperties(
            Stream.of(RETENTION, RETIRED)
                .filter(key -> drafted.properties().containsKey(key) && !lasting.containsKey(key))
                .collect(Collectors.toSet()))
        .setProperties(lasting)
        .setBranchSnapshot(drafted.ref(branch).snapshotId(), MAIN_BRANCH)
        .removeRef(STAGING)
        .build();
  }

  private TableMetadata draft(Step step, String branch, Map<String, String> summary) {
    TableMetadata base = table.metadata();
    return table.draft(
        step.resumes ? base : TableMetadata.buildFrom(base).removeRef(STAGING).build(),
        draft -> {
          OverwriteFiles change = draft.newOverwrite().toBranch(branch);
          step.stale.forEach(change::deleteFile);
          step.added.forEach(change::addFile);
          summary.forEach(change::set);
          change.set(MARK, step.mark.toString());
          change.commit();
        });
  }
}
