package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.OVERWRITE;
import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.pipeline.manifest.Account;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a user expects of a folder, who remembers the commands that succeeded and knows nothing of
 * manifests. A command may be refused only for a reason that this user can name. If it is done, the
 * folder must have just the rows that this user wants.
 */
final class Expectations {
  /**
   * A command that succeeded.
   *
   * @param job the number of the first such command that was the same job
   * @param wentBack whether it was told to undo what had become of that job
   */
  private record Done(Work work, int job, boolean wentBack) {}

  private final List<Done> done = new ArrayList<>();

  /** The command that last wrote each file that counts. */
  private final Map<String, Done> writers = new TreeMap<>();

  /** Jobs that have lost a file to another, or to a deletion. */
  private final Set<Integer> hurt = new HashSet<>();

  /** Those that lost one to a restatement with an id, which only another restatement may undo. */
  private final Set<Integer> restated = new HashSet<>();

  Map<String, String> files() {
    Map<String, String> files = new TreeMap<>();
    writers.forEach((name, writer) -> files.put(name, writer.work.files().get(name)));
    return files;
  }

  /** With no id, it is the same files again, unless it is told to replace what they only joined. */
  private Stream<Done> earlierRunsOf(Work work) {
    if (work.id() != null) {
      return done.stream().filter(earlier -> work.id().equals(earlier.work.id()));
    }
    List<Done> same = new ArrayList<>();
    for (Done earlier : done) {
      if (earlier.work.files().equals(work.files())
          && (earlier.work.id() == null
              || earlierRunsOf(earlier.work)
                  .allMatch(run -> run.work.files().equals(work.files())))) {
        same.removeIf(_ -> earlier.wentBack);
        same.add(earlier);
      }
    }
    return same.reversed().stream()
        .filter(earlier -> earlier.work.has(REPLACE_PARTITIONS) || !work.has(REPLACE_PARTITIONS));
  }

  private int jobOf(Work work) {
    return earlierRunsOf(work).map(Done::job).findFirst().orElse(done.size());
  }

  /** To go back is a later command too, which no rerun may undo. */
  private boolean isEarlier(int other, int job) {
    return other < job
        && done.stream().skip(job).noneMatch(since -> since.job == other && since.wentBack);
  }

  private boolean isNew(String rows) {
    return done.stream().noneMatch(earlier -> earlier.work.files().containsValue(rows));
  }

  /** Rows from another PATH and under another name are other rows, whatever their bytes. */
  Set<String> inputsNeverSeen(Work work) {
    return inputsWithRows(
        work, (name, rows) -> readersOf(rows).noneMatch(one -> hadThere(one, work, name)));
  }

  /** Those too that have also had another PATH and name, which may be all that is remembered. */
  Set<String> inputsThatMayBeNew(Work work) {
    return inputsWithRows(
        work,
        (name, rows) ->
            isNew(rows)
                || readersOf(rows)
                    .anyMatch(
                        one -> !hadThere(one, work, name) || wasDroppedByItsOwnId(one, rows)));
  }

  private static boolean hadThere(Work reader, Work work, String name) {
    return reader.path().equals(work.path())
        || work.files().get(name).equals(reader.files().get(name));
  }

  private static Set<String> inputsWithRows(Work work, BiPredicate<String, String> wanted) {
    return withRows(work.files()).entrySet().stream()
        .filter(file -> wanted.test(file.getKey(), file.getValue()))
        .map(file -> work.path() + "/" + file.getKey())
        .collect(Collectors.toSet());
  }

  private Stream<Work> readersOf(String rows) {
    return done.stream().map(Done::work).filter(work -> work.files().containsValue(rows));
  }

  boolean mayRefuse(Work work) {
    int job = jobOf(work);
    boolean restates = work.has(REPLACE_PARTITIONS);
    if (leavesOrphans(work, job)) {
      return true;
    } else if (restates && work.has(OVERWRITE)) {
      return false;
    }
    boolean isIntact = job < done.size() && !hurt.contains(job);
    boolean repeatsRows =
        work.id() == null
            && !isIntact
            && (restates
                ? work.files().values().stream().noneMatch(this::isNew)
                : !work.files().values().stream().allMatch(this::isNew));
    boolean wouldRemoveRows =
        files().entrySet().stream()
            .anyMatch(
                file -> {
                  int owner = writers.get(file.getKey()).job;
                  return owner == job
                      ? Collections.frequency(work.files().values(), file.getValue())
                          < Collections.frequency(
                              namesOf(job).map(files()::get).toList(), file.getValue())
                      : work.files().containsKey(file.getKey())
                          && !(restates && isEarlier(owner, job));
                });
    boolean changesHands =
        namesOf(job).anyMatch(name -> !Objects.equals(writers.get(name).work.id(), work.id()));
    boolean isRenamed =
        work.id() == null
            && withRows(files()).entrySet().stream()
                .anyMatch(
                    file ->
                        work.files().containsValue(file.getValue())
                            && !work.files().containsKey(file.getKey()));
    return hurt.contains(job)
        || changesHands
        || isRenamed
        || repeatsRows
        || (wouldRemoveRows && !work.has(OVERWRITE));
  }

  /** Whether another job beside it has rows whose input has gone from this one's PATH. */
  private boolean leavesOrphans(Work work, int job) {
    return !work.appends()
        && writers.keySet().stream()
            .filter(name -> isOrphan(name, work) && writers.get(name).job != job)
            .anyMatch(name -> namesOf(writers.get(name).job).anyMatch(work::writesBeside));
  }

