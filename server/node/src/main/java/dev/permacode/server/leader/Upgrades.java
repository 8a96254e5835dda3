package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.Command;
import dev.permacode.server.leader.Changes.Change;
import java.util.List;
import java.util.function.Predicate;

/** Raises the cluster's format level, once no node would be left behind. */
final class Upgrades {
  /** A node that has been silent for less may be starting, or unknown to a new leader. */
  private static final long SECONDS_TO_START = 10;

  private Upgrades() {}

  /** The status must be fresh. */
  static Reply.Upgraded raise(Office office, ClusterStatus status, Change change) {
    int target = status.newestFormatLevel();
    List<NodeStatus> down = status.nodes().stream().filter(node -> !node.up()).toList();
    if (!down.isEmpty() && down.stream().allMatch(n -> n.silentSeconds() < SECONDS_TO_START)) {
      throw PermacodeException.unavailable(
          "These nodes have yet to answer: %s."
              .formatted(StatusReport.names(down.stream().map(NodeStatus::address).toList())));
    }
    refuseIfAny(
        status,
        node -> !node.up(),
        "These nodes don't answer, so their release is unknown: %s. Start them on the new release, or drain them.");
    refuseIfAny(
        status,
        node -> node.newestFormatLevel() < target,
        "These nodes run a release that doesn't know format level "
            + target
            + ": %s. Restart them on the new release.");
    if (target > status.formatLevel()) {
      change.propose(new Command.Upgrade(target));
    }
    change.confirm();
    return new Reply.Upgraded(office.catalog.topology().level());
  }

  private static void refuseIfAny(ClusterStatus status, Predicate<NodeStatus> unfit, String why) {
    List<String> nodes = status.nodes().stream().filter(unfit).map(NodeStatus::address).toList();
    if (!nodes.isEmpty()) {
      throw PermacodeException.invalid(
          "The cluster stays at format level "
              + status.formatLevel()
              + ". "
              + why.formatted(StatusReport.names(nodes)));
    }
  }
}
