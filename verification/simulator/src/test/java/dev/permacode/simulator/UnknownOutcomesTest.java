package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change fails as a refusal only if it has had no effect. */
class UnknownOutcomesTest extends OperatedCluster {
  private static final Codes FIRST = new Codes(new long[] {1});

  UnknownOutcomesTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    load(IDS, "ann");
  }

  @BeforeEach
  void backUp() {
    backUp(IDS);
  }

  private static Kind kindOf(CompletableFuture<?> failed) {
    return ((PermacodeException) failed.exceptionNow()).kind();
  }

  private boolean isErased() {
    scene.world.runFor(A_WHILE);
    return call(it -> it.dictionary(IDS).at(1).decode(FIRST)).isNull(0);
  }

  @Test
  void anErasureOnAnOriginalThatWasTakenOverIsRefusedWithNoEffect() {
    startAStandby().call(it -> it.resume(IDS));

    failure(Kind.HALTED, it -> it.dictionary(IDS).at(1).erase(FIRST));
    assertThat(isErased()).isFalse();
  }

  @Test
  void ifItIsTakenOverAfterTheListTheOutcomeIsUnknown() {
    Scene.Client standby = startAStandby();
    Host leader =
        cluster.hosts().subList(0, 3).stream()
            .filter(it -> it.leadingTerm() > 0)
            .findAny()
            .orElseThrow();
    CompletableFuture<?> erasing =
        scene.new Client(leader.address()).start(it -> it.dictionary(IDS).at(1).erase(FIRST));
    assertThat(scene.world.runUntil(() -> !lists().isEmpty(), A_WHILE)).isTrue();

    // The leader stands still between its list and its version, while the standby takes over.
    leader.process().pause();
    standby.call(it -> it.resume(IDS));
    standby.kill();
    cluster.hosts().subList(3, 7).forEach(Host::losePower);
    leader.process().resume();

    assertThat(kindOf(scene.finish(erasing))).isEqualTo(Kind.OUTCOME_UNKNOWN);
    assertThat(isErased()).isTrue();
  }

  @Test
  void aRetryThatIsRefusedDoesNotSpeakForATryWhoseAnswerWasLost() {
    Host leader = cluster.leader().orElseThrow();
    Scene.Client admin = scene.new Client(leader.address());
    Snapshot pinned = admin.call(it -> it.dictionary(IDS).at(1));
    CompletableFuture<?> erasing = admin.start(_ -> pinned.erase(FIRST));
    assertThat(scene.world.runUntil(() -> !lists().isEmpty(), A_WHILE)).isTrue();
    admin.process.pause();
    leader.losePower();
    leader.startIfDown();
    scene.world.runFor(A_WHILE);
    call(it -> it.drop(IDS));
    admin.process.resume();

    assertThat(kindOf(scene.finish(erasing))).isEqualTo(Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void aRefusalStaysOneWhileAnotherVoterIsDown() {
    create("other");
    // A new leader would wait for the silent node, and a retry that goes there leaves a doubt.
    scene.world.runFor(Duration.ofSeconds(5));
    cluster.hosts().stream()
        .filter(it -> it.leadingTerm() == 0)
        .findFirst()
        .orElseThrow()
        .losePower();
    cluster.witness.slowDown(Duration.ofMillis(30));

    failure(
        Kind.EXISTS,
        it -> {
          it.rename(IDS, "other");
          return true;
        });
  }
}
