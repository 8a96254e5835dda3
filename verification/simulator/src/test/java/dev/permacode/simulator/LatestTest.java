package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * A catalog that has gone back says nothing of "latest", and commits nothing, before it hears the
 * nodes.
 */
class LatestTest {
  private static final int SEEDS = 6;

  /** Five nodes, all stopped, of which only the last has seen version 2. It is no voter. */
  private static Scene restoredButForOneNode(long seed) {
    Scene scene = new Scene(seed, 5, 5, 1 << 30);
    Scene.Client writer = scene.new Client();
    Dictionary ids = writer.open();
    writer.call(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofSeconds(2));
    List<Drive.Image> old = scene.copyDisks();
    writer.call(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofSeconds(2));
    for (int node = 0; node < 4; node++) {
      scene.host(node).stopWith(old.get(node));
    }
    scene.host(4).losePower();
    scene.world.allowLoggedErrors(true);
    return scene;
  }

  private static CompletableFuture<Long> ask(Scene scene, Function<Dictionary, Long> question) {
    return scene.new Client().start(it -> question.apply(it.dictionary(Cluster.DICTIONARY)));
  }

  private static long latest(Dictionary ids) {
    return ids.latest().version();
  }

  private static void startWithKnowingNodeAfter(Scene scene, Duration delay) {
    scene.cluster.hosts().subList(0, 4).forEach(Host::startIfDown);
    scene.world.after(delay, scene.host(4)::startIfDown);
  }

  private static void assertHalted(Scene scene) {
    for (var answer : List.of(ask(scene, LatestTest::latest), ask(scene, scene::load))) {
      assertThat(scene.finish(answer)).isCompletedExceptionally();
      assertThat(answer.exceptionNow())
          .extracting("kind")
          .isEqualTo(PermacodeException.Kind.HALTED);
    }
  }

  @Test
  void aNodeThatStartsSecondsAfterTheRestIsHeard() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      Scene scene = restoredButForOneNode(seed);
      startWithKnowingNodeAfter(scene, Duration.ofMillis(700L * (seed - 1)));
      assertHalted(scene);
    }
  }

  @Test
  void aNodeThatCannotJoinIsHeard() {
    Scene scene = restoredButForOneNode(1);
    scene.cluster.network.setDetainer(
        (request, _, _) ->
            request[0] == Envelope.SERVICE
                && Envelope.decode(request).request() instanceof CatalogRequest.Join join
                && join.address().equals(scene.host(4).address()));
    startWithKnowingNodeAfter(scene, Duration.ZERO);
    assertHalted(scene);
  }

  @Test
  void aNewClientKnowsByItsStateFolderWhatEveryNodeHasForgotten() throws IOException {
    Path state = Files.createTempDirectory(Path.of("target"), "state");
    ClientOptions remembering = ClientOptions.defaults().withStateFolder(state);
    Scene scene = new Scene(1, 3, 1, 1 << 30);
    scene.world.runFor(Duration.ofSeconds(2));
    List<Drive.Image> old = scene.copyDisks();
    scene.new Client(remembering).call(it -> scene.load(it.dictionary(Cluster.DICTIONARY)));
    for (int node = 0; node < 3; node++) {
      scene.host(node).stopWith(old.get(node));
    }
    scene.cluster.hosts().forEach(Host::startIfDown);

    Scene.Client later = scene.new Client(remembering);
    CompletableFuture<Long> answer = later.start(it -> latest(it.dictionary(Cluster.DICTIONARY)));
    assertThat(scene.finish(answer)).isCompletedExceptionally();
    assertThat(answer.exceptionNow()).hasMessageContaining("lost version 1");
  }

  @Test
  void aNodeThatStaysDownCostsAStartFiveSeconds() {
    Scene scene = restoredButForOneNode(1);
    long start = scene.world.nanos();
    startWithKnowingNodeAfter(scene, Scene.LIMIT);
    assertThat(scene.finish(ask(scene, LatestTest::latest))).isCompletedWithValue(1L);
    assertThat(scene.since(start)).isBetween(Duration.ofSeconds(5), Duration.ofSeconds(8));
  }

  @Test
  void aLeaderThatWasReplacedInItsSleepDoesNotAnswer() {
    Scene scene = new Scene(1, 3, 1, 1 << 30);
    Scene.Client reader = scene.new Client();
    Dictionary ids = reader.open();
    reader.call(_ -> latest(ids));
    Host replaced = scene.cluster.leader().orElseThrow();
    replaced.process().pause();
    for (Host other : scene.cluster.hosts()) {
      scene.cluster.network.cut(replaced.name(), other.name());
      scene.cluster.network.cut(other.name(), replaced.name());
    }
    // Or the witness would tell it.
    scene.cluster.witness.cutOff(replaced);
    assertThat(scene.finish(ask(scene, scene::load))).isCompletedWithValue(1L);
    replaced.process().resume();
    assertThat(reader.<Long>call(_ -> latest(ids))).isEqualTo(1);
  }

  @Test
  void aDeadLeaderCostsOnlyTheElection() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      Scene scene = new Scene(seed, 3, 1, 1 << 30);
      scene.world.runFor(Duration.ofSeconds(2));
      scene.cluster.leader().orElseThrow().losePower();
      long start = scene.world.nanos();
      assertThat(scene.finish(ask(scene, LatestTest::latest))).isCompletedWithValue(0L);
      assertThat(scene.since(start)).isLessThan(Duration.ofSeconds(3));
    }
  }
}
