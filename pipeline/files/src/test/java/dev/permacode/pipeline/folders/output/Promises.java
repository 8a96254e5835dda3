package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.LoadLine.isUnder;
import static java.util.stream.Collectors.toSet;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.folders.output.Lake.Run;
import dev.permacode.pipeline.folders.output.Lake.Written;
import dev.permacode.pipeline.folders.output.LoadLine.Row;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The rule as the manual gives it, one whole command at a time. It shares no code with writers. */
final class Promises {
  private record Held(Row row, String id, long revision) {}

  private record State(Set<Held> files, Set<LoadLine> done) {}

  private final Lake lake;

  /** Once a user has given up a run, readers need not miss it. */
  boolean hasForgotten;

  /** The partitions that a user has deleted and forgotten, whose rows readers need not have. */
  final Set<String> deleted = new HashSet<>();

  final Set<LoadLine> begunBeforeDeletion = new HashSet<>();

  long reopenedAt = Long.MAX_VALUE;

  int reads;
  int refusals;
  String lastRefusal = "";

  Promises(Lake lake) {
    this.lake = lake;
    lake.afterChange = this::checkPlainFiles;
  }

  private static void require(boolean holds, String promise, Object evidence) {
    if (!holds) {
      throw new AssertionError(promise + ": " + evidence);
    }
  }

  private void checkPlainFiles() throws IOException {
    List<Written> files = lake.plainFiles();
    Set<Row> rows = files.stream().map(Written::row).collect(toSet());
    for (Written file : files) {
      require(
          !deleted.contains(file.row().folder()) || file.by().revision() >= reopenedAt,
          "FORGOTTEN: a forgotten partition takes only the revisions that it was reopened for",
          file);
    }
    for (LoadLine line : lake.confirmed()) {
      for (Written file : files) {
        require(
            !outranks(line, file)
                || (line.appends() && !isUnder(line.out(), file.by().out()))
                || wasDeletedSince(line, file.row()),
            "GONE: after exit 0, no file that the run outranks is seen",
            file);
      }
      for (Row row : line.rows()) {
        require(
            rows.contains(row)
                || wasDeletedSince(line, row)
                || lake.begun.stream().anyMatch(other -> mayTake(other, line, row)),
            "KEPT: after exit 0, the run's files stay until a higher revision begins",
            row);
      }
    }
    for (Written one : files) {
      for (Written other : files) {
        require(
            one.by().isBitmap()
                || !one.row().folder().equals(other.row().folder())
                || !outranks(one.by(), other),
            "UNMIXED: no file lies beside one that outranks it",
            other);
      }
    }
  }

  private boolean wasDeletedSince(LoadLine line, Row row) {
    return deleted.contains(row.folder()) && begunBeforeDeletion.contains(line);
  }

  private static boolean outranks(LoadLine line, Written file) {
    return line.outranks(file.row().folder(), file.by().id(), file.by().revision());
  }

  private static boolean mayTake(LoadLine later, LoadLine line, Row row) {
    return isUnder(row.folder(), later.out())
        && later.revision() > line.revision()
        && (!(line.appends() && later.appends()) || later.id().equals(line.id()));
  }

  /** Reads as {@code bitmap} does. Returns the rows, or null for a refusal. */
  List<Row> read(String top) {
    Set<LoadLine> confirmed = lake.confirmed();
    List<Run> owed =
        lake.runs.stream().filter(run -> run.began >= 0 && isAwaitedIn(run, top)).toList();
    List<Run> committed = owed.stream().filter(run -> run.hasCommitted).toList();
    List<Row> rows;
    try {
      rows = lake.read(top);
      reads++;
    } catch (PermacodeException | IOException refused) {
      refusals++;
      lastRefusal = refused.getMessage();
      return null;
    }
    List<Row> judged = rows.stream().filter(row -> !deleted.contains(row.folder())).toList();
    require(
        isSerial(judged, top, confirmed),
        "SERIAL: a read shows whole commands in some order, with all that had exited 0",
        top + " has " + rows);
    for (Row one : judged) {
      for (Row other : judged) {
        require(
            !(one.isCopy() && other.isCopy() && one.folder().equals(other.folder()))
                || lake.begun.stream()
                    .anyMatch(line -> line.rows().containsAll(List.of(one, other))),
            "ONCE: a folder has the same bytes under two names only if one command had both",
            rows);
      }
    }
    for (Run run : owed) {
      require(
          hasForgotten
              || run.isLeaving
              || addsNothing(run, rows, top)
              || isMadeGood(run, committed.contains(run), top),
          "MISSED: a read is refused until a run that failed is made good",
          run);
    }
    return rows;
  }

