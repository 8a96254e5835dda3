package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a cluster spares itself when it has little to do, and what it must notice all the same. */
class QuietClusterTest {
  private static final Duration UNTIL_AT_REST = Duration.ofSeconds(45);
  private static final Duration REPAIR_AFTER = Duration.ofSeconds(60);

  private static void play(Consumer<Simulation> script) {
    Settings settings =
        new Settings(
            6, 3, 12, 3, 1, 64, 1, 64 << 20, REPAIR_AFTER, Settings.SELDOM, Settings.SELDOM);
    Violation violation =
        Simulation.run(
                1,
                null,
                _ -> settings,
                run -> {
                  run.workload.createDictionary();
                  load(run, "first", List.of("ann"));
                  run.cluster.world.runFor(UNTIL_AT_REST);
                  script.accept(run);
                  run.heal();
                })
            .violation();
    assertThat(violation).isNull();
  }

  /** Returns the simulated time that it took. */
  private static Duration asClient(Simulation run, SimProcess process, Consumer<Permacode> work) {
    AtomicReference<Duration> took = new AtomicReference<>(Duration.ZERO);
    process.execute(
        () -> {
          long start = process.nanoTime();
          work.accept(run.cluster.connect(process, ClientOptions.defaults()));
          took.set(process.since(start));
          process.kill();
        });
    run.checks.recovery().await(() -> process.isAlive() ? List.of("a client") : List.of());
    return Objects.requireNonNull(took.get());
  }

  private static Duration load(Simulation run, String id, List<@Nullable String> rows) {
    SimProcess writer = run.cluster.newClient("writer");
    run.cluster.truth.give(new Ledger.Input(writer.name(), id, 0, 1, rows));
    return asClient(
        run, writer, client -> client.dictionary(Cluster.DICTIONARY).load(id, Strings.of(rows)));
  }

  private static List<Request<?>> watch(Simulation run) {
    List<Request<?>> requests = new ArrayList<>();
    run.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            requests.add(request);
          }
        });
    return requests;
  }

  private static List<Host> bystanders(Simulation run) {
    return run.cluster.hosts().stream().filter(host -> !host.isVoter()).toList();
  }

  @Test
  void aRestingLeaderCallsEachNodeEveryEightSeconds() {
    play(
        run -> {
          List<Request<?>> requests = watch(run);
          run.cluster.world.runFor(Duration.ofMinutes(4));
          assertThat(requests).hasSizeBetween(6 * 29, 6 * 30);
          assertThat(requests).filteredOn(NodeRequest.Pulse.class::isInstance).hasSize(6 * 2);
        });
  }

  @Test
  void aCallerHasAFrozenLeaderReplacedBeforeTheRestingTimeout() {
    play(
        run -> {
          SimProcess leader = run.cluster.leader().orElseThrow().process();
          leader.pause();
          SimProcess caller = run.cluster.newClient("reader");
          assertThat(asClient(run, caller, Permacode::list)).isLessThan(Duration.ofMillis(1500));
          load(run, "second", List.of("bob"));
          leader.resume();
        });
  }

  @Test
  void aFrozenLeaderIsReplacedWithNoCallerToo() {
    play(
        run -> {
          Host leader = run.cluster.leader().orElseThrow();
          leader.process().pause();
          List<Request<?>> requests = watch(run);
          run.cluster.world.runFor(Duration.ofSeconds(2));
          assertThat(requests).noneMatch(NodeRequest.Pulse.class::isInstance);
          run.cluster.world.runFor(Duration.ofSeconds(4));
          assertThat(requests).anyMatch(NodeRequest.Pulse.class::isInstance);
          leader.process().resume();
        });
  }

  @Test
  void statusShowsANodeThatFrozeDuringTheRest() {
    play(
        run -> {
          SimProcess frozen = bystanders(run).getFirst().process();
          frozen.pause();
          asClient(
              run,
              run.cluster.newClient("operator"),
              client ->
                  assertThat(client.status().nodes()).filteredOn(node -> !node.up()).hasSize(1));
          frozen.resume();
        });
  }

  @Test
  void aLoadOfOneRowSendsOnePieceAndStagesOnItsHolders() {
    play(
        run -> {
          List<Request<?>> requests = watch(run);
          load(run, "second", List.of("bob"));
          assertThat(requests)
              .filteredOn(NodeRequest.Offer.class::isInstance)
              .singleElement()
              .satisfies(offer -> assertThat(((NodeRequest.Offer) offer).pieces()).hasSize(1));
          assertThat(requests).filteredOn(NodeRequest.Stage.class::isInstance).hasSize(3);
        });
  }

  @Test
  void aLoadStillWaitsForAShardThatItDoesNotTouch() {
    play(
        run -> {
          Duration outage = Duration.ofSeconds(6);
          List<SimProcess> frozen = bystanders(run).stream().map(Host::process).toList();
          frozen.forEach(SimProcess::pause);
          run.cluster
              .leader()
              .orElseThrow()
              .process()
              .after(outage, () -> frozen.forEach(SimProcess::resume));
          assertThat(load(run, "empty", List.of())).isGreaterThan(outage.minusSeconds(1));
        });
  }
}
