package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.OVERWRITE;
import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Part;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Random loads, reruns, restatements and expiries, one after another, against a model of the
 * manual's rules. Each load is also killed before every one of its requests, and then run again.
 */
final class SequencesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 4);
  private static final int STEPS = 12;
  private static final ObjectStore.Hook UNDISTURBED = () -> {};

  /**
   * The rules.
   *
   * @param jobs each one's files
   * @param withdrawn the rows that jobs have lost on purpose
   * @param restated those of them that lost some to a restatement
   * @param outgrown the names of the smaller loads that each one made again
   */
  private record Model(
      Map<String, Map<String, String>> jobs,
      Map<String, Set<String>> withdrawn,
      Set<String> restated,
      Set<String> replacing,
      Map<String, Set<Set<String>>> outgrown) {
    /** Null if the load is refused. */
    Model after(Work work, String id) {
      Model next =
          new Model(
              new LinkedHashMap<>(),
              new HashMap<>(withdrawn),
              new HashSet<>(restated),
              new HashSet<>(replacing),
              new HashMap<>(outgrown));
      List<String> repeated = jobs.keySet().stream().filter(job -> repeats(work, id, job)).toList();
      if (withdrawn.keySet().stream()
          .anyMatch(job -> revives(work, id, job, repeated) && !mayGoBack(work, job))) {
        return null;
      }
      next.withdrawn.remove(id);
      next.restated.remove(id);
      for (var job : jobs.entrySet()) {
        Map<String, String> files = new TreeMap<>(job.getValue());
        boolean hasSomeRows = !Collections.disjoint(work.files().values(), files.values());
        if (job.getKey().equals(id)) {
          if (!repeated.contains(id) && !work.has(OVERWRITE)) {
            return null;
          }
        } else if (repeated.contains(job.getKey())) {
          Set<Set<String>> smaller = new HashSet<>(next.outgrown.getOrDefault(id, Set.of()));
          smaller.addAll(outgrown.getOrDefault(job.getKey(), Set.of()));
          smaller.add(Set.copyOf(files.keySet()));
          next.outgrown.put(id, smaller);
          files.clear();
          if (!job.getKey().startsWith("random")) {
            next.withdrawn.putIfAbsent(job.getKey(), Set.of());
          }
        } else if (work.id() == null
            && !work.has(OVERWRITE)
            && outgrown.getOrDefault(job.getKey(), Set.of()).contains(work.files().keySet())
            && files.entrySet().containsAll(work.files().entrySet())) {
          return null;
        } else if (work.has(REPLACE_PARTITIONS)
            && (work.has(OVERWRITE) || !isLater(job.getKey(), work, repeated))
            && next.withdraw(
                job.getKey(), files, name -> work.days().contains(Account.folderOf(name)))) {
          next.restated.add(job.getKey());
        } else if (work.clashesWith(files) || (work.id() == null && hasSomeRows)) {
          if (!work.has(OVERWRITE)) {
            return null;
          }
          next.withdraw(job.getKey(), files, _ -> true);
        }
        next.jobs.put(job.getKey(), files);
      }
      next.jobs.put(id, new TreeMap<>(work.files()));
      boolean replaced =
          !Collections.disjoint(repeated, replacing)
              && namesOf(repeated).containsAll(work.files().keySet());
      next.replacing.remove(id);
      if (work.has(REPLACE_PARTITIONS) || replaced) {
        next.replacing.add(id);
      }
      return next;
    }

    private boolean repeats(Work work, String id, String job) {
      Map<String, String> files = jobs.get(job);
      return job.equals(id)
          ? work.files().values().containsAll(files.values())
          : work.id() == null
              && !files.isEmpty()
              && work.files().entrySet().containsAll(files.entrySet());
    }

    private Set<String> namesOf(List<String> some) {
      return some.stream()
          .flatMap(job -> jobs.get(job).keySet().stream())
          .collect(Collectors.toSet());
    }

    private boolean revives(Work work, String id, String job, List<String> repeated) {
      Map<String, String> added = new TreeMap<>(work.files());
      added.keySet().removeAll(namesOf(repeated));
      boolean hasOld = added.values().removeAll(withdrawn.get(job));
      added.keySet().removeAll(jobs.get(job).keySet());
      return job.equals(id)
          || (work.id() == null && hasOld && (added.isEmpty() || !work.has(REPLACE_PARTITIONS)));
    }

    private boolean mayGoBack(Work work, String job) {
      return work.has(OVERWRITE) && (work.has(REPLACE_PARTITIONS) || !restated.contains(job));
    }

    /** All loads have one version here, so only a replay of a restatement knows. */
    private boolean isLater(String job, Work work, List<String> repeated) {
      Set<String> days =
          jobs.get(job).keySet().stream()
              .map(Account::folderOf)
              .filter(work.days()::contains)
              .collect(Collectors.toSet());
      if (work.id() != null || namesOf(repeated).containsAll(work.files().keySet())) {
        namesOf(repeated.stream().filter(replacing::contains).toList())
            .forEach(name -> days.remove(Account.folderOf(name)));
      }
      return days.isEmpty();
    }

    boolean withdraw(String job, Map<String, String> files, Predicate<String> goes) {
      Set<String> rows = new HashSet<>(withdrawn.getOrDefault(job, Set.of()));
      files.keySet().stream().filter(goes).forEach(name -> rows.add(files.get(name)));
      boolean any = files.keySet().removeIf(goes);
      if (any) {
        withdrawn.put(job, rows);
      }
      return any;
    }

    Map<String, String> files() {
      Map<String, String> all = new TreeMap<>();
      jobs.values().forEach(all::putAll);
      return all;
    }
  }

  @Test
  void everyLoadDoesWhatTheRulesSayHoweverItIsKilled() throws Exception {
    int refused = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      ObjectStore store = new ObjectStore();
      Model model = new Model(Map.of(), new HashMap<>(), Set.of(), Set.of(), Map.of());
      List<Work> history = new ArrayList<>();
      for (int step = 0; step < STEPS; step++) {
        Work work =
            history.isEmpty() || random.nextBoolean()
                ? Work.fresh(random, random.nextInt(4) == 0 ? null : "h" + step, Part.WHOLE)
                : history.get(random.nextInt(history.size())).varied(random);
        history.add(work);
        String story = "seed %d: %s".formatted(seed, history);
        Model next = model.after(work, work.id() == null ? "random" + step : work.id());
        if (next != null) {
          killAtEachRequest(store, work, model, next, story);
        }
        assertThat(work.run(store, UNDISTURBED, () -> 1) == null).as(story).isEqualTo(next != null);
        refused += next == null ? 1 : 0;
        model = next == null ? model : next;
        assertHolds(store, model, story);
        if (random.nextInt(6) == 0) {
          expire(store, model, Work.DAYS.get(random.nextInt(Work.DAYS.size())), story);
        }
      }
    }
    assertThat(refused).isBetween(SEEDS, SEEDS * STEPS / 2);
  }

  private static void killAtEachRequest(
      ObjectStore start, Work work, Model before, Model after, String story) throws Exception {
    for (int request = 0; ; request++) {
      ObjectStore store = new ObjectStore();
      store.objects.putAll(start.objects);
      AtomicInteger left = new AtomicInteger(request);
      AtomicBoolean committed = new AtomicBoolean();
      ObjectStore.Hook killing =
          () -> {
            if (left.getAndDecrement() <= 0) {
              throw new IOException("The process is dead.");
            }
          };
      var _ = work.run(store, killing, () -> committed.getAndSet(true));
      if (left.get() >= 0) {
        return;
      }
      String where = story + ", killed at " + request;
      for (String day : Stream.concat(Stream.of(""), Work.DAYS.stream()).toList()) {
        Map<String, String> found = Work.read(store, day, UNDISTURBED);
        if (found != null) {
          assertThat(found)
              .as(where)
              .isEqualTo(Work.in(day, (committed.get() ? after : before).files()));
        }
      }
      assertThat(work.run(store, UNDISTURBED, () -> 1)).as(where).isNull();
      assertHolds(store, after, where);
    }
  }

  private static void assertHolds(ObjectStore store, Model model, String story) throws Exception {
    assertThat(Work.read(store, "", UNDISTURBED))
        .as("%s left %s", story, store.objects.keySet())
        .isEqualTo(model.files());
    assertThat(store.objects.keySet()).as(story).noneMatch(key -> key.endsWith(".claim"));
  }

  private static void expire(ObjectStore store, Model model, String day, String story)
      throws Exception {
    if (!store.objects.keySet().removeIf(key -> key.startsWith("/out/" + day))) {
      return;
    }
    model.jobs.forEach((job, files) -> model.withdraw(job, files, name -> name.startsWith(day)));
    assertThat(Work.read(store, "", UNDISTURBED)).as(story).isNull();
    for (String name : model.files().keySet()) {
      String other = Account.folderOf(name);
      assertThat(Work.read(store, other, UNDISTURBED))
          .as(story)
          .isEqualTo(Work.in(other, model.files()));
    }
    assertThat(Forgetting.forgetMissing(store.at("/out/" + day.replace("/", ""), UNDISTURBED)))
        .isPositive();
    if (!model.files().isEmpty()) {
      assertHolds(store, model, story + ", without " + day);
    }
  }
}
