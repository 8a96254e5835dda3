package dev.permacode.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What stands in the way of a restart, in a cluster whose shards are all whole. */
class RestartableTest {
  private final ClusterStatus well = new MadeUp(5, 1, false).status();

  private String obstacle(List<String> absentVoters, NodeStatus... more) {
    return Monitor.obstacleToRestart(
        new ClusterStatus(
            well.cluster(),
            well.leader(),
            true,
            List.of(),
            Stream.concat(well.nodes().stream(), Stream.of(more)).toList(),
            well.dictionaries(),
            well.loads(),
            well.history(),
            well.formatLevel(),
            absentVoters,
            well.witness(),
            List.of()));
  }

  private static NodeStatus stopping(int replicas) {
    return new NodeStatus(
        5, "db5:7000", "", true, false, false, replicas, 0, 0, 0, 0, "It is stopping.", 0, 0);
  }

  @Test
  void aHolderThatIsStoppingIsInTheWay() {
    assertThat(obstacle(List.of(), stopping(1))).contains("db5:7000", "stopping");
  }

  @Test
  void aNodeThatNeitherHoldsNorVotesIsNot() {
    assertThat(obstacle(List.of(), stopping(0))).isEmpty();
  }

  @Test
  void aSeatThatNoNodeFillsIsInTheWay() {
    assertThat(obstacle(List.of("10.0.0.1:7000"))).contains("10.0.0.1:7000");
  }
}
