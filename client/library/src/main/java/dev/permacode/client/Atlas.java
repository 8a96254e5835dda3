package dev.permacode.client;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.RelayedCatalog;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.strings.KeyedHash;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;

/** One dictionary, and where its shards were when the client last asked. */
final class Atlas {
  private static final Duration REFRESH_PAUSE = Duration.ofMillis(500);

  /** How many relays share the clients that want a new layout. */
  private static final int CROWDS = 8;

  final Connection connection;
  final DictionarySpec spec;
  final KeyedHash hash;
  private final RelayedCatalog relayed;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private volatile Topology topology;

  Atlas(Connection connection, Topology topology) {
    this.connection = connection;
    this.topology = topology;
    this.spec = topology.layouts().get(0).spec();
    this.hash = spec.hash();
    this.relayed =
        new RelayedCatalog(connection.scheduler(), connection.transport(), connection.catalog());
  }

  Topology topology() {
    return topology;
  }

  Layout layout() {
    return topology.layout(spec.id());
  }

  /**
   * Asks the catalog. In a large cluster, clients that name the same crowd ask through one relay.
   */
  <R extends Reply> R askWith(long crowd, CatalogRequest<R> request, Duration timeout) {
    Topology known = topology;
    int[] holders = known.layout(spec.id()).holders();
    OptionalInt relay =
        isLarge()
            ? OptionalInt.of(holders[Math.floorMod(Digests.fold(spec.id(), crowd), holders.length)])
            : OptionalInt.empty();
    return relayed.call(known, relay, request, timeout);
  }

  private boolean isLarge() {
    return topology.members().size() > connection.fanOut();
  }

  private <R extends Reply> R askWithAnyCrowd(CatalogRequest<R> request, Duration timeout) {
    long crowd = isLarge() ? Math.floorMod(connection.scheduler().randomLong(), CROWDS) : 0;
    return askWith(crowd, request, timeout);
  }

  void catchUpWith(long revision) {
    catchUpWith(revision, connection.options().timeout());
  }

  private void catchUpWith(long revision, Duration timeout) {
    if (topology.revision() < revision) {
      learn(askWithAnyCrowd(new CatalogRequest.Describe(spec.name(), revision), timeout));
    }
  }

  /** Asks in the background whether shards have moved, since reads must not need the catalog. */
  void refreshSoon() {
    if (refreshing.compareAndSet(false, true)) {
      connection.scheduler().execute(this::refresh);
    }
  }

  private void refresh() {
    try {
      Duration timeout = REFRESH_PAUSE.multipliedBy(4);
      catchUpWith(askWithAnyCrowd(new CatalogRequest.Revision(), timeout).revision(), timeout);
      connection.scheduler().sleep(REFRESH_PAUSE);
    } catch (PermacodeException theNextFailureAsksAgain) {
      // The layout in hand stays in use.
    } finally {
      refreshing.set(false);
    }
  }

  private synchronized void learn(Topology fetched) {
    if (fetched.revision() > topology.revision()) {
      topology = fetched;
    }
  }

  <R extends Reply> Call<R> call(int node, NodeRequest<R> request) {
    return Call.toNode(connection.scheduler(), connection.transport(), topology, node, request);
  }
}
