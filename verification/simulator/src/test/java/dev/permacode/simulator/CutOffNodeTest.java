package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Codes;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A name passes to another dictionary, and a reader reaches only the voter that missed it. */
class CutOffNodeTest extends OperatedCluster {
  private final Host stale = scene.host(0);

  CutOffNodeTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    create("next");
    create("other");
    load(IDS, "apple");
    load("next", "banana");
    load("other", "cherry");
    scene.world.runFor(A_WHILE);
  }

  private void cutOffFromTheOthers(String machine) {
    for (Host other : cluster.hosts().subList(1, 3)) {
      cluster.network.cut(machine, other.name());
      cluster.network.cut(other.name(), machine);
    }
  }

  private void swapNamesBehindTheCut() {
    cutOffFromTheOthers(stale.name());
    scene.world.runFor(A_WHILE);
    run(it -> it.rename(IDS, "old"));
    run(it -> it.rename("next", IDS));
    Cluster.CLIENT_HOSTS.forEach(this::cutOffFromTheOthers);
    scene.world.runFor(Duration.ofSeconds(2));
  }

  private CompletableFuture<String> firstOf(String name) {
    return scene.finish(
        scene.new Client(stale.address())
            .start(it -> it.dictionary(name).at(1).decode(new Codes(new long[] {1})).text(0)));
  }

  @Test
  void theWitnessTellsIt() {
    swapNamesBehindTheCut();

    assertThat(firstOf(IDS)).isCompletedExceptionally();
    assertThat(firstOf("other")).isCompletedWithValue("cherry");
  }

  @Test
  void itKeepsThatInMindWhileTheEntriesAreOutOfSight() {
    swapNamesBehindTheCut();
    cluster.witness.unmountOn(stale);
    scene.world.runFor(A_WHILE);

    assertThat(firstOf(IDS)).isCompletedExceptionally();
  }

  @Test
  void withoutTheWitnessItResolvesNoName() {
    cluster.witness.unmountOn(stale);
    swapNamesBehindTheCut();
    CompletableFuture<String> first = firstOf(IDS);

    assertThat(first).isCompletedExceptionally();
  }

  @Test
  void itHeedsTheWitnessAtOnce() {
    Host follower = scene.host(1);
    for (Host other : List.of(scene.host(0), scene.host(2))) {
      cluster.network.cut(follower.name(), other.name());
      cluster.network.cut(other.name(), follower.name());
    }
    run(it -> it.rename(IDS, "old"));
    for (String client : Cluster.CLIENT_HOSTS) {
      List.of(0, 2).forEach(other -> cluster.network.cut(client, scene.host(other).name()));
    }
    CompletableFuture<?> opened =
        scene.finish(scene.new Client(follower.address()).start(it -> it.dictionary(IDS)));

    assertThat(opened).isCompletedExceptionally();
  }

  @Test
  void itTellsAReaderThatHasTheDictionaryOpen() {
    Scene.Client reader = scene.new Client(stale.address());
    Dictionary ids = reader.open();
    swapNamesBehindTheCut();
    CompletableFuture<?> pinned = scene.finish(reader.start(_ -> ids.fixedAnew().at(1)));

    assertThat(pinned).isCompletedExceptionally();
  }

  @Test
  void itsAdviceWarnsAgainstGivingUpVotersThatRun() {
    swapNamesBehindTheCut();

    assertThat(scene.new Client(stale.address()).call(Permacode::status).problems())
        .anyMatch(it -> it.contains("overloaded or cut off"));
  }
}
