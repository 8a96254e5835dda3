package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ErasingTest {
  private static final int STRINGS = 20_000;

  @Test
  void aRewriteLeavesTombstonesForJustTheErasedStringsOfALargeBlock() {
    Reference reference = new Reference(1, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    Random random = new Random(1);
    List<String> ids =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(STRINGS)
            .toList();
    TestReplica.load(ids, replica);
    long[] erased = {1, 2, 300, 9000, 9001, STRINGS};

    replica.holdings.noteErased(new int[erased.length], erased);
    assertThat(replica.merge()).isTrue();

    LongStream.Builder tombstones = LongStream.builder();
    Slab slab = replica.holdings.shard(0).chain().links().getFirst().slab();
    SlabScan.all(
        slab,
        replica.holdings.spec().hash(),
        (strings, _, from, to, first) ->
            IntStream.range(from, to)
                .filter(strings::isErased)
                .forEach(i -> tombstones.add(first + i + 1L)));
    assertThat(tombstones.build().toArray()).isEqualTo(erased);
    assertThat(slab.header().length()).isLessThan(17L * STRINGS);
  }
}
