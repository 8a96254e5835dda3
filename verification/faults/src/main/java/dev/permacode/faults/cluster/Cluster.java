package dev.permacode.faults.cluster;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.security.Credential;
import dev.permacode.faults.clients.Bucket;
import dev.permacode.faults.clients.Gateway;
import dev.permacode.faults.clients.Http;
import dev.permacode.faults.clients.Launcher;
import dev.permacode.faults.clients.Library;
import dev.permacode.faults.clients.Recorder;
import dev.permacode.net.NettyTransport;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Node processes on this machine, and clients that reach them through the failing network. */
public final class Cluster implements Closeable {
  /** Places in the network for clients. A split can leave them on different sides. */
  public static final int CLIENT_PLACES = 3;

  /** How many nodes can be added to the seeds. */
  public static final int SPARE_NODES = 3;

  private static final int SMALL_FAN_OUT = 2;
  private static final int GATEWAY_PLACE = 1;

  /** The nodes that {@link #mend} keeps running. */
  public final List<Node> nodes = new CopyOnWriteArrayList<>();

  public final List<Daemon> workers = new ArrayList<>();

  public final Network network;
  public final Optional<Store> store;
  public final Optional<BucketInMemory> bucketInMemory;

  private final Path permacode;
  private final Path folder;
  private final Path keys;
  private final Recorder recorder;
  private final List<Address> seeds;
  private final Duration repairAfter;
  private final Set<Feature> features;
  private final int fanOut;
  private final NettyTransport transport;
  private final Set<Class<?>> requestsSeen = ConcurrentHashMap.newKeySet();
  private final @Nullable Daemon gateway;

  private int nodesMade;

  public Cluster(
      Path permacode,
      Path folder,
      int size,
      Duration repairAfter,
      Set<Feature> features,
      Recorder recorder)
      throws IOException {
    this(
        permacode,
        folder,
        folder.resolve("keys"),
        size,
        repairAfter,
        features,
        recorder,
        Network.open(size + SPARE_NODES, CLIENT_PLACES, features.contains(Feature.LATE_MESSAGES)));
    while (nodes.size() < size) {
      addNode();
    }
  }

  private Cluster(
      Path permacode,
      Path folder,
      Path keys,
      int size,
      Duration repairAfter,
      Set<Feature> features,
      Recorder recorder,
      Network network)
      throws IOException {
    this.permacode = permacode;
    this.keys = keys;
    this.folder = folder;
    this.recorder = recorder;
    this.repairAfter = repairAfter;
    this.features = features;
    this.fanOut = has(Feature.RELAYS) ? SMALL_FAN_OUT : Tree.FAN_OUT;
    this.network = network;
    this.store =
        has(Feature.S3)
            ? Optional.of(
                new Store(
                    folder.resolve("store"),
                    port -> network.sidePort(size + SPARE_NODES, port),
                    recorder))
            : Optional.empty();
    this.bucketInMemory =
        has(Feature.TIMED)
            ? Optional.of(new BucketInMemory(port -> network.sidePort(size + SPARE_NODES, port)))
            : Optional.empty();
    this.seeds = IntStream.range(0, size).mapToObj(network::address).toList();
    if (has(Feature.TLS) && !Files.exists(keys)) {
      makeCredentials();
    }
    this.transport = new NettyTransport(1, credential("admin").map(Credential::read).orElse(null));
    this.gateway = has(Feature.GATEWAY) ? newGateway() : null;
    if (has(Feature.WORKERS)) {
      addWorkers();
    }
  }

  /**
   * A stopped cluster on a network of its own, with what the disks hold at one moment, and nothing
   * on the one that is wiped.
   */
  public Cluster copyWithout(Node wiped, Path home) throws IOException {
    Set<Feature> kept =
        EnumSet.of(Feature.TLS, Feature.ZONES, Feature.RELAYS, Feature.LOST_WITNESS);
    kept.retainAll(features);
    Cluster copy =
        new Cluster(
            permacode,
            Files.createDirectories(home),
            keys,
            seeds.size(),
            repairAfter,
            kept,
            recorder,
            network.twin());
    nodes.forEach(Node::freeze);
    try {
      Folders.copy(witness(), copy.witness());
      for (Node node : nodes) {
        Node twin = copy.addNode(node.index);
        if (!node.equals(wiped)) {
          Folders.copy(node.folder, twin.folder);
        }
      }
    } finally {
      nodes.forEach(Node::thaw);
    }
    return copy;
  }

  public Path witness() {
    return folder.resolve("witness");
  }

  private String inStoreOr(Path local) {
    return store.isPresent() || bucketInMemory.isPresent()
        ? Bucket.URL + "/" + local.getFileName()
        : local.toString();
  }

  public boolean has(Feature feature) {
    return features.contains(feature);
  }

  private void makeCredentials() throws IOException {
    List<String> arguments =
        List.of("credential", "init", "--dir=" + keys, "--host=" + jsonPort().host());
    Process init =
        new Launcher(permacode, "", "", Optional.empty())
            .command(arguments)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    if (init.onExit().join().exitValue() != 0) {
      throw new IOException("The credentials could not be made.");
    }
  }

  private Optional<Path> credential(String role) {
    return Optional.of(keys.resolve(role + ".pem")).filter(_ -> has(Feature.TLS));
  }

  public Node addNode() throws IOException {
    return addNode(nodesMade++);
  }

