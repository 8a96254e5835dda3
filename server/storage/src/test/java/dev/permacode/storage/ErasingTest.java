package dev.permacode.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.storage.cache.Priority;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasingTest {
  private static final int STRINGS = 20_000;
  private static final String SECRET = "to be erased";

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

    replica.noteErased(new int[erased.length], erased);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileIsRewrittenForThePagesOfASlabThatWasNeverFinished(boolean restarts) {
    Reference reference = new Reference(1, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    Reference.Load first = reference.begin(List.of("kept"));
    byte[] page = Arrays.copyOf(SECRET.getBytes(ISO_8859_1), SlabPages.STORED_BYTES);
    replica.stage(first, replica, pack -> pack.append(page, page.length));
    reference.commit(first);
    replica.follow();
    TestReplica.load(List.of(SECRET), replica);
    if (restarts) {
      replica.restart();
    }
    replica.tidy();
    assertThat(packsWithTheSecret(replica)).hasSize(2);

    replica.noteErased(new int[1], new long[] {2});
    replica.tidy();

    assertThat(replica.holdings.bytesToErase()).isEmpty();
    assertThat(packsWithTheSecret(replica)).isEmpty();
  }

  private static List<String> packsWithTheSecret(TestReplica replica) {
    return replica.files(StoredFile.SUFFIX).stream()
        .filter(name -> new String(replica.disk.bytesOf(name), ISO_8859_1).contains(SECRET))
        .toList();
  }

  @Test
  void aCopyFitsABlockThoughItsTombstonesAreLongerThanTheirStrings() {
    Reference reference = new Reference(1, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    List<String> shortOnes = IntStream.range(0, STRINGS).mapToObj(Integer::toString).toList();
    Stream<String> longOnes = IntStream.range(0, 100).mapToObj(i -> i + "x".repeat(30_000));
    TestReplica.load(Stream.concat(shortOnes.stream(), longOnes).toList(), replica);
    replica.noteErased(
        new int[STRINGS], shortOnes.stream().mapToLong(reference.codes::get).toArray());

    assertThat(new TestReplica(reference, 2).repairFrom(replica)).isTrue();
  }

  @Test
  void aCopyOfAShardThatLeftBeforeTheErasureCountsWhileItIsUnfinished() {
    TestReplica replica = new TestReplica(new Reference(2, 64, 1), 1);
    try (PackWriter before = replica.holdings.newWriter(Priority.REPAIR)) {
      replica.holdings.place(new int[] {1});
      assertThat(replica.holdings.shardsEverHere()).contains(0);
      replica.noteErased(new int[1], new long[] {1});
      assertThat(replica.holdings.bytesToErase()).hasValue(0);
      before.append(new byte[7], 7);
      assertThat(replica.holdings.bytesToErase()).hasValue(7);
    }

    try (PackWriter after = replica.holdings.newWriter(Priority.LOAD)) {
      after.append(new byte[7], 7);
      assertThat(replica.holdings.bytesToErase()).isEmpty();
    }
  }
}
