package dev.permacode.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.permacode.consensus.FirstFormat;
import dev.permacode.consensus.RaftConsensus;
import dev.permacode.consensus.Setup;
import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.security.Caller;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.net.NettyTransport;
import dev.permacode.net.Service;
import dev.permacode.server.priority.ReadsFirst;
import dev.permacode.server.replica.Membership;
import dev.permacode.server.witness.Witness;
import dev.permacode.server.witness.WitnessInMemory;
import dev.permacode.storage.DirectDisk;
import dev.permacode.storage.Headroom;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Node} on real sockets, threads and files. */
public final class NodeProcess implements AutoCloseable {
  private final Deque<AutoCloseable> started = new ArrayDeque<>();

  /** By a request's first byte. */
  private final Map<Byte, Service> services = new ConcurrentHashMap<>();

  private @Nullable Node running;

  private NodeProcess() {}

  /** Starts a node that keeps all of its state in the folder, and returns once it listens. */
  public static NodeProcess start(
      Path folder, NodeOptions options, PortSecurity security, Witness witness) {
    NodeProcess process = new NodeProcess();
    try {
      process.open(folder.toAbsolutePath(), options, security, witness);
      return process;
    } catch (IOException e) {
      process.close();
      throw PermacodeException.invalid(
          "Can't use " + folder + " as a node's folder: " + FileErrors.reason(e) + ".");
    } catch (RuntimeException e) {
      process.close();
      throw e;
    }
  }

  /** Starts a node on disks and a witness that are in memory, for a rehearsal. */
  public static NodeProcess inMemory(
      NodeOptions options, PortSecurity security, Scheduler scheduler, Supplier<Disk> disks) {
    NodeProcess process = new NodeProcess();
    try {
      process.run(
          options,
          security,
          scheduler,
          process.listen(options, security, scheduler),
          disks.get(),
          disks.get(),
          new WitnessInMemory().open(),
          _ -> {});
      return process;
    } catch (RuntimeException e) {
      process.close();
      throw e;
    }
  }

  private void open(Path folder, NodeOptions options, PortSecurity security, Witness witness)
      throws IOException {
    Path data = createDurably(folder.resolve("data"));
    Disk disk =
        new DirectDisk(
            data,
            options.memoryBytes(),
            new Headroom(data, folder.resolve("catalog"), RaftConsensus::isSetAside));
    FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    started.push(lock);
    if (lock.tryLock() == null) {
      throw PermacodeException.invalid("Another node is using " + folder + ".");
    }
    Scheduler scheduler = ReadsFirst.whereItIsSafe();
    NettyTransport transport = listen(options, security, scheduler);

    Path catalogFolder = createDurably(folder.resolve("catalog"));
    if (!Membership.isNew(disk) && !FirstFormat.isConverted(catalogFolder, scheduler)) {
      FullStop.require(options, scheduler, transport);
    }
    run(
        options,
        security,
        scheduler,
        transport,
        disk,
        new DirectDisk(catalogFolder, options.memoryBytes()),
        witness,
        setup -> FirstFormat.convert(catalogFolder, setup, scheduler));
  }

  private NettyTransport listen(NodeOptions options, PortSecurity security, Scheduler scheduler) {
    int networkThreads =
        Math.clamp(options.memoryBytes() >> 28, 1, Math.ceilDiv(scheduler.parallelism(), 4));
    NettyTransport transport =
        new NettyTransport(networkThreads, security.credential().orElse(null));
    started.push(transport);
    transport.listen(options.address(), security, this::route, options.memoryBytes() / 16);
    return transport;
  }

  private void run(
      NodeOptions options,
      PortSecurity security,
      Scheduler scheduler,
      NettyTransport transport,
      Disk disk,
      Disk catalogDisk,
      Witness witness,
      Consumer<Setup> convertOldLog) {
    Setup setup =
        Setup.of(
                options.address(),
                options.initialVoters(),
                Membership.isNew(disk),
                options.memoryBytes())
            .withAllNodes(options.allNodes());
    Node node =
        new Node(
            security.credential().map(options::withPapersOf).orElse(options),
            scheduler,
            transport,
            disk,
            witness,
            machine -> {
              // Not before the node has found that it understands the rest of the folder.
              convertOldLog.accept(setup);
              RaftConsensus consensus =
                  RaftConsensus.start(
                      setup,
                      scheduler,
                      transport,
                      catalogDisk,
                      witness.register(scheduler),
                      machine);
              started.push(consensus);
              services.put(
                  RaftConsensus.SERVICE, Service.whole((_, request) -> consensus.handle(request)));
              return consensus;
            });
    // The log stops first, so that it applies nothing to a node that has closed.
    AutoCloseable consensus = started.pop();
    started.push(node);
    started.push(consensus);
    services.put(Envelope.SERVICE, node::handle);
    node.start();
    running = node;
  }

  public Node node() {
    return Objects.requireNonNull(running);
  }

  /** A file's sync is worth nothing if its folder's name can be lost. */
  private static Path createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder);
      new LocalDisk(parent).syncDirectory();
    }
    return folder;
  }

  private CompletableFuture<List<byte[]>> route(Caller caller, byte[] request) {
    if (request.length == 0) {
      throw PermacodeException.invalid("The request is empty.");
    }
    caller.role().require(Permissions.neededForService(request[0]));
    Service service = services.get(request[0]);
    return service != null
        ? service.handle(caller, request)
        : CompletableFuture.failedFuture(PermacodeException.unavailable("It is starting."));
  }

  @Override
  public synchronized void close() {
    while (!started.isEmpty()) {
      try {
        started.pop().close();
      } catch (Exception e) {
        System.getLogger(NodeProcess.class.getName())
            .log(System.Logger.Level.WARNING, "Part of the node did not stop cleanly.", e);
      }
    }
  }
}
