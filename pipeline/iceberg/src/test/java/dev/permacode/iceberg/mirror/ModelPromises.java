package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.ModelRow.CAMPAIGN;
import static dev.permacode.iceberg.mirror.ModelRow.CODE;
import static dev.permacode.iceberg.mirror.ModelRow.DAY;
import static dev.permacode.iceberg.mirror.ModelRow.DECODED;
import static dev.permacode.iceberg.mirror.ModelRow.ID;
import static dev.permacode.iceberg.mirror.ModelRow.USER;

import dev.permacode.iceberg.mirror.ModelDictionary.Edition;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.types.Types.NestedField;

/** What the model checks of each run, from the tables' rows and the dictionary's true histories. */
final class ModelPromises {
  /**
   * What a run was asked for, and what its step saw.
   *
   * @param clock orders the sights
   * @param atStart the dictionary when the run took its first view
   * @param seen the dictionary that this view's mark is of
   */
  record Sight(
      ModelCommand command,
      Bound bound,
      Mirror.Options options,
      long clock,
      List<ModelRow> source,
      Edition atStart,
      Edition seen) {}

  private static final Pattern DAY_NAMED = Pattern.compile("day=(\\d+)");

  private final ModelLake lake;
  private final boolean daily;
  private final int daysCaughtUp;
  private final Consumer<String> log;
  private final Map<ModelCommand, Long> published = new EnumMap<>(ModelCommand.class);

  /** A run may publish what another staged, from a source that has lost those rows since. */
  private final Map<ModelCommand, Set<String>> everInSource = new EnumMap<>(ModelCommand.class);

  ModelPromises(ModelLake lake, boolean daily, int daysCaughtUp, Consumer<String> log) {
    this.daysCaughtUp = daysCaughtUp;
    this.lake = lake;
    this.daily = daily;
    this.log = log;
  }

  /** After a rollback or a drop, a slow run may publish an older source. */
  void forgetOrder(ModelCommand command) {
    published.remove(command);
  }

  /** Sends a commit, and checks what it leaves for readers. */
  void checkCommit(Sight saw, Runnable commit) {
    Table before = lake.table(saw.command.target());
    commit.run();
    saw.source.forEach(row -> everInSourceOf(saw.command).add(row.text(idsCopiedBy(saw.command))));
    Table after = lake.table(saw.command.target());
    if (Objects.equals(before.currentSnapshot(), after.currentSnapshot())) {
      log.accept(before.refs().equals(after.refs()) ? "shaped" : "staged");
      return;
    }
    log.accept("published: " + saw.command + (saw.bound.equals(Bound.ALL) ? "" : ", with a bound"));
    check(
        published.getOrDefault(saw.command, 0L) <= saw.clock, "main went back to an older source");
    published.put(saw.command, saw.clock);
    String oldMark = before.properties().get(MirroredTable.MARK);
    check(
        saw.options.rebuild() || oldMark == null || lake.dictionary.at(oldMark).leadsTo(saw.seen),
        "lost history was replaced without leave");

    List<ModelRow> old = rowsOf(before);
    List<ModelRow> rows = rowsOf(after);
    long since = Bound.parse(after.currentSnapshot().summary().get(MirroredTable.SINCE)).least();
    check(since <= saw.bound.least(), "less was brought up to date than was asked for");
    List<ModelRow> wanted = new ArrayList<>();
    saw.source.stream().filter(row -> row.number(DAY) >= since).forEach(wanted::add);
    if (daysCaughtUp > 0) {
      checkCaughtUp(saw, before, old, rows, since);
    }
    (daysCaughtUp > 0 ? rows : old)
        .stream().filter(row -> row.number(DAY) < since).forEach(wanted::add);
    sameRows(wanted, rows, idsCopiedBy(saw.command), "rows at a commit");
    Map<String, Long> older = countsBefore(saw.bound.least(), rows, idsCopiedBy(saw.command));
    countsBefore(saw.bound.least(), old, idsCopiedBy(saw.command))
        .forEach(
            (row, count) ->
                check(
                    older.getOrDefault(row, 0L) >= count,
                    "a row before the run's own bound was lost: " + row));
    checkNothingEmptied(saw, old, rows);
    checkCodes(saw, after, rows);
  }

  private Set<String> everInSourceOf(ModelCommand command) {
    return everInSource.computeIfAbsent(command, _ -> new HashSet<>());
  }

  /**
   * Before the bound, rows are only gained, and only from the source. A copy gains none twice. A
   * bitmap may, since a union hides that.
   */
  private void checkCaughtUp(
      Sight saw, Table before, List<ModelRow> old, List<ModelRow> rows, long since) {
    List<Integer> ids = idsCopiedBy(saw.command);
    Map<String, Long> had = countsBefore(since, old, ids);
    Map<String, Long> has = countsBefore(since, rows, ids);
    Map<String, Long> inSource = countsBefore(since, saw.source, ids);
    had.forEach(
        (row, count) -> check(has.getOrDefault(row, 0L) >= count, "an older row was lost: " + row));
    has.forEach(
        (row, count) -> {
          if (count > had.getOrDefault(row, 0L)) {
            check(everInSourceOf(saw.command).contains(row), "no source had this row: " + row);
            check(
                saw.command == ModelCommand.BITMAP || count <= inSource.getOrDefault(row, 1L),
                "a row was added twice: " + row);
          }
        });
    Snapshot last = before.currentSnapshot();
    String lastBound = last == null ? null : last.summary().get(MirroredTable.REACH);
    if (lastBound != null && !saw.bound.equals(Bound.ALL)) {
      long reach = Math.max(saw.bound.least() - daysCaughtUp, Bound.parse(lastBound).least());
      for (ModelRow row : saw.source) {
        check(
            row.number(DAY) < reach || row.number(DAY) >= since || has.containsKey(row.text(ids)),
            "a row was not caught up with: " + row);
      }
    }
  }

