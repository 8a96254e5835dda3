package dev.permacode.simulator.workload;

import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.Damage;
import java.time.Duration;
import java.util.List;

/** A page rots where no read looks, on a node that never runs for a whole period of the scrub. */
public final class ScrubDrill {
  private static final Duration LIFE = Settings.OFTEN.multipliedBy(3).dividedBy(4);

  private final Cluster cluster;
  private final Host host;
  private boolean over;

  private ScrubDrill(Cluster cluster, Host host) {
    this.cluster = cluster;
    this.host = host;
  }

  /** The cluster must be whole. */
  public static void run(Workload workload) {
    Cluster cluster = workload.cluster;
    Host host = cluster.chance.pick(cluster.hosts());
    List<String> packs = host.drive().packs();
    if (packs.isEmpty()
        || cluster.settings.replicas() < 2
        || !cluster.settings.scrubEvery().equals(Settings.OFTEN)) {
      return;
    }
    ScrubDrill drill = new ScrubDrill(cluster, host);
    String pack = cluster.chance.pick(packs);
    cluster.world.log("FAULT", () -> pack + " rots on " + host.name() + ", which keeps restarting");
    cluster.noteHarm(host);
    host.drive().damage(pack, new Damage(Damage.Shape.BIT_FLIPS_ON_THE_DEVICE, 0, 1));
    drill.restart();
    long rottedAt = cluster.world.nanos();
    workload.checks.recovery().awaitRepairOf(host);
    drill.over = true;
    // There is nothing to wait for if the page was no longer in use.
    cluster.coverage.reachIf(
        cluster.world.nanos() > rottedAt, Case.SCRUB_FINDS_DAMAGE_BETWEEN_RESTARTS);
  }

  private void restart() {
    if (!over) {
      host.process().kill();
      host.startIfDown();
      cluster.world.after(LIFE, this::restart);
    }
  }
}
