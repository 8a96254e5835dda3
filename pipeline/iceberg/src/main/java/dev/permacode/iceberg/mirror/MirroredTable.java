package dev.permacode.iceberg.mirror;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.client.Mark;
import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.TableMark;
import dev.permacode.client.tables.UnitFile;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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

  /** A property, which is set when the table is created. */
  static final String RECIPE = "permacode.recipe";

  /** In each snapshot's summary, and for {@code main} a property too, as snapshots expire. */
  static final String MARK = TableMark.KEY;

  /** A property: the last of the table's marks that a rebuild found lost. */
  static final String LOST_MARK = "permacode.lost-mark";

  /** In each snapshot's summary: where {@code main} was when it was made. */
  static final String FORK = "permacode.forked-from";

  /** In each snapshot's summary: the bound that it was made within. */
  static final String SINCE = "permacode.since";

  /** In each snapshot's summary: where its run's {@link CatchUp} started. */
  static final String REACH = "permacode.reach";

  /** In a published snapshot's summary: the dictionaries' last erasures, if they count. */
  static final String ERASURES = "permacode.erasures";

  /** In a published snapshot's summary: whether a file within its bound has misses. */
  static final String HAS_MISSES = "permacode.has-misses";

  /**
   * The change that one step makes to the target's files.
   *
   * @param mark covers all of the target's codes afterwards
   */
  record Step(
      boolean resumes, CatchUp span, List<DataFile> stale, List<DataFile> added, TableMark mark) {}

  public String recipe() {
    return table.metadata().property(RECIPE, "");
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
    // A file that another program has compacted has no stamp, and its rows are those of our last
    // snapshot. If that has expired, it could have been any that the table has ever had.
    boolean othersMay =
        lastOwnSnapshot()
            .map(own -> TableMark.parse(Objects.requireNonNull(own.summary().get(MARK))))
            .or(() -> property(LOST_MARK))
            .or(this::mark)
            .map(now::hasLost)
            .orElse(false);
    Map<Stamp, Boolean> lost = new HashMap<>();
    return file ->
        UnitFile.at(file.location())
            .map(ours -> lost.computeIfAbsent(ours.stamp(), now::hasLost))
            .orElse(othersMay);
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

  /** Tells which files of {@code main} may have rows that others added since our last snapshot. */
  Predicate<DataFile> mayHaveRowsOfOthers() {
    // A compaction's files take the sequence number at which it read their rows.
    long own = lastOwnSnapshot().map(Snapshot::sequenceNumber).orElse(0L);
    return file -> file.dataSequenceNumber() > own && UnitFile.at(file.location()).isEmpty();
  }

  /** If {@code main} was rolled back to a staged step: the bound within which it is half made. */
  Optional<Bound> boundOfHalfARun() {
    return lastOwnSnapshot().filter(own -> !isPublished(own)).map(MirroredTable::boundOf);
  }

  /** What a run within this bound adds to. It goes no further back than the last run did. */
  CatchUp catchUp(View<?> view, Bound bound) {
    Bound reach =
        lastOwnSnapshot()
            .map(own -> own.summary().get(REACH))
            .map(Bound::parse)
            .filter(view.reach()::holds)
            .orElse(view.reach());
    return new CatchUp(reach.widenedTo(bound), bound);
  }

  private static Bound boundOf(Snapshot own) {
    return Bound.parse(Objects.requireNonNull(own.summary().get(SINCE)));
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

  /** The bound of the staged steps, if there are some and {@code main} has not moved since. */
  Optional<Bound> stagedBound() {
    return Optional.ofNullable(table.head(STAGING))
        .filter(step -> idOf(MAIN_BRANCH).equals(step.summary().get(FORK)))
        .map(MirroredTable::boundOf);
  }

  /** Whether, given the right files, publishing this view would tell readers nothing new. */
  boolean describes(View<?> view) {
    return publishedIn(view.mark())
        .filter(main -> main.summary().entrySet().containsAll(summaryOf(view).entrySet()))
        .isPresent();
  }

  /** The head of {@code main}, if it is a run's last word and none of its codes is lost. */
  private Optional<Snapshot> publishedIn(TableMark now) {
    return Optional.ofNullable(table.head(MAIN_BRANCH))
        .filter(main -> isPublished(main) && table.head(STAGING) == null)
        .filter(
            main -> !now.hasLost(TableMark.parse(Objects.requireNonNull(main.summary().get(MARK)))))
        .filter(_ -> mark().filter(mark -> !now.hasLost(mark)).isPresent());
  }

  private static Map<String, String> summaryOf(View<?> view) {
    Map<String, String> summary = new HashMap<>(view.summary());
    if (!view.lastErasures().isEmpty()) {
      summary.put(ERASURES, view.lastErasures().toString());
    }
    return summary;
  }

  /** Whether {@code main} is known to have the view's files, without a look at any manifest. */
  boolean surelyMatches(View<?> view) {
    return describes(view)
        && summaryIfCurrent(view, view.bound()).isPresent()
        && view.shape().applyTo(table.metadata(), List.of()).changes().isEmpty();
  }

  /**
   * The summary of {@code main}, if within this bound that has just the units of the view which it
   * names, each as it would be made today.
   */
  Optional<Map<String, String>> summaryIfCurrent(View<?> view, Bound bound) {
    return publishedIn(view.mark())
        .filter(main -> boundOf(main).holds(bound))
        .map(Snapshot::summary)
        .filter(summary -> "false".equals(summary.get(HAS_MISSES)))
        .filter(summary -> Objects.equals(summary.get(ERASURES), summaryOf(view).get(ERASURES)));
  }

  /** Whether a step that was planned on the other holds on this. An expiry needn't cost a step. */
  boolean hasTheFootingOf(MirroredTable other) {
    TableMetadata mine = table.metadata();
    TableMetadata theirs = other.table.metadata();
    return mine.uuid().equals(theirs.uuid())
        && idOf(MAIN_BRANCH).equals(other.idOf(MAIN_BRANCH))
        && idOf(STAGING).equals(other.idOf(STAGING))
        && mine.specsById().keySet().equals(theirs.specsById().keySet());
  }

  private String idOf(String branch) {
    Snapshot head = table.head(branch);
    return head == null ? "none" : Long.toString(head.snapshotId());
  }

  /** The metadata with the step on the staging branch. */
  TableMetadata staging(Step step) {
    return draft(step, STAGING, Map.of());
  }

  /** The metadata with the step, and any staged before it, on {@code main}. */
  TableMetadata publishing(Step step, View<?> view, boolean hasMisses) {
    Map<String, String> summary = summaryOf(view);
    summary.put(HAS_MISSES, Boolean.toString(hasMisses));
    String branch = step.resumes ? STAGING : MAIN_BRANCH;
    TableMetadata drafted = draft(step, branch, summary);
    // A property can't be a commit's condition, so these change only when main does.
    Map<String, String> lasting = new HashMap<>(Map.of(MARK, step.mark.toString()));
    mark().filter(step.mark::hasLost).ifPresent(lost -> lasting.put(LOST_MARK, lost.toString()));
    SourceSnapshot.in(summary).ifPresent(source -> lasting.putAll(source.asEntries()));
    lasting.putAll(ExpiredCommits.propertiesOf(drafted.snapshot(drafted.ref(branch).snapshotId())));
    return TableMetadata.buildFrom(drafted)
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
          change.set(FORK, idOf(MAIN_BRANCH));
          change.set(SINCE, step.span.bound().toString());
          change.set(REACH, step.span.reach().toString());
          change.commit();
        });
  }
}
