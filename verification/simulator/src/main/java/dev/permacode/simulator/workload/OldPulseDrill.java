package dev.permacode.simulator.workload;

import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Topology;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node restarts unable to read its newest file, and first hears a pulse from before that file's
 * load. By that pulse it lacks nothing, but it must keep the file (R8).
 */
public final class OldPulseDrill implements Observer {
  private static final Duration OFTEN = Duration.ofMillis(5);
  private static final Duration A_WHILE = Duration.ofSeconds(1);

  private NodeRequest.@Nullable Pulse first;

  private OldPulseDrill() {}

  /** The cluster must be whole, and is left with a file that can't be read. */
  public static void run(Workload workload) {
    Cluster cluster = workload.cluster;
    OldPulseDrill drill = new OldPulseDrill();
    cluster.observe(drill);
    cluster.world.runFor(A_WHILE);
    // A leader whose clock has been set back is silent for that long.
    cluster.world.runUntil(() -> drill.first != null, Duration.ofMinutes(1));
    NodeRequest.Pulse old = Objects.requireNonNull(drill.first);
    Host host = cluster.chance.pick(cluster.hosts());
    List<String> earlier = host.drive().packs();
    workload.commitOneMore();

    cluster.world.log("FAULT", () -> host.name() + " restarts to old pulses and read errors");
    host.process().kill();
    host.drive().packs().stream()
        .filter(name -> !earlier.contains(name))
        .forEach(host.drive()::failReadsOf);
    host.startIfDown();
    Topology topology = cluster.truth.catalog().topology();
    int node = cluster.memberAt(host).orElseThrow().id();
    SimProcess echo = cluster.newClient("echo");
    echo.execute(
        () -> {
          while (echo.isAlive()) {
            Call.toNode(echo, cluster.network.transportFor(echo), topology, node, old);
            echo.sleep(OFTEN);
          }
        });
    cluster.world.runFor(A_WHILE);
    echo.kill();
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    if (first == null && request instanceof NodeRequest.Pulse pulse) {
      first = pulse;
    }
  }
}
