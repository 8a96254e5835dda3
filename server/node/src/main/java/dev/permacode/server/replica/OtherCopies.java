package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import java.time.Duration;

/** Asks other nodes about their replicas through one version, before this one's may go (R8). */
record OtherCopies(Shards shards, Head head) {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PATIENCE_PER_STRING = Duration.ofNanos(100_000);

  /** Far longer than it takes to check or to copy one replica. */
  Duration patience() {
    long strings = shards.history.strings(shards.spec) / shards.spec.shards();
    return PATIENCE.plus(PATIENCE_PER_STRING.multipliedBy(strings));
  }

  /** By the node's own word, for which it reads nothing. */
  boolean has(int node, int shard) {
    var prove = new NodeRequest.Prove(shards.spec.id(), head, new int[] {shard});
    try {
      return shards.machine.membership().call(node, prove).await(PATIENCE).shards().length == 1;
    } catch (PermacodeException no) {
      return false;
    }
  }

  boolean hasOnDisk(int node, int shard) {
    return passes(node, new NodeRequest.Verify(shards.spec.id(), head, shard, true));
  }

  boolean verifies(int node, int shard) {
    return hasOnDisk(node, shard)
        && passes(node, new NodeRequest.Verify(shards.spec.id(), head, shard));
  }

  private boolean passes(int node, NodeRequest.Verify verify) {
    try {
      return shards.machine.membership().call(node, verify).await(patience()).problem().isEmpty();
    } catch (PermacodeException no) {
      return false;
    }
  }
}
