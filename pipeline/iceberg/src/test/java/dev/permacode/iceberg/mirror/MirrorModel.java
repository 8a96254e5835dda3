package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.ModelCommand.BITMAP;
import static dev.permacode.iceberg.mirror.ModelCommand.DECODE;
import static dev.permacode.iceberg.mirror.ModelCommand.ENCODE;
import static dev.permacode.iceberg.mirror.ModelCommand.LOAD;
import static dev.permacode.iceberg.mirror.ModelPromises.same;

import dev.permacode.core.PermacodeException;
import dev.permacode.iceberg.mirror.Mirror.Outcome;
import dev.permacode.iceberg.mirror.ModelDictionary.Edition;
import dev.permacode.iceberg.mirror.ModelPromises.Sight;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;

/**
 * Random edits, upkeep, crashes and rival runs around {@link Mirror}, on real Iceberg tables. Other
 * things happen at every point where a run waits for the outside, all on one thread, so a seed
 * repeats exactly. {@link ModelPromises} has the checks.
 *
 * <p>Odd seeds use the REST catalog, and even ones JDBC. Each has a source, the table that loading
 * makes of it, and the target of one other command.
 */
public final class MirrorModel {
  private static final int EVENTS = 60;
  private static final int DEEPEST_RIVAL = 3;
  private static final int LINES_SHOWN = 60;

  /** An error, so that nothing in the rule can catch it. */
  private static final class Crash extends Error {
    private static final long serialVersionUID = 1L;
  }

  private final Random random;
  private final ModelLake lake;
  private final boolean daily;

  /** In some seeds, each bounded run also adds to so many days before its bound. */
  private final int daysCaughtUp;

  private final ModelCommand second;
  private final OtherPrograms others;
  private final ModelPromises promises;
  private final List<Runnable> lateCommits = new ArrayList<>();
  private final List<String> log = new ArrayList<>();
  private long clock;
  private int depth;

  private MirrorModel(long seed, Random random, ModelLake lake) {
    this.random = random;
    this.lake = lake;
    daily = seed / 2 % 3 > 0;
    second = List.of(BITMAP, ENCODE, BITMAP, DECODE).get((int) (seed / 2 % 4));
    daysCaughtUp = daily && seed / 8 % 8 == 7 ? 2 : 0;
    others = new OtherPrograms(lake, random, daily, this::note);
    promises = new ModelPromises(lake, daily, daysCaughtUp, this::note);
  }

  /** Returns what happened, a line for each thing, or fails with the last of those lines. */
  public static List<String> play(long seed) throws Exception {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    try (ModelLake lake = new ModelLake(seed % 2 == 1, random)) {
      MirrorModel model = new MirrorModel(seed, random, lake);
      try {
        model.playEvents();
      } catch (AssertionError | RuntimeException e) {
        List<String> last =
            model.log.subList(Math.max(0, model.log.size() - LINES_SHOWN), model.log.size());
        throw new AssertionError(
            "Seed %d fails: %s\nafter\n%s".formatted(seed, e.getMessage(), String.join("\n", last)),
            e);
      }
      return model.log;
    }
  }

  private void playEvents() {
    others.createSource();
    for (int i = 0; i < EVENTS; i++) {
      event();
      if (random.nextInt(8) == 0) {
        settle();
      }
    }
    settle();
  }

  private void note(String what) {
    log.add(" ".repeat(depth) + what);
  }

  private void event() {
    note("event");
    int dice = random.nextInt(100);
    ModelCommand command = random.nextInt(5) < 2 ? second : LOAD;
    if (dice < 36) {
      others.editSource();
    } else if (dice < 50) {
      editTarget(command);
    } else if (dice < 58) {
      others.editDictionary();
    } else if (dice < 62) {
      if (!lateCommits.isEmpty()) {
        note("a late commit arrives");
        lateCommits.remove(random.nextInt(lateCommits.size())).run();
      }
    } else {
      if (dice < 65 && lake.has(command.target())) {
        // Chance alone would seldom leave lost codes only in files that have no stamp.
        note("target: compact all");
        lake.tables.compact(lake.table(command.target()), _ -> true);
        others.restore(3);
      }
      troubledRun(command);
    }
  }

  private void editTarget(ModelCommand command) {
    if (others.editTarget(command, depth == 0 && lateCommits.isEmpty())) {
      promises.forgetOrder(command);
    }
  }

  /** One run of the rule. If it is troubled, its commits go astray and other things happen. */
  private final class CheckedRun {
    private final ModelCommand command;
    private final Bound bound;
    private final Mirror.Options options;
    private final boolean troubled;
    private final Mirror<?> mirror;
    private Table loaded;
    private Edition atStart;
    private Sight saw;

    CheckedRun(ModelCommand command, Bound bound, Mirror.Options options, boolean troubled) {
      this.command = command;
      this.bound = bound;
      this.options = options;
      this.troubled = troubled;
      var catalog = new HookedCatalog(lake.catalog, this::pause, (_, send) -> commit(send));
      mirror = command.mirror(catalog, this::look, options);
    }

    private View<?> look() {
      loaded = lake.has(command.target()) ? lake.table(command.target()) : null;
      pause();
      Bound reach =
          bound.equals(Bound.ALL)
              ? bound
              : new Bound(bound.fieldId(), bound.least() - daysCaughtUp);
      View<?> view = command.view(lake, bound, reach, daily, this::pause);
      Edition seen = lake.dictionary.at(view.mark().toString());
      atStart = atStart == null ? seen : atStart;
      List<ModelRow> source = lake.tables.rows(lake.table(command.source()));
      saw = new Sight(command, bound, options, ++clock, source, atStart, seen);
      pause();
      return view;
    }

