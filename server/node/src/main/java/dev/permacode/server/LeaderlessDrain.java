package dev.permacode.server;

import dev.permacode.consensus.Consensus;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Member;
import dev.permacode.server.catalog.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Hands over a drained voter's seat while there is no leader to do it. A voter that has restarted
 * waits for all the others, so one that is gone for good can itself be why there is none.
 */
final class LeaderlessDrain {
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(5);

  private final NodeOptions options;
  private final Scheduler scheduler;
  private final Catalog catalog;
  private final Consensus consensus;
  private final AtomicBoolean offering = new AtomicBoolean();
  private volatile @Nullable Address newcomer;

  LeaderlessDrain(NodeOptions options, Scheduler scheduler, Catalog catalog, Consensus consensus) {
    this.options = options;
    this.scheduler = scheduler;
    this.catalog = catalog;
    this.consensus = consensus;
  }

  /** Sees a request that this node turns away. Its sender repeats it until a leader answers. */
  void notice(CatalogRequest<?> request) {
    List<Address> voters = consensus.voters();
    if (consensus.leader().isPresent() || !voters.contains(options.address())) {
      return;
    }
    if (request instanceof CatalogRequest.Join join && !voters.contains(join.address())) {
      newcomer = join.address();
    } else if (request instanceof CatalogRequest.Drain drain
        && voters.contains(drain.node())
        && offering.compareAndSet(false, true)) {
      scheduler.execute(() -> handOver(drain.node()));
    }
  }

  private void handOver(Address leaving) {
    try {
      for (Address successor : knownNodes()) {
        List<Address> voters = consensus.voters();
        if (voters.contains(leaving) && !voters.contains(successor)) {
          scheduler.await(consensus.replaceVoter(leaving, successor), OFFER_TIMEOUT);
        }
      }
    } finally {
      offering.set(false);
    }
  }

  /** After a restart the catalog may show no members yet, and a new node cannot become one. */
  private List<Address> knownNodes() {
    List<Member> members = catalog.topology().members();
    List<Address> nodes = new ArrayList<>();
    Address waiting = newcomer;
    if (waiting != null) {
      nodes.add(waiting);
    }
    members.forEach(member -> nodes.add(member.address()));
    nodes.addAll(options.seeds());
    members.stream()
        .filter(Member::draining)
        .forEach(member -> nodes.removeIf(member.address()::equals));
    return nodes.stream().distinct().toList();
  }
}
