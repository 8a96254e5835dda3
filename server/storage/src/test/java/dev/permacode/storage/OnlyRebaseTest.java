package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Field;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bit flips in the rebase of a shard's only replica, which no other can outvote. */
class OnlyRebaseTest {
  private final Reference reference = new Reference(1, 1, 64, 1);
  private final TestReplica replica = new TestReplica(reference, 1);
  private final Reference.Load load = reference.begin(numbered(0, 100));
  private final StagedSegment segment;

  OnlyRebaseTest() {
    replica.stage(load);
    TestReplica.load(numbered(50, 120), replica);
    segment = replica.holdings.shard(0).staged(load.id()).orElseThrow();
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private void assertRefusedAndThenRight(String why) {
    assertThatThrownBy(() -> replica.rebase(load, 0)).hasMessageContaining(why);
    assertThat(replica.rebase(load, 0).count()).isEqualTo(50);
    reference.commit(load);
    assertThat(replica.follow()).isTrue();
    replica.assertAnswers(reference.head());
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkedSize", "count", "digest", "ordinals"})
  void inWhatItHasDroppedSoFar(String name) throws ReflectiveOperationException {
    Object drops = field(segment, "drops").get(segment);
    Field field = field(drops, name);
    switch (field.get(drops)) {
      case Long number -> field.set(drops, number ^ 128);
      case Integer number -> field.set(drops, number ^ 128);
      case Object bits -> ((BitSet) bits).flip(3);
    }

    assertRefusedAndThenRight("Two rebases");
  }

  @Test
  void inTheContentsOfARivalsSlab() {
    Slab rival = replica.holdings.shard(0).chain().links().getFirst().slab();
    int[] firsts = rival.open().contents().blockOrdinals();
    firsts[0] ^= 32;

    assertRefusedAndThenRight("another number of strings");
  }
}
