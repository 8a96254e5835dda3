package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.workload.FailedNodesDrill;
import dev.permacode.simulator.workload.FlippedBitDrill;
import dev.permacode.simulator.workload.Workload;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A drill may stop the last node that is at one of the clients' addresses. */
class DetourTest {
  private static final int MOST_DRILLS = 60;

  @Test
  void loadsGoOnAfterItHasFailed() {
    repeatUntilTheLastSeedStops(2, workload -> FailedNodesDrill.run(List.of(workload)));
  }

  @Test
  void aStringWithAFlippedBitIsLoadedWithoutIt() {
    repeatUntilTheLastSeedStops(3, FlippedBitDrill::run);
  }

  private static void repeatUntilTheLastSeedStops(int replicas, Consumer<Workload> drill) {
    Duration soon = Duration.ofSeconds(5);
    Settings settings =
        new Settings(3, 3, 4, replicas, 1, 64, 1, 64 << 20, soon, soon, Settings.SELDOM);
    AtomicBoolean detoured = new AtomicBoolean();
    Simulation.Outcome outcome =
        Simulation.run(
            1,
            line -> detoured.compareAndSet(false, line.contains("gives new clients")),
            _ -> settings,
            run -> {
              run.workload.createDictionary();
              run.cluster.hosts().subList(0, 2).forEach(host -> moveAway(run, host));
              for (int drills = 0; drills < MOST_DRILLS && !detoured.get(); drills++) {
                drill.accept(run.workload);
                run.heal();
              }
            });
    assertThat(outcome.violation()).isNull();
    assertThat(detoured).isTrue();
  }

  private static void moveAway(Simulation run, Host host) {
    Drive.Image folder = host.drive().imageAfterPowerLoss();
    host.retire();
    run.cluster.addHost(folder);
    run.heal();
  }
}
