package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.ModelRow.CAMPAIGN;
import static dev.permacode.iceberg.mirror.ModelRow.CODE;
import static dev.permacode.iceberg.mirror.ModelRow.DAY;
import static dev.permacode.iceberg.mirror.ModelRow.DECODED;
import static dev.permacode.iceberg.mirror.ModelRow.ID;
import static dev.permacode.iceberg.mirror.ModelRow.USER;

import dev.permacode.iceberg.mirror.ModelDictionary.Edition;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.types.Types.NestedField;

/** What the model checks of each run, from the tables' rows and the dictionary's true histories. */
final class ModelPromises {
  /**
   * What a run was asked for, and what its step saw.
   *
   * @param clock orders the sights of the source
   * @param atStart the dictionary when the run took its first view
   * @param seen the dictionary that this view's mark is of
   */
  record Sight(
      ModelCommand command,
      ModelCommand.Words words,
      Mirror.Options options,
      long clock,
      List<ModelRow> source,
      Edition atStart,
      Edition seen) {
    Bound bound() {
      return words.bound();
    }
  }

  /** What the model knows of one target's past. */
  private static final class Past {
    /** The clock of the source that was last published. */
    long published;

    /** The latest bound that has been published, unless an exact copy has been since. */
    long leftBefore = Long.MIN_VALUE;

    /** By id, the days of the rows that it has kept when they were older than all of its source. */
    final Map<Long, Long> onlyRecord = new HashMap<>();
  }

  private final ModelLake lake;
  private final boolean daily;
  private final Consumer<String> log;
  private final Map<ModelCommand, Past> pasts = new EnumMap<>(ModelCommand.class);

  ModelPromises(ModelLake lake, boolean daily, Consumer<String> log) {
    this.lake = lake;
    this.daily = daily;
    this.log = log;
  }

  private Past pastOf(ModelCommand command) {
    return pasts.computeIfAbsent(command, _ -> new Past());
  }

  /** After a rollback, a slow run may publish an older source, and some rows are gone. */
  void noteRollback(ModelCommand command) {
    pastOf(command).published = 0;
    pastOf(command).onlyRecord.clear();
  }

  void noteNewTable(ModelCommand command) {
    pasts.remove(command);
  }

  boolean hasOnlyRecords(ModelCommand command) {
    return !pastOf(command).onlyRecord.isEmpty();
  }

  /** Sends a commit, and checks what it leaves for readers. */
  void checkCommit(Sight saw, Runnable commit) {
    Table before = lake.table(saw.command.target());
    MirroredTable was = new MirroredTable(lake.pin(saw.command.target()));
    commit.run();
    Table after = lake.table(saw.command.target());
    if (Objects.equals(before.currentSnapshot(), after.currentSnapshot())) {
      log.accept(before.refs().equals(after.refs()) ? "shaped" : "staged");
      return;
    }
    log.accept(
        "published: " + saw.command + (saw.bound().equals(Bound.ALL) ? "" : ", with a bound"));
    Past past = pastOf(saw.command);
    check(past.published <= saw.clock, "main went back to an older source");
    past.published = saw.clock;
    String oldMark = before.properties().get(MirroredTable.MARK);
    check(
        saw.options.rebuild() || oldMark == null || lake.dictionary.at(oldMark).leadsTo(saw.seen),
        "lost history was replaced without leave");

    List<ModelRow> old = rowsOf(before);
    List<ModelRow> rows = rowsOf(after);
    checkRetention(saw, was, old, rows);
    checkOlderRowsStay(saw, before, was, rows);
    checkNothingEmptied(saw, old, rows);
    checkNothingIsMadeUp(saw, old, rows);
    checkFollows(
        saw,
        after,
        after.currentSnapshot().summary().getOrDefault(MirroredTable.WARNINGS, ""),
        rows);
    checkCodes(saw, after, rows);
    boolean isExact = saw.command != ModelCommand.BITMAP && !saw.words.saysSince();
    past.leftBefore = isExact ? Long.MIN_VALUE : Math.max(past.leftBefore, leastOf(saw));
  }