  /** Whether the read has all of its names, from another run of its id and revision. */
  private boolean addsNothing(Run run, List<Row> read, String top) {
    return lake.runs.stream()
            .anyMatch(
                other ->
                    other != run
                        && other.hasCommitted
                        && other.part == run.part
                        && other.line.id().equals(run.line.id())
                        && other.line.revision() == run.line.revision())
        && run.line.rowsOf(run.part).stream()
            .filter(row -> counts(row, top))
            .allMatch(
                row ->
                    read.stream().anyMatch(row::isAt)
                        || lake.begun.stream().anyMatch(other -> mayTake(other, run.line, row)));
  }

  private boolean counts(Row row, String top) {
    return isUnder(row.folder(), top) && !deleted.contains(row.folder());
  }

  private boolean isAwaitedIn(Run run, String top) {
    return isUnder(run.line.out(), top)
        || (run.hasSurveyed
            && run.line.rowsOf(run.part).stream().anyMatch(row -> counts(row, top)));
  }

  private boolean isMadeGood(Run failed, boolean hadCommitted, String top) {
    LoadLine line = failed.line;
    return lake.begun.stream()
            .anyMatch(
                other ->
                    other.outranks(
                        isUnder(top, line.out()) ? top : line.out(), line.id(), line.revision()))
        || lake.runs.stream()
            .anyMatch(
                retry ->
                    retry.hasCommitted
                        && retry.isLeaving
                        && retry.began > failed.began
                        && retry.part == failed.part
                        && (!hadCommitted
                            || hasAllNames(retry, failed)
                            || endedItSooner(retry, failed, top))
                        && (failed.listedAt > retry.began
                            || (hasAllNames(retry, failed) && retry.line.parts() == line.parts()))
                        && retry.line.id().equals(line.id())
                        && retry.line.revision() == line.revision());
  }

  /** A run that is made good and then commits leaves its next note only in its DIR. */
  private static boolean endedItSooner(Run retry, Run failed, String top) {
    return retry.leftAt < failed.committedAt && !isUnder(failed.line.out(), top);
  }

  private boolean hasAllNames(Run retry, Run failed) {
    return failed.line.rowsOf(failed.part).stream()
        .allMatch(
            row ->
                retry.line.rows().stream().anyMatch(row::isAt)
                    || lake.begun.stream().anyMatch(other -> mayTake(other, failed.line, row)));
  }

  private boolean isSerial(List<Row> rows, String top, Set<LoadLine> confirmed) {
    List<LoadLine> lines =
        lake.begun.stream()
            .filter(line -> isUnder(top, line.out()) || isUnder(line.out(), top))
            .toList();
    List<LoadLine> needed = lines.stream().filter(confirmed::contains).toList();
    Deque<State> open = new ArrayDeque<>(List.of(new State(Set.of(), Set.of())));
    Set<State> seen = new HashSet<>();
    while (!open.isEmpty()) {
      State state = open.pop();
      if (state.done.containsAll(needed)
          && state.files.stream().map(Held::row).sorted().toList().equals(rows)) {
        return true;
      }
      for (LoadLine line : lines) {
        State next = after(state, line, top);
        if (next != null && seen.add(next)) {
          open.push(next);
        }
      }
    }
    return false;
  }

  /** A partition that was restated by itself doesn't stop a rerun that has no file for it. */
  private static boolean passesOver(LoadLine line, Held file, State state) {
    return file.revision > line.revision()
        && !file.row.folder().equals(line.out())
        && line.rows().stream().noneMatch(row -> row.folder().equals(file.row.folder()))
        && state.done.stream()
            .anyMatch(
                done ->
                    done.out().equals(line.out())
                        && done.id().equals(line.id())
                        && done.revision() == line.revision());
  }

  /** Null if the command is refused. */
  private State after(State state, LoadLine line, String top) {
    List<Row> rows = line.rows().stream().filter(row -> counts(row, top)).toList();
    for (LoadLine done : state.done) {
      if (done.out().equals(line.out())
          && rows.stream()
              .anyMatch(row -> done.outranks(row.folder(), line.id(), line.revision()))) {
        return null;
      }
    }
    Set<Held> files = new HashSet<>(state.files);
    files.removeIf(file -> line.outranks(file.row.folder(), file.id, file.revision));
    Set<Row> added = new HashSet<>(rows);
    for (Held file : files) {
      if (isUnder(file.row.folder(), line.out())
          && !passesOver(line, file, state)
          && (!line.appends() || file.id.equals(line.id()))) {
        if (file.revision > line.revision() || !rows.contains(file.row)) {
          return null;
        }
        added.remove(file.row);
      }
    }
    if (files.stream()
        .anyMatch(
            file -> file.revision == line.revision() && added.stream().anyMatch(file.row::isAt))) {
      return null;
    }
    added.forEach(row -> files.add(new Held(row, line.id(), line.revision())));
    Set<LoadLine> done = new HashSet<>(state.done);
    done.add(line);
    return new State(files, done);
  }
}
