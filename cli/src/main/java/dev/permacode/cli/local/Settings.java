package dev.permacode.cli.local;

import com.sun.management.OperatingSystemMXBean;
import dev.permacode.cli.support.Size;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Role;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.server.NodeOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a local cluster remembers.
 *
 * @param seeds how many of the first nodes are seeds. It never changes: it decides the voters.
 * @param nodeMebibytes 0 to follow the machine and the number of nodes
 */
record Settings(
    List<Integer> ports,
    boolean portsGiven,
    int seeds,
    long nodeMebibytes,
    Map<String, String> nodeOptions) {
  static final Settings NONE = new Settings(List.of(), false, 0, 0, Map.of());

  /** In the cluster's folder, which is where its nodes run. */
  static final String CREDENTIALS = "credentials";

  private static final String CREDENTIAL_OPTION = "--credential";
  private static final int DEFAULT_NODES = 3;
  private static final int MOST_SEEDS = 5;
  private static final long LEAST_DEFAULT_MEBIBYTES = 96;
  private static final long MOST_DEFAULT_MEBIBYTES = 32 << 10;

  /**
   * Room for the catalog's log. A voter also gets a mebibyte for each node that it may have to
   * lead.
   */
  private static final long LEAST_VOTER_MEBIBYTES = 256;

  Settings with(Wishes wishes) throws IOException {
    boolean isNew = ports.isEmpty();
    int nodes = Objects.requireNonNullElse(wishes.nodes(), isNew ? DEFAULT_NODES : ports.size());
    Integer basePort = wishes.basePort();
    if (nodes < ports.size()) {
      throw PermacodeException.invalid(
          "This cluster has %d nodes. Leave --nodes out, or use another --dir."
              .formatted(ports.size()));
    }
    if (basePort != null && !isNew && !basePort.equals(ports.getFirst())) {
      throw PermacodeException.invalid(
          "This cluster's ports start at %d. Leave --base-port out, or use another --dir."
              .formatted(ports.getFirst()));
    }
    boolean given = basePort != null || portsGiven;
    List<Integer> grown = new ArrayList<>(ports);
    if (nodes > ports.size()) {
      int added = nodes - ports.size();
      int first =
          isNew && basePort != null
              ? basePort
              : given ? ports.getLast() + 1 : Ports.pick(added, ports);
      UsageException.check(first + added <= 65_536, "--base-port leaves too few ports.");
      IntStream.range(first, first + added).forEach(grown::add);
    }
    Map<String, String> options = new TreeMap<>(nodeOptions);
    options.putAll(wishes.nodeOptions());
    if (wishes.tls()) {
      options.put(CREDENTIAL_OPTION, CREDENTIALS + "/" + Role.NODE + ".pem");
    }
    Size memory = wishes.nodeMemory();
    return new Settings(
        grown,
        given,
        isNew ? Math.min(nodes, MOST_SEEDS) : seeds,
        memory == null ? nodeMebibytes : memory.mebibytes(),
        options);
  }

  boolean usesTls() {
    return nodeOptions.containsKey(CREDENTIAL_OPTION);
  }

  Address address(int node) {
    return new Address(Ports.HOST, ports.get(node));
  }

  List<Address> seedAddresses() {
    return IntStream.range(0, seeds).mapToObj(this::address).toList();
  }

  String seedList() {
    return listOfFirst(seeds);
  }

  private String listOfFirst(int nodes) {
    return IntStream.range(0, nodes)
        .mapToObj(node -> address(node).toString())
        .collect(Collectors.joining(","));
  }

  /** The node's options, but for its folder. */
  List<String> arguments(int node) {
    boolean voter = NodeOptions.defaults(address(node), seedAddresses()).isVoter();
    Size memory =
        new Size(Math.max(mebibytesEach(), voter ? LEAST_VOTER_MEBIBYTES + ports.size() : 0));
    List<String> arguments = new ArrayList<>();
    arguments.addAll(List.of("--listen", address(node).toString(), "--seeds", seedList()));
    arguments.addAll(List.of("--memory", memory.toString()));
    // Five voters do without a lost disk as they are, and a large cluster's list would be long.
    if (seeds < 5) {
      arguments.addAll(List.of("--all-nodes", listOfFirst(ports.size())));
    }
    Map<String, String> options = new TreeMap<>(nodeOptions);
    options.computeIfPresent(
        "--http", (_, first) -> new Address(Ports.HOST, Integer.parseInt(first) + node).toString());
    options.forEach((name, value) -> arguments.addAll(List.of(name, value)));
    return arguments;
  }

  /** By default nodes share half of the machine. The rest is for writers. */
  private long mebibytesEach() {
    if (nodeMebibytes > 0) {
      return nodeMebibytes;
    }
    long machine =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return Math.clamp(machine / 2 / ports.size(), LEAST_DEFAULT_MEBIBYTES, MOST_DEFAULT_MEBIBYTES);
  }
}
