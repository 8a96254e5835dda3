package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.consensus.RaftConsensus;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.Codec;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter's seat waits for a node to take it. */
class VacatedSeatTest {
  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "3,false", "1,true", "2,true"})
  void theMovedVoterTakesItsOwnSeatAndNotTheDrainedOne(long seed, boolean drainedIsDown) {
    Scene scene = new Scene(seed, 5, 5, 4, 64 << 20);
    scene.world.runFor(Duration.ofSeconds(6));
    Host leader = scene.cluster.leader().orElseThrow();
    List<Host> others = scene.cluster.hosts().stream().filter(it -> !it.equals(leader)).toList();
    Host drained = others.getFirst();
    Host moved = others.getLast();
    drainWithNoSuccessor(scene, drained);
    if (drainedIsDown) {
      drained.losePower();
    }

    Drive.Image folder = moved.drive().durableImage();
    // The log's letters to the old address are lost, so the log is slow to miss the voter.
    byte[] refusal = Codec.encode(Reply.class, new Reply.Failure(Kind.UNAVAILABLE, "It is gone."));
    scene.cluster.network.listen(
        moved.address(),
        new SimProcess(scene.world, moved.name()),
        request ->
            request[0] == RaftConsensus.SERVICE
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(refusal));
    moved.retire();
    scene.cluster.addHost(folder);
    scene.world.runFor(Duration.ofSeconds(20));
    drained.startIfDown();
    scene.world.runFor(Duration.ofSeconds(20));

    assertThat(scene.new Client().call(Permacode::status).nodes())
        .filteredOn(node -> node.voter() && node.up())
        .extracting(ClusterStatus.NodeStatus::address)
        .hasSize(5);
  }

  /** Its seed, and so every pulse, names only the address that it has left. */
  @Test
  void anOnlyVoterThatHasMovedJoinsItself() {
    Scene scene = new Scene(1, 3, 1, 4, 64 << 20);
    Host old = scene.host(0);
    Drive.Image folder = old.drive().durableImage();
    old.retire();
    Host moved = scene.cluster.addHost(folder);
    Scene.Client operator = scene.new Client(moved.address());
    scene.world.runFor(Duration.ofSeconds(10));
    operator.call(Permacode::resumeWithNothingLost);
    scene.world.runFor(Duration.ofSeconds(20));

    ClusterStatus status = operator.call(Permacode::status);
    assertThat(status.nodes()).hasSize(3).allMatch(it -> it.up());
    assertThat(status.problems()).singleElement().asString().contains("left at the seeds");
    operator.call(it -> scene.load(it.dictionary(Cluster.DICTIONARY)));
  }

  @Test
  void aSeatThatAVoterFromBeforeAResumeCannotTakeIsTold() {
    Scene scene = new Scene(1, 3, 4, 64 << 20);
    scene.world.allowLoggedErrors(true);
    Scene.Client operator = scene.new Client();
    Duration aWhile = Duration.ofSeconds(20);
    Host returning = scene.host(0);
    scene.world.runFor(aWhile);
    scene.host(2).losePower();
    operator.call(it -> scene.load(it.dictionary(Cluster.DICTIONARY)));
    scene.world.runFor(aWhile);
    returning.losePower();
    scene.host(1).stopWith(Drive.Image.EMPTY);
    List.of(scene.host(1), scene.host(2)).forEach(Host::startIfDown);
    scene.world.runFor(aWhile);
    operator.allowResumeWithout(returning, scene.host(1));
    operator.call(it -> it.resume(Cluster.DICTIONARY, 100));
    returning.startIfDown();
    scene.world.runFor(aWhile);

    ClusterStatus told = operator.call(Permacode::status);
    assertThat(told.problems()).anyMatch(it -> it.contains("fewer voters than its seeds"));
    assertThat(told.absentVoters()).containsExactly(returning.address().toString());

    returning.stopWith(OldCatalogTest.mix(Drive.Image.EMPTY, returning.drive().durableImage()));
    returning.startIfDown();
    scene.awaitStatus(
        status ->
            status.problems().isEmpty() && status.nodes().stream().allMatch(it -> it.voter()));
  }

  /** The drained voter gives up its log at its new address, and can't save another. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aDrainedVoterThatSwapsFoldersOnAFullDiskTakesItsSeatBack(long seed) throws Exception {
    Scene scene = new Scene(seed, 5, 5, 4, 64 << 20);
    scene.world.allowLoggedErrors(true);
    scene.world.runFor(Duration.ofSeconds(6));
    Host leader = scene.cluster.leader().orElseThrow();
    List<Host> others = scene.cluster.hosts().stream().filter(it -> !it.equals(leader)).toList();
    Host drained = others.getFirst();
    Host sound = others.getLast();
    drainWithNoSuccessor(scene, drained);

    drained.swapDrivesWith(sound);
    sound.drive().leaveRoomFor(0);
    sound.startIfDown();
    scene.world.runFor(Duration.ofSeconds(8));
    drained.startIfDown();
    scene.world.runFor(Duration.ofSeconds(20));
    sound.drive().mend();
    sound.startIfDown();
    scene.world.runFor(Duration.ofMinutes(1));

    ClusterStatus status = scene.new Client().call(Permacode::status);
    assertThat(status.nodes()).hasSize(5).allMatch(it -> it.up());
    KnownIssue.expectFailure(
        "swap-with-a-drained-voter-leaves-a-dead-seat",
        () -> assertThat(status.nodes()).as("%s", status.problems()).allMatch(it -> it.voter()));
  }

  private static void drainWithNoSuccessor(Scene scene, Host voter) {
    CompletableFuture<Boolean> drain =
        scene.new Client()
            .start(
                it -> {
                  it.drain(voter.address());
                  return true;
                });
    assertThat(scene.finish(drain).exceptionNow()).hasMessageContaining("once you add a node");
  }
}
