package dev.permacode.server.replica;

import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.storage.Erased;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.ShardHolding;
import java.lang.System.Logger.Level;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
  private volatile Known known = new Known(0, Set.of());

  /** The files have been told of all that the versions up to this one erased in these shards. */
  private record Known(long version, Set<Integer> shards) {}

  /** {@code history} hears which history they are of, and throws if it is not this node's. */
  Erasures(Machine machine, Holdings holdings, Consumer<Lineage> history) {
    this.machine = machine;
    this.holdings = holdings;
    this.history = history;
    this.fetching = new Permits(machine.scheduler(), 1);
  }

  void learnThrough(long version) {
    if (version > known.version
        || holdings.erased().hasChanged()
        || (known.version > 0 && !placed().allMatch(known.shards::contains))) {
      fetching.run(() -> fetch(Math.max(version, known.version)));
    }
  }

  /** Mends the list if it has changed, or lacks a shard that has come since. */
  void renew() {
    learnThrough(0);
  }

  private Stream<Integer> placed() {
    return holdings.shards().stream().map(ShardHolding::shard);
  }

  /** A shard that has left may still lie in a file. */
  private void fetch(long version) {
    Set<Integer> shards = new TreeSet<>(known.shards);
    placed().forEach(shards::add);
    shards.addAll(holdings.shardsInFiles());
    if (holdings.hasStrayPages()) {
      IntStream.range(0, holdings.spec().shards()).forEach(shards::add);
    }
    int[] numbers = shards.stream().mapToInt(shard -> shard).toArray();
    if (holdings.erased().hasChanged()) {
      AtomicReference<Erased> all = new AtomicReference<>(Erased.NONE);
      list(0, version, numbers, some -> all.set(all.get().plus(some.shards(), some.positions())));
      holdings.replaceErased(all.get());
      LOG.log(Level.WARNING, "The list of erased codes had changed. Test this machine's memory.");
    } else {
      long after = shards.equals(known.shards) ? known.version : 0;
      list(after, version, numbers, some -> holdings.noteErased(some.shards(), some.positions()));
    }
    known = new Known(version, shards);
  }

  private void list(long after, long upTo, int[] shards, Consumer<Reply.Erased> pages) {
    for (long reached = after; reached < upTo; ) {
      Reply.Erased some =
          machine
              .membership()
              .ask(new CatalogRequest.ListErased(holdings.spec().id(), reached, upTo, shards));
      history.accept(some.lineage());
      pages.accept(some);
      reached = some.lineage().head().version();
    }
  }

  /** See {@link NodeRequest.CheckErased}. */
  Reply.Verified check() {
    // First, since a repair that began before the erasure may be about to add a file.
    if (holdings.shards().stream().anyMatch(ShardHolding::isBehind)) {
      return new Reply.Verified(holdings.bytes(), "It is still copying replicas.");
    }
    OptionalLong left = holdings.bytesToErase();
    return new Reply.Verified(
        left.orElse(0),
        left.isEmpty()
            ? ""
            : "It has files to rewrite, which takes room on its disk, or to let go of once a load or a move ends.");
  }
}
