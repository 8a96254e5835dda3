package dev.permacode.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.storage.index.Outline.Boundary;
import dev.permacode.testkit.InlineScheduler;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that are large enough to have tagged pages, made from fingerprints alone. */
class TaggedPageTest {
  private final RunOutput output = RunOutput.onHeap(new InlineScheduler());

  private IndexRun build(long[] fingerprints, Boundary start) {
    RunBuilder builder = new RunBuilder(output, 0, start);
    builder.beginSegment(fingerprints.length);
    builder.add(
        Arrays.stream(fingerprints).map(it -> it << 32).toArray(), 0, fingerprints.length, 1);
    builder.endSegment(start.digest() + 1);
    List<IndexRun> built = builder.finish();
    output.finish(built);
    return built.getFirst();
  }

  private static long[] draw(Random random, int count, long mask) {
    return random.longs(count).map(it -> it & mask).sorted().toArray();
  }

  /** Sorted pairs of a rank and the index of the distinct, rising fingerprint that it has. */
  private static long[] probe(IndexRun run, long[] fingerprints) {
    Pairs wanted = new Pairs();
    for (int i = 0; i < fingerprints.length; i++) {
      wanted.add(Pairs.of(fingerprints[i], i));
    }
    Pairs matches = new Pairs();
    new RunReader(IndexRun.Copy.FIRST).probe(run, wanted, 0, wanted.count(), matches);
    return Arrays.stream(matches.array(), 0, matches.count()).sorted().toArray();
  }

  private static long[] expected(long[] stored, long[] wanted) {
    return IntStream.range(0, stored.length)
        .filter(rank -> Arrays.binarySearch(wanted, stored[rank]) >= 0)
        .mapToLong(rank -> Pairs.of(rank, Arrays.binarySearch(wanted, stored[rank])))
        .toArray();
  }

  /** Evenly spread; in crowded buckets; with few tags; far apart; and equal for pages on end. */
  @ParameterizedTest
  @ValueSource(longs = {0xFFFF_FFFFL, 0xFFF0_FFFFL, 0xFFFF_80FFL, 0xC000_FFFFL, 0x8001_0003L})
  void everyEntryIsFoundAndNoOtherBeforeAndAfterAMerge(long mask) {
    Random random = new Random(mask);
    long[] first = draw(random, TaggedPage.LEAST_RUN, mask);
    long[] second = draw(random, 70_000, mask);
    long[] both = LongStream.concat(Arrays.stream(first), Arrays.stream(second)).toArray();
    long[] wanted =
        Arrays.stream(both)
            .flatMap(it -> LongStream.of(it, it ^ (1L << random.nextInt(32))))
            .sorted()
            .distinct()
            .toArray();
    IndexRun large = build(first, Boundary.START);
    IndexRun small = build(second, new Boundary(large.endRank(), large.digest()));
    IndexRun merged = RunMerge.merge(List.of(large, small), false, output, _ -> {});
    output.finish(List.of(merged));

    assertThat(List.of(large, small, merged))
        .map(IndexRun::isTagged)
        .containsExactly(true, false, true);
    assertThat(probe(large, wanted)).isEqualTo(expected(first, wanted));
    assertThat(probe(merged, wanted)).isEqualTo(expected(both, wanted));
  }

  @Test
  void aWrongBitUnderASoundChecksumIsRefusedUnlessItIsHarmless() {
    long[] stored = draw(new Random(1), TaggedPage.LEAST_RUN + 1, 0xFFFF_FFFFL);
    long[] wanted = Arrays.stream(stored).limit(2 * TaggedPage.MOST_ENTRIES).distinct().toArray();
    long[] right = expected(stored, wanted);
    IndexRun sound = build(stored, Boundary.START);
    byte[] bytes = DraftRun.encode(sound);
    int refusals = 0;
    for (int bit = 0; bit < 8 * RunPage.CHECKSUM_AT; bit += 3) {
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      RunPage.seal(bytes, RunPage.CHECKSUM_AT, sound.header.salt(), 0);
      IndexRun wrong = new IndexRun(sound.header, bytes);
      try {
        RunScan.check(wrong);
        assertThat(probe(wrong, wanted)).as("bit %d", bit).isEqualTo(right);
      } catch (DamagedRun refusal) {
        refusals++;
      }
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
    }
    assertThat(refusals).isGreaterThan((8 * RunPage.CHECKSUM_AT - 40) / 3);
  }
}
