package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.Reply.Pace;
import dev.permacode.core.protocol.Work;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The usual node searches for 200 ms. */
class SlowNodesTest {
  private static final int NODES = 48;

  private final SlowNodes slow = new SlowNodes();
  private boolean isWarm = true;

  @Test
  void theSlowestSixteenthIsAvoided() {
    assertThat(afterALoad(node -> node < 6 ? 2.5 + node / 2.0 : 1)).containsExactly(5, 4, 3);
  }

  @Test
  void aNodeThatIsALittleSlowIsAvoidedOnlyIfThatLasts() {
    IntToDoubleFunction times = node -> node == 7 ? 1.8 : node == 8 ? 1.4 : 1;
    assertThat(afterALoad(times)).isEmpty();
    assertThat(afterALoad(times)).containsExactly(7);
  }

  @Test
  void aNodeThatHasRecoveredIsUsedAgain() {
    assertThat(afterALoad(node -> node == 7 ? 100 : 1)).containsExactly(7);
    IntStream.range(0, 25).forEach(_ -> afterALoad(_ -> 1));
    assertThat(afterALoad(_ -> 1)).isEmpty();
  }

  @Test
  void noneIsAvoidedOnceStandInsWouldReadFromTheirDisks() {
    assertThat(afterALoad(node -> node == 7 ? 100 : 1)).containsExactly(7);
    isWarm = false;
    assertThat(afterALoad(_ -> 1)).isEmpty();
  }

  private List<Integer> afterALoad(IntToDoubleFunction timesTheUsual) {
    Map<Integer, Pace> paces = new TreeMap<>();
    for (int node = 0; node < NODES; node++) {
      long nanos = (long) (200e6 * timesTheUsual.applyAsDouble(node));
      paces.put(node, new Pace(new Work(0, 0, 250_000, nanos, 0, 0), 16, isWarm));
    }
    slow.toAvoid(NODES).forEach(paces::remove);
    slow.note(paces, Set.of());
    return slow.toAvoid(NODES);
  }
}
