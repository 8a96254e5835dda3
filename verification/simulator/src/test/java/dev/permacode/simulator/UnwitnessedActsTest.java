package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A restore can lose an entry that the witness lacks, so nothing that can't be undone rests on one.
 * Each test cuts the witness off at an entry, and finds the act put off until it is back.
 */
class UnwitnessedActsTest extends OperatedCluster {
  private final List<Request<?>> requests = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();
  private Predicate<Command> cutsOffTheWitness = _ -> false;

  UnwitnessedActsTest() {
    super(new Scene(1, 4, 3, 1, 64 << 20, true));
    load(IDS, "first");
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            requests.add(request);
          }

          @Override
          public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
            replies.add(reply);
          }

          @Override
          public void proposed(Command command) {
            if (cutsOffTheWitness.test(command)) {
              cluster.witness.setHealth(Health.FAILING);
            }
          }
        });
  }

  private void bringTheWitnessBack() {
    cutsOffTheWitness = _ -> false;
    cluster.witness.setHealth(Health.SOUND);
    scene.world.runFor(A_WHILE);
  }

  private <T> Stream<T> all(List<?> messages, Class<T> kind) {
    return messages.stream().filter(kind::isInstance).map(kind::cast);
  }

  private CompletableFuture<?> send(CatalogRequest<?> request) {
    SimProcess caller = cluster.newClient("caller");
    CatalogClient catalog =
        new CatalogClient(
            caller, cluster.network.transportFor(caller), List.of(scene.host(0).address()));
    return scene.finish(caller.fork(() -> catalog.call(request, A_WHILE)));
  }

  /** Leaves the value staged by a writer that has died, and returns that writer's withdrawal. */
  private CatalogRequest.Withdraw stageWithoutCommit(String value) {
    cluster.network.setDetainer(
        (request, isReply, _) -> !isReply && is(request, NodeRequest.Rebase.class));
    Scene.Client writer = scene.new Client();
    var _ = writer.start(it -> load(it, IDS, value));
    assertThat(scene.world.runUntil(() -> isOnAnyDisk(value), A_WHILE)).isTrue();
    scene.world.runFor(Duration.ofMillis(100));
    writer.kill();
    CatalogRequest.Report last = all(requests, CatalogRequest.Report.class).toList().getLast();
    return new CatalogRequest.Withdraw(last.writer(), last.phase(), "");
  }

  @Test
  void anAbortIsNeitherToldNorSwept() {
    CatalogRequest.Withdraw withdraw = stageWithoutCommit("staged-value");
    cutsOffTheWitness = Command.Abort.class::isInstance;

    assertThat(send(withdraw)).isCompletedExceptionally();
    scene.world.runFor(A_WHILE);
    assertThat(isOnAnyDisk("staged-value")).isTrue();

    bringTheWitnessBack();
    assertThat(isOnAnyDisk("staged-value")).isFalse();
    assertThat(send(withdraw).resultNow()).isInstanceOf(LoadState.Stopped.class);
  }

  private static boolean drain(Permacode client, Host host) {
    client.drain(host.address());
    return true;
  }

  private Host drainAHolder() {
    Host holder =
        cluster.hosts().stream()
            .filter(it -> !it.drive().packs().isEmpty())
            .findFirst()
            .orElseThrow();
    cutsOffTheWitness = Command.Drain.class::isInstance;
    var _ = scene.finish(scene.new Client().start(it -> drain(it, holder)));
    scene.world.runFor(A_WHILE);
    return holder;
  }

  private int replicasShownOn(Host host) {
    return call(Permacode::status).nodes().stream()
        .filter(it -> it.address().equals(host.address().toString()))
        .mapToInt(it -> it.replicas())
        .sum();
  }

  @Test
  void aShardThatHasMovedIsKeptAndShown() {
    Host holder = drainAHolder();

    assertThat(cluster.hosts()).allMatch(it -> !it.drive().packs().isEmpty());
    assertThat(replicasShownOn(holder)).isEqualTo(1);

    bringTheWitnessBack();
    assertThat(holder.drive().packs()).isEmpty();
    assertThat(replicasShownOn(holder)).isZero();
  }

  @Test
  void aDrainIsNotConfirmed() {
    cutsOffTheWitness = Command.Drain.class::isInstance;

    failure(Kind.OUTCOME_UNKNOWN, it -> drain(it, scene.host(3)));

    bringTheWitnessBack();
    call(it -> drain(it, scene.host(3)));
  }

  @Test
  void aDroppedDictionarysFilesAreKept() {
    cutsOffTheWitness = Command.Drop.class::isInstance;

    failure(Kind.OUTCOME_UNKNOWN, it -> it.drop(IDS));
    assertThat(isOnAnyDisk("first")).isTrue();

    bringTheWitnessBack();
    assertThat(cluster.hosts()).allMatch(it -> it.drive().packs().isEmpty());
  }

  @Test
  void aNewNodeGetsNoIdThoughAKnownOneJoins() {
    cluster.witness.setHealth(Health.FAILING);
    cluster.addHost();
    scene.host(3).losePower();
    scene.host(3).startIfDown();
    scene.world.runFor(A_WHILE);

    assertThat(all(replies, Reply.Joined.class).map(Reply.Joined::node))
        .isNotEmpty()
        .doesNotContain(4);

    bringTheWitnessBack();
    assertThat(all(replies, Reply.Joined.class).map(Reply.Joined::node)).contains(4);
  }

  @Test
  void anEmptiedNodeGetsItsIdBackFromALeaderThatHasNeverReachedTheWitness() {
    Host emptied =
        cluster.hosts().stream().filter(it -> !it.drive().packs().isEmpty()).toList().getLast();
    cluster.witness.setHealth(Health.FAILING);
    cluster.leader().orElseThrow().handOverLead();
    scene.world.runFor(A_WHILE);

    emptied.stopWith(Drive.Image.EMPTY);
    emptied.startIfDown();
    scene.world.runFor(A_WHILE);

    assertThat(emptied.drive().packs()).isNotEmpty();
  }

  @Test
  void soDoesOneThatHoldsNoShard() {
    Host emptied =
        cluster.hosts().stream().filter(it -> it.drive().packs().isEmpty()).findAny().orElseThrow();
    cluster.witness.setHealth(Health.FAILING);
    cluster.leader().orElseThrow().handOverLead();
    scene.world.runFor(A_WHILE);

    emptied.stopWith(Drive.Image.EMPTY);
    emptied.startIfDown();
    scene.world.runFor(A_WHILE);

    assertThat(emptied.drive().names()).contains("identity");
  }

  @Test
  void theEndOfARestoreIsNotConfirmed() {
    backUp(IDS);
    call(it -> it.drop(IDS));
    cutsOffTheWitness = Command.FinishRestore.class::isInstance;
    // The witness then has every version before the strings have arrived.
    cluster.network.setDetainer((request, _, _) -> is(request, NodeRequest.Prove.class));
    scene.world.after(Duration.ofSeconds(3), () -> cluster.network.setDetainer((_, _, _) -> false));

    assertThat(scene.finish(scene.new Client().start(it -> restoreBackup(it, IDS))))
        .isCompletedExceptionally();

    bringTheWitnessBack();
    assertThat(stateOf(IDS)).isEqualTo(State.HELD);
  }

  @Test
  void theFilesOfVersionsThatAResumeGivesUpAreKept() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "lost-value");
    restoreCatalogs(old);
    cutsOffTheWitness = Command.Resume.class::isInstance;

    assertThat(scene.finish(scene.new Client().start(it -> it.resume(IDS, 2))))
        .isCompletedExceptionally();
    assertThat(isOnAnyDisk("lost-value")).isTrue();
    assertThat(all(requests, NodeRequest.Pulse.class)).allMatch(it -> it.abandoned().isEmpty());

    bringTheWitnessBack();
    assertThat(isOnAnyDisk("lost-value")).isFalse();
  }

  @Test
  void aBackupIsGivenNoRecords() {

    cutsOffTheWitness = Command.Rename.class::isInstance;
    backUp(IDS);
    CatalogRequest.ReadRecords read =
        all(requests, CatalogRequest.ReadRecords.class).findFirst().orElseThrow();
    failure(
        Kind.OUTCOME_UNKNOWN,
        it -> {
          it.rename(IDS, "other");
          return true;
        });

    assertThat(send(read)).isCompletedExceptionally();

    bringTheWitnessBack();
    assertThat(send(read)).isCompleted();
  }
}