  /** Bitmaps that have no days leave everything behind. */
  private long leastOf(Sight saw) {
    return saw.command == ModelCommand.BITMAP && !daily && !saw.bound().equals(Bound.ALL)
        ? Long.MAX_VALUE
        : saw.bound().least();
  }

  private boolean isNamed(Sight saw, long day) {
    Set<String> named = saw.options.restate();
    return daily ? named.contains("day=" + day) : !named.isEmpty();
  }

  /** What matters most: rows that are older than all of the source's go only by name. */
  private void checkRetention(
      Sight saw, MirroredTable was, List<ModelRow> old, List<ModelRow> rows) {
    Past past = pastOf(saw.command);
    if (saw.command != ModelCommand.BITMAP
        && saw.bound().equals(Bound.ALL)
        && past.leftBefore == Long.MIN_VALUE) {
      return;
    }
    // What another program has put in need not stay, and the user may vouch for what it took out.
    if (!was.wasChangedByOthers()) {
      long earliest = saw.source.stream().mapToLong(ModelRow::time).min().orElse(Long.MAX_VALUE);
      old.stream()
          .filter(row -> row.time() < earliest)
          .forEach(row -> past.onlyRecord.put(row.number(ID), row.number(DAY)));
    } else if (saw.words.vouches()) {
      past.onlyRecord.keySet().retainAll(idsOf(old));
    }
    past.onlyRecord.keySet().removeAll(idsOf(saw.source));
    past.onlyRecord.values().removeIf(day -> isNamed(saw, day));
    if (!past.onlyRecord.isEmpty()) {
      log.accept("kept from retention");
    }
    Set<Long> lost = new TreeSet<>(past.onlyRecord.keySet());
    lost.removeAll(idsOf(rows));
    check(lost.isEmpty(), "retention took the only record of the rows " + lost);
  }

  private static Set<Long> idsOf(List<ModelRow> rows) {
    return rows.stream().map(row -> row.number(ID)).collect(Collectors.toSet());
  }

  /** Only a day that has lost codes is made again before the bound. */
  private void checkOlderRowsStay(Sight saw, Table before, MirroredTable was, List<ModelRow> rows) {
    Predicate<DataFile> hasLostCodes = was.mayHaveCodesLostTo(saw.seen.tableMark());
    Set<Long> remade = new HashSet<>();
    for (FileScanTask task : lake.tables.tasks(before)) {
      if (hasLostCodes.test(task.file())) {
        remade.add(daily ? task.partition().get(0, Number.class).longValue() : -1L);
      }
    }
    Set<Long> left = idsOf(rows);
    for (ModelRow row : rowsOf(before)) {
      long day = row.number(DAY);
      check(
          day >= leastOf(saw)
              || isNamed(saw, day)
              || remade.contains(daily ? day : -1L)
              || left.contains(row.number(ID)),
          "a row before the run's own bound was lost: " + row);
    }
  }

  /**
   * Rows are gained only from the source. A bitmap may gain one twice, since a union hides that.
   */
  private void checkNothingIsMadeUp(Sight saw, List<ModelRow> old, List<ModelRow> rows) {
    Map<String, Long> had = countsOf(saw, old);
    Map<String, Long> inSource = countsOf(saw, saw.source);
    countsOf(saw, rows)
        .forEach(
            (row, count) -> {
              if (count > had.getOrDefault(row, 0L)) {
                check(inSource.containsKey(row), "rows that the source lacks were added: " + row);
                check(
                    saw.command == ModelCommand.BITMAP || count <= inSource.get(row),
                    "a row was added twice: " + row);
              }
            });
  }

