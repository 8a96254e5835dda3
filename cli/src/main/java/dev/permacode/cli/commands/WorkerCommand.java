package dev.permacode.cli.commands;

import dev.permacode.cli.handoff.Libc;
import dev.permacode.cli.handoff.LocalWorker;
import dev.permacode.cli.local.WorkerProcess;
import dev.permacode.cli.rehearsal.Rehearsal;
import dev.permacode.cli.rehearsal.WorkerScript;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Folders;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.Size;
import dev.permacode.cli.support.StateFolder;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.WorkerStatus;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.support.IdleHeap;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.worker.ReadyConnections;
import dev.permacode.pipeline.worker.Roots;
import dev.permacode.pipeline.worker.Worker;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Do this user's commands in one warm process or, with --root, the cluster's jobs. It runs until SIGTERM or SIGINT.")
final class WorkerCommand implements Callable<Integer> {
  /** Others, such as AWS_CA_BUNDLE, are set on machines that never use S3. */
  private static final String S3_SETTING = "AWS_(REGION|PROFILE|ENDPOINT_URL.*)";

  /** The JVM would pass a smaller budget. */
  private static final Size LEAST_MEMORY = new Size(256);

  /** A smaller budget has no room beside its heap for code that it may never need. */
  private static final long LEAST_HEAP_TO_WARM_UP = 512 << 20;

  @Option(
      names = "--root",
      paramLabel = "DIR",
      description = "A folder or s3:// prefix that --on-workers may read and write. Repeatable.")
  List<String> roots = new ArrayList<>();

