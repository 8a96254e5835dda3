package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A dictionary and where its shards are.
 *
 * @param epoch rises with every change of holders
 * @param holders for each shard in turn the ids of its replicas' nodes, the preferred server first
 * @param moves replicas that are being copied; they count for nothing until they become holders
 * @param ring the order of nodes that placement aims at, in which only neighbours share shards
 */
public record Layout(
    @Tag(1) DictionarySpec spec,
    @Tag(2) long epoch,
    @Tag(3) int[] holders,
    @Tag(4) List<Move> moves,
    @Tag(5) int[] ring) {
  /** A layout whose ring is yet to be chosen. */
  public Layout(DictionarySpec spec, long epoch, int[] holders, List<Move> moves) {
    this(spec, epoch, holders, moves, new int[0]);
  }

  /** Node {@code to} is to replace node {@code from} as a holder of the shard. */
  public record Move(@Tag(1) int shard, @Tag(2) int from, @Tag(3) int to) {}

  /** Whether every replica is, and is moving to, the same place in both. */
  public boolean isLike(Layout other) {
    return epoch == other.epoch
        && Arrays.equals(holders, other.holders)
        && moves.equals(other.moves);
  }

  public int[] holdersOf(int shard) {
    return Arrays.copyOfRange(holders, shard * spec.replicas(), (shard + 1) * spec.replicas());
  }

  /** The nodes that may join its get-or-assign calls, the preferred first. */
  public int[] joiners() {
    return holdersOf(Math.floorMod(spec.id(), spec.shards()));
  }

  public boolean holds(int node, int shard) {
    for (int replica = 0; replica < spec.replicas(); replica++) {
      if (holders[shard * spec.replicas() + replica] == node) {
        return true;
      }
    }
    return false;
  }

  public int[] shardsOf(int node) {
    IntStream.Builder shards = IntStream.builder();
    for (int slot = 0; slot < holders.length; slot++) {
      if (holders[slot] == node) {
        shards.add(slot / spec.replicas());
      }
    }
    return shards.build().toArray();
  }

  /** Every node that holds a shard, in rising order. */
  public int[] nodes() {
    BitSet nodes = new BitSet();
    for (int node : holders) {
      nodes.set(node);
    }
    return nodes.stream().toArray();
  }
}
