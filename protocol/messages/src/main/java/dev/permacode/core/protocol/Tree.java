package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.OptionalInt;

/**
 * How a large cluster keeps its traffic off the leader. Nodes form groups by id, and one node of
 * each relays for the rest. Relays keep nothing that matters, so any node can stand in for one.
 *
 * @param width the ids in a group
 * @param relays each group's relay; none in a cluster that is small enough to do without
 */
public record Tree(@Tag(1) int width, @Tag(2) int[] relays) {
  /**
   * Up to this many nodes, or writers of one load, talk to the leader directly. The fault check
   * lowers it, so that its few nodes use relays.
   */
  public static final int FAN_OUT = Integer.getInteger("permacode.fanOut", 32);

  public static final Tree NONE = new Tree(1, new int[0]);

  public Tree {
    if (width < 1) {
      throw new IllegalArgumentException("A group has at least one node.");
    }
  }

  /** The width that leaves no more groups than a group has nodes. */
  public static int widthFor(int nodes, int fanOut) {
    return Math.max(fanOut, (int) Math.ceil(Math.sqrt(nodes)));
  }

  /** The node's relay, unless it has none or is one. */
  public OptionalInt relayOf(int node) {
    int group = node / width;
    return group < relays.length && relays[group] != node
        ? OptionalInt.of(relays[group])
        : OptionalInt.empty();
  }

  public boolean inOneGroup(int node, int other) {
    return node / width == other / width;
  }
}
