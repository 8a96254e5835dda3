package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Asks the catalog through a relay, which makes one request of many. Only a relay's answers are
 * believed: if it fails or is silent, the catalog itself is asked, and the relay is shunned a
 * while.
 */
public final class RelayedCatalog {
  private static final Duration PROBE_AFTER = Duration.ofMillis(125);
  private static final Duration LONGEST_PROBE = Duration.ofMillis(300);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
  private static final Duration SHUNNED_FOR = Duration.ofSeconds(3);

  private record Shunned(int relay, Deadline until) {}

  private final Scheduler scheduler;
  private final Transport transport;
  private final CatalogClient catalog;
  private volatile @Nullable Shunned shunned;

  public RelayedCatalog(Scheduler scheduler, Transport transport, CatalogClient catalog) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.catalog = catalog;
  }

  /** As {@link CatalogClient#call}, but the answer may be up to two seconds old. */
  public <R extends Reply> R call(
      Topology topology, OptionalInt relay, CatalogRequest<R> request, Duration timeout) {
    if (relay.isPresent() && isUsable(topology, relay.getAsInt())) {
      try {
        return askRelay(topology, relay.getAsInt(), request);
      } catch (PermacodeException catalogWillSay) {
        shunned = new Shunned(relay.getAsInt(), new Deadline(scheduler, SHUNNED_FOR));
      }
    }
    return catalog.call(request, timeout);
  }

  /** A living relay is usually late because the catalog is, which asking it too would worsen. */
  private <R extends Reply> R askRelay(Topology topology, int relay, CatalogRequest<R> request) {
    Call<R> call =
        Call.toNode(scheduler, transport, topology, relay, new NodeRequest.Forward<>(request));
    Duration longest = LONGEST_WAIT.plus(request.heldFor());
    boolean alive = true;
    while (alive && !scheduler.await(call.future(), PROBE_AFTER)) {
      Call<Reply.Vitals> probe =
          Call.toNode(scheduler, transport, topology, relay, new NodeRequest.Probe());
      // A relay that has once answered is given longer, or a busy moment would flood the catalog.
      scheduler.await(call.future(), Collections.min(List.of(call.age(), LONGEST_PROBE)));
      alive =
          probe.isDone()
              && !probe.future().isCompletedExceptionally()
              && call.age().compareTo(longest) < 0;
      probe.cancel();
    }
    return call.result();
  }

  private boolean isUsable(Topology topology, int relay) {
    Shunned last = shunned;
    return relay < topology.members().size()
        && (last == null || last.relay() != relay || last.until().passed());
  }
}
