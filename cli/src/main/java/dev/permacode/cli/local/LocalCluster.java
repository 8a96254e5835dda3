package dev.permacode.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.permacode.authority.Authority;
import dev.permacode.authority.CredentialFolder;
import dev.permacode.cli.local.LocalNode.Launch;
import dev.permacode.cli.support.Folders;
import dev.permacode.cli.support.Size;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Role;
import dev.permacode.pipeline.support.Json;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster of processes on this machine, with everything about it in one folder. */
public final class LocalCluster {
  public static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  /** How long a node gets to end by itself, and a killed one to let go of its port. */
  private static final Duration GRACE = Duration.ofSeconds(10);

  private final Path folder;
  private final Path settingsFile;
  private final Path addressFile;

  public LocalCluster(Path folder) throws IOException {
    this.folder = Folders.real(folder);
    settingsFile = this.folder.resolve("cluster.json");
    addressFile = this.folder.resolve("address");
  }

  boolean exists() {
    return Files.exists(settingsFile);
  }

  /** Starts the nodes that are down, and returns without waiting for them. */
  public Startup start(Wishes wishes) throws IOException, InterruptedException {
    checkAddressFile();
    Files.createDirectories(folder);
    try (FileChannel _ = lock()) {
      Settings before = exists() ? settings() : Settings.NONE;
      Settings settings = before.with(wishes);
      List<LocalNode> nodes = nodes(settings);
      List<Optional<ProcessHandle>> processes = Parallel.map(nodes, LocalNode::process);
      List<LocalNode> down =
          nodes.stream().filter(node -> processes.get(node.index()).isEmpty()).toList();
      for (LocalNode node : down) {
        checkPort(node, node.index() < before.ports().size() ? GRACE : Duration.ZERO);
      }
      if (settings.usesTls() && !before.usesTls()) {
        turnOnTls(processes.stream().anyMatch(Optional::isPresent));
      }
      if (!settings.equals(before)) {
        Folders.replace(settingsFile, Json.stored(settings));
        // Without its ports the cluster could not be started again.
        Folders.sync(folder);
      }
      Folders.replace(addressFile, settings.seedList());
      List<Launch> launches = new ArrayList<>();
      for (LocalNode node : down) {
        launches.add(node.launch(settings.arguments(node.index())));
      }
      boolean isSurelyNew =
          before.equals(Settings.NONE) && !settings.nodeOptions().containsKey("--witness");
      return new Startup(this, settings, launches, isSurelyNew);
    }
  }

  /** Starts the worker unless it is running. Returns why it could not, or else nothing. */
  public String startWorker(@Nullable Size memory) throws IOException, InterruptedException {
    try (FileChannel _ = lock()) {
      List<String> arguments = new ArrayList<>(List.of("--cluster", settings().seedList()));
      if (memory != null) {
        arguments.addAll(List.of("--memory", memory.toString()));
      }
      return new WorkerProcess(folder).start(arguments);
    }
  }

  /** The folder may hold other things, and one of them might have this name. */
  private void checkAddressFile() throws IOException {
    if (Files.exists(addressFile)
        && !exists()
        && !Files.readString(addressFile, ISO_8859_1).startsWith(Ports.HOST + ":")) {
      throw PermacodeException.invalid(
          "%s would be replaced, and is not a local cluster's. Move it away, or use another --dir."
              .formatted(addressFile));
    }
  }

  private void turnOnTls(boolean nodesAreRunning) throws IOException {
    if (nodesAreRunning) {
      throw PermacodeException.invalid(
          "Nodes are running without TLS. Stop the cluster, and then start it with --tls.");
    } else if (!Files.exists(credentials().file(Role.NODE.toString()))) {
      credentials().init(List.of(), Duration.ofDays(Authority.USUAL_DAYS));
    }
  }

  CredentialFolder credentials() {
    return new CredentialFolder(folder.resolve(Settings.CREDENTIALS));
  }

  private static void checkPort(LocalNode node, Duration patience) throws InterruptedException {
    if (!await(patience, () -> Ports.isFree(node.address().port()))) {
      throw PermacodeException.unavailable(
          "Node %d can't listen on %s: the port is in use. Stop the program that has it or, for a new cluster, choose another --base-port."
              .formatted(node.index(), node.address()));
    }
  }

  /** Stops the nodes that are running, and says how many there were. */
  public int stop() throws IOException, InterruptedException {
    return stop(GRACE);
  }

  int stop(Duration grace) throws IOException, InterruptedException {
    if (!exists()) {
      throw PermacodeException.invalid(
          "There is no cluster in " + folder + ". Give the --dir that it was started with.");
    }
    try (FileChannel _ = lock()) {
      new WorkerProcess(folder).stop(grace);
      List<LocalNode> nodes = nodes(settings());
      List<Running> running =
          Parallel.map(nodes, node -> node.process().map(process -> new Running(node, process)))
              .stream()
              .flatMap(Optional::stream)
              .toList();
      running.forEach(each -> each.process.destroy());
      Daemon.wake(running.stream().map(Running::process).toList());
      if (!await(grace, () -> running.stream().allMatch(Running::hasEnded))) {
        kill(running);
      }
      for (LocalNode node : nodes) {
        node.daemon().forgetProcess();
      }
      return running.size();
    }
  }

  /** Ends one node as a crash would. */
  public void kill(int index) throws IOException, InterruptedException {
    LocalNode node = nodes(settings()).get(index);
    kill(node.process().map(process -> new Running(node, process)).stream().toList());
  }

  private static void kill(List<Running> running) throws InterruptedException {
    running.forEach(each -> each.process.destroyForcibly());
    for (Running each : running) {
      if (!await(GRACE, each::hasEnded)) {
        throw PermacodeException.unavailable(
            "Node %d, process %d, did not stop. Check whether its disk is stuck."
                .formatted(each.node.index(), each.process.pid()));
      }
    }
  }

  private record Running(LocalNode node, ProcessHandle process) {
    /** The port is closed last, after the process's arguments have gone. */
    boolean hasEnded() {
      return !process.isAlive()
          || (!node.daemon().isThis(process.pid()) && Ports.isFree(node.address().port()));
    }
  }

  static boolean await(Duration patience, BooleanSupplier condition) throws InterruptedException {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start >= patience.toNanos()) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }

  /** Keeps two commands from starting the same node. */
  private FileChannel lock() throws IOException {
    FileChannel channel = FileChannel.open(folder.resolve(".lock"), CREATE, READ, WRITE);
    channel.lock();
    return channel;
  }

  private Settings settings() throws IOException {
    return Json.read(settingsFile, Settings.class);
  }

  List<LocalNode> nodes(Settings settings) {
    return IntStream.range(0, settings.ports().size())
        .mapToObj(index -> new LocalNode(folder, index, settings.address(index)))
        .toList();
  }
}