    Outcome step() {
      int happened = log.size();
      Outcome outcome = mirror.step();
      // If anything happened meanwhile, the target that the step saw may have expired.
      if (outcome == Outcome.UP_TO_DATE && log.size() == happened) {
        note("up to date");
        promises.checkUpToDate(saw, loaded);
      }
      return outcome;
    }

    private void pause() {
      if (!troubled) {
        return;
      } else if (random.nextInt(40) == 0) {
        note("crash");
        throw new Crash();
      } else if (random.nextInt(60) == 0) {
        others.restore(1);
      }
      if (depth < DEEPEST_RIVAL && random.nextInt(8 * depth * depth) == 0) {
        try {
          if (random.nextInt(3) == 0) {
            note("a rival overtakes");
            others.editSource();
            troubledRun(command);
          }
          for (int i = random.nextInt(3); i >= 0; i--) {
            event();
          }
        } catch (RuntimeException e) {
          // The rule would take it for a failure of the catalog's.
          throw new AssertionError("an event failed", e);
        }
      }
    }

    private void commit(Runnable send) {
      Sight then = saw;
      Runnable land = () -> promises.checkCommit(then, send);
      switch (troubled ? random.nextInt(20) : -1) {
        case 0 -> {
          land.run();
          note("commit: its answer is lost");
          throw new CommitStateUnknownException(new IOException());
        }
        case 1 -> {
          note("commit: its request is lost");
          throw new CommitStateUnknownException(new IOException());
        }
        case 2 -> {
          land.run();
          note("commit: it lands, and its repeat is refused");
          throw new CommitFailedException("repeat");
        }
        case 3, 4 -> {
          note("commit: it is delayed");
          lateCommits.add(() -> landLate(land));
          throw new Crash();
        }
        default -> land.run();
      }
    }
  }

  private void landLate(Runnable land) {
    try {
      land.run();
    } catch (RuntimeException refused) {
      note("a late commit is refused");
    }
  }

  private void troubledRun(ModelCommand command) {
    if (!lake.has(command.source())) {
      return;
    }
    int boundsInTen = command == DECODE ? 1 : daily ? 7 : command == BITMAP ? 0 : 3;
    Bound bound =
        random.nextInt(10) < boundsInTen
            ? new Bound(ModelRow.DAY, others.today() - random.nextInt(3))
            : Bound.ALL;
    Set<String> mayEmpty = everyPartition();
    mayEmpty.removeIf(_ -> random.nextBoolean());
    long stepBytes = random.nextInt(3) > 0 ? 1 + random.nextInt(1500) : Long.MAX_VALUE;
    var options = new Mirror.Options(stepBytes, random.nextInt(3) > 0, mayEmpty);
    note(depth == 0 ? "run" : "run inside a run");
    note("(" + command + " " + bound + " " + options + ")");
    depth++;
    try {
      CheckedRun run = new CheckedRun(command, bound, options, true);
      for (int steps = 1 + random.nextInt(8); steps > 0 && run.step() == Outcome.AGAIN; steps--) {
        if (random.nextInt(5) == 0) {
          editTarget(command);
        } else if (random.nextInt(8) == 0) {
          others.editDictionary();
        }
      }
    } catch (Crash e) {
      // Nothing is cleaned up.
    } catch (TableRefusal refusal) {
      note("refused: " + refusal.reason());
      promises.checkRefusal(bound, refusal);
    } catch (PermacodeException e) {
      ModelPromises.check(e.getMessage().contains("tries in a row"), e.getMessage());
      note("gave up");
    } finally {
      depth--;
    }
  }

  private Set<String> everyPartition() {
    Set<String> names = new TreeSet<>(Set.of("all"));
    for (int day = 0; day <= others.today(); day++) {
      names.add("day=" + day);
    }
    return names;
  }

  /** Runs in peace with no bound, and answers refusals as their messages advise. */
  private Mirror.Result calmRun(ModelCommand command) {
    boolean rebuild = false;
    Set<String> mayEmpty = Set.of();
    for (int tries = 0; tries < 4; tries++) {
      long stepBytes = random.nextInt(3) == 0 ? 3000 : Long.MAX_VALUE;
      var options = new Mirror.Options(stepBytes, rebuild, mayEmpty);
      try {
        return new CheckedRun(command, Bound.ALL, options, false).mirror.run();
      } catch (TableRefusal refusal) {
        note("refused: " + refusal.reason());
        switch (refusal.reason()) {
          case ANOTHER_RECIPE -> {
            lake.catalog.dropTable(command.target().identifier(), false);
            promises.forgetOrder(command);
          }
          case CHANGED_BY_OTHERS, LOST_HISTORY -> rebuild = true;
          case WOULD_EMPTY_PARTITIONS -> mayEmpty = everyPartition();
          default -> throw refusal;
        }
      }
    }
    throw new AssertionError("a run is refused for ever");
  }

  private void settle() {
    note("settle");
    for (ModelCommand command : List.of(LOAD, second)) {
      calmRun(command);
      if (command != BITMAP) {
        promises.checkCopy(command);
      }
      var again = new CheckedRun(command, Bound.ALL, new Mirror.Options(1, false, Set.of()), false);
      same(Outcome.UP_TO_DATE, again.step(), "a second run");
    }
    if (random.nextInt(3) == 0) {
      // With no history left in either table, an append still costs only its own files.
      ModelTables.expire(lake.table(LOAD.source()));
      ModelTables.expire(lake.table(LOAD.target()));
      int before = lake.tables.tasks(lake.table(LOAD.source())).size();
      others.appendToSource();
      int added = lake.tables.tasks(lake.table(LOAD.source())).size() - before;
      same(new Mirror.Result(true, added, 0, 0), calmRun(LOAD), "the work of an append");
    }
  }
}
