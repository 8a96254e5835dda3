package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class HandoverTest {
  private static final int SPARE = 3;

  @TempDir Path root;

  private static void replace(TestCluster cluster, int asked, int gone, int replacement) {
    cluster.node(asked).replaceVoter(cluster.address(gone), cluster.address(replacement)).join();
  }

  @Test
  void aReplacedLeaderThatComesBackIsRefusedAndRetires() {
    try (TestCluster cluster = TestCluster.started(root, 3, TestCluster.SMALL)) {
      cluster.start(SPARE);
      List<String> commands = cluster.commit("c", 100);
      cluster.settle(0, 1, 2);
      int old = cluster.leader();
      int[] staying = cluster.others(old);
      cluster.cutOff(old);
      CompletableFuture<byte[]> stale = cluster.node(old).submit(TestCluster.bytes("stale"));
      replace(cluster, staying[0], old, SPARE);
      assertThat(cluster.machine(SPARE).commands()).isEqualTo(commands);

      // The old holder and one other would be a majority, if the old holder still counted.
      cluster.cutOff(SPARE);
      cluster.cutOff(staying[0]);
      cluster.reconnect(old);
      cluster.awaitWaitingFor(old, "not a catalog voter");
      cluster.await("the lead to lapse", () -> cluster.leaderNow().isEmpty());
      cluster.assertNoLeader();
      assertThatThrownBy(stale::join).hasCauseInstanceOf(PermacodeException.class);

      cluster.reconnect(SPARE);
      cluster.commit("after");
      assertThat(cluster.settle(staying[1], SPARE)).hasSize(101).doesNotContain("stale");
    }
  }

  @Test
  void aReplacementStaysAVoterThroughAWipeAndAMove() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      cluster.start(SPARE);
      cluster.commit("before");
      cluster.settle(0, 1, 2);
      int old = cluster.leader();
      replace(cluster, old, old, SPARE);
      cluster.stop(old, SPARE);
      int[] staying = cluster.others(old);
      cluster.wipe(old);
      cluster.wipe(SPARE);
      cluster.start(old, SPARE);
      assertThat(cluster.settle(SPARE)).containsExactly("before");
      cluster.awaitWaitingFor(old, "not a catalog voter");

      cluster.stop(0, 1, 2, SPARE);
      cluster.host = "second";
      cluster.start(staying[0], staying[1], SPARE);
      cluster.commit("after");
      assertThat(cluster.settle(staying[0], staying[1], SPARE)).containsExactly("before", "after");
      assertThat(cluster.node(staying[0]).voters())
          .contains(cluster.address(SPARE))
          .doesNotContain(cluster.address(old));
    }
  }

  @Test
  void replacingNeedsNoLeaderAndSoEndsAStall() {
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      cluster.commit("before");
      cluster.settle(0, 1, 2);
      cluster.stop(1, 2);
      cluster.start(1, SPARE);
      cluster.awaitWaitingFor(1, "but " + cluster.address(2) + " does not answer");
      replace(cluster, 1, 2, SPARE);
      cluster.commit("after");
      assertThat(cluster.settle(0, 1, SPARE)).containsExactly("before", "after");
    }
  }

  @Test
  void aRetiredVoterCanTakeAnotherSeat() {
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      cluster.start(SPARE);
      cluster.commit("first");
      cluster.settle(0, 1, 2);
      replace(cluster, 0, 0, SPARE);
      cluster.commit("second");
      replace(cluster, 2, 1, 0);
      cluster.commit("third");
      assertThat(cluster.settle(0, 2, SPARE)).containsExactly("first", "second", "third");
    }
  }

  @Test
  void anUnsafeOrPointlessReplacementIsRefused() throws IOException {
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      cluster.commit("before");
      cluster.settle(0, 1, 2);
      assertThatThrownBy(() -> replace(cluster, 0, 2, SPARE))
          .hasMessageContaining("was not handed over");
      assertThatThrownBy(() -> replace(cluster, 0, 2, 1))
          .hasMessageContaining("a catalog voter already");
      assertThatThrownBy(() -> replace(cluster, 0, 7, SPARE)).hasMessageContaining("is not one of");

      // A write confirmed by 1 and 2 alone would now be only on 2.
      cluster.stop(1, 2);
      cluster.wipe(1);
      cluster.start(1, SPARE);
      cluster.awaitWaitingFor(1, "does not answer");
      assertThatThrownBy(() -> replace(cluster, 0, 2, SPARE))
          .hasMessageContaining("needs 2 other voters");
      assertThat(cluster.node(0).voters()).doesNotContain(cluster.address(SPARE));
    }
  }
}
