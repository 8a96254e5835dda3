package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.raftlog.segmented.HangingDisks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Leaders that give up the lead: when asked, and when they can't do the job. */
@Isolated("HangingDisks hooks into every voter of the process")
class AbdicationTest {
  @TempDir Path root;

  @Test
  void theLeadGoesToAVoterThatIsUp() {
    try (TestCluster cluster = TestCluster.started(root, 3, TestCluster.SMALL)) {
      cluster.commit("a");
      cluster.settle(0, 1, 2);
      int leader = cluster.leader();
      int[] others = cluster.others(leader);
      assertThat(cluster.node(others[0]).handOverLead().join()).isFalse();
      cluster.stop(others[0]);

      // A slow handover says false and still moves the lead, so ask whoever has it by then.
      cluster.await("the handover", () -> cluster.node(cluster.leader()).handOverLead().join());

      cluster.commit("b");
      assertThat(cluster.settle(leader, others[1])).containsExactly("a", "b");
    }
  }

  @Test
  void aLeaderWhoseDiskHangsLosesTheLead() {
    HangingDisks disks = new HangingDisks();
    try (TestCluster cluster = TestCluster.started(root, 3, Tuning.DEFAULT)) {
      try (disks) {
        cluster.commit("a");
        cluster.settle(0, 1, 2);
        int hung = cluster.leader();
        disks.hang(RatisSettings.id(hung).toString());
        var _ = cluster.node(hung).submit(TestCluster.bytes("b"));

        cluster.await("another leader", () -> cluster.leaderNow().orElse(hung) != hung);
        cluster.commit("b");
        cluster.commit("c");
      }
      assertThat(cluster.settle(0, 1, 2)).containsExactly("a", "b", "c");
    }
  }

  @Test
  void aDamagedStateIsRebuiltFromTheLogOnceEveryVoterIsUp() {
    try (TestCluster cluster = TestCluster.started(root, 3, TestCluster.SMALL)) {
      List<String> commands = new ArrayList<>(cluster.commit("c", 50));
      cluster.settle(0, 1, 2);
      int leader = cluster.leader();
      int absent = cluster.others(leader)[0];
      cluster.stop(absent);
      cluster.machine(leader).damagedAtNextSnapshot = true;
      commands.addAll(cluster.commit("d", 50));
      // Were it to reopen its log now, it would wait for the absent voter, and so would commits.
      TestCluster.sleep(1000);
      assertThat(cluster.machine(leader).isDamaged()).isTrue();
      assertThat(cluster.node(leader).rejoined()).isTrue();

      cluster.start(absent);

      cluster.await("the rebuild", () -> !cluster.machine(leader).isDamaged());
      assertThat(cluster.settle(0, 1, 2)).isEqualTo(commands);
    }
  }
}
