package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.cluster.Case;
import dev.permacode.testkit.KnownIssue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class SimulationTest {
  private static final int SEEDS =
      Math.max(1_000, 125 * Runtime.getRuntime().availableProcessors());

  /** A seed that shows an open bug, which is excused only for this failure. */
  record OpenBug(long seed, String name, String failure) {
    boolean explains(String found) {
      return found.startsWith("seed " + seed + " fails " + failure);
    }
  }

  static final List<OpenBug> OPEN_BUGS =
      List.of(
          new OpenBug(
              1134,
              "dropped-dictionarys-resume-stops-loads-again",
              "Histories: 'b' has stopped, though nothing more was lost"),
          new OpenBug(
              2915,
              "swap-with-a-drained-voter-leaves-a-dead-seat",
              "AllIsWell: status says ClusterStatus[cluster=bd58ffa9f5f95633, leader=n0:7000, ready=true, problems=[These voters are not taking part in the catalog yet: n3:7000."));

  @Test
  void thePromisesHoldAndEveryCaseIsReached() {
    Campaign campaign = Campaign.run("seed", 1, SEEDS, 10, SimulationTest::runAndTell);
    System.out.println(campaign.cases() + campaign.summary());
    assertThat(campaign.failures())
        .filteredOn(found -> OPEN_BUGS.stream().noneMatch(bug -> bug.explains(found)))
        .as("see each with: bin/simulate replay SEED")
        .isEmpty();
    assertThat(campaign.reached().entrySet())
        .hasSizeGreaterThan(Case.values().length)
        .filteredOn(seeds -> seeds.getValue() == 0)
        .isEmpty();
  }

  @ParameterizedTest
  @FieldSource("OPEN_BUGS")
  void theyHoldOnTheSeedOfAnOpenBug(OpenBug bug) throws Exception {
    List<String> failures = Campaign.run(bug.seed, 1, 1).failures();
    assertThat(failures).allMatch(bug::explains);
    KnownIssue.expectFailure(bug.name, () -> assertThat(failures).isEmpty());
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
