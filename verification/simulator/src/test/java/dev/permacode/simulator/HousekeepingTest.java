package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Renames and drops, beside loads, faults and restored disks. */
class HousekeepingTest extends ScriptedCluster {
  HousekeepingTest() {
    super(new Scene(1, 4, 3, 3, 1 << 30, true));
    assertThat(load(IDS, "apple")).isEqualTo(1);
  }

  private void rename(String old, String name) {
    call(it -> rename(it, old, name));
  }

  private static boolean rename(Permacode client, String old, String name) {
    client.rename(old, name);
    return true;
  }

  private List<String> names() {
    return call(Permacode::list).stream().map(DictionaryInfo::name).toList();
  }

  private List<String> filesOf(String identity) {
    return cluster.hosts().stream()
        .flatMap(host -> host.drive().packs().stream())
        .filter(name -> name.contains(identity))
        .toList();
  }

  @Test
  void aDropFreesEveryDiskAndLooksLikeNoLoss() {
    create("other");
    String identity = call(it -> it.dictionary(IDS).identity());
    Host away =
        cluster.hosts().stream()
            .filter(it -> !it.drive().packs().isEmpty())
            .findFirst()
            .orElseThrow();
    scene.world.runFor(A_WHILE);
    away.losePower();

    assertThat(this.<Boolean>call(it -> it.drop(IDS))).isTrue();
    assertThat(this.<Boolean>call(it -> it.drop(IDS))).isFalse();
    assertThat(filesOf(identity)).isNotEmpty();
    restore(scene.copyDisks());

    assertThat(filesOf(identity)).isEmpty();
    assertThat(call(Permacode::status).problems()).isEmpty();
    assertThat(load("other", "banana")).isEqualTo(1);
    create(IDS);
    assertThat(load(IDS, "banana")).isEqualTo(1);
  }

  @Test
  void aKeptDictionaryFollowsItsNameAndAPinnedReaderDoesNot() {
    Scene.Client client = scene.new Client();
    Dictionary kept = client.open();
    Dictionary fixed = kept.fixed();
    Snapshot pinned = client.call(_ -> kept.latest());
    create("next");
    rename(IDS, "old");
    rename(IDS, "old");
    rename("next", IDS);

    assertThat(scene.finish(client.start(_ -> scene.load(fixed))).exceptionNow())
        .hasMessageContaining("now named 'old'");
    assertThat(scene.finish(client.start(_ -> fixed.latest())).exceptionNow())
        .hasMessageContaining("now named 'old'");
    Assigned banana = client.call(_ -> kept.getOrAssign(Strings.of(List.of("banana"))));
    assertThat(banana.codes().get(0)).isEqualTo(1);
    assertThat(client.<String>call(_ -> kept.at(banana.mark()).decode(banana.codes()).text(0)))
        .isEqualTo("banana");
    CompletableFuture<Snapshot> byNumber = client.start(_ -> kept.at(pinned.version()));
    assertThat(scene.finish(byNumber)).isCompletedExceptionally();
    assertThat(byNumber.exceptionNow()).hasMessageContaining("now named 'old'");
    assertThat(scene.finish(client.start(_ -> kept.at(pinned.mark()))).exceptionNow())
        .hasMessageContaining("different dictionaries");
    assertThat(client.<Long>call(_ -> pinned.encode(Strings.of(List.of("apple"))).get(0)))
        .isEqualTo(1);
    assertThat(load(IDS, "banana")).isEqualTo(1);
    assertThat(load("old", "banana")).isEqualTo(2);
    assertThat(call(it -> it.dictionary("old").latest().mark()).mixesWith(pinned.mark())).isTrue();
    assertThat(call(it -> it.dictionary(IDS).latest().mark()).mixesWith(pinned.mark())).isFalse();
    failure(Kind.EXISTS, it -> rename(it, "old", IDS));
    failure(Kind.NOT_FOUND, it -> rename(it, "none", "some"));
    failure(Kind.NOT_FOUND, it -> it.drop("none"));
  }

  @Test
  void aRestoreFromBeforeASwapOfNamesStopsLoads() {
    create("next");
    List<Drive.Image> old = scene.copyDisks();
    rename(IDS, "old");
    rename("next", IDS);
    restore(old);

    assertThat(failure(Kind.HALTED, it -> load(it, IDS, "banana"))).contains("a rename");
    failure(Kind.INVALID, Permacode::resumeWithNothingLost);
  }

  @Test
  void aRestoreFromBeforeADropIsHeldToTheDroppedCodes() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    call(it -> it.drop(IDS));
    create("other");
    restore(old);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @Test
  void aDropInAnOldCatalogDeletesNothingWhileTheNewestCanBePutBack() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    List<Drive.Image> newest = scene.copyDisks();
    restoreCatalogs(old);
    call(it -> it.drop(IDS));
    scene.world.runFor(Scene.LIMIT);
    assertThat(names()).isEmpty();

    restoreCatalogs(newest);
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  @Test
  void aDictionaryThatHasLostAShardCanBeDropped() {
    call(it -> it.create("frail", DictionaryOptions.defaults().withShards(8).withReplicas(1)));
    call(it -> scene.load(it.dictionary("frail")));
    scene.host(3).stopWith(Drive.Image.EMPTY);
    scene.host(3).startIfDown();
    scene.world.runFor(A_WHILE);
    assertThat(call(Permacode::status).ready()).isFalse();

    call(it -> it.drop("frail"));
    scene.awaitStatus(status -> status.problems().isEmpty());
    assertThat(names()).containsExactly(IDS);
  }

  @Test
  void dropsAndRenamesAmongLoadsAndCrashesHarmNoOtherDictionary() {
    scene.world.allowLoggedErrors(false);
    Random random = new Random(1);
    for (int round = 0; round < 25; round++) {
      String identity = call(it -> it.create("brief").identity());
      List<CompletableFuture<?>> racing = new ArrayList<>();
      for (int writer = 0; writer < 3; writer++) {
        racing.add(scene.new Client().start(it -> scene.load(it.dictionary("brief"))));
      }
      String value = "value-" + round;
      CompletableFuture<Long> beside = scene.new Client().start(it -> load(it, IDS, value));
      scene.world.runFor(Duration.ofMillis(random.nextInt(30)));
      String last = random.nextBoolean() ? "brief" : "renamed";
      CompletableFuture<Boolean> drop =
          scene.new Client()
              .start(it -> (last.equals("brief") || rename(it, "brief", last)) && it.drop(last));
      scene.world.runFor(Duration.ofMillis(random.nextInt(40)));
      Host victim = scene.host(random.nextInt(4));
      victim.losePower();
      victim.startIfDown();

      assertThat(scene.finish(drop)).isCompletedWithValue(true);
      assertThat(scene.finish(beside)).isCompletedWithValue(round + 2L);
      racing.forEach(load -> assertThat(scene.finish(load)).isDone());
      assertThat(scene.world.runUntil(() -> filesOf(identity).isEmpty(), Scene.LIMIT)).isTrue();
      scene.awaitStatus(status -> status.problems().isEmpty() && status.loads().isEmpty());
    }
  }
}
