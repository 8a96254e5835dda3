package dev.permacode.server.replica;

import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.ShardHolding;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells a dictionary's files of its erasures. It runs before the node takes in any version's
 * record, so no shard serves, is repaired or reaches an erasure without them.
 */
final class Erasures {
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
        || (known.version > 0 && !placed().allMatch(known.shards::contains))) {
      fetching.run(() -> fetch(Math.max(version, known.version)));
    }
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
    for (long reached = shards.equals(known.shards) ? known.version : 0; reached < version; ) {
      Reply.Erased some =
          machine
              .membership()
              .ask(new CatalogRequest.ListErased(holdings.spec().id(), reached, version, numbers));
      history.accept(some.lineage());
      holdings.noteErased(some.shards(), some.positions());
      reached = some.lineage().head().version();
    }
    known = new Known(version, shards);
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
