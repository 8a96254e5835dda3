package dev.permacode.bench.dense;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.Child;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Proc;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;

/** A rig's nodes, in three zones. Each is started by itself, with a given cache and disk. */
final class Nodes {
  static final int ZONES = 3;

  /** The kernel's usual one, for limits on processor time. */
  private static final int PERIOD_MICROS = 100_000;

  private static final double QUIET_CORE_SECONDS = 0.1;
  private static final double QUIET_BYTES = 64 << 10;

  /** Longer than the rests between the steps of a node's background work. */
  private static final int QUIET_SECONDS = 3;

  /** What a node has used since its start. */
  record Usage(double reads, double bytesRead, double bytesWritten, double coreSeconds) {
    static final Usage NONE = new Usage(0, 0, 0, 0);

    Usage since(Usage earlier) {
      return new Usage(
          reads - earlier.reads,
          bytesRead - earlier.bytesRead,
          bytesWritten - earlier.bytesWritten,
          coreSeconds - earlier.coreSeconds);
    }

    Figures figures() {
      return new Figures()
          .with("reads", reads)
          .with("read_gb", bytesRead / 1e9)
          .with("written_gb", bytesWritten / 1e9)
          .with(Figures.CORE, coreSeconds);
    }
  }

  private final Path launcher;
  private final Path folder;
  private final int count;
  private final int firstPort;
  private final List<DiskCap> caps = new ArrayList<>();
  private final List<ControlGroup> processors = new ArrayList<>();
  private final Map<Integer, Process> running = new ConcurrentSkipListMap<>();

  private DiskCap.Rates capped = DiskCap.Rates.UNLIMITED;

  /** For the nodes that are started from now on. */
  String javaOptions = "";

  /** They take twice as many ports as there are nodes. */
  Nodes(Path launcher, Path folder, int count, int firstPort, boolean mayCap) throws IOException {
    this.launcher = launcher;
    this.folder = folder;
    this.count = count;
    this.firstPort = firstPort;
    for (int node = 0; mayCap && node < count; node++) {
      caps.add(new DiskCap(folder, node));
      processors.add(new ControlGroup("cpu", node));
    }
  }

  String seeds() {
    return IntStream.range(0, Math.min(ZONES, count))
        .mapToObj(this::address)
        .collect(Collectors.joining(","));
  }

  private String address(int port) {
    return "127.0.0.1:" + (firstPort + port);
  }

  Path dataOf(int node) {
    return folderOf(node).resolve("data");
  }

  private Path folderOf(int node) {
    return folder.resolve("node-" + node);
  }

  /** Starts those that are down, and doesn't wait for them. */
  void launch(String memory, long cacheMib) throws IOException {
    for (int node = 0; node < count; node++) {
      if (!running.containsKey(node)) {
        List<String> command = new ArrayList<>();
        if (!caps.isEmpty()) {
          command.addAll(caps.get(node).prefix());
          command.addAll(processors.get(node).prefix());
        }
        command.addAll(
            List.of(
                launcher.toString(),
                "node",
                "--data=" + folderOf(node),
                "--listen=" + address(node),
                "--seeds=" + seeds(),
                "--http=" + address(count + node),
                "--rack=zone-" + node % ZONES,
                "--witness=" + Files.createDirectories(folder.resolve("witness")),
                "--repair-after=24h",
                "--memory=" + memory,
                "--cache-mib=" + cacheMib));
        ProcessBuilder builder =
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logOf(node).toFile()));
        builder
            .environment()
            .merge("PERMACODE_JAVA_OPTS", javaOptions, (old, more) -> old + " " + more);
        running.put(node, builder.start());
      }
    }
  }

  private Path logOf(int node) {
    return folder.resolve("node-" + node + ".log");
  }

  /** How many lines of the first node's log have the text. */
  long timesLogged(String text) throws IOException {
    return Files.readAllLines(logOf(0)).stream().filter(line -> line.contains(text)).count();
  }

  /** Runs one of the product's commands on the cluster. */
  void command(String... words) throws IOException {
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(List.of(words));
    command.addAll(List.of("--cluster=" + seeds(), "--local"));
    Child.run(command);
  }

  void awaitReady() {
    running.forEach(
        (node, process) -> {
          while (!isReady(node)) {
            if (!process.isAlive()) {
              throw new BenchException("Node " + node + " has ended. See " + logOf(node));
            }
            Meter.pause(Duration.ofMillis(50));
          }
        });
  }

  private boolean isReady(int node) {
    try {
      get(node, "/ready");
      return true;
    } catch (UncheckedIOException notYet) {
      return false;
    }
  }

  private String get(int node, String path) {
    try (InputStream in =
        URI.create("http://" + address(count + node) + path).toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Of each running node. */
  List<Usage> usage() {
    return running.keySet().stream().map(this::usageOf).toList();
  }

  private Usage usageOf(int node) {
    String metrics = get(node, "/metrics");
    ProcessHandle process = process(node);
    return new Usage(
        metric(metrics, "permacode_disk_reads_total"),
        metric(metrics, "permacode_disk_read_bytes_total"),
        (double) Proc.diskBytes(process, "write_bytes"),
        Proc.coreSeconds(process));
  }

  ProcessHandle process(int node) {
    return Objects.requireNonNull(running.get(node)).toHandle();
  }

  private static double metric(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findAny()
        .orElseThrow(() -> new BenchException("A node has no metric " + name + "."));
  }

  /** Waits until background work has ended, and returns how many seconds that took. */
  double awaitQuiet() {
    long start = System.nanoTime();
    double busySeconds = 0;
    List<Usage> before = usage();
    for (int quiet = 0; quiet < QUIET_SECONDS; quiet++) {
      Meter.pause(Duration.ofSeconds(1));
      List<Usage> now = usage();
      for (int i = 0; i < now.size(); i++) {
        Usage used = now.get(i).since(before.get(i));
        if (used.coreSeconds > QUIET_CORE_SECONDS || used.bytesRead > QUIET_BYTES) {
          busySeconds = Meter.secondsSince(start);
          quiet = -1;
        }
      }
      before = now;
    }
    return busySeconds;
  }

  /** The caps last through restarts. */
  void capDisks(DiskCap.Rates rates) throws IOException {
    capped = rates;
    for (DiskCap cap : caps) {
      cap.set(rates);
    }
  }

  /** Gives each node so much processor time for each second. With 0 it has no limit. */
  void capCores(double cores) throws IOException {
    for (ControlGroup group : processors) {
      group.set("cpu.cfs_quota_us", "" + (cores == 0 ? -1 : Math.round(cores * PERIOD_MICROS)));
    }
  }

  /** Kills the nodes of the last zone. */
  void loseZone() {
    for (int node = ZONES - 1; node < count; node += ZONES) {
      Optional.ofNullable(running.remove(node))
          .ifPresent(it -> it.destroyForcibly().onExit().join());
    }
  }

  /** Empties the folders of the nodes that are down. */
  void wipeLost() throws IOException {
    for (int node = 0; node < count; node++) {
      if (!running.containsKey(node)) {
        FileUtils.deleteDirectory(folderOf(node).toFile());
      }
    }
  }

  void stop() throws IOException {
    // A process can't end until its reads have.
    DiskCap.Rates before = capped;
    capDisks(DiskCap.Rates.UNLIMITED);
    running.values().forEach(Process::destroy);
    running.values().forEach(process -> process.onExit().join());
    running.clear();
    capDisks(before);
  }
}
