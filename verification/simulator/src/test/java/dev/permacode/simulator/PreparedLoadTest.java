package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A load whose writer has had it checked, and has not asked for its commit. */
class PreparedLoadTest {
  private static void write(
      Simulation run, List<@Nullable String> rows, BiConsumer<SimProcess, Load> last) {
    SimProcess writer = run.cluster.newClient("writer");
    run.cluster.truth.give(new Ledger.Input(writer.name(), "hour", 0, 1, rows));
    writer.execute(
        () -> {
          Load load =
              run.cluster
                  .connect(writer, ClientOptions.defaults())
                  .dictionary(Cluster.DICTIONARY)
                  .begin(new LoadOptions("hour", 0, 1, false));
          RowStream stream = load.newStream();
          stream.add(Strings.of(rows));
          stream.end();
          last.accept(writer, load);
          writer.kill();
        });
    run.checks.recovery().await(() -> writer.isAlive() ? List.of("the load") : List.of());
  }

  @Test
  void aRerunTakesThePlaceOfAWriterThatDiedThen() {
    rerunAfter((_, load) -> load.prepare());
  }

  @Test
  void stringsThatAreSentAheadAreNotCommitted() {
    rerunAfter(
        (writer, load) -> {
          load.sendAhead();
          writer.sleep(Duration.ofSeconds(10));
        });
  }

  private static void rerunAfter(BiConsumer<SimProcess, Load> lastStep) {
    AtomicLong size = new AtomicLong();
    Duration never = Settings.SELDOM;
    Settings settings = new Settings(3, 3, 8, 3, 1, 64, 1, 64 << 20, never, never, never);
    Violation violation =
        Simulation.run(
                1,
                null,
                _ -> settings,
                run -> {
                  run.workload.createDictionary();
                  write(run, List.of("wrong"), lastStep);
                  run.cluster.world.runFor(Duration.ofSeconds(1));
                  write(
                      run,
                      List.of("ann", "bob"),
                      (_, load) -> {
                        assertThat(load.prepare().added()).isEqualTo(2);
                        size.set(load.commit().size());
                      });
                  run.heal();
                })
            .violation();
    assertThat(violation).isNull();
    assertThat(size).hasValue(2);
  }
}
