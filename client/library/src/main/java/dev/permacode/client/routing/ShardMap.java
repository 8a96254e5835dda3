package dev.permacode.client.routing;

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
public final class ShardMap {
  private static final Duration REFRESH_PAUSE = Duration.ofMillis(500);

  /** How many relays share the clients that want a new layout. */
  private static final int CROWDS = 8;

  public final ClientContext context;
  public final DictionarySpec spec;
  public final KeyedHash hash;
  public final SeenHistory seen;
  private final RelayedCatalog relayed;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private volatile Topology topology;

  public ShardMap(ClientContext context, Topology topology) {
    this.context = context;
    this.topology = topology;
    this.spec = topology.layouts().get(0).spec();
    this.hash = spec.hash();
    this.seen = new SeenHistory(context, spec.emptyHead(), spec.identity());
    this.relayed = new RelayedCatalog(context.scheduler(), context.transport(), context.catalog());
  }

  public Topology topology() {
    return topology;
  }

  public Layout layout() {
    return topology.layout(spec.id());
  }

  /**
   * Asks the catalog. In a large cluster, clients that name the same crowd ask through one relay.
   */
  public <R extends Reply> R askWith(long crowd, CatalogRequest<R> request, Duration timeout) {
    Topology known = topology;
    int[] holders = known.layout(spec.id()).holders();
    OptionalInt relay =
        isLarge()
            ? OptionalInt.of(holders[Math.floorMod(Digests.fold(spec.id(), crowd), holders.length)])
            : OptionalInt.empty();
    return relayed.call(known, relay, request, timeout);
  }

  private boolean isLarge() {
    return topology.members().size() > context.fanOut();
  }

  private <R extends Reply> R askWithAnyCrowd(CatalogRequest<R> request, Duration timeout) {
    long crowd = isLarge() ? Math.floorMod(context.scheduler().randomLong(), CROWDS) : 0;
    return askWith(crowd, request, timeout);
  }

  public void catchUpWith(long revision) {
    catchUpWith(revision, context.options().timeout());
  }

  private void catchUpWith(long revision, Duration timeout) {
    if (topology.revision() < revision) {
      learn(askWithAnyCrowd(new CatalogRequest.Describe(spec.name(), revision), timeout));
    }
  }

  /** Asks in the background whether shards have moved, since reads must not need the catalog. */
  public void refreshSoon() {
    if (refreshing.compareAndSet(false, true)) {
      context.scheduler().execute(this::refresh);
    }
  }

  private void refresh() {
    try {
      Duration timeout = REFRESH_PAUSE.multipliedBy(4);
      catchUpWith(askWithAnyCrowd(new CatalogRequest.Revision(), timeout).revision(), timeout);
      context.scheduler().sleep(REFRESH_PAUSE);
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

  public <R extends Reply> Call<R> call(int node, NodeRequest<R> request) {
    return Call.toNode(context.scheduler(), context.transport(), topology, node, request);
  }
}
