package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.Command;
import dev.permacode.server.ManualClock;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TooFewNodesTest {
  @Test
  void twoLivingNodesOfFourGetEveryShard(@TempDir Path folder) {
    ManualClock clock = new ManualClock();
    Office office =
        FakeNodes.office(
            clock,
            folder,
            (_, call) -> new Reply.Proved(((NodeRequest.Prove) call.request()).shards()));
    FakeNodes.createOnThree(office, 12, 3);
    office.propose(new Command.Admit(Envelope.ANY_NODE, FakeNodes.address(3), ""));
    Pulses pulses = new Pulses(office);
    Movers movers = new Movers(office, pulses, new Loads(office, pulses), Duration.ofSeconds(5));

    for (clock.seconds = 10; clock.seconds < 20; clock.seconds++) {
      hear(office, pulses, 0, 3);
      movers.step();
    }

    Layout layout = office.catalog.topology().layout(1);
    assertThat(layout.shardsOf(0)).hasSize(12);
    assertThat(layout.shardsOf(3)).hasSize(12);
  }

  @Test
  void aLostReplicaDoesNotWaitForANewHomeThatHasDiedToo(@TempDir Path folder) {
    ManualClock clock = new ManualClock();
    Office office = FakeNodes.office(clock, folder, (_, _) -> new Reply.Proved(new int[0]));
    FakeNodes.createOnThree(office, 4, 3);
    office.propose(new Command.Admit(Envelope.ANY_NODE, FakeNodes.address(3), ""));
    office.propose(new Command.Admit(Envelope.ANY_NODE, FakeNodes.address(4), ""));
    Pulses pulses = new Pulses(office);
    Movers movers = new Movers(office, pulses, new Loads(office, pulses), Duration.ofMinutes(10));
    clock.seconds = 700;
    hear(office, pulses, 0, 1, 3, 4);
    movers.step();
    assertThat(office.catalog.topology().layout(1).moves()).anyMatch(move -> move.to() == 4);

    clock.seconds += 60;
    hear(office, pulses, 0, 1, 3);
    movers.step();

    assertThat(office.catalog.topology().layout(1).moves())
        .hasSize(4)
        .allMatch(move -> move.from() == 2 && move.to() == 3);
  }

  private static void hear(Office office, Pulses pulses, int... nodes) {
    long revision = office.catalog.topology().revision();
    for (int node : nodes) {
      pulses.answered(node, FakeNodes.health(revision, 0, Reply.Space.NONE, false));
    }
  }
}
