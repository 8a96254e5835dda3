package dev.permacode.pipeline.worker;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.Tree;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps a worker connected to every node of a large cluster. On 250 machines the handshakes would
 * otherwise cost the first hour after a restart more than its rows do.
 */
final class NodeConnections {
  /** With more nodes, writers go through relays, and need few connections. */
  private static final int MOST_NODES = 512;

  private static final int RENEWALS_PER_LISTING = 30;

  private final Transport transport;
  private final Supplier<ClusterStatus> status;
  private List<Address> nodes = List.of();
  private int untilListing;

  NodeConnections(Transport transport, Supplier<ClusterStatus> status) {
    this.transport = transport;
    this.status = status;
  }

  /** Opens those that are not open. For one thread at a time. */
  void renew() {
    if (untilListing-- <= 0) {
      try {
        nodes = status.get().nodes().stream().map(it -> Address.parse(it.address())).toList();
        untilListing = RENEWALS_PER_LISTING;
      } catch (PermacodeException theNextRenewalAsksAgain) {
        // The nodes that it knows of stay in use.
      }
    }
    if (nodes.size() >= Tree.FAN_OUT && nodes.size() <= MOST_NODES) {
      nodes.forEach(transport::prepare);
    }
  }
}
