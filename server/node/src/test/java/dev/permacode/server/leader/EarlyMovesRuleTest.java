package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Reply.Pace;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sixteen nodes in a ring serve two shards each, one for each neighbour to stand in for. */
class EarlyMovesRuleTest {
  private static final int STRINGS = 100_000;
  private static final Duration STEP = Duration.ofMillis(25);

  private record Move(int node, long atMillis) {}

  private int nodes = 16;
  private Routing routing = new Routing(ring(), Strikes.NONE);
  private IntPredicate isWarm = _ -> true;
  private Strikes firstStrikes = Strikes.NONE;
  private long usualMillis = 300;

  private Layout ring() {
    int[] holders =
        IntStream.range(0, 2 * nodes)
            .flatMap(
                shard ->
                    IntStream.of(0, shard % 2 == 0 ? 1 : -1, 2)
                        .map(step -> Math.floorMod(shard / 2 + step, nodes)))
            .toArray();
    return new Layout(new DictionarySpec(1, "ids", 1, 2 * nodes, 3, 64, 1), 1, holders, List.of());
  }

  @Test
  void aNodeAtAnEighthOfThePaceIsMovedBeforeTheOthersHaveFinished() {
    assertThat(movesAt(node -> node == 5 ? 0.125 : 1)).containsExactly(new Move(5, 100));
  }

  @Test
  void aNodeThatWillFinishSoonerThanItsStandInsWouldIsLeft() {
    assertThat(movesAt(node -> node == 5 ? 0.7 : 1)).isEmpty();
  }

  @Test
  void inALongLoadTooANodeMustBeFarBehind() {
    usualMillis = 4000;
    assertThat(movesAt(node -> node == 5 ? 0.7 : 1)).isEmpty();
    assertThat(movesAt(node -> node == 5 ? 0.3 : 1)).extracting(Move::node).containsExactly(5);
  }

  @Test
  void nothingMovesToAColdStandIn() {
    isWarm = node -> node != 6;
    assertThat(movesAt(node -> node == 5 ? 0.125 : 1)).isEmpty();
  }

  @Test
  void nothingMovesToAStandInThatIsBehindItself() {
    assertThat(movesAt(node -> node == 5 || node == 6 ? 0.125 : 1)).isEmpty();
  }

  @Test
  void aStandInIsNeverMoved() {
    routing = routing.striking(4);
    assertThat(movesAt(node -> node == 5 ? 0.125 : 1)).isEmpty();
  }

  @Test
  void theStandInOfANodeThatWasAvoidedFromTheStartIsMoved() {
    routing = routing.striking(4);
    firstStrikes = routing.strikes();
    assertThat(movesAt(node -> node == 3 ? 0.125 : 1)).extracting(Move::node).containsExactly(3);
  }

  @Test
  void aNodeThatHasOnlyItsStagingLeftKeepsItsWork() {
    EarlyMoves rule = new EarlyMoves(firstStrikes);
    Work searched = new Work(0, 0, STRINGS, 200_000_000, 0, 0);
    Map<Integer, Pace> paces = new TreeMap<>();
    IntStream.range(0, nodes)
        .forEach(it -> paces.put(it, new Pace(searched, it == 5 ? 0 : 2, true)));
    // However long all have waited for a slow writer.
    for (int look = 0; look < 100; look++) {
      assertThat(rule.judge(routing, paces, Set.of(), Set.of(), STEP)).isEmpty();
    }
  }

  @Test
  void atMostAnEighthOfTheNodesAreAvoided() {
    assertThat(movesAt(node -> node % 4 == 0 ? 0.125 : 1)).hasSize(2);
  }

  @Test
  void whenManyAreBehindTheClusterIsOnlyBusy() {
    nodes = 128;
    routing = new Routing(ring(), Strikes.NONE);
    assertThat(movesAt(node -> node % 8 == 0 ? 0.125 : 1)).isEmpty();
    assertThat(movesAt(node -> node % 16 == 0 ? 0.125 : 1)).hasSize(8);
  }

  /** Plays a load in which each node works at that share of the usual pace. */
  private List<Move> movesAt(IntToDoubleFunction speed) {
    EarlyMoves rule = new EarlyMoves(firstStrikes);
    List<Move> moves = new ArrayList<>();
    for (long now = STEP.toMillis(); now < 10 * usualMillis; now += STEP.toMillis()) {
      Map<Integer, Pace> paces = new TreeMap<>();
      for (int node = 0; node < nodes; node++) {
        long busy = Math.min(now, (long) ((double) usualMillis / speed.applyAsDouble(node)));
        long done =
            Math.round(STRINGS * speed.applyAsDouble(node) * (double) busy / (double) usualMillis);
        long waiting = busy < now ? 0 : 1;
        Work work = new Work(waiting, 0, done, 1_000_000 * busy, 0, 0);
        paces.put(node, new Pace(work, Math.round(2f * (float) done / STRINGS), isWarm.test(node)));
      }
      for (int node : rule.judge(routing, paces, Set.of(), Set.of(), STEP)) {
        routing = routing.striking(node);
        moves.add(new Move(node, now));
      }
    }
    return moves;
  }
}