  @Option(
      names = "--backup-root",
      paramLabel = "DIR",
      description = "The same for backup and restore alone, outside every --root. Repeatable.")
  List<String> backupRoots = new ArrayList<>();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "With --root. Default: a free port, on the address that leads to the cluster.")
  @Nullable Address listen;

  /** Only so that {@code cluster stop} can tell its own worker's process. */
  @Option(names = "--of", hidden = true)
  String clusterFolder = "";

  @Option(names = "--restarted", hidden = true)
  boolean hasRestarted;

  @Mixin final CatalogsOption catalogs = new CatalogsOption();
  @Mixin final MemoryOptions memory = new MemoryOptions();
  @Mixin final ClusterOptions cluster = new ClusterOptions();
  @Mixin final PortSecurityOptions ports = new PortSecurityOptions();

  private final Invocation invocation = Invocation.current();
  private final Exit exit;
  private final IdleHeap heap = new IdleHeap();
  private boolean restarts;

  WorkerCommand(Exit exit) {
    this.exit = exit;
  }

  static void checkMemory(String option, @Nullable Size size) {
    UsageException.check(
        size == null || size.mebibytes() >= LEAST_MEMORY.mebibytes(),
        "A worker needs %s %s or more.".formatted(option, LEAST_MEMORY));
  }

  @Override
  public Integer call() throws IOException {
    checkMemory("--memory", memory.size);
    var _ = cluster.addresses();
    UsageException.check(!roots.contains(""), "A --root is empty.");
    UsageException.check(!backupRoots.contains(""), "A --backup-root is empty.");
    boolean servesCluster = !roots.isEmpty() || !backupRoots.isEmpty();
    UsageException.check(listen == null || servesCluster, "--listen needs a --root.");
    Logger.getLogger("").setLevel(Level.INFO);

    if (listen != null && !OwnName.await(listen, exit)) {
      return Exit.DONE;
    }
    if (hasRestarted) {
      heap.noteRestart();
    }
    // The launcher's, for this user and this cluster.
    String namePrefix = System.getProperty("permacode.socket");
    if (servesCluster) {
      serveCluster(namePrefix);
    } else {
      serveOwnUser(namePrefix);
    }
    if (restarts) {
      // The collector that suits loads best never shrinks the heap.
      Logger.getLogger(WorkerCommand.class.getName()).info("Restarting, to give memory back.");
      List<String> arguments = new ArrayList<>(invocation.arguments());
      if (!hasRestarted) {
        arguments.add("--restarted");
      }
      Libc.relaunch(arguments);
    }
    return Exit.DONE;
  }

  private void serveOwnUser(String namePrefix) throws IOException {
    try (LocalWorker worker = new LocalWorker(namePrefix, heap, Commands::run)) {
      worker.start();
      Logger.getLogger(WorkerCommand.class.getName()).info(WorkerProcess.READY);
      if (invocation.environment().keySet().stream().anyMatch(name -> name.matches(S3_SETTING))) {
        warmUpS3(List.of());
      }
      try (Permacode client = worker.connect(cluster.addresses(), likelyOptions())) {
        Supplier<ClusterStatus> status =
            () -> client.context().ask(new CatalogRequest.Status(false));
        try (var _ = rehearse(status, worker::hasWorked, ports.security());
            var _ =
                new ReadyConnections(
                    client.context().transport(),
                    Integer.MAX_VALUE,
                    () -> status.get().workers().stream().map(WorkerStatus::address).toList())) {
          awaitSignalOrRestart(worker::isIdle);
        }
      }
    }
  }

  private Rehearsal rehearse(
      Supplier<ClusterStatus> status, BooleanSupplier hasWorked, PortSecurity security)
      throws IOException {
    List<String> credential =
        ports.credential == null
            ? List.of()
            : List.of("--credential=" + ports.credential.toAbsolutePath());
    return Rehearsal.ofWorker(
        status,
        hasWorked,
        security,
        new WorkerScript(memory.spillFolder(), credential, Commands::run));
  }

  /** Its commands bring credentials of their own, so this is a guess, which may be refused. */
  private ClientOptions likelyOptions() {
    String named = invocation.variable(ConnectionOptions.CREDENTIAL_VARIABLE);
    Path file = named.isEmpty() ? ports.credential : Path.of(named);
    try {
      return ClientOptions.defaults().withCredential(file == null ? null : Credential.read(file));
    } catch (PermacodeException aCommandWillSay) {
      return ClientOptions.defaults();
    }
  }

  private void serveCluster(String namePrefix) throws IOException {
    List<Location> places = roots.stream().map(invocation::location).toList();
    Roots allowed =
        new Roots(
            places,
            backupRoots.stream().map(invocation::location).toList(),
            secrets(),
            table -> TableCommands.storeOf(table, catalogs, invocation));
    List<Location> prefixes = places.stream().filter(it -> !(it instanceof LocalFile)).toList();
    if (!prefixes.isEmpty()) {
      warmUpS3(prefixes);
    }
    Address address = listen == null ? new Address(hostTowardsCluster(), 0) : listen;
    String kind = Job.digestOf(cluster.addresses().getFirst(), address, allowed.names());
    Folders.makePrivate(Folders.parentOf(Path.of(namePrefix)));
    // Workers that are set up alike are told apart by number, and a restart takes the one set free.
    for (int number = 0; ; number++) {
      try (FileChannel numbers =
          FileChannel.open(
              Path.of(namePrefix + "." + kind + ".lock"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE)) {
        if (numbers.tryLock(number, 1, false) != null) {
          serve(kind + "-" + number, address, allowed);
          return;
        }
      }
    }
  }

  private void serve(String id, Address address, Roots allowed) throws IOException {
    Worker.Settings settings =
        new Worker.Settings(
            id,
            address,
            ports.security(),
            cluster.addresses(),
            cluster
                .clientOptions()
                .withSpillFolder(memory.spillFolder())
                .withStateFolder(StateFolder.find(invocation.environment()).orElse(null)),
            allowed,
            Runtime.getRuntime().maxMemory());
    try (Worker worker = new Worker(settings, heap);
        var _ = rehearse(worker::clusterStatus, worker::hasWorked, settings.security())) {
      awaitSignalOrRestart(worker::isIdle);
    }
  }

  /** In the background. A first job would otherwise wait seconds for the SDK, and for its keys. */
  private static void warmUpS3(List<Location> prefixes) {
    Runnable work =
        () -> {
          Logger log = Logger.getLogger(WorkerCommand.class.getName());
          try {
            for (Location prefix : prefixes) {
              var _ = new OutputFolder(prefix).hasRecords();
            }
            if (Runtime.getRuntime().maxMemory() >= LEAST_HEAP_TO_WARM_UP) {
              Locations.warmUpS3();
              log.info("The S3 client is warm.");
            }
          } catch (IOException e) {
            log.warning("Jobs in S3 may fail: " + FileErrors.reason(e) + ".");
          }
        };
    Thread.ofPlatform().name("s3-warm-up").daemon().start(work);
  }

  private void awaitSignalOrRestart(BooleanSupplier isIdle) {
    while (!restarts && !exit.awaitSignal(Duration.ofSeconds(5))) {
      restarts = heap.shouldBeGivenBack() && isIdle.getAsBoolean();
    }
  }

  /** The state folder has the witnesses of this user's local clusters. */
  private List<Location> secrets() {
    String named = invocation.variable("PERMACODE_CATALOGS");
    return Stream.of(
            Stream.ofNullable(ports.credential),
            Stream.ofNullable(
                catalogs.file != null || named.isEmpty()
                    ? catalogs.file
                    : invocation.localPath(named)),
            StateFolder.find(invocation.environment()).stream())
        .flatMap(Function.identity())
        .<Location>map(LocalFile::new)
        .toList();
  }

  /** It sends nothing. */
  private String hostTowardsCluster() throws IOException {
    Address node = cluster.addresses().getFirst();
    try (DatagramSocket route = new DatagramSocket()) {
      route.connect(new InetSocketAddress(node.host(), node.port()));
      return route.getLocalAddress().getHostAddress();
    } catch (SocketException e) {
      throw new IOException(
          "There is no route to " + node + ". Check --cluster, or give --listen", e);
    }
  }
}
