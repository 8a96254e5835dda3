package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.Command;
import dev.permacode.server.ManualClock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which of five nodes, each of which stores 100 bytes, keep their place when disks fill. */
class OutagesTest {
  private static final int REPAIR_AFTER = 120;

  private final ManualClock clock = new ManualClock();
  private final Reply.Health[] health = new Reply.Health[5];
  private Pulses pulses;
  private Outages outages;

  @BeforeEach
  void takeOffice(@TempDir Path folder) {
    Office office = FakeNodes.office(clock, folder, (_, _) -> new Reply.Done());
    for (int node = 0; node < health.length; node++) {
      office.propose(new Command.Admit(Envelope.ANY_NODE, FakeNodes.address(node), ""));
    }
    pulses = new Pulses(office);
    outages = new Outages(office, pulses, Duration.ofSeconds(REPAIR_AFTER));
    Arrays.fill(health, disk(100, 1000));
  }

  /** With nothing to spare, it is full and refuses loads. */
  private static Reply.Health disk(long stored, long spare) {
    return FakeNodes.health(
        0, stored, new Reply.Space(spare, List.of(), 0, false, List.of()), spare == 0);
  }

  private List<Integer> eligibleAfter(int seconds) {
    for (long end = clock.seconds + seconds; clock.seconds <= end; clock.seconds++) {
      for (int node = 0; node < health.length; node++) {
        pulses.answered(node, health[node]);
      }
      outages.update();
    }
    return outages.eligible(2).stream().map(Member::id).toList();
  }

  @Test
  void aFullNodeStaysOutUntilItHasRoomOfItsOwn() {
    health[4] = disk(100, 0);
    assertThat(eligibleAfter(REPAIR_AFTER - 5)).contains(4);
    assertThat(eligibleAfter(5)).doesNotContain(4);

    health[4] = disk(40, 60);
    assertThat(eligibleAfter(5)).doesNotContain(4);
    assertThat(outages.hasRoom(4)).isFalse();

    health[4] = disk(40, 200);
    assertThat(eligibleAfter(0)).contains(4);
  }

  @Test
  void aFullNodeStaysIfItWouldFillTheOthers() {
    Arrays.fill(health, disk(100, 20));
    health[4] = disk(100, 0);
    assertThat(eligibleAfter(2 * REPAIR_AFTER)).hasSize(5);
  }

  @Test
  void fullNodesShareWithOneThatIsAdded() {
    Arrays.fill(health, disk(100, 0));
    health[4] = disk(0, 1000);
    assertThat(eligibleAfter(2 * REPAIR_AFTER)).hasSize(5);
  }

  @Test
  void anEmptyNodeIsGivenReplicasUnlessTheyWouldFillItLongBeforeTheOthers() {
    Arrays.fill(health, disk(100, 15));
    health[4] = disk(0, 115);
    assertThat(eligibleAfter(0)).contains(4);
    assertThat(outages.hasRoom(4)).isTrue();

    health[4] = disk(0, 50);
    assertThat(eligibleAfter(REPAIR_AFTER)).doesNotContain(4);
  }
}
