package dev.permacode.cli.rehearsal;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.net.NettyTransport;
import dev.permacode.pipeline.dataset.TableStores;
import dev.permacode.pipeline.worker.Roots;
import dev.permacode.pipeline.worker.Worker;
import dev.permacode.server.NodeOptions;
import dev.permacode.server.NodeProcess;
import dev.permacode.server.priority.Compilers;
import dev.permacode.storage.VolatileDisk;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Two nodes in this process, with their files in memory. They listen on loopback, and are guarded
 * as the process's own ports are, so that TLS is rehearsed too.
 */
public final class MadeUpCluster implements AutoCloseable {
  private static final int NODES = 2;
  static final int SHARDS = 32;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration LOOK_AT_COMPILERS_EVERY = Duration.ofMillis(20);

  /** Only sizes buffers and threads as on a real node. The loads are too small to use it. */
  private static final long HEAP_BYTES = 512 << 20;

  private static final long CACHE_BYTES = 64 << 20;

  private final Scheduler scheduler;
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final NettyTransport transport;
  private final PortSecurity security;
  private final Duration longestWaitForCompilers;
  private final Address seed;
  private final List<Address> addresses = new ArrayList<>();
  final Permacode client;

  MadeUpCluster(Scheduler scheduler, PortSecurity security, Duration longestWaitForCompilers)
      throws IOException {
    this.scheduler = scheduler;
    this.longestWaitForCompilers = longestWaitForCompilers;
    this.security = security;
    this.seed = freeAddress();
    this.transport = new NettyTransport(1, security.credential().orElse(null));
    this.client =
        Permacode.over(
            scheduler,
            transport,
            new VolatileDisk(),
            List.of(seed),
            ClientOptions.defaults().withMemoryBytes(128 << 20).withTimeout(TIMEOUT));
    try {
      while (nodes.size() < NODES) {
        NodeOptions options =
            NodeOptions.defaults(nodes.isEmpty() ? seed : freeAddress(), List.of(seed))
                .withMemory(HEAP_BYTES, CACHE_BYTES);
        addresses.add(options.address());
        nodes.add(
            scheduler.join(
                scheduler.fork(
                    () -> NodeProcess.inMemory(options, security, scheduler, VolatileDisk::new))));
      }
      client.init();
      while (client.status().nodes().stream().filter(node -> node.up()).count() < NODES) {
        scheduler.sleep(Duration.ofMillis(50));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private static Address freeAddress() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket socket = new ServerSocket(0, 1, loopback)) {
      return new Address(loopback.getHostAddress(), socket.getLocalPort());
    }
  }

  /** Opens so many new connections in turn, as the writers of a first load may. */
  void shakeHands(int times) {
    for (int i = 0; i < times; i += NODES) {
      try (NettyTransport fresh = new NettyTransport(1, security.credential().orElse(null))) {
        for (Address node : addresses) {
          var _ = Call.identify(scheduler, fresh, node).await(TIMEOUT);
        }
      }
    }
  }

  /** A busy compiler gives methods code that gathers no profile, and the real loads finish them. */
  void awaitCompilers() {
    Compilers compilers = Compilers.ofThisProcess();
    Deadline patience = new Deadline(scheduler, longestWaitForCompilers);
    while (compilers.areBusy() && !patience.passed()) {
      scheduler.sleep(LOOK_AT_COMPILERS_EVERY);
    }
  }

  /** A worker for this cluster alone, which the caller closes. */
  Worker startWorker(List<Path> folders, Path spillFolder) throws IOException {
    List<Location> roots = folders.stream().<Location>map(LocalFile::new).toList();
    return Worker.unlogged(
        new Worker.Settings(
            String.valueOf(folders.getFirst().getFileName()),
            freeAddress(),
            security,
            List.of(seed),
            ClientOptions.defaults()
                .withSpillFolder(spillFolder)
                .withStateFolder(spillFolder.resolve("state")),
            new Roots(roots, List.of(), List.of(), TableStores.NONE),
            Runtime.getRuntime().maxMemory()));
  }

  void awaitWorkers(int count) {
    while (client.workers().size() < count) {
      scheduler.sleep(Duration.ofMillis(50));
    }
  }

  Address address() {
    return seed;
  }

  Scheduler scheduler() {
    return scheduler;
  }

  Dictionary create(String name, MadeUpIds ids, int shards) {
    return client.create(
        name,
        DictionaryOptions.defaults().withShards(shards).withReplicas(NODES).withKind(ids.kind));
  }

  @Override
  public void close() {
    var _ =
        scheduler.despiteInterrupt(
            () -> {
              client.close();
              transport.close();
              scheduler.join(scheduler.fork(this::closeNodes));
              return true;
            });
  }

  private boolean closeNodes() {
    nodes.reversed().forEach(NodeProcess::close);
    return true;
  }
}
