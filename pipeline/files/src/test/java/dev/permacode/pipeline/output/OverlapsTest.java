package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.OVERWRITE;
import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Part;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Random loads, parts, reruns, restatements and readers that take turns at an object store, a few
 * requests at a time, and that stall or are killed. No order of them is the right one, so this
 * holds them to what must be true of every order.
 */
final class OverlapsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 60);

  /** In seed 710 a run commits after its rival has judged its claim. */
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 680);

  private static final int TURNS = 60;
  private static final int MOST_AT_ONCE = 4;

  private ObjectStore store;
  private final List<Run> runs = new CopyOnWriteArrayList<>();
  private final List<Actor> alive = new ArrayList<>();
  private int now;
  private String story;
  private int readsTaken;
  private int runsDone;

  /** A process that makes only as many requests as its turn allows. */
  private abstract class Actor implements ObjectStore.Hook {
    final int began = now;
    volatile int ended = Integer.MAX_VALUE;
    private final Semaphore go = new Semaphore(0);
    private final Semaphore stopped = new Semaphore(0);
    private int allowed;
    private volatile boolean dead;
    private volatile Throwable bug;

    abstract void act() throws Exception;

    void start() {
      alive.add(this);
      Thread.startVirtualThread(
          () -> {
            try {
              act();
            } catch (Throwable e) {
              bug = dead ? null : e;
            }
            ended = now;
            stopped.release();
          });
      stopped.acquireUninterruptibly();
    }

    @Override
    public synchronized void beforeRequest() throws IOException {
      if (allowed == 0 && !dead) {
        stopped.release();
        go.acquireUninterruptibly();
      }
      allowed--;
      if (dead) {
        throw new IOException("The process is dead.");
      }
    }

    /** No requests at all is a kill. */
    void takeTurn(int requests) {
      dead = requests == 0;
      allowed = requests;
      go.release();
      stopped.acquireUninterruptibly();
      assertThat(bug).as(story).isNull();
      if (ended <= now) {
        alive.remove(this);
      }
    }
  }

  private final class Run extends Actor {
    final Work work;
    volatile boolean reported;
    volatile boolean committed;
    volatile boolean done;

    Run(Work work) {
      this.work = work;
      runs.add(this);
    }

    @Override
    void act() {
      done = work.run(store, this, this::commit) == null;
    }

    /** Waits a while for the other parts, as the cluster does. */
    private boolean commit() throws IOException {
      reported = true;
      for (int wait = 0; wait < 40; wait++) {
        if (IntStream.range(0, work.part().count()).allMatch(this::hasReported)) {
          committed = true;
          return true;
        }
        beforeRequest();
      }
      reported = false;
      throw PermacodeException.invalid("A part is missing.");
    }

    private boolean hasReported(int part) {
      return runs.stream()
          .anyMatch(
              run ->
                  run.reported
                      && Objects.equals(run.work.id(), work.id())
                      && run.work.part().index() == part);
    }

    boolean isRunOf(Run other) {
      return work.id() != null
          && work.id().equals(other.work.id())
          && work.part().equals(other.work.part());
    }

    boolean isSiblingOf(Run other) {
      return work.id() != null && work.id().equals(other.work.id()) && !isRunOf(other);
    }

    /** A retry must leave the jobs that came after its first run. */
    int firstBegan() {
      return runs.stream()
          .filter(run -> run.began < began && isRetryOf(run))
          .mapToInt(Run::firstBegan)
          .min()
          .orElse(began);
    }

    /**
     * With no id, a finished restatement is run again only with all the same files. An unfinished
     * load may have had some mended, and is known by their names until it has read them.
     */
    private boolean isRetryOf(Run earlier) {
      if (work.id() != null || earlier.work.id() != null) {
        return Objects.equals(work.id(), earlier.work.id());
      } else if (earlier.done && earlier.ended < began) {
        return earlier.work.has(REPLACE_PARTITIONS) && earlier.work.files().equals(work.files());
      }
      return (earlier.committed && earlier.ended < began)
          ? !Collections.disjoint(work.files().values(), earlier.work.files().values())
          : work.clashesWith(earlier.work.files());
    }

    /** All that any run or part of its id may write. */
    Map<String, String> filesOfId() {
      Map<String, String> files = new HashMap<>(work.files());
      runs.stream()
          .filter(run -> isRunOf(run) || isSiblingOf(run))
          .forEach(run -> files.putAll(run.work.files()));
      return files;
    }

    /** Whether an option lets this run remove the other's file. */
    boolean mayRemove(Run owner, String name) {
      boolean sameId = isRunOf(owner) || isSiblingOf(owner);
      boolean sameRows =
          work.id() == null
              && owner.filesOfId().values().stream().anyMatch(work.files()::containsValue);
      // With both options, an unfinished job that has files in these folders goes whole.
      boolean inTheWay =
          sameId
              || sameRows
              || work.clashesWith(owner.filesOfId())
              || owner.filesOfId().keySet().stream().anyMatch(this::restates);
      return committed
          && ((work.has(OVERWRITE) && !isSiblingOf(owner) && inTheWay)
              || (!sameId && restates(name)));
    }

    private boolean restates(String name) {
      return work.has(REPLACE_PARTITIONS)
          && filesOfId().keySet().stream().anyMatch(own -> own.startsWith(Account.folderOf(name)));
    }

    @Override
    public String toString() {
      return "%n  %d-%d %s%s%s"
          .formatted(began, ended, work, committed ? " committed" : "", done ? " done" : "");
    }
  }

  private final class Reader extends Actor {
    private final String day;

    Reader(String day) {
      this.day = day;
    }

    @Override
    void act() throws Exception {
      List<Run> owing = runs.stream().filter(run -> run.committed).toList();
      check(Work.read(store, day, this), day, owing, began);
    }
  }

  @Test
  void noReaderTakesAFolderWithRowsMissingOrDoubled() throws Exception {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      play(seed);
    }
    // Refusing everything would pass too.
    assertThat(readsTaken).isGreaterThan(10 * SEEDS);
    assertThat(runsDone).isGreaterThan(2 * SEEDS);
  }

  private void play(int seed) throws Exception {
    Random random = new Random(seed);
    store = new ObjectStore();
    runs.clear();
    story = "seed " + seed;
    for (now = 0; now < TURNS || !alive.isEmpty(); now++) {
      if (now < TURNS
          && (alive.isEmpty() || (alive.size() < MOST_AT_ONCE && random.nextInt(4) == 0))) {
        startSomething(random);
      }
      // The youngest goes most often, so older ones stall across whole runs.
      Actor actor =
          random.nextBoolean() ? alive.getLast() : alive.get(random.nextInt(alive.size()));
      Map<String, byte[]> before = new HashMap<>(store.objects);
      actor.takeTurn(
          random.nextInt(30) == 0 ? 0 : 1 + random.nextInt(random.nextBoolean() ? 6 : 60));
      if (actor instanceof Run run) {
        checkRemovals(run, before);
      }
      List<Run> owing = runs.stream().filter(run -> run.committed).toList();
      for (String day : Stream.concat(Stream.of(""), Work.DAYS.stream()).toList()) {
        check(Work.read(store, day, () -> {}), day, owing, now + 1);
      }
    }
    runsDone += (int) runs.stream().filter(run -> run.done).count();
  }

  private void startSomething(Random random) {
    int choice = random.nextInt(10);
    if (choice < 4 && !runs.isEmpty()) {
      Work work = runs.get(Math.max(0, runs.size() - 1 - random.nextInt(3))).work;
      new Run(choice < 2 ? work : work.varied(random)).start();
    } else if (choice < 6) {
      new Reader(choice == 4 ? "" : Work.DAYS.get(random.nextInt(Work.DAYS.size()))).start();
    } else if (choice < 7) {
      Work first = Work.fresh(random, "h" + now, new Part(0, 2));
      Work second = Work.fresh(random, first.id(), new Part(1, 2));
      new Run(first).start();
      new Run(new Work(first.id(), second.part(), second.files(), first.options())).start();
    } else {
      new Run(Work.fresh(random, choice == 7 ? null : "h" + now, Part.WHOLE)).start();
    }
  }

  /** With no option, a run removes or changes only files whose rows it has, or its own job's. */
  private void checkRemovals(Run run, Map<String, byte[]> before) {
    before.forEach(
        (key, bytes) -> {
          String name = key.substring("/out/".length());
          String rows = new String(bytes, UTF_8);
          if (name.endsWith(".txt") && !Arrays.equals(bytes, store.objects.get(key))) {
            assertThat(writersOf(name, rows))
                .as("%s: %s removed %s of %s", story, run, name, runs)
                .anyMatch(
                    owner ->
                        loadMayRemove(run, owner, name)
                            || (run.isRunOf(owner) && run.work.files().containsValue(rows)));
          }
        });
  }

  /** A rerun may finish what another run or part of its load began with an option. */
  private boolean loadMayRemove(Run run, Run owner, String name) {
    return runs.stream()
        .filter(other -> other.equals(run) || other.isRunOf(run) || other.isSiblingOf(run))
        .anyMatch(other -> other.mayRemove(owner, name));
  }

  private List<Run> writersOf(String name, String rows) {
    return runs.stream()
        .filter(run -> run.committed && rows.equals(run.work.files().get(name)))
        .toList();
  }

  /**
   * Holds what a reader took for whole.
   *
   * @param owing the runs that had committed when the reader began
   */
  private void check(Map<String, String> found, String day, List<Run> owing, int began) {
    if (found == null) {
      return;
    }
    readsTaken++;
    String where =
        "%s: %s in '%s' at %d-%d after %s".formatted(story, found, day, began, now, runs);
    assertThat(found.values()).as(where).doesNotHaveDuplicates();
    for (Run owner : owing) {
      Work.in(day, owner.work.files())
          .forEach(
              (name, rows) ->
                  assertThat(found.containsValue(rows) || wasRemovedOnPurpose(owner, name, rows))
                      .as("%s lacks %s", where, name)
                      .isTrue());
    }
    found.forEach(
        (name, rows) -> {
          List<Run> writers = writersOf(name, rows);
          assertThat(writers).as(where).isNotEmpty();
          for (Run restater : runs) {
            if (restater.done
                && restater.ended < began
                && restater.work.has(REPLACE_PARTITIONS)
                && restater.work.days().contains(Account.folderOf(name))) {
              assertThat(writers)
                  .as("%s still has %s", where, name)
                  .anyMatch(run -> run.ended >= restater.firstBegan() || restater.isSiblingOf(run));
            }
          }
        });
  }

  /** Of the owner's file, or of the one that a later run made from the same rows. */
  private boolean wasRemovedOnPurpose(Run owner, String name, String rows) {
    return runs.stream()
        .filter(holder -> holder.work.files().containsValue(rows))
        .anyMatch(
            holder ->
                runs.stream()
                    .anyMatch(run -> run.ended >= owner.began && run.mayRemove(holder, name)));
  }
}
