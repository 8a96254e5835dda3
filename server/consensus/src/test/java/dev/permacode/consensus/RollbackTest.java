package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class RollbackTest {
  @TempDir Path root;

  private record Scene(int holder, int rolledBack, int behind) {}

  /**
   * Two voters confirm X without the third. One of the two forgets it, and the other is cut off.
   */
  private static Scene forgetX(TestCluster cluster, boolean emptyDisk) throws IOException {
    cluster.commit("before");
    cluster.settle(0, 1, 2);
    int rolledBack = cluster.others(cluster.leader())[0];
    cluster.stop(rolledBack);
    Path old = cluster.backUp(rolledBack);
    cluster.start(rolledBack);
    cluster.settle(0, 1, 2);
    int holder = cluster.leader() == rolledBack ? cluster.others(rolledBack)[0] : cluster.leader();
    int behind = 3 - holder - rolledBack;

    cluster.cutOff(behind);
    cluster.commit("X");
    cluster.cutOff(holder);
    cluster.stop(rolledBack);
    if (emptyDisk) {
      cluster.wipe(rolledBack);
    } else {
      cluster.restore(rolledBack, old);
    }
    cluster.reconnect(behind);
    return new Scene(holder, rolledBack, behind);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatForgotAConfirmedWriteWaitsForTheOneThatHasIt(boolean emptyDisk)
      throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      Scene scene = forgetX(cluster, emptyDisk);
      cluster.start(scene.rolledBack());
      cluster.awaitWaitingFor(
          scene.rolledBack(), cluster.address(scene.holder()) + " does not answer");
      cluster.assertNoLeader();
      assertThat(cluster.node(scene.rolledBack()).rejoined()).isFalse();

      // Knowing how far the holder is, it still must not elect the voter that is behind.
      cluster.tap =
          (_, to, request) ->
              to == scene.holder() && Envelope.parse(request).topic() == Envelope.Topic.STATUS
                  ? cluster.node(to).handle(request)
                  : null;
      cluster.awaitWaitingFor(scene.rolledBack(), "electing");
      cluster.assertNoLeader();

      cluster.reconnect(scene.holder());
      assertThat(cluster.settle(0, 1, 2)).containsExactly("before", "X");
    }
  }

  /** The same history, but the gate is told that the holder has nothing, so Raft is on its own. */
  @Test
  void withoutTheGateThatWriteIsLost() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      Scene scene = forgetX(cluster, false);
      byte[] nothing =
          new VoterStatus(1, 0, 0, LogPosition.NONE, VoterStatus.Stage.RESTARTED, false).toBytes();
      cluster.tap =
          (from, to, request) -> {
            Envelope asked = Envelope.parse(request);
            return to == scene.holder() && asked.topic() == Envelope.Topic.STATUS
                ? CompletableFuture.completedFuture(
                    new Envelope(
                            Envelope.Topic.ANSWER,
                            to,
                            from,
                            asked.roster(),
                            ByteBuffer.wrap(nothing))
                        .toBytes())
                : null;
          };
      cluster.start(scene.rolledBack());
      cluster.commit("after");
      assertThat(cluster.settle(scene.rolledBack(), scene.behind()))
          .containsExactly("before", "after");
    }
  }

  @Test
  void anIdleLeaderRefillsAWipedFollower() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, TestCluster.SMALL)) {
      List<String> commands = cluster.commit("c", 100);
      cluster.settle(0, 1, 2);
      int wiped = cluster.others(cluster.leader())[0];
      cluster.stop(wiped);
      cluster.wipe(wiped);
      cluster.start(wiped);
      assertThat(cluster.settle(wiped)).isEqualTo(commands);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColdRestartRecoversFromTheOneVoterThatIsAhead(boolean othersWiped) throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, TestCluster.SMALL)) {
      cluster.settle(0, 1, 2);
      cluster.stop(0, 1, 2);
      List<Path> old = List.of(cluster.backUp(0), cluster.backUp(1));
      cluster.start(0, 1, 2);
      List<String> commands = cluster.commit("c", 100);
      cluster.settle(0, 1, 2);
      cluster.stop(0, 1, 2);
      for (int node = 0; node < 2; node++) {
        if (othersWiped) {
          cluster.wipe(node);
        } else {
          cluster.restore(node, old.get(node));
        }
      }
      cluster.start(0, 1);
      cluster.awaitWaitingFor(0, "but " + cluster.address(2) + " does not answer");
      cluster.assertNoLeader();
      cluster.start(2);
      assertThat(cluster.settle(0, 1, 2)).isEqualTo(commands);
    }
  }

  @Test
  void aVoterWithAnotherClustersFolderIsNotTakenForOurs() throws IOException {
    Path foreign;
    try (TestCluster other = TestCluster.started(root.resolve("other"), 3, Tuning.DEFAULT)) {
      other.commit("theirs", 20);
      other.settle(0, 1, 2);
      foreign = other.folder(2);
    }
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      cluster.commit("ours");
      cluster.settle(0, 1, 2);
      cluster.stop(2);
      cluster.restore(2, foreign);
      cluster.start(2);
      cluster.awaitWaitingFor(2, "different clusters");
      cluster.commit("still ours");
      assertThat(cluster.settle(0, 1)).containsExactly("ours", "still ours");
      assertThat(cluster.node(2).rejoined()).isFalse();
      assertThat(cluster.machine(2).commands()).isEmpty();
    }
  }
}