  private static Map<String, Long> countsBefore(long day, List<ModelRow> rows, List<Integer> ids) {
    return rows.stream()
        .filter(row -> row.number(DAY) < day)
        .collect(Collectors.groupingBy(row -> row.text(ids), Collectors.counting()));
  }

  /** A run that finds nothing to do vouches for the target as much as one that publishes. */
  void checkUpToDate(Sight saw, Table target) {
    List<ModelRow> rows = rowsOf(target);
    sameRows(
        within(saw.bound, saw.source),
        within(saw.bound, rows),
        idsCopiedBy(saw.command),
        "rows that are called up to date");
    checkCodes(saw, target, rows);
  }

  private static List<ModelRow> within(Bound bound, List<ModelRow> rows) {
    return rows.stream().filter(row -> row.number(DAY) >= bound.least()).toList();
  }

  private static List<Integer> idsCopiedBy(ModelCommand command) {
    return switch (command) {
      case LOAD, ENCODE -> List.of(ID, USER, DAY, CAMPAIGN);
      case DECODE -> List.of(ID, USER, DAY, CAMPAIGN, CODE);
      case BITMAP -> List.of(USER, DAY, CAMPAIGN, CODE);
    };
  }

  private void checkNothingEmptied(Sight saw, List<ModelRow> old, List<ModelRow> rows) {
    boolean isOnlyCopy = saw.command == ModelCommand.BITMAP;
    if (!daily) {
      boolean emptied = !old.isEmpty() && rows.isEmpty();
      check(
          !isOnlyCopy || !emptied || saw.options.mayEmpty().contains("all"),
          "bitmaps were emptied unasked");
      return;
    }
    Set<Long> emptied = new TreeSet<>();
    old.forEach(row -> emptied.add(row.number(DAY)));
    rows.forEach(row -> emptied.remove(row.number(DAY)));
    for (long day : emptied) {
      check(
          !isOnlyCopy || saw.options.mayEmpty().contains("day=" + day),
          "bitmaps were emptied unasked");
    }
  }

  /** No row is exempt: the mark covers those outside the bound too. */
  private void checkCodes(Sight saw, Table target, List<ModelRow> rows) {
    Edition marked = lake.dictionary.at(target.properties().get(MirroredTable.MARK));
    check(saw.seen.leadsTo(marked) || marked.leadsTo(saw.seen), "the mark is of another history");
    for (ModelRow row : rows) {
      if (row.code() != null || saw.command != ModelCommand.ENCODE) {
        same(row.user(), marked.valueOf(row.code()), "the mark covers a wrong code");
      } else if (row.number(DAY) >= saw.bound.least() && saw.atStart.leadsTo(saw.seen)) {
        same(null, saw.atStart.codeOf(row.user()), "a value that has a code keeps its null");
      }
      if (saw.command == ModelCommand.DECODE) {
        same(saw.seen.decode(row.code()), row.cells().get(DECODED), "an erased value is kept");
      }
    }
  }

  /** A user can act on a refusal only if it is about the partitions that the user asked for. */
  void checkRefusal(Bound bound, TableRefusal refusal) {
    if (refusal.reason() == TableRefusal.Reason.WOULD_EMPTY_PARTITIONS) {
      check(
          DAY_NAMED
              .matcher(refusal.getMessage())
              .results()
              .allMatch(day -> Long.parseLong(day.group(1)) >= bound.least()),
          "an abandoned branch stands in the way");
    }
    check(refusal.reason() != TableRefusal.Reason.CATALOG_FORBIDS, "a sound catalog is blamed");
  }

  /** After a run in peace with no bound, a copy has all of its source's columns and partitions. */
  void checkCopy(ModelCommand command) {
    Table from = lake.table(command.source());
    Table to = lake.table(command.target());
    List<NestedField> columns = to.schema().columns();
    same(from.schema().columns(), columns.subList(0, columns.size() - 1), "schemas");
    check(to.spec().compatibleWith(from.spec()), "specs differ");
    List<Integer> ids = from.schema().columns().stream().map(NestedField::fieldId).toList();
    sameRows(rowsOf(from), rowsOf(to), ids, "rows in peace");
  }

  private List<ModelRow> rowsOf(Table table) {
    try {
      return lake.tables.rows(table);
    } catch (NotFoundException e) {
      throw new AssertionError("a live file has gone", e);
    } catch (RuntimeException e) {
      // The rule would take it for a failed commit.
      throw new AssertionError("a table can't be read", e);
    }
  }

  private static void sameRows(
      List<ModelRow> wanted, List<ModelRow> found, List<Integer> ids, String what) {
    same(
        wanted.stream().map(row -> row.text(ids)).sorted().toList(),
        found.stream().map(row -> row.text(ids)).sorted().toList(),
        what);
  }

  static void same(Object wanted, Object found, String what) {
    check(Objects.equals(wanted, found), what + "\n  wanted " + wanted + "\n  found  " + found);
  }

  static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
