package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter's old process runs on behind a cut, while another voter is changed. */
class NewVoterTest {
  private final LogCluster cluster = new LogCluster(new World(1, null), 3, 1, 1000);

  @Test
  void itMakesNoMajorityWithAProcessThatWasReplacedBeforeItCame() {
    cluster.settle(3);
    cluster.world.runFor(Duration.ofSeconds(1));
    LogNode leader = cluster.leader();
    List<LogNode> followers = cluster.voters().stream().filter(it -> !it.equals(leader)).toList();
    LogNode old = followers.getFirst();
    LogNode leaving = followers.getLast();
    LogNode newcomer = cluster.nodes.getLast();
    List<LogNode> others = List.of(leader, leaving, newcomer);
    others.forEach(it -> cluster.cutCallsOf(old, it));
    cluster.witness.cutOff(old);
    LogNode twin = cluster.addTwinOf(old);
    twin.start();
    cluster.world.runFor(Duration.ofMillis(10));
    others.forEach(it -> cluster.network.route(it.process(), old.address(), twin.process()));
    cluster.world.runFor(Duration.ofSeconds(5));
    cluster.replace(leaving, newcomer);
    cluster.commit(2);
    leaving.losePower();

    cluster.cutCallsOf(newcomer, leader);
    cluster.cutCallsOf(leader, newcomer);
    cluster.cutCallsOf(twin, newcomer);
    cluster.network.route(newcomer.process(), old.address(), old.process());

    assertThat(
            cluster.world.runUntil(
                () -> newcomer.is(it -> it.leadingTerm() > 0), Duration.ofSeconds(4)))
        .as("the new voter leads beside the leader")
        .isFalse();
    assertThat(leader.log().orElseThrow().leadingTerm()).isPositive();
  }
}
