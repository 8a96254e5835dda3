package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * How often each node has let a load down. This is the whole state of a {@link Routing}. Writers
 * add one for a node that fails them, the coordinator for a straggler too, and they agree by
 * merging.
 */
public record Strikes(@Tag(1) int[] nodes, @Tag(2) int[] counts) {
  public static final Strikes NONE = new Strikes(new int[0], new int[0]);

  public Strikes {
    if (nodes.length != counts.length) {
      throw new IllegalArgumentException("Each node needs a count.");
    }
  }

  public int of(int node) {
    int index = Arrays.binarySearch(nodes, node);
    return index < 0 ? 0 : counts[index];
  }

  /** These strikes, with at least {@code count} against the node. */
  public Strikes with(int node, int count) {
    return merge(new Strikes(new int[] {node}, new int[] {count}));
  }

  public Strikes merge(Strikes other) {
    Map<Integer, Integer> merged = new TreeMap<>();
    for (Strikes source : new Strikes[] {this, other}) {
      for (int i = 0; i < source.nodes.length; i++) {
        merged.merge(source.nodes[i], source.counts[i], Math::max);
      }
    }
    return new Strikes(
        merged.keySet().stream().mapToInt(Integer::intValue).toArray(),
        merged.values().stream().mapToInt(Integer::intValue).toArray());
  }
}
