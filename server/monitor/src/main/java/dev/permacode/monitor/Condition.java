package dev.permacode.monitor;

import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import java.util.Locale;

/** The worst that is true of a node, from the worst to the best. */
enum Condition {
  DOWN("Down", "×"),
  TROUBLED("In trouble", "!"),
  DRAINING("Draining", "↓"),
  BEHIND("Catching up", "↑"),
  UP("Up", "");

  final String label;

  /** So that colour is not the only sign. */
  final String mark;

  Condition(String label, String mark) {
    this.label = label;
    this.mark = mark;
  }

  static Condition of(NodeStatus node) {
    if (!node.up()) {
      return DOWN;
    } else if (!node.trouble().isEmpty()) {
      return TROUBLED;
    } else if (node.draining()) {
      return DRAINING;
    }
    return node.replicasBehind() > 0 ? BEHIND : UP;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
