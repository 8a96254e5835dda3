package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Command;
import dev.permacode.server.ManualClock;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementsTest {
  private Office office;
  private Topology basis;
  private Placements placements;

  @BeforeEach
  void createTwo(@TempDir Path folder) {
    office = FakeNodes.office(new ManualClock(), folder, (_, _) -> new Reply.Done());
    FakeNodes.createOnThree(office, 4, 1);
    DictionarySpec other = new DictionarySpec(2, "other", 1, 4, 1, 64, 1);
    office.propose(new Command.Create(Placer.initial(other, office.catalog.topology().members())));
    basis = office.catalog.topology();
    placements = new Placements(office, new Pulses(office));
  }

  /** Returns whether the node now holds every shard. */
  private boolean giveAll(long dictionary, int node) {
    int[] holders = {node, node, node, node};
    Layout next = new Layout(basis.layout(dictionary).spec(), 2, holders, List.of());
    placements.place(basis, office.displacements.mark(), office.catalog.head(dictionary), next);
    return Arrays.equals(office.catalog.topology().layout(dictionary).holders(), holders);
  }

  @Test
  void anotherDictionarysChangeVoidsNothingButItsOwnDoes() {
    assertThat(giveAll(1, 0)).isTrue();
    assertThat(giveAll(2, 0)).isTrue();
    assertThat(giveAll(2, 1)).isFalse();
  }

  @Test
  void aDrainVoidsWhatWasWorkedOutBeforeIt() {
    office.propose(new Command.Drain(0));
    assertThat(giveAll(1, 0)).isFalse();
  }
}
