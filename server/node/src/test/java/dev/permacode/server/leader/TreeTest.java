package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.wire.Codec;
import dev.permacode.records.Command;
import dev.permacode.server.SoloConsensus;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.relay.Distributor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One poll of many nodes, through real relays on a network in memory. */
class TreeTest implements Poll.Listener<Reply.Rebased> {
  private static final int LEADER = -1;
  private static final NodeRequest.Rebase REQUEST =
      new NodeRequest.Rebase(1, new StagingId(1, 1), 1, 1, new Head(0, 0, 0), Optional.empty());

  private record Link(int from, int to) {}

  @TempDir Path folder;
  private final Scheduler scheduler = new SystemScheduler();
  private final Map<Integer, Distributor> relays = new ConcurrentHashMap<>();
  private final Set<Link> used = ConcurrentHashMap.newKeySet();
  private final Set<Integer> frozen = new HashSet<>();
  private final Set<Integer> dead = new HashSet<>();
  private final Set<Link> cut = new HashSet<>();
  private final Set<Link> silent = new HashSet<>();
  private final Set<Integer> answered = new HashSet<>();
  private final Set<Integer> failed = new HashSet<>();
  private Duration relayDelay = Duration.ZERO;

  private CompletableFuture<byte[]> call(int from, byte[] message) {
    Envelope envelope = Envelope.decode(message);
    int to = envelope.node();
    used.add(new Link(from, to));
    if (frozen.contains(to) || silent.contains(new Link(from, to))) {
      return new CompletableFuture<>();
    } else if (dead.contains(to) || cut.contains(new Link(from, to))) {
      return CompletableFuture.failedFuture(PermacodeException.unavailable("Cannot reach it."));
    } else if (envelope.request() instanceof NodeRequest.Distribute order) {
      Distributor relay =
          relays.computeIfAbsent(to, _ -> new Distributor(scheduler, (_, m) -> call(to, m)));
      return scheduler.fork(
          () -> {
            scheduler.sleep(relayDelay);
            return Codec.encode(Reply.class, relay.distribute(envelope, order));
          });
    }
    return CompletableFuture.completedFuture(
        Codec.encode(Reply.class, new Reply.Rebased(to, 1, 0, List.of())));
  }

  private void pollOnce(int nodes) {
    Catalog catalog = new Catalog(() -> new Spool(scheduler, new LocalDisk(folder), new Budget(0)));
    SoloConsensus log = new SoloConsensus(new Address("leader", 1), catalog);
    Office office =
        new Office(scheduler, (_, m) -> call(LEADER, m), catalog, log, 1, 32, new Displacements());
    for (int port = 1; port <= nodes; port++) {
      office.propose(new Command.Admit(-1, new Address("node", port), ""));
    }
    Signal news = new Signal(scheduler);
    Deadline end = new Deadline(scheduler, Duration.ofMinutes(1));
    try (Poll<Reply.Rebased> poll = new Poll<>(office, news)) {
      while (answered.size() + failed.size() < nodes && !end.passed()) {
        poll.ask(catalog.topology(), IntStream.range(0, nodes), REQUEST, Scheduler.FOREVER);
        scheduler.await(news.next(), Duration.ofMillis(10));
        poll.collect(Duration.ofSeconds(1), this);
      }
    }
    assertThat(answered.size() + failed.size()).isEqualTo(nodes);
  }

  @Override
  public void answered(int node, Reply.Rebased answer) {
    assertThat(answer.node()).isEqualTo(node);
    assertThat(answered.add(node)).isTrue();
  }

  @Override
  public void failed(int node, String why) {
    assertThat(failed.add(node)).isTrue();
  }

  private long peersOf(int caller) {
    return used.stream().filter(link -> link.from() == caller).count();
  }

  @Test
  void aSmallClusterHasNoRelays() {
    pollOnce(32);
    assertThat(answered).hasSize(32);
    assertThat(relays).isEmpty();
  }

  @Test
  void ofAThousandNodesNoneCallsMoreThanAFewDozen() {
    pollOnce(1000);
    assertThat(answered).hasSize(1000);
    // A relay that a busy machine keeps waiting is replaced, which adds a peer.
    assertThat(peersOf(LEADER)).isBetween(32L, 128L);
    assertThat(relays.keySet()).allMatch(relay -> peersOf(relay) <= 32);
  }

  @Test
  void whenEveryRelayIsLateTheLeaderDoesNotCallEveryNode() {
    relayDelay = Duration.ofMillis(1200);
    pollOnce(1000);
    assertThat(answered).hasSize(1000);
    assertThat(peersOf(LEADER)).isLessThan(500);
  }

  @Test
  void relaysThatAreFrozenOrDeadFailAlone() {
    frozen.addAll(List.of(0, 32, 33, 34));
    dead.addAll(List.of(64, 96, 97, 98));
    pollOnce(200);
    assertThat(failed).containsExactlyInAnyOrder(0, 32, 33, 34, 64, 96, 97, 98);
  }

  @Test
  void aFrozenLeafFailsAlone() {
    frozen.add(40);
    pollOnce(100);
    assertThat(failed).containsExactly(40);
  }

  @Test
  void noNodeFailsForARelayWhoseLinksAreSilent() {
    IntStream.range(33, 64).forEach(node -> silent.add(new Link(32, node)));

    pollOnce(100);

    assertThat(failed).isEmpty();
  }

  @Test
  void aNodeThatOnlyItsRelayCannotReachStillAnswers() {
    cut.add(new Link(32, 40));
    pollOnce(100);
    assertThat(failed).isEmpty();
    assertThat(used).contains(new Link(LEADER, 40));
  }
}
