package dev.permacode.cli.commands;

import dev.permacode.cli.rehearsal.Rehearsal;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Size;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.monitor.Monitor;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.server.NodeOptions;
import dev.permacode.server.NodeProcess;
import dev.permacode.storage.FoldPolicy;
import dev.permacode.storage.MergePolicy;
import dev.permacode.store.Locations;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Run one node in the foreground, until it is sent SIGTERM or SIGINT.")
final class NodeCommand implements Callable<Integer> {
  private static final Size LEAST_FOR_VOTER = new Size(256);
  private static final long CATALOG_HEAP_BYTES = 128L << 20;
  private static final long JVM_BYTES = 96L << 20;

  /** Without --memory the launcher gives the heap a sixth of the machine. */
  private static final int DEFAULT_BUDGET_PER_HEAP = 3;

  /** How long a node that is told to stop goes on serving the loads that it has begun. */
  private static final Duration HANDOVER = Duration.ofSeconds(20);

  @Option(names = "--data", paramLabel = "DIR", required = true, description = "All of its state.")
  String data = "";

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description = "Its address, as others reach it.")
  @Nullable Address listen;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      description = "The same list on every node. The first 1, 3 or 5 keep the catalog.")
  List<Address> seeds = new ArrayList<>();

  /** For {@code cluster start} alone: see {@link NodeOptions#allNodes}. */
  @Option(names = "--all-nodes", split = ",", hidden = true)
  List<Address> allNodes = new ArrayList<>();

  @Option(names = "--rack", paramLabel = "NAME", description = "Replicas go to different racks.")
  @Nullable String rack;

  /** The launcher has sized the heap by it. */
  @Option(names = "--memory", paramLabel = "SIZE", description = "This process's whole budget.")
  @Nullable Size memory;

  /** For benchmarks of scaled-down nodes: the cache's size, whatever the budget leaves. */
  @Option(names = "--cache-mib", hidden = true)
  @Nullable Long cacheMebibytes;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Serve the status page, metrics and health checks here.")
  @Nullable Address http;

  @Mixin final WitnessOption witness = new WitnessOption();

  @Mixin final HttpNames httpNames = new HttpNames();
  @Mixin final NodeTimings timings = new NodeTimings();

  @Mixin final PortSecurityOptions ports = new PortSecurityOptions();

  private final Exit exit;

  NodeCommand(Exit exit) {
    this.exit = exit;
  }

  /** What the heap, the JVM and the buffers leave of the budget. */
  private long cacheBytes(long heap) {
    long budget = memory == null ? heap * DEFAULT_BUDGET_PER_HEAP : memory.mebibytes() << 20;
    return Math.max(budget / 32, budget - heap - JVM_BYTES - budget / 12);
  }

  /** Tests set the property, so that a shard of a few strings has an old level. */
  private static FoldPolicy foldPolicy() {
    return Optional.ofNullable(Integer.getInteger("permacode.sliceEntries"))
        .map(FoldPolicy::early)
        .orElse(FoldPolicy.DEFAULT);
  }

  @Override
  public Integer call() throws Exception {
    UsageException.check(!data.isEmpty(), "--data is empty.");
    NodeOptions options =
        timings
            .applyTo(NodeOptions.defaults(Objects.requireNonNull(listen), List.copyOf(seeds)))
            .withAllNodes(List.copyOf(allNodes))
            .withPolicies(MergePolicy.DEFAULT, foldPolicy());
    UsageException.check(
        seeds.contains(listen) || !List.of("0.0.0.0", "::").contains(options.address().host()),
        "Others dial the --listen address, so give this machine's own, as --seeds would spell it.");
    UsageException.check(
        !options.isVoter() || memory == null || memory.mebibytes() >= LEAST_FOR_VOTER.mebibytes(),
        "This node is a seed that keeps the catalog, and needs --memory "
            + LEAST_FOR_VOTER
            + " or more.");
    UsageException.check(http != null || httpNames.given.isEmpty(), "--http-name needs --http.");
    List<String> names = httpNames.with(options.address());
    Logger.getLogger("").setLevel(Level.INFO);
    long heap = options.memoryBytes();
    options =
        options.withMemory(
            options.isVoter() ? heap - Math.min(heap / 2, CATALOG_HEAP_BYTES) : heap,
            cacheMebibytes == null ? cacheBytes(heap) : cacheMebibytes << 20);
    if (!OwnName.await(options.address(), exit)) {
      return Exit.DONE;
    }
    PortSecurity security = ports.security(() -> Optional.of(Locations.localPath(data)));
    Path folder = Locations.localPath(data);
    try (NodeProcess process =
            NodeProcess.start(
                folder,
                rack == null ? options : options.withRack(rack),
                security,
                witness.open(folder, security.resolve(options.address()), seeds.getFirst()));
        var _ = http == null ? null : Monitor.start(http, names, security, process.node());
        var _ = Rehearsal.ofNode(process.node(), security)) {
      // As wrong usage, which no supervisor should retry: a copy would wait for the original's
      // place.
      exit.awaitSignalOr(
          process.node().refusal().thenApply(why -> new UsageException(why.getMessage())));
      Logger.getLogger(NodeCommand.class.getName()).info("Handing over, and then stopping.");
      process.node().handOver(HANDOVER);
    }
    return Exit.DONE;
  }
}
