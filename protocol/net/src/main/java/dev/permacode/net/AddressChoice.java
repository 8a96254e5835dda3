package dev.permacode.net;

import dev.permacode.core.env.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Chooses which of a name's addresses to dial. They take turns, unless one has proved to be the
 * node of that name, and any that accepts no connection is passed over.
 *
 * <p>Answers come through the JVM's cache, whose lifetime is for the program to set: it is shared
 * with everything else that runs there.
 */
final class AddressChoice {
  private static final int PROBE_MILLIS = 500;

  private static final Comparator<InetAddress> IPV4_FIRST =
      Comparator.<InetAddress>comparingInt(address -> address.getAddress().length)
          .thenComparing(InetAddress::getHostAddress);

  interface Resolver {
    InetAddress[] addressesOf(String host) throws UnknownHostException;
  }

  private final Resolver resolver;

  /** For each name, where in its list the next choice starts. */
  private final Map<Address, Integer> turns = new ConcurrentHashMap<>();

  final class Choice {
    final InetSocketAddress remote;
    private final Address peer;
    private final int turn;

    private Choice(Address peer, InetAddress address, int turn) {
      this.remote = new InetSocketAddress(address, peer.port());
      this.peer = peer;
      this.turn = turn;
    }

    /** Blocks. Whether the name now stands only for other addresses. */
    boolean isOutdated() {
      try {
        return !List.of(resolver.addressesOf(peer.host())).contains(remote.getAddress());
      } catch (UnknownHostException mayComeBack) {
        return false;
      }
    }

    /** Has the next choice start with this one. */
    void keep() {
      turns.put(peer, turn);
    }
  }

  AddressChoice(Resolver resolver) {
    this.resolver = resolver;
  }

  /** Blocks. The last address to be tried is left for the caller, who can say why it failed. */
  Choice choose(Address peer) throws UnknownHostException {
    List<InetAddress> all = new ArrayList<>(List.of(resolver.addressesOf(peer.host())));
    // Name servers shuffle their answers, which would undo the turns.
    all.sort(IPV4_FIRST);
    int turn = turns.getOrDefault(peer, 0) % all.size();
    for (int left = all.size(); left > 1 && !accepts(all.get(turn), peer.port()); left--) {
      turn = (turn + 1) % all.size();
    }
    turns.put(peer, turn + 1);
    return new Choice(peer, all.get(turn), turn);
  }

  private static boolean accepts(InetAddress address, int port) {
    try (Socket probe = new Socket(Proxy.NO_PROXY)) {
      probe.connect(new InetSocketAddress(address, port), PROBE_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
