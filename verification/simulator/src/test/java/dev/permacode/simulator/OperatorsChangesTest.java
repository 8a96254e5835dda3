package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change either is refused and does nothing, or says that it may have taken effect. */
class OperatorsChangesTest {

  private static CompletableFuture<Boolean> startDrain(Scene scene, int node) {
    return scene.new Client()
        .start(
            it -> {
              it.drain(scene.host(node).address());
              return true;
            });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void ofTwoDrainsAtOnceOneIsRefusedIfTooFewNodesWouldBeLeft(long seed) {
    Scene scene = new Scene(seed, 5, 8, 1 << 30);
    scene.world.runFor(Duration.ofSeconds(6));
    assertThat(scene.finish(startDrain(scene, 0))).isCompleted();
    CompletableFuture<Boolean> first = startDrain(scene, 3);
    CompletableFuture<Boolean> second = startDrain(scene, 4);
    var _ = scene.finish(CompletableFuture.allOf(first, second));
    assertThat(scene.new Client().call(Permacode::status).nodes())
        .filteredOn(node -> !node.draining())
        .hasSize(3);
  }

  @Test
  void aDrainHoldsForANodeThatCouldNotYetStoreItsId() {
    Scene scene = new Scene(1, 3, 8, 1 << 30);
    Host added = scene.cluster.addHost();
    added.drive().leaveRoomFor(0);
    scene.awaitStatus(status -> status.nodes().size() == 4);
    assertThat(scene.finish(startDrain(scene, 3))).isCompleted();
    assertThat(added.drive().names()).doesNotContain("identity");

    added.drive().mend();
    scene.world.runFor(Duration.ofSeconds(10));

    assertThat(added.drive().names()).contains("identity");
    assertThat(scene.new Client().call(Permacode::status).nodes())
        .filteredOn(node -> !node.draining())
        .hasSize(3);
  }

  private static PermacodeException.Kind failureWithFullDisks(Function<Permacode, ?> change) {
    Scene scene = new Scene(1, 3, 8, 1 << 30);
    // Or a voter may still be saving the scene's own create, and the change is never sent.
    scene.world.runFor(Duration.ofSeconds(1));
    scene.cluster.hosts().forEach(host -> host.drive().leaveRoomFor(0));
    return ((PermacodeException) scene.finish(scene.new Client().start(change)).exceptionNow())
        .kind();
  }

  @Test
  void anAlterThatGetsNoAnswerMayHaveTakenEffect() {
    assertThat(
            failureWithFullDisks(
                it -> it.dictionary(Cluster.DICTIONARY).alter(rule -> rule.withMaxNew(1000))))
        .isEqualTo(PermacodeException.Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void soMayACreate() {
    PermacodeException.Kind kind = failureWithFullDisks(it -> it.create("another"));
    assertThat(kind).isEqualTo(PermacodeException.Kind.OUTCOME_UNKNOWN);
  }
}
