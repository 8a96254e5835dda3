package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Asks other nodes about their replicas through one version, before this one's may go (R8). */
final class OtherCopies {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PATIENCE_PER_STRING = Duration.ofNanos(100_000);
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private final Shards shards;
  private final Head head;
  private final Set<Integer> silent = new HashSet<>();

  OtherCopies(Shards shards, Head head) {
    this.shards = shards;
    this.head = head;
  }

  /** Far longer than it takes to check or to copy one replica. */
  Duration patience() {
    long strings = shards.history.strings(shards.spec) / shards.spec.shards();
    return PATIENCE.plus(PATIENCE_PER_STRING.multipliedBy(strings));
  }

  /** By the node's own word, for which it reads nothing. */
  boolean has(int node, int shard) {
    var prove = new NodeRequest.Prove(shards.spec.id(), head, new int[] {shard});
    try {
      return ask(node, prove, PATIENCE).shards().length == 1;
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
      return ask(node, verify, patience()).problem().isEmpty();
    } catch (PermacodeException no) {
      return false;
    }
  }

  /** Repairs wait meanwhile, so a node that answers no probe is given up, and not asked again. */
  private <R extends Reply> R ask(int node, NodeRequest<R> request, Duration patience) {
    if (silent.contains(node)) {
      throw PermacodeException.unavailable("Node " + node + " is silent.");
    }
    Call<R> call = shards.machine.membership().call(node, request);
    try {
      while (!shards.machine.scheduler().await(call.future(), SILENCE)
          && call.age().compareTo(patience) < 0) {
        shards.machine.membership().call(node, new NodeRequest.Probe()).await(SILENCE);
      }
    } catch (PermacodeException unanswered) {
      silent.add(node);
    }
    return call.result();
  }
}
