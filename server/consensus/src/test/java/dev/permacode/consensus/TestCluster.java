package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** Numbered nodes with real folders, on a network in memory that can cut any of them off. */
final class TestCluster implements AutoCloseable {
  static final Tuning SMALL = new Tuning(40, 1 << 20, 1024, 512);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Sees a request before the network does, and may answer in its place. */
  interface Tap {
    @Nullable CompletableFuture<byte[]> intercept(int from, int to, byte[] request);
  }

  private final Path root;
  private final int seats;
  private final Tuning tuning;
  private final Map<Integer, RatisConsensus> running = new ConcurrentHashMap<>();
  private final Map<Integer, ListMachine> machines = new ConcurrentHashMap<>();
  private final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();
  volatile Tap tap = (_, _, _) -> null;
  volatile String host = "first";

  TestCluster(Path root, int seats, Tuning tuning) {
    this.root = root;
    this.seats = seats;
    this.tuning = tuning;
  }

  static TestCluster started(Path root, int seats, Tuning tuning) {
    TestCluster cluster = new TestCluster(root, seats, tuning);
    cluster.start(IntStream.range(0, seats).toArray());
    return cluster;
  }

  Address address(int node) {
    return new Address(host, node);
  }

  Path folder(int node) {
    return root.resolve("node-" + node);
  }

  RatisConsensus node(int node) {
    return running.get(node);
  }

  ListMachine machine(int node) {
    return machines.get(node);
  }

  void start(int... nodes) {
    List<Address> seeds = IntStream.range(0, seats).mapToObj(this::address).toList();
    for (int node : nodes) {
      machines.put(node, new ListMachine());
      running.put(
          node,
          RatisConsensus.start(
              folder(node),
              address(node),
              seeds,
              (to, request) -> carry(node, to, request),
              machine(node),
              tuning));
    }
  }

  private CompletableFuture<byte[]> carry(int from, Address to, byte[] request) {
    CompletableFuture<byte[]> intercepted = tap.intercept(from, to.port(), request);
    if (intercepted != null) {
      return intercepted;
    }
    if (from != to.port() && (cutOff.contains(from) || cutOff.contains(to.port()))) {
      return new CompletableFuture<>();
    }
    RatisConsensus target = running.get(to.port());
    return target == null || !running.containsKey(from) || !to.host().equals(host)
        ? CompletableFuture.failedFuture(PermacodeException.unavailable("refused"))
        : target.handle(request).copy();
  }

  /** Takes all the nodes off the network at once, as a crash would. */
  void stop(int... nodes) {
    List<RatisConsensus> stopping = Arrays.stream(nodes).mapToObj(running::remove).toList();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      stopping.forEach(node -> threads.execute(node::close));
    }
  }

  void cutOff(int node) {
    cutOff.add(node);
  }

  void reconnect(int node) {
    cutOff.remove(node);
  }

  void wipe(int node) throws IOException {
    FileUtils.deleteFully(folder(node));
  }

  /** Copies a stopped node's folder. */
  Path backUp(int node) throws IOException {
    Path copy = Files.createTempDirectory(root, "copy").resolve("node");
    copy(folder(node), copy);
    return copy;
  }

  void restore(int node, Path copy) throws IOException {
    wipe(node);
    copy(copy, folder(node));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  /** A node's files whose names match, sorted, leaving out those that were set aside. */
  List<Path> files(int node, String pattern) {
    Path group = folder(node).resolve("raft").resolve(CatalogFolder.GROUP.toString());
    try {
      List<Path> files = new ArrayList<>();
      for (Path place : List.of(folder(node), group.resolve("current"), group.resolve("sm"))) {
        CatalogFolder.list(place).stream()
            .filter(path -> CatalogFolder.name(path).matches(pattern))
            .forEach(files::add);
      }
      return files;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  Optional<Integer> leaderNow() {
    return running.entrySet().stream()
        .filter(node -> !cutOff.contains(node.getKey()) && node.getValue().leadingTerm() > 0)
        .map(Map.Entry::getKey)
        .findAny();
  }

  int leader() {
    long start = System.nanoTime();
    while (true) {
      Optional<Integer> leader = leaderNow();
      if (leader.isPresent()) {
        return leader.get();
      }
      pause(start, "a leader");
    }
  }

  /** The running nodes but this one, in order. */
  int[] others(int node) {
    return running.keySet().stream()
        .mapToInt(other -> other)
        .filter(other -> other != node)
        .sorted()
        .toArray();
  }

  static byte[] bytes(String command) {
    return command.getBytes(StandardCharsets.UTF_8);
  }

  /** Commits a command exactly once, in the way that the contract allows, whoever leads. */
  void commit(String command) {
    long start = System.nanoTime();
    while (true) {
      int leader = leader();
      try {
        node(leader).barrier().join();
        if (!machine(leader).commands().contains(command)) {
          node(leader).submit(bytes(command)).join();
        }
        return;
      } catch (CompletionException lostTheLead) {
        pause(start, "the commit of " + command);
      }
    }
  }

  List<String> commit(String prefix, int count) {
    List<String> commands = IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    commands.forEach(this::commit);
    return commands;
  }

  /** Waits until these nodes have rejoined and hold the same as the leader, and returns that. */
  List<String> settle(int... nodes) {
    await(
        "agreement",
        () ->
            Arrays.stream(nodes)
                .allMatch(
                    node ->
                        node(node).waitingFor().isEmpty()
                            && machine(node).commands().equals(machine(leader()).commands())));
    return machine(nodes[0]).commands();
  }

  void awaitWaitingFor(int node, String words) {
    await("'" + words + "'", () -> node(node).waitingFor().orElse("").contains(words));
  }

  void await(String what, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      pause(start, what);
    }
  }

  /** Watches for several election timeouts. */
  void assertNoLeader() {
    for (int look = 0; look < 150; look++) {
      assertThat(leaderNow()).isEmpty();
      sleep(10);
    }
  }

  private void pause(long start, String what) {
    if (System.nanoTime() - start > PATIENCE.toNanos()) {
      Map<Integer, String> states = new TreeMap<>();
      running.forEach(
          (number, node) ->
              states.put(number, machine(number).commands().size() + " " + node.waitingFor()));
      throw new AssertionError("Gave up waiting for " + what + ": " + states);
    }
    sleep(5);
  }

  static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException interrupted) {
      throw new AssertionError(interrupted);
    }
  }

  @Override
  public void close() {
    stop(others(-1));
  }
}
