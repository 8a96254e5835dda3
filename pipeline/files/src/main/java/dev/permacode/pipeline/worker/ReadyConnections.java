package dev.permacode.pipeline.worker;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.Tree;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps a worker connected to all of its peers in a large cluster. On 250 machines the handshakes
 * would otherwise cost the first hour after a restart more than its rows do.
 */
public final class ReadyConnections implements AutoCloseable {
  private static final Duration RENEW_EVERY = Duration.ofSeconds(15);

  /** Peers join while a cluster starts, and seldom later. */
  private static final int MOST_RENEWALS_PER_LISTING = 64;

  private final Transport transport;
  private final int mostPeers;
  private final Supplier<List<String>> listing;
  private final Thread thread;

  /**
   * {@code listing} asks the cluster for the peers' addresses. If it has too many, none is dialled.
   */
  public ReadyConnections(Transport transport, int mostPeers, Supplier<List<String>> listing) {
    this.mostPeers = mostPeers;
    this.transport = transport;
    this.listing = listing;
    this.thread = Thread.ofPlatform().daemon().name("ready-connections").start(this::run);
  }

  private void run() {
    List<Address> peers = List.of();
    try {
      for (int renewals = 1; ; renewals = Math.min(2 * renewals, MOST_RENEWALS_PER_LISTING)) {
        try {
          peers = listing.get().stream().map(Address::parse).toList();
        } catch (PermacodeException noAnswer) {
          // The peers that it knows of stay in use.
        }
        for (int i = 0; i < renewals; i++) {
          if (peers.size() >= Tree.FAN_OUT && peers.size() <= mostPeers) {
            peers.forEach(transport::prepare);
          }
          Thread.sleep(RENEW_EVERY);
        }
      }
    } catch (InterruptedException closed) {
      // The transport's owner closes the connections.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
