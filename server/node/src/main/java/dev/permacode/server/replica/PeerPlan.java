package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.storage.Chain;
import dev.permacode.storage.RepairWriter.Gap;
import dev.permacode.storage.ShardHolding;
import dev.permacode.storage.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Finds what a shard lacks from a peer's list of its own segments, so that a copy costs the catalog
 * one record for each gap, however many versions there were.
 *
 * <p>The list proves nothing. The catalog's digest for its last segment covers the codes, counts
 * and strings of all before it, so the copy counts only once it has that digest (R4, R9).
 */
final class PeerPlan {
  private final Shards shards;
  private final BiFunction<Integer, NodeRequest.ListSegments, Optional<Reply.Segments>> askPeer;

  PeerPlan(
      Shards shards,
      BiFunction<Integer, NodeRequest.ListSegments, Optional<Reply.Segments>> askPeer) {
    this.shards = shards;
    this.askPeer = askPeer;
  }

  /** By the first of the peers whose list ends in a segment that the catalog has. */
  Optional<Gap> gapOf(ShardHolding shard, List<Integer> peers, int mostSteps) {
    Chain chain = shard.chain();
    NodeRequest.ListSegments request =
        new NodeRequest.ListSegments(
            shards.spec.id(), shard.shard(), chain.through().size(), shard.endOfGap(), mostSteps);
    for (int peer : peers) {
      Optional<Gap> gap =
          askPeer.apply(peer, request).flatMap(listed -> gapOf(shard.shard(), chain, listed));
      if (gap.isPresent()) {
        return gap;
      }
    }
    return Optional.empty();
  }

  private Optional<Gap> gapOf(int shard, Chain chain, Reply.Segments listed) {
    int last = listed.counts().length - 1;
    if (last < 0 || !rises(listed, chain.through().size())) {
      return Optional.empty();
    }
    Change change;
    try {
      change = shards.history.changeWith(listed.firstCodes()[last], shard);
    } catch (PermacodeException e) {
      // The peer's last segment may be of a version that the catalog has lost.
      e.rethrowUnless(Kind.NOT_FOUND);
      return Optional.empty();
    }
    List<Change.Segment> segments = new ArrayList<>();
    for (int i = 0; i < last; i++) {
      segments.add(new Change.Segment(shard, listed.firstCodes()[i], listed.counts()[i], 0));
    }
    if (!segments.addAll(
        change.segments().stream()
            .filter(recorded -> recorded.firstCode() == listed.firstCodes()[last])
            .toList())) {
      return Optional.empty();
    }
    // A repair reads only the first step's parent, and the last one's version and digest.
    List<Step> steps =
        segments.stream()
            .map(segment -> new Step(chain.through(), change.head(), change.staging(), segment))
            .toList();
    return Optional.of(new Gap(shard, chain.digest(), steps));
  }

  private static boolean rises(Reply.Segments listed, long after) {
    long size = after;
    for (int i = 0; i < listed.counts().length; i++) {
      if (listed.firstCodes()[i] <= size || listed.counts()[i] <= 0) {
        return false;
      }
      size = listed.firstCodes()[i] + listed.counts()[i] - 1;
    }
    return true;
  }
}
