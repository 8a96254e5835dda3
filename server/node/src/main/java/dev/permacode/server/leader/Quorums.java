package dev.permacode.server.leader;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Topology;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Counts, for each shard, the distinct holders that have confirmed something (R7). */
final class Quorums {
  private final Layout layout;

  /** For each shard, a bit for each of its holders. */
  private final byte[] confirmed;

  private int reached;

  Quorums(Layout layout) {
    this.layout = layout;
    this.confirmed = new byte[layout.spec().shards()];
  }

  /** Counts the node once, and only if it holds the shard. */
  void confirm(int node, int shard) {
    boolean before = isReached(shard);
    confirmed[shard] |= (byte) bit(node, shard);
    reached += !before && isReached(shard) ? 1 : 0;
  }

  boolean hasConfirmed(int node, int shard) {
    return (confirmed[shard] & bit(node, shard)) != 0;
  }

  private int bit(int node, int shard) {
    int replicas = layout.spec().replicas();
    for (int replica = 0; replica < replicas; replica++) {
      if (layout.holders()[shard * replicas + replica] == node) {
        return 1 << replica;
      }
    }
    return 0;
  }

  boolean isReached(int shard) {
    return Integer.bitCount(confirmed[shard]) >= layout.spec().majority();
  }

  boolean allReached() {
    return reached == confirmed.length;
  }

  IntStream unreached() {
    return IntStream.range(0, confirmed.length).filter(shard -> !isReached(shard));
  }

  /** Says which nodes keep a shard from its majority, given the trouble that some are in. */
  String explain(Topology topology, Map<Integer, String> trouble) {
    return explain(topology, trouble, "Bring these nodes back.");
  }

  String explain(Topology topology, Map<Integer, String> trouble, String advice) {
    return unreached()
        .mapToObj(
            shard -> {
              String reasons =
                  Arrays.stream(layout.holdersOf(shard))
                      .filter(node -> !hasConfirmed(node, shard) && trouble.containsKey(node))
                      .mapToObj(node -> topology.member(node) + ": " + trouble.get(node))
                      .collect(Collectors.joining(" "));
              return reasons.isEmpty()
                  ? ""
                  : "Shard %d (one of %d) lacks a majority of its replicas. %s %s"
                      .formatted(shard, confirmed.length - reached, reasons, advice);
            })
        .filter(sentence -> !sentence.isEmpty())
        .findFirst()
        .orElse("");
  }
}
