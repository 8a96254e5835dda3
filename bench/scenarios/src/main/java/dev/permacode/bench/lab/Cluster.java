package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.security.Credential;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A local cluster, driven only through the product's command line. */
public record Cluster(
    Path launcher,
    Path folder,
    int size,
    int basePort,
    @Nullable String nodeMemory,
    boolean tls,
    @Nullable FarWitness witness) {
  // Below the ports that Linux gives to outgoing connections.
  private static final int FIRST_PORT = 10_000;
  private static final int LAST_PORT = 32_000;
  private static final int LONGEST_WAIT_SECONDS = 600;

  /** Starts the nodes that are down. */
  public void start() throws IOException {
    Child.run(startCommand());
  }

  /** The same, without waiting for them. */
  public void launch() throws IOException {
    Child.run(Stream.concat(startCommand().stream(), Stream.of("--no-wait")).toList());
  }

  List<String> startCommand() throws IOException {
    List<String> command = clusterCommand("start");
    command.addAll(List.of("--nodes", Integer.toString(size)));
    if (!Files.exists(folder.resolve("address"))) {
      command.addAll(List.of("--base-port", Integer.toString(basePort)));
    }
    if (nodeMemory != null) {
      command.addAll(List.of("--node-memory", nodeMemory));
    }
    if (tls) {
      command.add("--tls");
    }
    if (witness != null) {
      command.addAll(0, witness.environment());
      command.add("--witness=" + FarWitness.LOCATION);
    }
    return command;
  }

  /** Stops the nodes, and kills any that the product's own command leaves. */
  public void stop() throws IOException {
    List<ProcessHandle> nodes = runningNodes();
    nodes.addAll(worker());
    try {
      if (!nodes.isEmpty()) {
        Child.run(clusterCommand("stop"));
      }
    } finally {
      nodes.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private List<String> clusterCommand(String verb) {
    return new ArrayList<>(
        List.of(launcher.toString(), "cluster", verb, "--dir", folder.toString()));
  }

  public String address() throws IOException {
    return Files.readString(folder.resolve("address")).strip();
  }

  /** A cluster that has once been started with TLS keeps it. */
  public Optional<Path> credential() {
    return Optional.of(folder.resolve("credentials/admin.pem")).filter(Files::exists);
  }

  public Permacode connect() throws IOException {
    return connect(UnaryOperator.identity());
  }

  public Permacode connect(UnaryOperator<ClientOptions> changes) throws IOException {
    return Permacode.connect(
        Address.parseList(address()),
        changes
            .apply(ClientOptions.defaults())
            .withCredential(credential().map(Credential::read).orElse(null)));
  }

  /** Runs a client command. Each argument is one word, or a list of them. */
  public JsonNode run(Object... arguments) throws IOException {
    return runUnder(List.of(), arguments);
  }

  /** The same in a process of its own, whose heap can't grow beyond so many megabytes. */
  public JsonNode runInHeap(int megabytes, Object... arguments) throws IOException {
    String heap = "PERMACODE_JAVA_OPTS=-Xmx%dm -Xmn%dm".formatted(megabytes, megabytes / 4);
    return runUnder(List.of("env", "PERMACODE_LOCAL=1", heap), arguments);
  }

  private JsonNode runUnder(List<String> wrapper, Object... arguments) throws IOException {
    List<String> command = new ArrayList<>(wrapper);
    command.add(launcher.toString());
    Stream.of(arguments)
        .<Object>flatMap(word -> word instanceof List<?> list ? list.stream() : Stream.of(word))
        .forEach(word -> command.add(word.toString()));
    command.addAll(List.of("--cluster", address(), "--json"));
    credential().ifPresent(file -> command.add("--credential=" + file));
    return JsonMapper.shared().readTree(Child.run(command));
  }

  public List<ProcessHandle> runningNodes() throws IOException {
    List<ProcessHandle> nodes = new ArrayList<>();
    for (int node = 0; node < size; node++) {
      nodes.addAll(process("node-" + node));
    }
    return nodes;
  }

  /** What each node and the local worker have used so far. */
  public Map<String, Double> coreSeconds() throws IOException {
    Map<String, Double> used = new LinkedHashMap<>();
    for (int node = 0; node < size; node++) {
      used.put("node-" + node, Proc.coreSeconds(node(node)));
    }
    used.put("worker", worker().stream().mapToDouble(Proc::coreSeconds).sum());
    return used;
  }

  public double nodesCoreSeconds() throws IOException {
    return runningNodes().stream().mapToDouble(Proc::coreSeconds).sum();
  }

  /** Gives the worker's session the least share of the cores, as its service has. */
  public void lowerWorker() throws IOException {
    for (ProcessHandle worker : worker()) {
      Files.writeString(Path.of("/proc/" + worker.pid() + "/autogroup"), "19");
    }
  }

  /** Those that do the commands' work. */
  List<ProcessHandle> worker() throws IOException {
    List<ProcessHandle> all = new ArrayList<>(process("worker"));
    for (int i = 0; Files.exists(folder.resolve("worker-" + i + ".pid")); i++) {
      all.addAll(process("worker-" + i));
    }
    return all;
  }

  /**
   * Shares this process's cores out among workers for {@code --on-workers}. They end with the
   * nodes.
   */
  public void startWorkers(String rootOption, int coresEach, String memory) throws IOException {
    List<String> cores = Proc.allowedCores();
    int count = Math.max(1, cores.size() / coresEach);
    List<ProcessHandle> workers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String own =
          String.join(",", cores.subList(i * cores.size() / count, (i + 1) * cores.size() / count));
      workers.add(launchOn(own, "worker-" + i, workerArguments(List.of(rootOption), memory), ""));
    }
    awaitWorkers(count, workers);
  }

  List<String> workerArguments(List<String> rootOptions, String memory) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("worker", "--of=" + folder, "--cluster=" + address(), "--memory=" + memory));
    arguments.addAll(rootOptions);
    credential()
        .ifPresent(file -> arguments.add("--credential=" + file.resolveSibling("node.pem")));
    return arguments;
  }

  /**
   * Starts a process on those cores. Its log and pid file take the name, so it ends with the rest.
   */
  ProcessHandle launchOn(String cores, String name, List<String> arguments, String javaOptions)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("taskset", "-c", cores, launcher.toString())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log(name).toFile()));
    builder.command().addAll(arguments);
    builder
        .environment()
        .merge("PERMACODE_JAVA_OPTS", javaOptions, (old, more) -> old + " " + more);
    Process process = builder.start();
    Files.writeString(folder.resolve(name + ".pid"), Long.toString(process.pid()));
    return process.toHandle();
  }

  Path log(String name) {
    return folder.resolve(name + ".log");
  }

  /** Gives up if one of the processes that were just launched ends. */
  void awaitWorkers(int count, List<ProcessHandle> launched) throws IOException {
    awaitStatus(
        "complete with its workers", status -> status.path("workers").size() >= count, launched);
  }

  /** The process, if it runs. An old pid file may name a stranger, so check its command. */
  private List<ProcessHandle> process(String name) throws IOException {
    Path pidFile = folder.resolve(name + ".pid");
    if (!Files.exists(pidFile)) {
      return List.of();
    }
    return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip())).stream()
        .filter(process -> Proc.commandLine(process).contains(folder.toString()))
        .toList();
  }

  public ProcessHandle node(int node) throws IOException {
    return process("node-" + node).stream()
        .findAny()
        .orElseThrow(() -> new BenchException("Node " + node + " is not running."));
  }

  public long liveHeapBytes(int node) throws IOException {
    return Proc.liveHeapBytes(node(node));
  }

  public long residentBytes(int node) throws IOException {
    return Proc.memoryBytes(node(node), "RssAnon");
  }

  /** The number of the node that leads the catalog, and so coordinates loads. */
  public int leader() throws IOException {
    return numberOf(awaitHealthy().required("leader").asString());
  }

  public int numberOf(String nodeAddress) throws IOException {
    return port(nodeAddress) - port(address().split(",", -1)[0]);
  }

  private static int port(String address) {
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }

  /** Waits until every node is up and has caught up, and returns the status. */
  public JsonNode awaitHealthy() throws IOException {
    return awaitStatus(
        "healthy",
        status ->
            status.required("ready").asBoolean()
                && nodesUp(status) == size
                && status.findValues("replicas_behind").stream().allMatch(n -> n.asInt() == 0));
  }

  /** For timings, which a command for each look would slow and blur. */
  public static void await(Permacode client, Predicate<ClusterStatus> wanted) {
    long start = System.nanoTime();
    for (ClusterStatus status = client.status(); !wanted.test(status); status = client.status()) {
      if (Meter.secondsSince(start) > LONGEST_WAIT_SECONDS) {
        throw new BenchException("The cluster got no further: " + status.problems());
      }
      Meter.pause(Duration.ofMillis(50));
    }
  }

  public void awaitNodeSeenDown() throws IOException {
    awaitStatus("a node short", status -> nodesUp(status) < size);
  }

  private static long nodesUp(JsonNode status) {
    return status.required("nodes").valueStream().filter(n -> n.required("up").asBoolean()).count();
  }

  private JsonNode awaitStatus(String what, Predicate<JsonNode> wanted) throws IOException {
    return awaitStatus(what, wanted, List.of());
  }

  private JsonNode awaitStatus(String what, Predicate<JsonNode> wanted, List<ProcessHandle> needed)
      throws IOException {
    long start = System.nanoTime();
    String last = "";
    while (Meter.secondsSince(start) < LONGEST_WAIT_SECONDS
        && needed.stream().allMatch(ProcessHandle::isAlive)) {
      try {
        JsonNode status = run("status");
        if (wanted.test(status)) {
          return status;
        }
        last = status.toString();
      } catch (BenchException noLeaderYet) {
        last = String.valueOf(noLeaderYet.getMessage());
      }
    }
    throw new BenchException("The cluster was never " + what + ": " + last);
  }

  public Cluster withNodeMemory(String memory) {
    return new Cluster(launcher, folder, size, basePort, memory, tls, witness);
  }

  Cluster withWitness(FarWitness far) {
    return new Cluster(launcher, folder, size, basePort, nodeMemory, tls, far);
  }

  /** Everything in the nodes' folders, the catalog included. */
  public long diskBytes() {
    return IntStream.range(0, size)
        .mapToLong(node -> FileUtils.sizeOfDirectory(folder.resolve("node-" + node).toFile()))
        .sum();
  }

  /** The nodes' strings alone. */
  public long packBytes() {
    return FileUtils.listFiles(folder.toFile(), new String[] {"pack"}, true).stream()
        .mapToLong(File::length)
        .sum();
  }

  /** What the first few nodes have logged since then, in order of time. */
  List<String> logsSince(LocalDateTime start) throws IOException {
    List<String> lines = new ArrayList<>();
    for (int node = 0; node < Math.min(size, 5); node++) {
      for (String line : Files.readAllLines(folder.resolve("node-" + node + ".log"))) {
        if (line.matches("[0-9]{4}-.*") && line.compareTo(start.toString()) >= 0) {
          lines.add(line + " (node " + node + ")");
        }
      }
    }
    return lines.stream().sorted().toList();
  }

  /** The end of each of the first few logs, to explain a failure. */
  String logTails() throws IOException {
    StringBuilder tails = new StringBuilder();
    for (int node = 0; node < Math.min(size, 5); node++) {
      Path log = folder.resolve("node-" + node + ".log");
      if (Files.exists(log)) {
        List<String> lines = Files.readAllLines(log);
        tails.append("\n--- end of ").append(log);
        lines.stream()
            .skip(Math.max(0, lines.size() - 15))
            .forEach(line -> tails.append('\n').append(line));
      }
    }
    return tails.toString();
  }

  public static int freePorts(int size) throws IOException {
    for (int attempt = 0; attempt < 100; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT - size);
      try {
        for (int port = first; port < first + size; port++) {
          new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        }
        return first;
      } catch (BindException taken) {
        // Try another range.
      }
    }
    throw new BenchException("Found no " + size + " free ports in a row.");
  }
}
