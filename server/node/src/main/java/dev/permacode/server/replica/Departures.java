package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Lets go of the shards that are no longer placed here, once a holder has read them from its disk.
 * A placement alone is not enough (R8): a catalog that has lost a move names nodes that have none.
 * That reading waits until it would free some room, or every restart would ask for it again.
 */
final class Departures {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Shards shards;

  /** The departed shards that a holder had, by its own word, when they were last asked about. */
  private volatile Set<Integer> heldElsewhere = Set.of();

  Departures(Shards shards) {
    this.shards = shards;
  }

  boolean areDue(boolean needsRoom) {
    return !heldElsewhere.equals(Set.copyOf(shards.holdings.departed()))
        || !worthReleasing(needsRoom).isEmpty();
  }

  private List<Integer> worthReleasing(boolean needsRoom) {
    return needsRoom ? shards.holdings.departed() : shards.holdings.departedKeepingFiles();
  }

  /** A slab that goes on into lost versions counts, since its first strings can be fetched. */
  static Reply.Proved prove(Shards shards, NodeRequest.ProveKept request) {
    List<Integer> departed = shards.holdings.departed();
    List<Integer> kept =
        Arrays.stream(request.shards()).boxed().filter(departed::contains).toList();
    long version = request.at().version();
    shards.retrace(kept, version);
    return new Reply.Proved(
        kept.stream()
            .filter(shard -> !Shards.lacks(shards.holdings.retrace(shard), version))
            .mapToInt(shard -> shard)
            .toArray());
  }

  /** Throws, saying why, if all of some shard's holders answer that they lack it. */
  void settle(Progress progress, boolean needsRoom) {
    Head head = progress.head();
    // A proof of the surviving versions says nothing of the later ones, which may yet return.
    Membership membership = shards.machine.membership();
    Topology placement = membership.topology();
    boolean mayRelease =
        !progress.mayLackHistory()
            && !shards.hasSeenMoreThanCatalog()
            && membership.isWitnessed(placement);
    List<Integer> toRelease = mayRelease ? worthReleasing(needsRoom) : List.of();
    Set<Integer> proved = new TreeSet<>();
    Layout layout = shards.layout();
    OtherCopies others = new OtherCopies(shards, head);
    Set<Integer> lacked = new TreeSet<>(shards.holdings.departed());
    Map<Integer, Call<Reply.Proved>> calls = new TreeMap<>();
    for (int node : layout.nodes()) {
      int[] its = Arrays.stream(layout.shardsOf(node)).filter(lacked::contains).toArray();
      if (its.length > 0) {
        NodeRequest.Prove prove = new NodeRequest.Prove(shards.spec.id(), head, its);
        calls.put(node, membership.call(node, prove));
      }
    }
    calls.forEach(
        (node, call) -> {
          try {
            for (int shard : call.await(PATIENCE).shards()) {
              lacked.remove(shard);
              proved.add(shard);
              if (toRelease.contains(shard)
                  && shards.holdings.departed().contains(shard)
                  && others.hasOnDisk(node, shard)
                  && membership.topology().revision() == placement.revision()) {
                shards.holdings.release(shard);
              }
            }
          } catch (PermacodeException askedAgainLater) {
            lacked.removeIf(shard -> layout.holds(node, shard));
          }
        });
    heldElsewhere = proved;
    if (!lacked.isEmpty()) {
      try {
        shards.retrace(lacked, head.version());
      } catch (PermacodeException nextTime) {
        // The operator is told of the files all the same.
      }
      throw PermacodeException.unavailable(
          "It may have the only copy of shard %d of '%s', whose holders lack version %d. They fetch it by themselves. Only if they stay as far behind for minutes, copy its files data/%s-* to one of them, and restart that one."
              .formatted(
                  lacked.iterator().next(),
                  shards.spec.name(),
                  head.version(),
                  shards.spec.identity()));
    }
  }
}
