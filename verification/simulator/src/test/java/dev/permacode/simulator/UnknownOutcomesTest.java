package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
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

  private <T> CompletableFuture<T> startUntilProposed(
      Scene.Client admin, Class<? extends Command> kind, Function<Permacode, T> change) {
    AtomicBoolean isProposed = new AtomicBoolean();
    cluster.observe(
        new Observer() {
          @Override
          public void proposed(Command command) {
            isProposed.compareAndSet(false, kind.isInstance(command));
          }
        });
    CompletableFuture<T> outcome = admin.start(change);
    assertThat(scene.world.runUntil(isProposed::get, Scene.LIMIT)).isTrue();
    return outcome;
  }

  @Test
  void anImportWhosePlanGetsNoAnswerIsInDoubt() {
    CompletableFuture<?> importing =
        startUntilProposed(
            scene.new Client(), Command.HoldLoads.class, it -> importPair(it, IDS, "bob", 2));
    cluster.hosts().forEach(it -> it.process().pause());

    assertThat(kindOf(scene.finish(importing))).isEqualTo(Kind.OUTCOME_UNKNOWN);

    cluster.hosts().forEach(it -> it.process().resume());
    scene.world.runFor(A_WHILE);
    call(it -> importPair(it, IDS, "bob", 2));
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "eve")).isEqualTo(3);
  }

  @Test
  void oneThatFailsAfterItsPlanTellsOfTheHold() {
    CompletableFuture<?> importing =
        startUntilProposed(
            scene.new Client(), Command.Begin.class, it -> importPair(it, IDS, "bob", 2));
    cluster.hosts().forEach(it -> it.process().pause());
    scene.world.runFor(Scene.LIMIT);

    assertThat(scene.finish(importing).exceptionNow()).hasMessageContaining("permacode resume ids");
  }

  @Test
  void aResumeOfAllThatFailsAfterItHasGivenUpVotersIsInDoubt() {
    call(it -> it.create("thin", DictionaryOptions.defaults().withShards(6).withReplicas(1)));
    call(it -> loadMany(it, "thin", "row", 60));
    scene.world.runFor(A_WHILE);
    scene.host(1).losePower();
    scene.host(2).losePower();
    scene.world.runFor(A_WHILE);
    Scene.Client admin = scene.new Client();
    admin.allowResumeWithout(scene.host(1), scene.host(2));

    CompletableFuture<?> resuming = scene.finish(admin.start(Permacode::resumeWithNothingLost));

    assertThat(kindOf(resuming)).isEqualTo(Kind.OUTCOME_UNKNOWN);
    assertThat(resuming.exceptionNow()).hasMessageContaining("without its missing voters");
  }

  @Test
  void aCreateThatIsRetriedIntoARestoredCatalogIsInDoubt() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "bob");
    Scene.Client admin = scene.new Client();
    CompletableFuture<?> creating =
        startUntilProposed(
            admin, Command.Create.class, it -> it.create("new", DictionaryOptions.defaults()));
    cluster.witness.setHealth(Health.HANGING);
    scene.world.runFor(Duration.ofMillis(500));
    admin.process.pause();
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.setHealth(Health.SOUND);
    restore(old);

    admin.process.resume();

    assertThat(kindOf(scene.finish(creating))).isEqualTo(Kind.OUTCOME_UNKNOWN);
    assertThat(creating.exceptionNow()).hasMessageContaining("are stopped");
  }

  @Test
  void aChangeThatFailsAfterItsProposalIsInDoubt() {
    Scene.Client admin = scene.new Client(cluster.leader().orElseThrow().address());
    CompletableFuture<?> holding =
        startUntilProposed(
            admin,
            Command.HoldLoads.class,
            it -> {
              it.hold(IDS);
              return true;
            });
    cluster.witness.setHealth(Health.FAILING);
    scene.world.runFor(Duration.ofSeconds(2));
    admin.process.pause();
    cluster.witness.setHealth(Health.SOUND);
    call(it -> it.resume(IDS));

    admin.process.resume();

    assertThat(kindOf(scene.finish(holding))).isEqualTo(Kind.OUTCOME_UNKNOWN);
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
