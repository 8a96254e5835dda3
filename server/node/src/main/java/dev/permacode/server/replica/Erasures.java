package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.storage.Erased;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.ShardHolding;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Tells a dictionary's files of its erasures. It runs before the node takes in any version's
 * record, so no shard serves, is repaired or reaches an erasure without them.
 */
final class Erasures {
  private static final System.Logger LOG = System.getLogger(Erasures.class.getName());

  private final Machine machine;
  private final Holdings holdings;
  private final Consumer<Lineage> history;
  private final Permits fetching;
  private final AtomicLong heardOf = new AtomicLong();
  private volatile Known known = new Known(0, Set.of(), Set.of());

  /**
   * The files have been told of all that the versions up to this one erased in these shards. Those
   * versions carry out these lists.
   */
  private record Known(long version, Set<Integer> shards, Set<Long> lists) {}

  /** {@code history} hears which history they are of, and throws if it is not this node's. */
  Erasures(Machine machine, Holdings holdings, Consumer<Lineage> history) {
    this.machine = machine;
    this.holdings = holdings;
    this.history = history;
    this.fetching = new Permits(machine.scheduler(), 1);
  }

  void learnThrough(long version) {
    heardOf.accumulateAndGet(version, Math::max);
    if (!knowsThrough(version)) {
      try {
        fetching.run(() -> fetch(Math.max(version, known.version)));
      } catch (PermacodeException e) {
        if (e.kind() == Kind.NOT_FOUND || e.kind() == Kind.HALTED) {
          // It is of another history.
          heardOf.compareAndSet(version, 0);
        }
        throw e;
      }
    }
  }

  private boolean knowsThrough(long version) {
    return version <= known.version
        && !holdings.erased().hasChanged()
        && (known.version == 0 || known.shards.size() == holdings.shardsEverHere().size());
  }

  /** Fetches what an earlier try could not, and mends a list that has changed or lacks a shard. */
  void renew() {
    learnThrough(heardOf.get());
  }

  /** Before a decode: any value may be among those of an erasure that is yet to be fetched. */
  void requireKnown(Lease lease) {
    if (lease.erasure() > known.version) {
      try {
        fetching.run(() -> fetch(Math.max(lease.erasure(), known.version)));
      } catch (PermacodeException e) {
        e.rethrowUnless(Kind.NOT_FOUND);
        throw PermacodeException.unavailable(
            "The catalog has lost the erasure of version " + lease.erasure() + ".");
      }
    }
    long version = heardOf.get();
    if (version > known.version) {
      throw PermacodeException.unavailable(
          "It is still fetching the erasure of version " + version + ".");
    }
  }

  /** The lease's lists that the files have not been told of. */
  List<Long> listsLacked(Lease lease) {
    Set<Long> own = known.lists;
    return Arrays.stream(lease.lists()).boxed().filter(id -> !own.contains(id)).toList();
  }

  private void fetch(long version) {
    Set<Integer> shards = holdings.shardsEverHere();
    int[] numbers = shards.stream().mapToInt(shard -> shard).sorted().toArray();
    Set<Long> lists = new HashSet<>(known.lists);
    if (holdings.erased().hasChanged()) {
      AtomicReference<Erased> all = new AtomicReference<>(Erased.NONE);
      list(
          0,
          version,
          numbers,
          lists,
          some -> all.set(all.get().plus(some.shards(), some.positions())));
      holdings.replaceErased(all.get());
      LOG.log(Level.WARNING, "The list of erased codes had changed. Test this machine's memory.");
    } else {
      long after = shards.equals(known.shards) ? known.version : 0;
      list(
          after,
          version,
          numbers,
          lists,
          some -> holdings.noteErased(some.shards(), some.positions()));
    }
    known = new Known(version, shards, lists);
  }

  private void list(
      long after, long upTo, int[] shards, Set<Long> lists, Consumer<Reply.Erased> pages) {
    for (long reached = after; reached < upTo; ) {
      Reply.Erased some =
          machine
              .membership()
              .ask(new CatalogRequest.ListErased(holdings.spec().id(), reached, upTo, shards));
      history.accept(some.lineage());
      pages.accept(some);
      Arrays.stream(some.lists()).forEach(lists::add);
      reached = some.lineage().head().version();
    }
  }

  /**
   * See {@link NodeRequest.CheckErased}. It looks in the order in which strings pass from loads and
   * repairs into files, so that none slips by.
   *
   * @param leastBase as in {@link LoadBases#least}
   */
  Reply.Verified check(Head erasure, long leastBase) {
    List<ShardHolding> behind = holdings.shards().stream().filter(ShardHolding::isBehind).toList();
    if (holdings.erased().hasAny(leastBase, erasure.size())) {
      return new Reply.Verified(
          0, "A load that began before a value was added has yet to end. See 'permacode status'.");
    } else if (!behind.isEmpty()) {
      return new Reply.Verified(
          behind.stream().mapToLong(ShardHolding::liveBytes).sum(),
          "It is still copying replicas.");
    }

    OptionalLong left = holdings.bytesToErase();
    return new Reply.Verified(
        left.orElse(0),
        left.isEmpty() && knowsThrough(erasure.version())
            ? ""
            : "It has files to rewrite, which takes room on its disk, or to let go of once a load or a move ends.");
  }
}
