package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Work;
import dev.permacode.server.leader.Stragglers.Counts;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve nodes serve 16 shards of 100 strings each. Most have finished them, in 5 s. */
class StragglersTest {
  private static final long SECOND = 1_000_000_000;

  private final List<Member> members =
      IntStream.range(0, 12)
          .mapToObj(id -> new Member(id, FakeNodes.address(id), "", false))
          .toList();
  private final Map<Integer, Counts> counts = new TreeMap<>();
  private Routing routing =
      new Routing(
          Placer.initial(new DictionarySpec(1, "users", 1, 192, 3, 64, 1), members), Strikes.NONE);

  StragglersTest() {
    members.forEach(member -> searching(member.id(), 0, 0, 1600, 5, 0));
  }

  private void searching(int node, int waiting, int running, int done, int busy, int still) {
    Work work = new Work(waiting, running, done, busy * SECOND, still * SECOND, 0);
    counts.put(node, new Counts(work, Work.NONE, Work.NONE));
  }

  private List<Integer> straggler(boolean reading) {
    return Stragglers.find(routing, counts, reading)
        .map(Stragglers.Verdict::nodes)
        .orElse(List.of());
  }

  @Test
  void aNodeAtHalfThePaceKeepsItsWorkAndOneAtATenthLosesIt() {
    searching(5, 700, 100, 800, 5, 1);
    assertThat(straggler(false)).isEmpty();
    searching(5, 1340, 100, 160, 5, 1);
    assertThat(straggler(false)).containsExactly(5);
  }

  @Test
  void aNodeThatHasSlowedIsJudgedByItsLaterPace() {
    searching(5, 700, 100, 800, 5, 1);
    Work halfway = new Work(800, 100, 700, 2 * SECOND, 0, 0);
    counts.compute(
        5, (_, its) -> new Counts(Objects.requireNonNull(its).searches(), Work.NONE, halfway));
    assertThat(straggler(false)).containsExactly(5);
  }

  /** The others have read 1,000 bytes for each string. Few of this node's steps have ended. */
  private void reading(int doneHalfway, int done, long bytesHalfway, long bytes) {
    counts.replaceAll(
        (_, _) -> new Counts(new Work(0, 0, 1600, 5 * SECOND, 0, 1_600_000), Work.NONE, Work.NONE));
    Work halfway = new Work(1100 - doneHalfway, 500, doneHalfway, 2 * SECOND, 0, bytesHalfway);
    counts.put(
        5, new Counts(new Work(1100 - done, 500, done, 5 * SECOND, 0, bytes), Work.NONE, halfway));
  }

  @Test
  void aNodeIsJudgedByWhatItsDiskReadsAndNotByWhenItsStepsEnd() {
    reading(300, 300, 300_000, 800_000);
    assertThat(straggler(false)).isEmpty();
    reading(1000, 1000, 1_200_000, 1_200_000);
    assertThat(straggler(false)).containsExactly(5);
  }

  @Test
  void aNodeThatGetsOnWithoutReadingIsNotTakenForHung() {
    reading(300, 800, 0, 0);
    assertThat(straggler(false)).isEmpty();
  }

  @Test
  void workThatWritersHoldBackCountsAsLeft() {
    searching(5, 0, 100, 160, 5, 1);
    assertThat(straggler(false)).containsExactly(5);
  }

  @Test
  void aNodeThatIsNearlyDoneLosesItsWorkOnlyIfMoreWavesAreToCome() {
    searching(5, 0, 100, 1500, 50, 1);
    assertThat(straggler(false)).isEmpty();
    assertThat(straggler(true)).containsExactly(5);
  }

  @Test
  void nothingMovesToNodesThatAreBusyOrDown() {
    searching(5, 1340, 100, 160, 5, 1);
    int standIn = standInFor(5);
    searching(standIn, 100, 100, 1400, 5, 1);
    assertThat(straggler(false)).isEmpty();
    counts.remove(standIn);
    assertThat(straggler(false)).isEmpty();
  }

  @Test
  void aStandInLosesItsWorkOnlyIfItStops() {
    int standIn = standInFor(5);
    routing = routing.striking(5);
    searching(standIn, 1700, 100, 200, 60, 15);
    assertThat(straggler(false)).isEmpty();
    searching(standIn, 1700, 100, 200, 105, 60);
    assertThat(straggler(false)).containsExactly(standIn);
  }

  @Test
  void twoSlowNeighboursLoseTheirWorkTogether() {
    searching(5, 1340, 100, 160, 5, 1);
    searching(standInFor(5), 1340, 100, 160, 5, 1);

    assertThat(straggler(false)).containsExactlyInAnyOrder(5, standInFor(5));
  }

  @Test
  void allHoldersOfAShardKeepTheirs() {
    IntStream.of(routing.layout().holdersOf(0)).forEach(it -> searching(it, 1340, 100, 160, 5, 1));

    assertThat(straggler(false)).isEmpty();
  }

  private int standInFor(int node) {
    return IntStream.of(routing.layout().shardsOf(node))
        .filter(shard -> routing.serverOf(shard) == node)
        .map(routing.striking(node)::serverOf)
        .findFirst()
        .orElseThrow();
  }
}
