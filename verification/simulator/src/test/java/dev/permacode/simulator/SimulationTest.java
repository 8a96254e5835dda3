package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.cluster.Case;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEEDS =
      Math.max(1_000, 125 * Runtime.getRuntime().availableProcessors());

  @Test
  void thePromisesHoldAndEveryCaseIsReached() {
    Campaign campaign = Campaign.run("seed", 1, SEEDS, 10, SimulationTest::runAndTell);
    System.out.println(campaign.cases() + campaign.summary());
    assertThat(campaign.failures()).as("see each with: bin/simulate replay SEED").isEmpty();
    assertThat(campaign.reached().entrySet())
        .hasSizeGreaterThan(Case.values().length)
        .filteredOn(seeds -> seeds.getValue() == 0)
        .isEmpty();
  }

  /** The campaign takes minutes, so a failure is printed as soon as it is found. */
  private static Simulation.Outcome runAndTell(long seed) {
    Simulation.Outcome outcome = Simulation.run(seed, null);
    if (outcome.violation() != null) {
      System.out.println("Seed " + seed + " has failed: " + outcome.violation().getMessage());
    }
    return outcome;
  }

  @Test
  void aSeedGivesTheSameTraceInAnotherJvm() throws IOException {
    List<String> trace = new ArrayList<>();
    Simulation.run(7, trace::add);
    List<String> replayed = Fork.simulate(Fork.CLASS_PATH, 1, "replay", "7").lines().toList();
    assertThat(trace).hasSizeGreaterThan(100).isEqualTo(replayed.subList(0, replayed.size() - 1));
  }

  @Test
  void seedsGiveTheSameEventsWhateverTheJvmAndWhetherOrNotTheyAreTraced() throws IOException {
    SortedMap<Long, Simulation.Outcome> traced = new TreeMap<>();
    for (long seed = 1; seed <= 40; seed++) {
      traced.put(seed, Simulation.run(seed, _ -> {}));
    }
    assertThat(Fork.simulate(Fork.CLASS_PATH, 2, "run", "1", "40"))
        .contains(new Campaign("seed", traced).summary());
    assertThat(traced.values()).extracting(Simulation.Outcome::fingerprint).doesNotHaveDuplicates();
  }
}
