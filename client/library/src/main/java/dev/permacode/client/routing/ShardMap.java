package dev.permacode.client.routing;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Edition;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.RelayedCatalog;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.strings.KeyedHash;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One dictionary, and where its shards were when the client last asked. */
public final class ShardMap {
  private static final Duration REFRESH_PAUSE = Duration.ofMillis(500);

  /** How many relays share the clients that want a new layout. */
  private static final int CROWDS = 8;

  public final ClientContext context;
  public final DictionarySpec spec;

  /** The name that it must still have for a new load or snapshot. Empty if any will do. */
  public final String requiredName;

  public final KeyedHash hash;
  public final SeenHistory seen;
  private final RelayedCatalog relayed;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private volatile Topology topology;

  public ShardMap(ClientContext context, Topology topology) {
    this.context = context;
    this.topology = topology;
    this.spec = topology.layouts().get(0).spec();
    this.requiredName = spec.name();
    this.hash = spec.hash();
    this.seen =
        new SeenHistory(
            context, spec.emptyHead(), spec.identity(), "%016x".formatted(topology.cluster()));
    this.relayed = new RelayedCatalog(context.scheduler(), context.transport(), context.catalog());
  }

  private ShardMap(ShardMap other, ClientContext context, String requiredName) {
    this.context = context;
    this.topology = other.topology;
    this.spec = other.spec;
    this.requiredName = requiredName;
    this.hash = other.hash;
    this.seen = other.seen;
    this.relayed = other.relayed;
  }

  public ShardMap sharingMemory(int ways) {
    return new ShardMap(this, context.sharingMemory(ways), requiredName);
  }

  public ShardMap requiring(String name) {
    return new ShardMap(this, context, name);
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
  public <R extends Reply> R askWith(
      long crowd, Strikes avoided, CatalogRequest<R> request, Duration timeout) {
    Topology known = topology;
    int[] holders = known.layout(spec.id()).holders();
    int first = Math.floorMod(Digests.fold(spec.id(), crowd), holders.length);
    OptionalInt relay =
        IntStream.range(first, first + holders.length)
            .map(place -> holders[place % holders.length])
            .filter(node -> avoided.of(node) == 0)
            .limit(isLarge() ? 1 : 0)
            .findFirst();
    return relayed.call(known, relay, request, timeout);
  }

  private boolean isLarge() {
    return topology.members().size() > context.fanOut();
  }

  private <R extends Reply> R askWithAnyCrowd(CatalogRequest<R> request, Duration timeout) {
    long crowd = isLarge() ? Math.floorMod(context.scheduler().randomLong(), CROWDS) : 0;
    return askWith(crowd, Strikes.NONE, request, timeout);
  }

  public Edition edition() {
    return topology.edition(spec.id());
  }

  /** Takes the leader's word on which placement is in force. The word may be a little old. */
  public void follow(Edition told) {
    follow(told, context.options().timeout());
  }

  private void follow(Edition told, Duration timeout) {
    if (told.revision() > topology.revision()) {
      catchUpWith(told.revision(), timeout);
    } else if (!told.equals(edition())) {
      refetch(timeout);
    }
  }

  /** Takes the placement as it is now, even if the cluster has gone back in time. */
  public void refetch() {
    refetch(context.options().timeout());
  }

  private void refetch(Duration timeout) {
    Topology before = topology;
    // Only the leader answers for a revision that nobody has, and only after a barrier.
    CatalogRequest.Describe newest = new CatalogRequest.Describe("", Long.MAX_VALUE, spec.id());
    learn(context.catalog().call(newest, timeout), before::equals);
  }

  public void catchUpWith(long revision) {
    catchUpWith(revision, context.options().timeout());
  }

  private void catchUpWith(long revision, Duration timeout) {
    if (topology.revision() < revision) {
      learn(
          askWithAnyCrowd(new CatalogRequest.Describe("", revision, spec.id()), timeout),
          known -> false);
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
      refresh(REFRESH_PAUSE.multipliedBy(4));
      context.scheduler().sleep(REFRESH_PAUSE);
    } catch (PermacodeException theNextFailureAsksAgain) {
      // The layout in hand stays in use.
    } finally {
      refreshing.set(false);
    }
  }

  private void refresh(Duration timeout) {
    try {
      follow(askWithAnyCrowd(new CatalogRequest.Revision(spec.id()), timeout), timeout);
    } catch (PermacodeException noLeader) {
      // Any voter can tell of a later placement.
      catchUpWith(topology.revision() + 1, timeout);
    }
  }

  private synchronized void learn(Topology fetched, Predicate<Topology> isOutdated) {
    if (fetched.revision() > topology.revision() || isOutdated.test(topology)) {
      topology = fetched;
      context.catalog().keepInReserve(fetched.members());
    }
  }

  public <R extends Reply> Call<R> call(int node, NodeRequest<R> request) {
    Topology known = topology;
    if (node >= known.members().size()) {
      throw PermacodeException.unavailable("The cluster was restored just then. Try again.");
    }
    return Call.toNode(context.scheduler(), context.transport(), known, node, request);
  }

  /** Whether the cluster is at this format level. It asks again before it says no. */
  public boolean hasReachedLevel(int level) {
    if (topology().level() < level) {
      refetch();
    }
    return topology().level() >= level;
  }
}
