package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.testkit.InlineScheduler;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flipped bit in what a node keeps about its slabs gives no wrong code and no false miss. */
class ChangedMemoryTest {
  private final Reference reference = new Reference(1, 64, 1);
  private final TestReplica replica = new TestReplica(reference, 1);
  private final ShardHolding shard = replica.holdings.shard(0);

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private void assertHeals() {
    assertThat(shard.needsRecheck()).isTrue();
    shard.forgetRebases();
    assertThat(replica.repairFrom(replica)).isTrue();
    replica.assertAnswers(reference.head());
  }

  @Test
  void inTheDropsOfASegmentThatIsAboutToGetItsCodes() throws ReflectiveOperationException {
    Reference.Load load = reference.begin(numbered(0, 100));
    replica.stage(load);
    TestReplica.load(numbered(50, 120), replica);
    replica.rebase(load, 0);
    reference.commit(load);
    Object drops = field(StagedSegment.class, "drops").get(shard.staged(load.id()).orElseThrow());
    ((BitSet) field(Dropping.class, "ordinals").get(drops)).flip(3);

    assertThat(replica.follow()).isFalse();
    assertHeals();
  }

  @ParameterizedTest
  @ValueSource(strings = {"first lost", "last lost", "wrong size"})
  void inTheListOfSlabs(String change) throws ReflectiveOperationException {
    for (int version = 0; version < 3; version++) {
      TestReplica.load(numbered(10 * version, 10 * version + 10), replica);
    }
    replica.tidy();
    List<Link> links = new ArrayList<>(shard.chain().links());
    Link first = links.getFirst();
    Head wrong = new Head(1, first.last().size() ^ 64, first.last().digest());
    switch (change) {
      case "first lost" -> links.removeFirst();
      case "last lost" -> links.removeLast();
      default ->
          links.set(
              0, new Link(first.slab(), 0, first.digest(), wrong, first.adopted(), first.seal()));
    }
    field(Chain.class, "links").set(shard.chain(), links);

    assertThatThrownBy(() -> replica.confirmMisses(0, List.of("new")))
        .hasMessageContaining("changed in memory");
    replica.restart();
    replica.assertAnswers(reference.head());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void inTheSeed(int strings) {
    for (int i = 0; i < strings; i++) {
      TestReplica.load(numbered(i, i + 1), replica);
      replica.tidy();
    }
    DictionarySpec spec = reference.spec;
    DictionarySpec wrong = new DictionarySpec(spec.id(), "test", spec.seed() ^ 4, 1, 3, 64, 1);

    replica.holdings.checks().requireOwnSeed();
    try (PackHoldings misled =
        new PackHoldings(new InlineScheduler(), replica.disk.newCache(), wrong, new int[] {0})) {
      assertThatThrownBy(misled.checks()::requireOwnSeed).hasMessageContaining("seed");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"positions", "digests"})
  void inTheErasedPositions(String array) throws ReflectiveOperationException {
    long[] positions = {3, 20, 21, 40, 41, 42, 50, 51, 52, 60, 61, 62, 63, 70, 71, 72, 75, 77};
    int longs = arrayOf(Erased.NONE.plus(new int[positions.length], positions), array).length;
    for (int bit = 0; bit < longs * Long.SIZE; bit++) {
      Erased erased = Erased.NONE.plus(new int[positions.length], positions);
      flip(erased, array, bit);

      for (long position = 1; position < 100; position++) {
        try {
          assertThat(erased.has(0, position))
              .isEqualTo(Arrays.binarySearch(positions, position) >= 0);
        } catch (PermacodeException refused) {
          assertThat(erased.hasChanged()).isTrue();
        }
      }
      assertThatThrownBy(() -> erased.plus(new int[1], new long[] {90}))
          .hasMessageContaining("changed in memory");
      assertThatThrownBy(() -> erased.among(100, 0, new long[] {1}, new int[] {100}))
          .hasMessageContaining("changed in memory");
    }
  }

  @Test
  void inTheErasedPositionsOfAFileThatIsAboutToBeRewritten() throws ReflectiveOperationException {
    TestReplica.load(numbered(0, 100), replica);
    replica.noteErased(new int[5], new long[] {3, 20, 30, 40, 77});
    flip(replica.holdings.erased(), "positions", 2 * Long.SIZE);

    assertThatThrownBy(replica::merge).hasMessageContaining("changed in memory");
  }

  private static void flip(Erased erased, String array, int bit)
      throws ReflectiveOperationException {
    arrayOf(erased, array)[bit / Long.SIZE] ^= 1L << bit;
  }

  private static long[] arrayOf(Erased erased, String name) throws ReflectiveOperationException {
    Object inShard = ((Map<?, ?>) field(Erased.class, "byShard").get(erased)).get(0);
    return (long[]) field(inShard.getClass(), name).get(inShard);
  }
}
