package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.Milestone;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Command;
import dev.permacode.server.ManualClock;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A relay of an earlier release drops the parts of a pulse that it doesn't know. */
class OldRelayTest {
  private static final Reply.Health OF_AN_EARLIER_RELEASE =
      new Reply.Health(
          0,
          0,
          List.of(),
          List.of(),
          "",
          true,
          0,
          0,
          Reply.Start.DONE,
          Optional.empty(),
          false,
          false,
          Optional.empty(),
          Reply.Space.NONE);
  private static final Reply.Health OF_THIS_RELEASE =
      Reply.Health.whileJoining(List.of(), new Milestone.Testimony(Milestone.NONE, true));

  @Test
  void itRelaysOnlyForAGroupThatHasNoNewerNode(@TempDir Path folder) {
    Office office = FakeNodes.office(new ManualClock(), folder, (_, _) -> new Reply.Done());
    for (int node = 0; node < 34; node++) {
      office.propose(new Command.Admit(-1, FakeNodes.address(node), ""));
    }
    Topology topology = office.catalog.topology();
    Pulses pulses = new Pulses(office);

    for (int node = 0; node < 34; node++) {
      pulses.answered(node, node == 7 ? OF_THIS_RELEASE : OF_AN_EARLIER_RELEASE);
    }
    assertThat(office.relays.tree(topology, List.of(FakeNodes.address(7))).relays())
        .containsExactly(7, 32);

    pulses.answered(3, OF_THIS_RELEASE);
    assertThat(office.relays.tree(topology, List.of(FakeNodes.address(7))).relays())
        .containsExactly(3, 32);
  }
}
