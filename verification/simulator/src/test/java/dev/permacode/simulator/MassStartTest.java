package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What hundreds of nodes cost the voters, in requests and in entries of the log. */
class MassStartTest implements Observer {
  private static final int NODES = 300;
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(
          world, new Settings(NODES, 5, 1, 3, 1, 64, 1, 1 << 30, MINUTE, MINUTE, Settings.OFTEN));
  private final Set<String> askers = new HashSet<>();
  private int joins;
  private int admissions;
  private int entries;

  @BeforeEach
  void watch() {
    cluster.observe(this);
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    if (request instanceof CatalogRequest.Join) {
      joins++;
      askers.add(from.name());
    }
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    admissions += reply instanceof Reply.Joined ? 1 : 0;
  }

  @Override
  public void logged(Command command) {
    entries++;
  }

  private void separateVoters() {
    List<Host> voters = cluster.hosts().stream().filter(Host::isVoter).toList();
    voters.forEach(one -> voters.forEach(other -> cluster.network.cut(one.name(), other.name())));
  }

  private void awaitEveryNode() {
    assertThat(world.runUntil(() -> admissions >= NODES, MINUTE)).isTrue();
    world.runFor(Duration.ofSeconds(5));
    assertThat(cluster.truth.catalog().topology().members()).hasSize(NODES);
  }

  @Test
  void eachNodeIsAdmittedOnceAndIsOneEntry() {
    awaitEveryNode();
    assertThat(admissions).isEqualTo(NODES);
    assertThat(entries).isEqualTo(1 + NODES);
    assertThat(joins).isLessThan(25 * NODES);
  }

  @Test
  void nodesAskLessAndLessWhileThereIsNoLeader() {
    separateVoters();
    world.runFor(Duration.ofSeconds(20));
    assertThat(joins).isBetween(NODES, 40 * NODES);
    joins = 0;
    world.runFor(Duration.ofSeconds(20));
    assertThat(joins).isBetween(NODES, 10 * NODES);

    cluster.network.mendAll();
    awaitEveryNode();
    assertThat(admissions).isEqualTo(NODES);
    assertThat(entries).isEqualTo(1 + NODES);
  }

  @Test
  void whenTheLeaderFallsSilentNodesDoNotAllJoinAgainAtOnce() {
    awaitEveryNode();
    askers.clear();
    separateVoters();
    assertThat(world.runUntil(() -> !askers.isEmpty(), MINUTE)).isTrue();
    world.runFor(Duration.ofSeconds(3));
    assertThat(askers).hasSizeLessThan(NODES / 3);
    world.runFor(Duration.ofSeconds(20));
    assertThat(askers).hasSize(NODES);
  }
}
