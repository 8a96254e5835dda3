package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Milestone;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.Command;
import dev.permacode.server.ManualClock;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a leader with ample memory refuses to create. */
class ShardRoomTest {
  private Office office;
  private Pulses pulses;
  private ShardRoom room;
  private Layout template;

  @BeforeEach
  void admitThree(@TempDir Path folder) {
    office = FakeNodes.office(new ManualClock(), folder, (_, _) -> new Reply.Done());
    template = FakeNodes.createOnThree(office, 3, 3);
    pulses = new Pulses(office);
    room = new ShardRoom(office, pulses, 1L << 50);
  }

  private Layout next(int shards) {
    int id = office.catalog.topology().layouts().size() + 1;
    int[] holders = new int[3 * shards];
    Arrays.setAll(holders, slot -> slot % 3);
    DictionarySpec spec = new DictionarySpec(id, "d" + id, 1, shards, 3, 64, 1);
    return new Layout(spec, template.epoch(), holders, List.of());
  }

  private void create(int shards) {
    Layout layout = next(shards);
    room.admit(layout, () -> office.propose(new Command.Create(layout)));
    assertThat(office.catalog.layout(layout.spec().name())).isPresent();
  }

  private void hearOfASmallNode() {
    pulses.answered(
        2,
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
            new Milestone.Testimony(Milestone.NONE, true),
            false,
            false,
            Optional.empty(),
            new Reply.Space(0, List.of(), 32 << 20, false, List.of()),
            false,
            List.of(),
            false,
            false));
  }

  @Test
  void smallDictionariesThatASmallNodeHasNoRoomToLoadInto() {
    hearOfASmallNode();
    for (int i = 0; i < 12; i++) {
      create(256);
    }
    assertThatThrownBy(() -> create(256)).hasMessageContainingAll("node node:3", "has 16 MiB");
  }

  @Test
  void shardsThatASmallerNodeHasNoRoomFor() {
    hearOfASmallNode();
    assertThatThrownBy(() -> create(4096)).hasMessageContainingAll("node node:3", "has 96 MiB");
    create(1024);
  }

  @Test
  void moreShardsThanOneMessageCanDescribe() {
    for (int i = 0; i < 126; i++) {
      office.propose(new Command.Create(next(65_536)));
    }
    create(65_536);

    assertThatThrownBy(() -> create(65_536)).hasMessageContaining("too many to describe");
    create(16);
  }
}