  private boolean isOrphan(String name, Work work) {
    Work writer = writers.get(name).work;
    return writer.path().equals(work.path())
        && !writer.files().get(name).isEmpty()
        && !work.files().containsKey(name);
  }

  private Stream<String> namesOf(int job) {
    return writers.keySet().stream().filter(name -> writers.get(name).job == job);
  }

  /** Holds what a command that succeeded has left, and remembers it. */
  void checkDone(Work work, Map<String, String> found, String story) {
    Map<String, String> before = files();
    int job = jobOf(work);
    boolean goesBack = work.has(OVERWRITE) && hurt.contains(job);
    Done run = new Done(work, goesBack && work.id() == null ? done.size() : job, goesBack);
    if (work.id() != null && !work.has(REPLACE_PARTITIONS)) {
      assertThat(restated).as("%s undid a restatement", story).doesNotContain(job);
    }
    Map<String, String> wanted = new TreeMap<>(before);
    wanted.keySet().removeIf(name -> goes(name, work, job, found));
    for (var file : work.files().entrySet()) {
      assertThat(wanted.put(file.getKey(), file.getValue()))
          .as("%s: %s was not to be replaced", story, file.getKey())
          .isIn(null, "", work.id() == null ? file.getValue() : null);
    }
    assertThat(withRows(found)).as(story).isEqualTo(withRows(wanted));
    assertThat(found).as(story).containsAllEntriesOf(work.files());
    if (!work.has(OVERWRITE)) {
      checkNothingUndone(run, before, found, story);
    }
    for (String name : before.keySet()) {
      if (writers.get(name).job != run.job
          && (!found.containsKey(name) || work.files().containsKey(name))) {
        hurt.add(writers.get(name).job);
        if (work.id() != null && work.has(REPLACE_PARTITIONS) && work.writesBeside(name)) {
          restated.add(writers.get(name).job);
        }
      }
    }
    boolean addsRows = !before.values().containsAll(work.files().values());
    writers.keySet().retainAll(found.keySet());
    work.files().keySet().forEach(name -> writers.put(name, run));
    assertThat(addsRows && leavesOrphans(work, run.job)).as("%s needs --append", story).isFalse();
    if (goesBack) {
      hurt.remove(run.job);
      restated.remove(run.job);
    }
    done.add(run);
  }

  private boolean goes(String name, Work work, int job, Map<String, String> found) {
    int owner = writers.get(name).job;
    Work writer = writers.get(name).work;
    if (owner == job
        && (work.id() == null ? writer.files().equals(work.files()) : writer.id() != null)) {
      return true;
    } else if (work.has(REPLACE_PARTITIONS) && work.days().contains(Account.folderOf(name))) {
      return isEarlier(owner, job) || work.has(OVERWRITE);
    } else if (!work.has(OVERWRITE)) {
      return false;
    } else if (!work.has(REPLACE_PARTITIONS)
        && namesOf(owner).anyMatch(work.files()::containsKey)) {
      return true;
    }
    // A job that has the same rows under other names may be taken to be in the way, as a whole.
    return work.id() == null
        && namesOf(owner).map(files()::get).anyMatch(work.files()::containsValue)
        && namesOf(owner).allMatch(own -> !found.containsKey(own) || work.files().containsKey(own));
  }

  private void checkNothingUndone(
      Done run, Map<String, String> before, Map<String, String> after, String story) {
    Work work = run.work;
    namesOf(run.job)
        .forEach(
            name -> assertThat(after).as("%s lost rows", story).containsValue(before.get(name)));
    if (work.id() != null) {
      assertThat(hurt).as("%s came back", story).doesNotContain(run.job);
      return;
    } else if (run.job < done.size()) {
      assertThat(withRows(after)).as("%s is only a rerun", story).isEqualTo(withRows(before));
    }
    boolean restates =
        work.has(REPLACE_PARTITIONS)
            && work.files().values().stream()
                .anyMatch(rows -> rows.isEmpty() || !wasReadFrom(work.path(), rows));
    work.files()
        .forEach(
            (name, rows) -> {
              if (!rows.isEmpty()
                  && !restates
                  && Collections.frequency(work.files().values(), rows) == 1
                  && wasReadFrom(work.path(), rows)) {
                assertThat(Collections.frequency(after.values(), rows))
                    .as("%s brought back or doubled %s", story, name)
                    .isLessThanOrEqualTo(Collections.frequency(before.values(), rows));
              }
            });
  }

  private static Map<String, String> withRows(Map<String, String> files) {
    Map<String, String> some = new TreeMap<>(files);
    some.values().removeIf(String::isEmpty);
    return some;
  }

  private boolean wasReadFrom(String path, String rows) {
    List<Work> readers = readersOf(rows).toList();
    return !readers.isEmpty()
        && readers.stream()
            .allMatch(work -> work.path().equals(path) && !wasDroppedByItsOwnId(work, rows));
  }

  /** That takes {@code --overwrite}, and a cluster that has forgotten the id. */
  private boolean wasDroppedByItsOwnId(Work reader, String rows) {
    return reader.id() != null
        && earlierRunsOf(reader).anyMatch(run -> !run.work.files().containsValue(rows));
  }

  void expire(String day) {
    writers.forEach(
        (name, writer) -> {
          if (name.startsWith(day)) {
            hurt.add(writer.job);
          }
        });
    writers.keySet().removeIf(name -> name.startsWith(day));
  }
}
