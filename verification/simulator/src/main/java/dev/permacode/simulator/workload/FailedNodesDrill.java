package dev.permacode.simulator.workload;

import dev.permacode.simulator.checks.Recovery;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.faults.LastingFault;
import java.time.Duration;
import java.util.List;

/**
 * Neighbours die, or their disks fill or die, and nobody mends them. Loads into every dictionary
 * must go on, and the nodes' replicas must be rebuilt on the others.
 */
public final class FailedNodesDrill {
  private FailedNodesDrill() {}

  /** The cluster must be whole, and is left with the faults. */
  public static void run(List<Workload> workloads) {
    Cluster cluster = workloads.getFirst().cluster;
    Recovery recovery = workloads.getFirst().checks.recovery();
    List<Host> failed = LastingFault.neighbours(cluster);
    long others =
        cluster.hosts().stream()
            .filter(host -> !failed.contains(host))
            .filter(host -> cluster.memberAt(host).filter(it -> !it.draining()).isPresent())
            .count();
    if (others < cluster.settings.majority()
        || 2 * failed.stream().filter(Host::isVoter).count() >= cluster.voters()) {
      return;
    }
    // An only replica can be copied only from a disk that is full.
    List<LastingFault> faults =
        cluster.settings.replicas() > 1
            ? List.of(LastingFault.values())
            : List.of(LastingFault.FULL_DISK);
    LastingFault fault = cluster.chance.pick(faults);
    failed.forEach(host -> fault.befall(cluster, host));
    cluster.detourIfNoSeedRuns();

    long epoch = cluster.truth.layout().epoch();
    long start = cluster.world.nanos();
    for (Workload workload : workloads) {
      int before = workload.ledger.latest();
      recovery.await(
          () -> {
            if (workload.ledger.latest() > before) {
              return List.of();
            } else if (workload.isFinished()) {
              workload.newJob().start();
            }
            return List.of("no load into " + workload.ledger.dictionary);
          });
    }
    Duration took = Duration.ofNanos(cluster.world.nanos() - start);
    cluster.coverage.reachIf(
        cluster.truth.layout().epoch() > epoch
            && took.compareTo(cluster.settings.repairAfter()) < 0,
        Case.SHARD_RESCUED_BEFORE_ITS_REPAIR);

    if (others >= cluster.settings.replicas()) {
      recovery.await(
          () ->
              failed.stream()
                  .filter(it -> holdsAny(cluster, it))
                  .map(it -> "replicas on " + it.name())
                  .toList());
      cluster.coverage.reachIf(fault != LastingFault.DEAD_MACHINE, Case.FAILED_DISK_REPAIRED_AWAY);
    }
  }

  private static boolean holdsAny(Cluster cluster, Host host) {
    int node = cluster.memberAt(host).orElseThrow().id();
    return cluster.truth.catalog().topology().layouts().stream()
        .anyMatch(layout -> layout.shardsOf(node).length > 0);
  }
}
