package dev.permacode.faults.cluster;

import dev.permacode.core.env.Address;
import dev.permacode.faults.cluster.Link.Flow;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A network that can fail, on loopback and without privileges. Nodes go by names, and each party
 * resolves them to proxies of its own, so each pair and direction can be cut apart from the rest.
 *
 * <p>Parties are numbered: first the nodes, then the clients.
 */
public final class Network implements Closeable {
  private static final int MOST_PARTIES = 15;

  public final LateMessages late = new LateMessages();

  private final int nodes;
  private final int parties;
  private final Flow[][] flows;
  private final List<List<Link>> linksOf = new ArrayList<>();
  private final Map<Path, Integer> partyOfHostsFile = new ConcurrentHashMap<>();
  private final String firstSubnet = anySubnet();
  private final int port;
  private final boolean sortsMessages;
  private volatile String subnet = firstSubnet;

  /** Picks its addresses at random, and again if they are taken. */
  static Network open(int nodes, int clients, boolean sortsMessages) throws IOException {
    return open(
        () ->
            new Network(
                nodes,
                nodes + clients,
                ThreadLocalRandom.current().nextInt(10_000, 30_000),
                sortsMessages));
  }

  /** A network apart from this one, in which nodes go by the same addresses. */
  Network twin() throws IOException {
    return open(() -> new Network(nodes, parties, port, false));
  }

  private static Network open(Supplier<Network> candidates) throws IOException {
    for (int tries = 1; ; tries++) {
      Network network = candidates.get();
      try {
        network.listen();
        return network;
      } catch (BindException taken) {
        network.close();
        if (tries == 10) {
          throw taken;
        }
      }
    }
  }

  private Network(int nodes, int parties, int port, boolean sortsMessages) {
    if (parties > MOST_PARTIES) {
      throw new IllegalArgumentException("Too many parties for one subnet: " + parties);
    }
    this.nodes = nodes;
    this.parties = parties;
    this.port = port;
    this.sortsMessages = sortsMessages;
    flows = new Flow[parties][parties];
    for (int from = 0; from < parties; from++) {
      linksOf.add(new ArrayList<>());
      for (int to = 0; to < parties; to++) {
        flows[from][to] = new Flow();
      }
    }
  }

  private static String anySubnet() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return "127." + random.nextInt(1, 255) + "." + random.nextInt(256) + ".";
  }

  /** Has every node's name lead to a new address, and its old one nowhere. They must be down. */
  public void renumber() throws IOException {
    linksOf.forEach(links -> links.forEach(Link::strand));
    subnet = anySubnet();
    listen();
    for (Path file : partyOfHostsFile.keySet()) {
      writeHosts(file);
    }
  }

  private void listen() throws IOException {
    for (int from = 0; from < parties; from++) {
      for (int to = 0; to < nodes; to++) {
        if (from != to) {
          Link link = link(from, to);
          linksOf.get(from).add(link);
          linksOf.get(to).add(link);
        }
      }
    }
  }

  private Link link(int from, int to) throws IOException {
    InetSocketAddress exit = new InetSocketAddress(host(to, to), port);
    return new Link(
        new InetSocketAddress(host(from, to), port),
        exit,
        flows[from][to],
        flows[to][from],
        sortsMessages ? Optional.of(() -> new Sorter(late, from, exit)) : Optional.empty());
  }

  /** Where a party finds a node. Where a node finds itself is where it listens. */
  private String host(int party, int node) {
    return subnet + placeOf(party, node);
  }

  private static int placeOf(int party, int node) {
    return 1 + party * MOST_PARTIES + node;
  }

  Address address(int node) {
    return new Address("n" + node + ".test", port);
  }

  /** A member that has lost its address to another is left with one that leads nowhere. */
  boolean has(Address address) {
    return address.port() == port;
  }

  int nodeAt(Address address) {
    return IntStream.range(0, nodes)
        .filter(node -> address(node).equals(address))
        .findFirst()
        .orElseThrow();
  }

  Address resolve(int party, Address address) {
    return new Address(host(party, nodeAt(address)), port);
  }

  /** A further port of a party's own, counted from 1. No fault lies on the way to it. */
  Address sidePort(int party, int number) {
    return new Address(firstSubnet + placeOf(party, Math.min(party, nodes - 1)), port + number);
  }

  /** The JVM option that gives a process this party's view. */
  String javaOption(int party, Path folder) throws IOException {
    Path file = folder.resolve("hosts-" + party);
    if (partyOfHostsFile.putIfAbsent(file, party) == null) {
      writeHosts(file);
    }
    return "-Djdk.net.hosts.file=" + file;
  }

  /** Java reads the file for each name that it has not cached. */
  private void writeHosts(Path file) throws IOException {
    int party = Objects.requireNonNull(partyOfHostsFile.get(file));
    Files.write(
        file,
        IntStream.range(0, nodes)
            .mapToObj(node -> host(party, node) + " " + address(node).host())
            .toList());
  }

  public List<Integer> parties() {
    return IntStream.range(0, parties).boxed().toList();
  }

  /** One way only. */
  public void cut(List<Integer> senders, List<Integer> receivers) {
    senders.forEach(from -> receivers.forEach(to -> flows[from][to].cut = true));
  }

  /** Cuts these parties off from all the others, both ways. */
  public void isolate(List<Integer> side) {
    List<Integer> others = parties().stream().filter(party -> !side.contains(party)).toList();
    cut(side, others);
    cut(others, side);
  }

  public void slowDown(int party, int delayMillis) {
    for (int other = 0; other < parties; other++) {
      flows[party][other].delayMillis = delayMillis;
      flows[other][party].delayMillis = delayMillis;
    }
  }

  /** As TCP shows it: that share of the party's sends and receipts wait to be sent again. */
  public void losePackets(int party, int percent) {
    for (int other = 0; other < parties; other++) {
      flows[party][other].lostPercent = percent;
      flows[other][party].lostPercent = percent;
    }
  }

  public void resetConnections(int party) {
    linksOf.get(party).forEach(Link::reset);
  }

  public void heal() {
    for (Flow[] row : flows) {
      for (Flow flow : row) {
        flow.cut = false;
        flow.delayMillis = 0;
        flow.lostPercent = 0;
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (List<Link> links : linksOf) {
      for (Link link : links) {
        link.close();
      }
    }
  }
}
