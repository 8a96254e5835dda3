package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.ModelCommand.BITMAP;
import static dev.permacode.iceberg.mirror.ModelCommand.DECODE;
import static dev.permacode.iceberg.mirror.ModelCommand.ENCODE;
import static dev.permacode.iceberg.mirror.ModelCommand.LOAD;
import static dev.permacode.iceberg.mirror.ModelPromises.same;

import dev.permacode.core.PermacodeException;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.mirror.Mirror.Outcome;
import dev.permacode.iceberg.mirror.ModelCommand.Words;
import dev.permacode.iceberg.mirror.ModelDictionary.Edition;
import dev.permacode.iceberg.mirror.ModelPromises.Sight;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.FileScanTask;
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
  private static final int MOST_REFUSALS = 8;

  /** For a branch and a shape. */
  private static final int SPARE_STEPS = 6;

  /** An error, so that nothing in the rule can catch it. */
  private static final class Crash extends Error {
    private static final long serialVersionUID = 1L;
  }

  private final Random random;
  private final ModelLake lake;
  private final boolean daily;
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
    others = new OtherPrograms(lake, random, daily, this::note);
    promises = new ModelPromises(lake, daily, this::note);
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
      promises.noteRollback(command);
    }
  }

  /** One run of the rule. If it is troubled, its commits go astray and other things happen. */
  private final class CheckedRun {
    private final ModelCommand command;
    private final Words words;
    private final Mirror.Options options;
    private final boolean troubled;
    private final Mirror<?> mirror;
    private Table loaded;
    private Edition atStart;
    private Sight saw;

    /** Only the rule sees it cut, and not the model's checks. */
    private String cutManifest = "";

    /** Is called twice for each step's files. */
    private Runnable whileMaking = this::pause;

    CheckedRun(ModelCommand command, Words words, Mirror.Options options, boolean troubled) {
      this.command = command;
      this.words = words;
      this.options = options;
      this.troubled = troubled;
      var catalog = new HookedCatalog(lake.catalog, this::pause, (_, send) -> commit(send));
      mirror = command.mirror(catalog, this::look, options);
    }

    private View<?> look(UnaryOperator<PinnedTable> held) {
      lake.files.cutManifest = "";
      loaded = lake.has(command.target()) ? lake.table(command.target()) : null;
      pause();
      PinnedTable fresh = lake.pin(command.source());
      PinnedTable source = held.apply(fresh);
      Edition seen =
          command == BITMAP
              ? lake.dictionary.at(new MirroredTable(source).markOf(List.of()).toString())
              : lake.dictionary.latest();
      Words said =
          new Words(words.bound(), words.saysSince(), words.vouches() && mayVouch(command, seen));
      View<?> view = command.view(lake, source, said, daily, () -> whileMaking.run());
      atStart = atStart == null ? seen : atStart;
      saw =
          source == fresh
              ? new Sight(
                  command,
                  said,
                  options,
                  ++clock,
                  lake.tables.rows(lake.table(command.source())),
                  atStart,
                  seen)
              : new Sight(command, said, options, saw.clock(), saw.source(), atStart, seen);
      pause();
      lake.files.cutManifest = cutManifest;
      return view;
    }

    Outcome step() {
      int happened = log.size();
      Outcome outcome = mirror.step();
      // If anything happened meanwhile, the target that the step saw may have expired.
      if (outcome == Outcome.UP_TO_DATE && log.size() == happened) {
        note("up to date");
        promises.checkUpToDate(saw, loaded, mirror.resultOf(outcome).warnings());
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
      lake.files.cutManifest = "";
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

  /** The user vouches for no wrong code, but can't be expected to know of retired ones. */
  private boolean mayVouch(ModelCommand command, Edition now) {
    if (!lake.has(command.target())) {
      return false;
    }
    Table target = lake.table(command.target());
    return target.currentSnapshot() != null
        && lake.tables.rows(target).stream()
            .filter(row -> row.code() != null)
            .allMatch(
                row -> row.user().equals(now.valueOf(row.code())) || now.hasRetired(row.code()));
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
    int boundsInTen = command == DECODE ? 1 : daily ? 7 : 3;
    Bound bound =
        random.nextInt(10) < boundsInTen
            ? new Bound(ModelRow.DAY, others.today() - random.nextInt(3))
            : Bound.ALL;
    boolean saysSince = !bound.equals(Bound.ALL) || (command != DECODE && random.nextBoolean());
    Words words = new Words(bound, saysSince, random.nextInt(4) == 0);
    Set<String> restate = everyPartition();
    boolean restatesAny = random.nextInt(6) == 0;
    restate.removeIf(_ -> !restatesAny || random.nextBoolean());
    long stepBytes = random.nextInt(3) > 0 ? 1 + random.nextInt(1500) : Long.MAX_VALUE;
    var options = new Mirror.Options(stepBytes, random.nextInt(3) > 0, restate);
    note(depth == 0 ? "run" : "run inside a run");
    note("(" + command + " " + words + " " + options + ")");
    depth++;
    try {
      CheckedRun run = new CheckedRun(command, words, options, true);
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
      ModelPromises.check(
          refusal.reason() != TableRefusal.Reason.CATALOG_FORBIDS, "a sound catalog is blamed");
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
      names.add("pair=" + day);
    }
    return names;
  }

  /** A person who runs a command in peace, and does what each refusal says, word for word. */
  private final class Person {
    private final ModelCommand command;
    private Words words;
    private boolean rebuild;
    private Set<String> restate = Set.of();

    Person(ModelCommand command, Words words) {
      this.command = command;
      this.words = words;
    }

    CheckedRun newRun(long stepBytes) {
      return new CheckedRun(command, words, new Mirror.Options(stepBytes, rebuild, restate), false);
    }

    Mirror.Result run() {
      for (int tries = 0; tries < MOST_REFUSALS; tries++) {
        try {
          return newRun(random.nextInt(3) == 0 ? 3000 : Long.MAX_VALUE).mirror.run();
        } catch (TableRefusal refusal) {
          note("refused: " + refusal.reason());
          note("(" + refusal.getMessage().replaceAll("[-0-9a-f]{15,}", "ID") + ")");
          follow(refusal.getMessage());
        }
      }
      throw new AssertionError("a run is refused for ever");
    }

    private void follow(String advice) {
      ModelPromises.check(
          !promises.hasOnlyRecords(command) || !advice.matches(".*\\b(drop|delete)\\b.*"),
          "the advice loses the only record: " + advice);
      Matcher snapshot = Pattern.compile("roll it back to snapshot (\\d+)").matcher(advice);
      Matcher since = Pattern.compile("--since (\\d+|all)").matcher(advice);
      if (advice.contains("add --rebuild") && !rebuild) {
        rebuild = true;
      } else if (snapshot.find() && (words.vouches() || random.nextBoolean())) {
        note("advice: roll back");
        lake.table(command.target())
            .manageSnapshots()
            .rollbackTo(Long.parseLong(snapshot.group(1)))
            .commit();
      } else if (advice.contains("add --assume-same") && !words.vouches()) {
        note("advice: vouch");
        words = new Words(words.bound(), words.saysSince(), true);
      } else if (since.find()) {
        note("advice: another --since");
        Bound bound =
            since.group(1).equals("all")
                ? Bound.ALL
                : new Bound(ModelRow.DAY, Long.parseLong(since.group(1)));
        words = new Words(bound, true, words.vouches());
      } else if (advice.matches(".*[Nn]ame another output.*")) {
        // The model has one name for a command's target, so it forgets the table that is kept.
        note("advice: another output");
        lake.catalog.dropTable(command.target().identifier(), false);
        promises.noteNewTable(command);
      } else if (advice.contains("add --assume-same")) {
        // Nobody could vouch for this one, and no snapshot is left.
        note("no way back");
        lake.catalog.dropTable(command.target().identifier(), false);
        promises.noteNewTable(command);
      } else {
        throw new AssertionError("a refusal has no way on: " + advice);
      }
    }
  }

  private void settle() {
    note("settle");
    for (ModelCommand command : List.of(LOAD, second)) {
      boolean saysSince = command != DECODE && random.nextInt(4) > 0;
      Bound bound =
          saysSince && daily && random.nextBoolean()
              ? new Bound(ModelRow.DAY, others.today() - 1)
              : Bound.ALL;
      Person person = new Person(command, new Words(bound, saysSince, false));
      boolean wantsACopy = random.nextInt(4) == 0;
      person.restate = wantsACopy ? everyPartition() : Set.of();
      var _ = person.run();
      if (command != BITMAP && (wantsACopy || !person.words.saysSince())) {
        promises.checkCopy(command);
      }
      person.rebuild = false;
      same(Outcome.UP_TO_DATE, person.newRun(1).step(), "a second run");
    }
    switch (random.nextInt(6)) {
      case 0, 1 -> appendWithNoHistory();
      case 2 -> runBesideABusySource(second == DECODE ? DECODE : LOAD);
      case 3 -> runBesideAFollower();
      case 4 -> runWithACutManifest();
      default -> {}
    }
  }

  /** The run is refused, or has no need of that manifest. The next check sees if it lost rows. */
  private void runWithACutManifest() {
    CheckedRun run = longRun(LOAD);
    Table table = lake.table(random.nextBoolean() ? LOAD.source() : LOAD.target());
    List<FileScanTask> files = lake.tables.tasks(table);
    if (files.isEmpty()) {
      return;
    }
    run.cutManifest = files.getFirst().file().manifestLocation();
    try {
      var _ = run.mirror.run();
    } catch (PermacodeException refusal) {
      ModelPromises.check(
          refusal.getMessage().contains("Put back the whole"), refusal.getMessage());
      note("refused: a cut manifest");
    } finally {
      lake.files.cutManifest = "";
    }
  }

  /** With no history left in either table, an append still costs only its own files. */
  private void appendWithNoHistory() {
    ModelTables.expire(lake.table(LOAD.source()));
    ModelTables.expire(lake.table(LOAD.target()));
    Person person = new Person(LOAD, Words.since(Bound.ALL));
    person.restate = everyPartition();
    var _ = person.run();
    int before = lake.tables.tasks(lake.table(LOAD.source())).size();
    others.appendToSource();
    int added = lake.tables.tasks(lake.table(LOAD.source())).size() - before;
    same(
        new Mirror.Result(true, added, 0, 0, 0, List.of()),
        new Person(LOAD, Words.since(Bound.ALL)).run(),
        "the work of an append");
  }

  /** A run that must make every file again, one in each step. */
  private CheckedRun longRun(ModelCommand command) {
    lake.tables.compact(lake.table(LOAD.source()), _ -> true);
    others.eraseANewValue();
    Person person = new Person(command, new Words(Bound.ALL, command != DECODE, false));
    person.restate = everyPartition();
    return person.newRun(1);
  }

  private void checkEnds(CheckedRun run, int mostSteps, String beside) {
    for (int steps = 0; run.step() == Outcome.AGAIN; steps++) {
      ModelPromises.check(steps < mostSteps, "a run never ends beside " + beside);
    }
    note("a run ends beside " + beside);
  }

  private void runBesideABusySource(ModelCommand command) {
    CheckedRun run = longRun(command);
    int files = lake.tables.tasks(lake.table(command.source())).size();
    run.whileMaking =
        () -> {
          others.deleteAUser();
          others.eraseANewValue();
        };
    checkEnds(run, files + SPARE_STEPS, "a busy source");
  }

  /** The follower's source gains rows whenever the other run has staged a step. */
  private void runBesideAFollower() {
    if (!daily) {
      return;
    }
    CheckedRun run = longRun(LOAD);
    int files = lake.tables.tasks(lake.table(LOAD.source())).size();
    Person follower = new Person(LOAD, Words.since(new Bound(ModelRow.DAY, others.today() + 1)));
    run.whileMaking =
        () -> {
          if (lake.tables.stagedFiles(lake.table(LOAD.target())) > 0) {
            others.appendToSource();
            var _ = follower.run();
          }
        };
    checkEnds(run, files + SPARE_STEPS + 5, "a follower");
  }
}