  private static Map<String, Long> countsOf(Sight saw, List<ModelRow> rows) {
    return rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> row.text(idsCopiedBy(saw.command)), Collectors.counting()));
  }

  /**
   * Within the bound a day matches the source, unless an earlier run left it behind and this one
   * says so. Any other day gains the source's rows, or for a copy the run says that it may not
   * have.
   */
  private void checkFollows(Sight saw, Table target, String said, List<ModelRow> rows) {
    // Without a field for the day, a partition is a pair of days.
    long width = daily ? 1 : 2;
    Set<Long> starts = new TreeSet<>();
    Stream.concat(saw.source.stream(), rows.stream())
        .forEach(row -> starts.add(row.number(DAY) / width * width));
    for (long start : starts) {
      Predicate<ModelRow> isThere = row -> row.number(DAY) / width * width == start;
      List<ModelRow> wanted = saw.source.stream().filter(isThere).toList();
      List<ModelRow> found = rows.stream().filter(isThere).toList();
      boolean isKept = start < pastOf(saw.command).leftBefore && said.contains("keep rows");
      if ((daily && isNamed(saw, start)) || (start >= leastOf(saw) && !isKept)) {
        sameRows(wanted, found, idsCopiedBy(saw.command), "rows of day " + start);
      } else if (saw.command == ModelCommand.BITMAP || found.isEmpty()) {
        check(
            idsOf(found).containsAll(idsOf(wanted))
                || (!daily && saw.command != ModelCommand.BITMAP),
            "an older day did not gain its rows: " + start);
      } else if (daily && wanted.size() > found.size()) {
        check(
            said.contains("left out") || lake.tables.hasDeletes(target),
            "rows were left out in silence: " + start);
      }
    }
  }

  /** A run that finds nothing to do vouches for the target as much as one that publishes. */
  void checkUpToDate(Sight saw, Table target, List<String> warnings) {
    List<ModelRow> rows = rowsOf(target);
    checkFollows(saw, target, String.join(" ", warnings), rows);
    checkCodes(saw, target, rows);
  }

  private static List<Integer> idsCopiedBy(ModelCommand command) {
    return switch (command) {
      case LOAD, ENCODE, BITMAP -> List.of(ID, USER, DAY, CAMPAIGN);
      case DECODE -> List.of(ID, USER, DAY, CAMPAIGN, CODE);
    };
  }

  private void checkNothingEmptied(Sight saw, List<ModelRow> old, List<ModelRow> rows) {
    Set<Long> emptied = new TreeSet<>();
    old.forEach(row -> emptied.add(daily ? row.number(DAY) : 0));
    rows.forEach(row -> emptied.remove(daily ? row.number(DAY) : 0));
    for (long day : emptied) {
      check(
          saw.command != ModelCommand.BITMAP || isNamed(saw, day), "bitmaps were emptied unasked");
    }
  }

  /** No row is exempt: the mark covers those outside the bound too. */
  private void checkCodes(Sight saw, Table target, List<ModelRow> rows) {
    Edition marked = lake.dictionary.at(target.properties().get(MirroredTable.MARK));
    check(saw.seen.leadsTo(marked) || marked.leadsTo(saw.seen), "the mark is of another history");
    Edition atStart = saw.atStart.leadsTo(saw.seen) ? saw.atStart : null;
    String said = target.currentSnapshot().summary().getOrDefault(MirroredTable.WARNINGS, "");
    for (ModelRow row : rows) {
      if (row.code() != null || saw.command != ModelCommand.ENCODE) {
        same(row.user(), marked.valueOf(row.code()), "the mark covers a wrong code");
      } else if (row.number(DAY) / 2 * 2 >= saw.bound().least()
          && atStart != null
          && !said.contains("keep rows")) {
        same(null, atStart.codeOf(row.user()), "a value that has a code keeps its null");
      }
      if (saw.command == ModelCommand.DECODE) {
        Object value = row.cells().get(DECODED);
        check(value != null || saw.seen.decode(row.code()) == null, "a value is not decoded");
        check(value == null || value.equals(row.user()), "a value is decoded wrongly");
        check(
            value == null || atStart == null || !atStart.erased().contains(value),
            "an erased value is kept");
      }
    }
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
