package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that are killed or stall at one chosen moment, and what others make of them. */
final class UnfinishedTest {
  private static final ObjectStore.Hook UNDISTURBED = () -> {};
  private static final Work HOUR = load("hour", Part.WHOLE, Map.of("a.txt", "ann", "b.txt", "bob"));
  private static final Work RESTATEMENT = load("again", Part.WHOLE, Map.of("c.txt", "cat"));

  private final ObjectStore store = new ObjectStore();

  private static Work load(String id, Part part, Map<String, String> files) {
    return new Work(id, part, new TreeMap<>(files), Set.of(REPLACE_PARTITIONS));
  }

  private String run(Work work) {
    return work.run(store, UNDISTURBED, () -> 1);
  }

  private void killWhen(Work work, BooleanSupplier moment) {
    ObjectStore.Hook killing =
        () -> {
          if (moment.getAsBoolean()) {
            throw new IOException("The process is dead.");
          }
        };
    assertThat(work.run(store, killing, () -> 1)).contains("dead");
  }

  private boolean hasDraftOfFile() {
    return store.uploads.keySet().stream().anyMatch(tag -> tag.endsWith("-0.tmp"));
  }

  private boolean forgetClaim() {
    String claim =
        store.objects.keySet().stream()
            .filter(key -> key.endsWith(".claim"))
            .findAny()
            .orElseThrow();
    try {
      return Forgetting.dropClaim(store.at(claim, UNDISTURBED));
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private Map<String, String> read() throws Exception {
    return Work.read(store, "", UNDISTURBED);
  }

  @Test
  void aKilledLoadCannotUndoItsRestatement() throws Exception {
    killWhen(HOUR, this::hasDraftOfFile);
    assertThat(run(RESTATEMENT)).isNull();
    assertThat(run(HOUR)).contains("has replaced");
    assertThat(read()).isEqualTo(RESTATEMENT.files());
  }

  @Test
  void aLoadWithNoIdCannotUndoItsRestatement() throws Exception {
    Work unnamed = new Work(null, Part.WHOLE, HOUR.files(), Set.of());
    assertThat(run(unnamed)).isNull();
    assertThat(run(RESTATEMENT)).isNull();
    assertThat(run(unnamed)).contains("has replaced");
    assertThat(read()).isEqualTo(RESTATEMENT.files());
  }

  @Test
  void aRunThatWasRestatedBeforeItNamedItsFilesStaysRefused() throws Exception {
    assertThat(run(load("first", Part.WHOLE, Map.of("d1/a.txt", "ann")))).isNull();
    for (String id : Arrays.asList(null, "hour")) {
      Work slow = load(id, Part.WHOLE, Map.of("d2/b.txt", "withdrawn by " + id));
      Work restatement = load("again-" + id, Part.WHOLE, Map.of("d2/c.txt", "cat"));
      AtomicBoolean overtaken = new AtomicBoolean();
      ObjectStore.Hook pausing =
          () -> {
            if (store.objects.keySet().stream().anyMatch(key -> key.endsWith(".claim"))
                && !overtaken.getAndSet(true)) {
              assertThat(run(restatement)).isNull();
            }
          };
      assertThat(slow.run(store, pausing, () -> 1)).contains("has replaced");
      assertThat(run(load("once-more-" + id, Part.WHOLE, restatement.files()))).isNull();
      assertThat(run(slow)).contains("has replaced");
      assertThat(read()).containsOnlyKeys("d1/a.txt", "d2/c.txt");
    }
  }

  @Test
  void aReplayLeavesALateFile() throws Exception {
    assertThat(run(HOUR)).isNull();
    assertThat(run(new Work("late", Part.WHOLE, Map.of("c.txt", "cat"), Set.of()))).isNull();
    assertThat(run(HOUR)).isNull();
    assertThat(read()).containsOnlyKeys("a.txt", "b.txt", "c.txt");
  }

  @Test
  void aRestatedLoadGoesWithItsIdleAndItsKilledParts() throws Exception {
    Work busy = load("hour", new Part(0, 2), HOUR.files());
    Work idle = load("hour", new Part(1, 2), Map.of());
    assertThat(run(idle)).isNull();
    killWhen(busy, this::hasDraftOfFile);
    assertThat(run(RESTATEMENT)).isNull();
    assertThat(read()).isEqualTo(RESTATEMENT.files());
    assertThat(List.of(busy, idle))
        .allSatisfy(part -> assertThat(run(part)).contains("has replaced"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartStillWritesItsDayWhenAnothersIsRestated(boolean killed) throws Exception {
    Work slow = load("days", new Part(0, 2), Map.of("d1/a.txt", "ann"));
    Work quick = load("days", new Part(1, 2), Map.of("d2/b.txt", "bob"));
    Work restatement = load("again", Part.WHOLE, Map.of("d2/c.txt", "cat"));
    Parallel.Pending<?> meanwhile =
        () -> {
          assertThat(run(quick)).isNull();
          return assertThat(run(restatement) == null).isTrue();
        };
    if (killed) {
      killWhen(slow, this::hasDraftOfFile);
      var _ = meanwhile.get();
      assertThat(read()).isNull();
      assertThat(run(slow)).isNull();
    } else {
      assertThat(slow.run(store, UNDISTURBED, meanwhile)).isNull();
    }
    assertThat(run(quick)).contains("has replaced");
    assertThat(read()).containsOnlyKeys("d1/a.txt", "d2/c.txt");
  }

  @Test
  void theSlowerPartOfARestatementStillReplacesItsFile() throws Exception {
    assertThat(run(HOUR)).isNull();
    Work quick = load("again", new Part(0, 2), Map.of("a.txt", "amy"));
    Work slow = load("again", new Part(1, 2), Map.of("b.txt", "ben"));
    assertThat(slow.run(store, UNDISTURBED, () -> assertThat(run(quick) == null).isTrue()))
        .isNull();
    assertThat(read()).isEqualTo(Map.of("a.txt", "amy", "b.txt", "ben"));
  }

  @Test
  void aKilledPartDoesNotBringBackHalfOfAForgottenDay() throws Exception {
    Work killed = load("day", new Part(0, 2), Map.of("d1/a.txt", "ann"));
    killWhen(killed, this::hasDraftOfFile);
    assertThat(run(load("day", new Part(1, 2), Map.of("d1/b.txt", "bob")))).isNull();
    store.objects.remove("/out/d1/b.txt");
    assertThat(Forgetting.forgetMissing(store.at("/out/d1", UNDISTURBED))).isOne();
    assertThat(run(killed)).contains("has removed");
    assertThat(read()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/out", "/out/d1", "/out/d1/h1"})
  void norOfADayOfHoursUnlessOnlyTheOtherHourWasForgotten(String path) throws Exception {
    Work killed = load("day", new Part(0, 2), Map.of("d1/h0/a.txt", "ann"));
    killWhen(killed, this::hasDraftOfFile);
    assertThat(run(load("day", new Part(1, 2), Map.of("d1/h1/b.txt", "bob")))).isNull();
    store.objects.remove("/out/d1/h1/b.txt");
    assertThat(Forgetting.forgetMissing(store.at(path, UNDISTURBED))).isOne();
    if (path.endsWith("h1")) {
      assertThat(run(killed)).isNull();
    } else {
      assertThat(run(killed)).contains("has removed");
    }
  }

  private void expire(String name) throws IOException, InterruptedException {
    store.objects.remove("/out/" + name);
    assertThat(Forgetting.forgetMissing(store.at("/out", UNDISTURBED))).isOne();
  }

  @Test
  void aLivePartIsMissedInItsOtherDayWhenOneIsForgotten() throws Exception {
    Work slow = load("days", new Part(0, 2), Map.of("d1/a.txt", "ann", "d2/c.txt", "cat"));
    Parallel.Pending<?> meanwhile =
        () -> {
          assertThat(run(load("days", new Part(1, 2), Map.of("d1/b.txt", "bob")))).isNull();
          expire("d1/b.txt");
          return 1;
        };
    assertThat(run(load("other", Part.WHOLE, Map.of("d3/d.txt", "dan")))).isNull();
    assertThat(slow.run(store, UNDISTURBED, meanwhile)).contains("has removed");
    assertThat(read()).isNull();
    assertThat(run(slow)).contains("has removed", "drop its claim");
    assertThat(forgetClaim()).isTrue();
    assertThat(read()).containsOnlyKeys("d3/d.txt");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadThatFailsToGoBackIsMissed(boolean killed) throws Exception {
    Work hour = new Work("hour", Part.WHOLE, Map.of("a.txt", "ann"), Set.of());
    Work back = new Work("hour", Part.WHOLE, hour.files(), Set.of(FolderOutlet.Option.OVERWRITE));
    assertThat(run(RESTATEMENT)).isNull();
    assertThat(run(hour)).isNull();
    expire("a.txt");
    hour.failEarly(store);
    assertThat(read()).isEqualTo(RESTATEMENT.files());
    if (killed) {
      var _ = back.begun(store, UNDISTURBED);
    } else {
      back.failEarly(store);
    }
    assertThat(read()).isNull();
    assertThat(run(hour)).contains("has removed", "drop its claim");
    assertThat(read()).isNull();
    assertThat(run(back)).isNull();
    assertThat(read()).containsOnlyKeys("a.txt", "c.txt");
  }

  @Test
  void oneThatCouldNotHaveGoneBackIsNot() throws Exception {
    Work back = new Work("hour", Part.WHOLE, HOUR.files(), Set.of(FolderOutlet.Option.OVERWRITE));
    assertThat(run(HOUR)).isNull();
    assertThat(run(RESTATEMENT)).isNull();
    back.failEarly(store);
    assertThat(read()).isEqualTo(RESTATEMENT.files());
    var _ = back.begun(store, UNDISTURBED);
    assertThat(run(back)).contains("has replaced");
    assertThat(read()).isEqualTo(RESTATEMENT.files());
  }

  @Test
  void twoLoadsAtOnceMakeGoodAFailedBatch() throws Exception {
    Map<String, String> batch = Map.of("d1/a.txt", "ann", "d2/b.txt", "bob");
    new Work(null, Part.WHOLE, batch, Set.of()).failEarly(store);
    Work first = new Work(null, Part.WHOLE, Map.of("a.txt", "ann"), Set.of(), "/in/d1");
    Work second = new Work(null, Part.WHOLE, Map.of("b.txt", "bob"), Set.of(), "/in/d2");
    AtomicBoolean begun = new AtomicBoolean();
    ObjectStore.Hook pausing =
        () -> {
          if (store.objects.containsKey("/out/a.txt") && !begun.getAndSet(true)) {
            assertThat(run(second)).isNull();
          }
        };
    assertThat(first.run(store, pausing, () -> 1)).isNull();
    assertThat(read()).isEqualTo(HOUR.files());
  }

  @Test
  void aStalledIdlePartRemovesNoRestatedFile() throws Exception {
    Work idle = load("hour", new Part(1, 2), Map.of());
    assertThat(run(load("hour", new Part(0, 2), HOUR.files()))).isNull();
    assertThat(run(idle)).isNull();
    assertThat(idle.run(store, UNDISTURBED, () -> assertThat(run(RESTATEMENT) == null).isTrue()))
        .isNotNull();
    assertThat(read()).isEqualTo(RESTATEMENT.files());
  }

  @Test
  void aLoadGoesBackOnlyWithAllOfItsParts() throws Exception {
    Set<FolderOutlet.Option> both = Set.of(REPLACE_PARTITIONS, FolderOutlet.Option.OVERWRITE);
    Work first = new Work("hour", new Part(0, 2), Map.of("a.txt", "ann"), both);
    Work second = new Work("hour", new Part(1, 2), Map.of("b.txt", "bob"), both);
    for (Work work : List.of(first, second, RESTATEMENT, first)) {
      assertThat(run(work)).isNull();
    }
    assertThat(read()).isNull();
    assertThat(run(second)).isNull();
    assertThat(read()).isEqualTo(HOUR.files());
  }

  @Test
  void aClaimIsNotForgottenWhileSomeOfItsFilesStand() throws Exception {
    killWhen(HOUR, () -> store.objects.containsKey("/out/a.txt"));
    assertThatThrownBy(this::forgetClaim).hasMessageContaining("a.txt");
    store.objects.remove("/out/a.txt");
    assertThat(forgetClaim()).isTrue();
    assertThat(run(HOUR)).contains("forget", "--overwrite");
  }

  @Test
  void aRerunThatLostItsClaimDoesNotVouchForAMissingFile() {
    assertThat(run(HOUR)).isNull();
    store.objects.remove("/out/b.txt");
    AtomicBoolean forgotten = new AtomicBoolean();
    ObjectStore.Hook forgetting =
        () -> {
          if (hasDraftOfFile() && !forgotten.getAndSet(true)) {
            assertThat(forgetClaim()).isTrue();
          }
        };
    assertThat(HOUR.run(store, forgetting, () -> 1)).contains("taken this one's place");
  }

  @Test
  void aKilledExportIsTakenOverByItsCommandAtALaterVersion() throws Exception {
    var _ = export("version-1");
    try (Output again = export("version-2")) {
      again.write(null, (_, _) -> 0);
    }
    assertThat(read()).containsOnlyKeys("part-0.txt");
  }

  private Output export(String version) throws InterruptedException {
    FolderOutlet outlet = new FolderOutlet(store.at("/out", UNDISTURBED));
    outlet.announce(Job.announced("export", "d", "", Part.WHOLE), "export d", List.of());
    Job job =
        new Job(
            "export", "d", "0123456789abcdef", version, 0, 1, Optional.empty(), Optional.empty());
    Plan.File file = new Plan.File("part-0.txt", List.of(), Plan.NewColumns.NONE);
    return outlet.open(new Plan(job, List.of(file)), new SpareCores(new SystemScheduler(), 0));
  }
}
