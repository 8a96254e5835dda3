package dev.permacode.simulator.cluster;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.function.Consumer;

/** Founds the cluster, and acts if it has no leader though all is calm. */
final class Operator {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final int LOOKS_BEFORE_AN_ACT = 5;

  private final Cluster cluster;
  private int looksStuck;

  Operator(Cluster cluster) {
    this.cluster = cluster;
  }

  void found() {
    run(Permacode::init, this::found);
  }

  void watch() {
    boolean stuck =
        cluster.leader().isEmpty()
            && cluster.network.isCalm()
            && cluster.hosts().stream().allMatch(host -> host.process().isRunning());
    looksStuck = stuck ? looksStuck + 1 : 0;
    if (stuck && looksStuck % LOOKS_BEFORE_AN_ACT == 0) {
      run(this::followAdvice, () -> {});
    }
    cluster.world.after(LOOK_EVERY, this::watch);
  }

  private void followAdvice(Permacode client) {
    String advice = client.status().problems().toString();
    if (advice.contains("the witness has no record") && cluster.witness.putBackLostRecords()) {
      cluster.world.log("operator", () -> "puts the witness back");
    } else if (looksStuck >= LOOKS_BEFORE_AN_ACT && cluster.lacksMostVotersBy(advice)) {
      cluster.world.fail(new Violation("Recovery", advice));
    }
  }

  private void run(Consumer<Permacode> command, Runnable ifItFails) {
    SimProcess process = new SimProcess(cluster.world, Cluster.CLIENT_HOSTS.getFirst(), "operator");
    process.execute(
        () -> {
          try (Permacode client = cluster.connect(process, ClientOptions.defaults())) {
            command.accept(client);
          } catch (PermacodeException e) {
            cluster.world.log(process.name(), e::getMessage);
            ifItFails.run();
          }
          process.kill();
        });
  }
}
