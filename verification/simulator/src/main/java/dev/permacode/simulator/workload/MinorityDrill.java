package dev.permacode.simulator.workload;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.Layout;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes a shard's majority away. A load must then wait, and a pinned reader must not (R11). */
public final class MinorityDrill {
  private MinorityDrill() {}

  /** The cluster must be whole, and is left with nodes down. */
  public static void run(Workload workload) {
    Cluster cluster = workload.cluster;
    Layout layout = cluster.truth.layout();
    int[] holders = layout.holdersOf(cluster.chance.below(layout.spec().shards()));
    int survivor = holders[cluster.chance.below(holders.length)];
    List<Host> stopped =
        Arrays.stream(holders)
            .filter(holder -> holder != survivor)
            .mapToObj(holder -> cluster.truth.catalog().topology().member(holder))
            .map(member -> cluster.host(member.address().host()).orElseThrow())
            .toList();
    if (stopped.isEmpty()) {
      return;
    }
    Reader reader = new Reader(workload);
    CompletableFuture<LoadJob> read = new CompletableFuture<>();
    reader.process.execute(
        () -> {
          try (Permacode client = cluster.connect(reader.process, ClientOptions.defaults())) {
            Snapshot snapshot = client.dictionary(Cluster.DICTIONARY).latest();
            cluster.world.log(
                "FAULT",
                () -> "only member " + survivor + " of " + Arrays.toString(holders) + " stays up");
            stopped.forEach(Host::losePower);
            LoadJob job = workload.newJob();
            job.start();
            reader.find(snapshot);
            read.complete(job);
          }
          reader.process.kill();
        });
    workload.checks.recovery().await(() -> read.isDone() ? List.of() : List.of("a pinned read"));
    cluster.world.runFor(Duration.ofSeconds(2));
    // It can commit only if the lost replicas were rebuilt elsewhere, which changes the epoch.
    boolean waited = cluster.ledger.find(read.join().id()).isEmpty();
    workload.checks.loads().checkWaited(waited || cluster.truth.layout().epoch() > layout.epoch());
    cluster.coverage.reachIf(waited, Case.LOAD_WAITS_AND_READS_WORK_WITHOUT_A_MAJORITY);
  }
}
