package dev.permacode.pipeline.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Mark;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.manifest.PathDigests;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Random loads, reruns, restatements and expiries, one after another, against a user's {@link
 * Expectations}. Under the first seeds each load is also killed before every one of its requests,
 * and then run again.
 */
final class SequencesTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 200);
  private static final int SEEDS_WITH_KILLS = Integer.getInteger("seedsWithKills", 4);
  private static final int STEPS = 12;
  private static final ObjectStore.Hook UNDISTURBED = () -> {};

  private int refused;
  private long version;

  @Test
  void everyLoadDoesWhatItsUserExpectsHoweverItIsKilled() throws Exception {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      play(seed);
    }
    assertThat(refused).isBetween(SEEDS, SEEDS * STEPS / 2);
  }

  private void play(int seed) throws Exception {
    Random random = new Random(seed);
    ObjectStore store = new ObjectStore();
    Expectations user = new Expectations();
    List<Work> history = new ArrayList<>();
    Map<String, Mark> commits = new HashMap<>();
    String story = "seed " + seed;
    for (int step = 0; step < STEPS; step++) {
      Work work = anyWork(random, history, step);
      history.add(work);
      ObjectStore start = copyOf(store);
      Map<String, String> before = user.files();
      Parallel.Pending<Mark> commit =
          () ->
              work.id() == null
                  ? newVersion()
                  : commits.computeIfAbsent(work.id(), _ -> newVersion());
      String refusal = work.run(store, UNDISTURBED, commit);
      story += "\n" + work + ": " + refusal;
      if (refusal == null) {
        Map<String, String> found = Work.read(store, "", UNDISTURBED);
        assertThat(found).as(story).isNotNull();
        user.checkDone(work, found, story);
        if (seed < FIRST_SEED + SEEDS_WITH_KILLS) {
          killAtEachRequest(start, work, commit, before, found, story);
        }
      } else {
        assertThat(user.mayRefuse(work)).as("%s\nwas refused for no reason", story).isTrue();
        refused++;
        if (work.id() == null && refusal.contains("from the same bytes (if these are new rows")) {
          checkNewRowsMissed(store, user, work, story);
        }
      }
      assertHolds(store, user.files(), story);
      if (random.nextInt(6) == 0) {
        String day = Work.DAYS.get(random.nextInt(Work.DAYS.size()));
        story += "\n" + day + " expires";
        expire(store, user, day, story);
      }
    }
  }

  /** Those that came with withdrawn ones. It then takes that word away, to look at the rest. */
  private static void checkNewRowsMissed(
      ObjectStore store, Expectations user, Work work, String story) throws Exception {
    List<Claim> words = new Ledger(store.at("/out", UNDISTURBED)).claims();
    Set<String> missed = new HashSet<>();
    for (Claim word : words) {
      assertThat(word.listed()).as("%s left word of no file", story).isNotEmpty();
      assertThat(Work.read(store, "", UNDISTURBED)).as("%s stops no reader", story).isNull();
      missed.addAll(word.listed());
    }
    assertThat(missed)
        .as("%s left word of the wrong files", story)
        .containsAll(PathDigests.of(user.inputsNeverSeen(work)))
        .isSubsetOf(PathDigests.of(user.inputsThatMayBeNew(work)));
    words.forEach(word -> store.objects.remove("/out/" + word.fileName()));
  }

  private Mark newVersion() {
    return Mark.ofFirstRelease(Work.IDENTITY, ++version);
  }

  private static Work anyWork(Random random, List<Work> history, int step) {
    int choice = history.isEmpty() ? 0 : random.nextInt(10);
    if (choice >= 5) {
      Work earlier = history.get(random.nextInt(history.size()));
      return choice < 8 ? earlier : earlier.varied(random);
    }
    Work fresh = Work.fresh(random, random.nextBoolean() ? null : "h" + step, Part.WHOLE);
    Map<String, String> files = new TreeMap<>(fresh.files());
    files.replaceAll((_, rows) -> random.nextInt(6) == 0 ? "" : rows);
    if (choice == 3) {
      // Another job's day again, with late files.
      String day = Account.folderOf(files.keySet().iterator().next());
      files.putAll(Work.in(day, history.get(random.nextInt(history.size())).files()));
    } else if (choice == 4) {
      // Two jobs' files, and no others.
      files.clear();
      files.putAll(history.get(random.nextInt(history.size())).files());
      files.putAll(history.get(random.nextInt(history.size())).files());
    }
    String path = random.nextInt(3) == 0 ? "/in" + step : "/in";
    return new Work(fresh.id(), Part.WHOLE, files, fresh.options(), path, random.nextInt(3) > 0);
  }

  private static ObjectStore copyOf(ObjectStore store) {
    ObjectStore copy = new ObjectStore();
    copy.objects.putAll(store.objects);
    return copy;
  }

  private static void killAtEachRequest(
      ObjectStore start,
      Work work,
      Parallel.Pending<Mark> commit,
      Map<String, String> before,
      Map<String, String> after,
      String story)
      throws Exception {
    for (int request = 0; ; request++) {
      ObjectStore store = copyOf(start);
      AtomicInteger left = new AtomicInteger(request);
      AtomicBoolean committed = new AtomicBoolean();
      ObjectStore.Hook killing =
          () -> {
            if (left.getAndDecrement() <= 0) {
              throw new IOException("The process is dead.");
            }
          };
      var _ =
          work.run(
              store,
              killing,
              () -> {
                committed.set(true);
                return commit.get();
              });
      if (left.get() >= 0) {
        return;
      }
      String where = story + ", killed at " + request;
      for (String day : Stream.concat(Stream.of(""), Work.DAYS.stream()).toList()) {
        Map<String, String> found = Work.read(store, day, UNDISTURBED);
        if (found != null) {
          assertThat(found).as(where).isEqualTo(Work.in(day, committed.get() ? after : before));
        }
      }
      assertThat(work.run(store, UNDISTURBED, commit)).as(where).isNull();
      assertHolds(store, after, where);
    }
  }

  private static void assertHolds(ObjectStore store, Map<String, String> files, String story)
      throws Exception {
    assertThat(Work.read(store, "", UNDISTURBED))
        .as("%s left %s", story, store.objects.keySet())
        .isEqualTo(files);
    assertThat(store.objects.keySet()).as(story).noneMatch(key -> key.endsWith(".claim"));
  }

  private static void expire(ObjectStore store, Expectations user, String day, String story)
      throws Exception {
    if (!store.objects.keySet().removeIf(key -> key.startsWith("/out/" + day))) {
      return;
    }
    user.expire(day);
    assertThat(Work.read(store, "", UNDISTURBED)).as(story).isNull();
    for (String name : user.files().keySet()) {
      String other = Account.folderOf(name);
      assertThat(Work.read(store, other, UNDISTURBED))
          .as(story)
          .isEqualTo(Work.in(other, user.files()));
    }
    assertThat(Forgetting.forgetMissing(store.at("/out/" + day.replace("/", ""), UNDISTURBED)))
        .isPositive();
    if (!user.files().isEmpty()) {
      assertHolds(store, user.files(), story);
    }
  }
}
