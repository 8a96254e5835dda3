package dev.permacode.simulator.checks;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Verification;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.Layout;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Whenever verify and status say that all is well, it is: every replica can be read from its disk,
 * and a cold start from the disks, with any one of them wiped, has every version that was verified.
 */
public final class AllIsWell extends Check {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(500);

  AllIsWell(Cluster cluster) {
    super(cluster);
  }

  /**
   * Asks until all is well, as an operator would before touching another disk. Faults must have
   * ended.
   */
  public void await() {
    SimProcess operator = cluster.newClient("admin");
    List<String> complaints = new ArrayList<>(List.of("verify never returned"));
    operator.execute(
        () -> {
          try (Permacode client = cluster.connect(operator, ClientOptions.defaults())) {
            for (String why = auditAll(client); !why.isEmpty(); why = auditAll(client)) {
              complaints.add(why);
              operator.sleep(LOOK_AGAIN);
            }
          }
          operator.kill();
        });
    require(cluster.world.runUntil(() -> !operator.isAlive(), LIMIT), complaints::getLast);
    cluster.world.runFor(Duration.ZERO);
  }

  /** Asks once, whatever else is going on. */
  public void askAfter(Duration delay) {
    SimProcess operator = cluster.newClient("admin");
    operator.execute(
        () -> {
          operator.sleep(delay);
          try (Permacode client = cluster.connect(operator, ClientOptions.defaults())) {
            cluster.coverage.reachIf(audit(client).isEmpty(), Case.ALL_IS_WELL_DURING_A_STORM);
          }
          operator.kill();
        });
  }

  /** Verify passes over a drained node that is not yet heard from, and status doesn't miss it. */
  private String auditAll(Permacode client) {
    try {
      long up = client.status().nodes().stream().filter(ClusterStatus.NodeStatus::up).count();
      return up < cluster.hosts().size() ? "only " + up + " nodes are up" : audit(client);
    } catch (PermacodeException e) {
      return e.getMessage();
    }
  }

  /** Returns what the operator is told is wrong. If nothing is, that is put to the test. */
  private String audit(Permacode client) {
    Map<Ledger, Integer> versions = new LinkedHashMap<>();
    cluster.truth.ledgers().forEach(each -> versions.put(each, each.latest()));
    // Some dictionaries have no ledger.
    Map<String, Long> heads = new LinkedHashMap<>();
    for (Layout each : cluster.truth.catalog().topology().layouts()) {
      heads.put(each.spec().name(), cluster.truth.catalog().head(each.spec().id()).version());
    }
    int harms = cluster.harms();
    long revision = cluster.truth.catalog().topology().revision();
    ClusterStatus status;
    try {
      for (Map.Entry<String, Long> each : heads.entrySet()) {
        Verification found = client.dictionary(each.getKey()).verify(each.getValue());
        long replicas = (long) cluster.settings.shards() * cluster.settings.replicas();
        if (!found.problems().isEmpty() || found.replicasChecked() != replicas) {
          return "verify says " + found;
        }
      }
      status = client.status();
    } catch (PermacodeException e) {
      return e.getMessage();
    }
    boolean nodeIsGone = hasLostAMember();
    // Only new machines or new seeds could end these. A vote that can leave its rack must do so.
    List<String> problems =
        status.problems().stream()
            .filter(it -> !it.contains("Add nodes in other racks"))
            .filter(it -> !it.startsWith("Every node at the seeds is in rack"))
            .toList();
    if (!status.ready()
        || status.dictionaries().stream().anyMatch(each -> each.shardsDegraded() > 0)
        || problems.stream().anyMatch(problem -> problem.contains("catalog"))
        || status.nodes().stream().anyMatch(node -> node.voter() && !node.up())
        || !(problems.isEmpty() || nodeIsGone)) {
      return "status says " + status;
    } else if (harms != cluster.harms()
        || revision != cluster.truth.catalog().topology().revision()
        || cluster.truth.isFrozen()) {
      return "the cluster changed while it was being verified";
    }
    Map<Address, Drive.Image> disks = new LinkedHashMap<>();
    cluster.hosts().forEach(host -> disks.put(host.address(), host.drive().imageAfterPowerLoss()));
    versions.forEach((of, version) -> checkReplicas(disks.values(), of, version));
    if (problems.isEmpty()) {
      // In an event of its own, since another world can't run inside a fiber.
      List<Host> expendable = cluster.hosts().stream().filter(this::isExpendable).toList();
      cluster.world.after(Duration.ZERO, () -> startCold(disks, expendable, versions));
    }
    return "";
  }

  /** Status rightly names such a node for ever. */
  private boolean hasLostAMember() {
    return cluster.truth.catalog().topology().members().stream()
        .anyMatch(
            member ->
                cluster.hosts().stream()
                    .noneMatch(host -> host.address().equals(member.address())));
  }

  private boolean isExpendable(Host host) {
    return cluster.settings.replicas() > 1 && (!host.isVoter() || cluster.voters() > 1);
  }

  private void checkReplicas(Collection<Drive.Image> images, Ledger of, int version) {
    List<Autopsy> disks =
        images.stream().map(image -> new Autopsy(cluster.truth, of, image)).toList();
    Layout layout = cluster.truth.layout(of);
    for (int holder : layout.nodes()) {
      for (int shard : layout.shardsOf(holder)) {
        require(
            disks.stream()
                .anyMatch(disk -> disk.member() == holder && disk.readsAllOf(shard, version)),
            () ->
                "all is said to be well, but no disk has version %d of shard %d as member %d"
                    .formatted(version, shard, holder));
      }
    }
  }

  private void startCold(
      Map<Address, Drive.Image> disks, List<Host> expendable, Map<Ledger, Integer> versions) {
    if (expendable.isEmpty()) {
      readAfterColdStart("with every disk", disks, versions);
    }
    for (Host wiped : expendable) {
      Map<Address, Drive.Image> others = new LinkedHashMap<>(disks);
      others.put(wiped.address(), Drive.Image.EMPTY);
      readAfterColdStart("without the disk of " + wiped.name(), others, versions);
      cluster.coverage.reach(Case.COLD_START_WITH_A_DISK_WIPED);
    }
  }

  private void readAfterColdStart(
      String how, Map<Address, Drive.Image> disks, Map<Ledger, Integer> versions) {
    cluster.world.log("CHECK", () -> "a cold start " + how);
    String failure = new ColdStart(cluster, disks).failureToRead(versions);
    require(
        failure.isEmpty(),
        () -> "all is said to be well, but after a cold start " + how + ", " + failure);
  }
}