  private Node addNode(int index) throws IOException {
    Path home = folder.resolve("node-" + index);
    ProcessBuilder command =
        server(
            index,
            "node",
            "--data=" + home,
            "--listen=" + network.address(index),
            "--http=" + network.sidePort(index, 1),
            "--seeds=" + addresses(),
            has(Feature.TIMED) ? "--memory=512m" : "--memory=256m",
            "--repair-after=" + repairAfter.toSeconds());
    hurry(command, "--abandon-after=4", "--scrub-every=20");
    if (has(Feature.ZONES)) {
      command.command().add("--rack=zone-" + index % Node.ZONES);
    }
    Files.createDirectories(witness());
    if (has(Feature.LOST_WITNESS)) {
      command.environment().put("XDG_STATE_HOME", witness().toString());
    } else {
      command.command().add("--witness=" + inStoreOr(witness()));
    }
    FailingCalls disk = new FailingCalls(Path.of(home + ".orders"));
    if (has(Feature.FAILING_CALLS)) {
      command.environment().putAll(disk.environment(home));
    }
    nodes.add(new Node(index, network.address(index), home, disk, command, recorder));
    return nodes.getLast();
  }

  private Daemon newGateway() throws IOException {
    ProcessBuilder command =
        server(
            gatewayParty(),
            "gateway",
            "--http=" + jsonPort(),
            "--flight=" + flightPort(),
            "--memory=2g",
            "--calls=6");
    hurry(command, "--timeout=4");
    return new Daemon("gateway", command, folder.resolve("gateway.log"), recorder);
  }

  /** Shortens timers, so that more happens in a trial. */
  private void hurry(ProcessBuilder command, String... options) {
    if (!has(Feature.TIMED)) {
      command.command().addAll(List.of(options));
    }
  }

  public int gatewayParty() {
    return clientParty(GATEWAY_PLACE);
  }

  /** The clients' inputs and outputs. */
  public Path files() {
    return folder.resolve("files");
  }

  private void addWorkers() throws IOException {
    addWorker("local-worker", server(clientParty(0), "worker", "--memory=512m"));
    for (int i = 0; i < 3; i++) {
      addWorker(
          "worker-" + i,
          server(clientParty(i % 2), "worker", "--memory=512m", "--root=" + inStoreOr(files())));
    }
  }

  private void addWorker(String name, ProcessBuilder command) {
    workers.add(new Daemon(name, command, folder.resolve(name + ".log"), recorder));
  }

  private ProcessBuilder server(int party, String... arguments) throws IOException {
    List<String> all = new ArrayList<>(List.of(arguments));
    credential("node").ifPresent(file -> all.add("--credential=" + file));
    return launcher(party).command(all);
  }

  private Address jsonPort() {
    return network.sidePort(gatewayParty(), 1);
  }

  private Address flightPort() {
    return network.sidePort(gatewayParty(), 2);
  }

  public Daemon gateway() {
    return Objects.requireNonNull(gateway);
  }

  public Gateway callGateway() {
    return new Gateway(jsonPort(), flightPort(), credential("load"), recorder);
  }

  /** What one of a node's health checks objects to; empty if nothing. */
  public String objection(Node node, String check) {
    try (Http http = new Http(network.sidePort(node.index, 1), credential("read"))) {
      HttpResponse<String> answer = http.get(check);
      return answer.statusCode() == 200 ? "" : answer.body();
    } catch (IOException e) {
      return e.toString();
    }
  }

  public int clientParty(int place) {
    return seeds.size() + SPARE_NODES + place;
  }

  private String addresses() {
    return seeds.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  public Launcher launcher(int party) throws IOException {
    String options = network.javaOption(party, folder) + " -Dpermacode.fanOut=" + fanOut;
    return new Launcher(
        permacode,
        addresses(),
        has(Feature.TIMED) ? options + Launcher.BOTH_COMPILERS : options,
        credential("admin"),
        store
            .map(it -> it.bucket)
            .or(() -> bucketInMemory.map(it -> it.seenFrom(party % Node.ZONES))));
  }

  public Library connect(int place, Duration timeout) {
    return connect(place, timeout, _ -> true);
  }

  /** A client whose calls fail at once to any node that the filter refuses. */
  public Library connect(int place, Duration timeout, Predicate<Address> reachable) {
    return connect(place, ClientOptions.defaults().withTimeout(timeout), reachable);
  }

  public Library connect(int place, ClientOptions options, Predicate<Address> reachable) {
    Transport view =
        (to, request) -> {
          note(request);
          return reachable.test(to) && network.has(to)
              ? transport.call(network.resolve(clientParty(place), to), request)
              : CompletableFuture.failedFuture(PermacodeException.unavailable("No route."));
        };
    return new Library(
        Permacode.over(
            new SystemScheduler(),
            view,
            new LocalDisk(folder),
            Optional.empty(),
            seeds,
            options,
            fanOut),
        recorder);
  }

  private void note(byte[] request) {
    requestsSeen.add(Envelope.decode(request).request().getClass());
  }

  /** Whether any library sent such a request. It shows that a trial reached what it is for. */
  public boolean wasAsked(Class<?> request) {
    return requestsSeen.contains(request);
  }

  /** Ends every fault. */
  public void mend() throws IOException {
    network.heal();
    bucketInMemory.ifPresent(BucketInMemory::mend);
    if (store.isPresent()) {
      store.get().mend();
    }
    for (Node node : nodes) {
      node.disk.end();
      node.mend();
    }
    if (gateway != null) {
      gateway.mend();
    }
    for (Daemon worker : workers) {
      worker.mend();
    }
  }

  public void killAll() {
    nodes.parallelStream().forEach(Node::kill);
  }

  @Override
  public void close() throws IOException {

    killAll();
    if (gateway != null) {
      gateway.kill();
    }
    workers.forEach(Daemon::kill);
    if (store.isPresent()) {
      store.get().close();
    }
    bucketInMemory.ifPresent(BucketInMemory::close);
    transport.close();
    network.close();
  }
}
