package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Codes;
import dev.permacode.storage.cache.Priority;
import dev.permacode.testkit.InlineScheduler;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NumberingTest {
  private static final long FIRST_CODE = 4_294_967_000L;

  @ParameterizedTest
  @CsvSource({"1, 0", "64, 0.5", "512, 0.1", "513, 0.9", "9000, 0.001", "9000, 0.5", "9000, 0.999"})
  void bothFormsNumberTheOrdinalsThatAreLeft(int count, double droppedShare) {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      BitSet dropped = new BitSet();
      IntStream.range(0, count)
          .filter(_ -> random.nextDouble() < droppedShare)
          .forEach(dropped::set);
      dropped.clear(random.nextInt(count));
      int[] kept = IntStream.range(0, count).filter(ordinal -> !dropped.get(ordinal)).toArray();

      assertNumbers(new Survivors(dropped, count, FIRST_CODE), kept);
      assertNumbers(Spans.skipping(dropped, count, FIRST_CODE), kept);
      Numbering survivors = new Survivors(dropped, count, FIRST_CODE);
      assertThat(dropped.stream().mapToLong(survivors::codeOf)).allMatch(c -> c == Codes.NONE);
    }
  }

  @Test
  void aWeekOfSmallSegmentsIsNumberedFromPages() {
    Random random = new Random(1);
    Spans.Builder builder = new Spans.Builder();
    long code = FIRST_CODE;
    int ordinals = 0;
    for (int second = 0; second < 604_801; second++) {
      int length = 1 + random.nextInt(4);
      builder.add(ordinals, length, code);
      ordinals += length;
      code += length + (second == 1000 ? 1L << 40 : random.nextInt(600));
    }
    Spans all = builder.build();
    DictionarySpec spec = new Reference(1, 64, 1).spec;
    try (PackWriter pack =
        new PackWriter(new InlineScheduler(1), new MemoryDisk().newCache(), spec, Priority.LOAD)) {
      Slab slab =
          new SlabWriter(pack, 0).finish(new SlabHeader.Merged(0, 0, spec.emptyHead(), 0, 0), all);
      assertThat(slab.header().length()).isLessThan(5L * all.count());
      assertThat(slab.open().contents().spans().count()).isLessThanOrEqualTo(128);
      Segments paged = slab.open().segments();
      assertThat(List.of(paged.firstCode(), paged.lastCode()))
          .containsExactly(FIRST_CODE, all.lastCode());
      assertThat(
              IntStream.range(0, paged.count())
                  .filter(i -> paged.get(i).equals(all.get(i)))
                  .count())
          .isEqualTo(all.count());
      assertThat(random.ints(20_000, 0, ordinals))
          .allMatch(
              i ->
                  paged.codeOf(i) == all.codeOf(i)
                      && paged.spanOf(i) == all.spanOf(i)
                      && paged.ordinalOf(all.codeOf(i)) == i);
      assertThat(random.ints(20_000, 0, ordinals).mapToLong(i -> all.codeOf(i) + i % 9 - 4))
          .allMatch(
              near ->
                  paged.ordinalOf(near) == all.ordinalOf(near)
                      && paged.endThrough(near) == all.endThrough(near));
      assertThat(paged.endThrough(FIRST_CODE - 1)).isZero();
      int inSecondGroup = all.get(70).ordinal();
      long[] offsets = slab.open().contents().spanGroups().offsets();
      for (int bit = 0; bit < 3 * Long.SIZE; bit++) {
        assertThat(paged.lastCode()).isEqualTo(all.lastCode());
        flip(offsets, bit);
        var _ = isRefused(() -> paged.codeOf(inSecondGroup), all.codeOf(inSecondGroup));
        flip(offsets, bit);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "64,64,false",
    "65,65,true",
    "4000,8000,true",
    "4096,400000,false",
    "4097,400000,true"
  })
  void spansLeaveTheHeapIfTheyAreShortOrVeryMany(int spans, int strings, boolean paged) {
    assertThat(PagedSpans.areFor(spans, strings)).isEqualTo(paged);
  }

  @ParameterizedTest
  @CsvSource({"32,4097", "64,65"})
  void aStoredSlabsGroupSizeFollowsFromItsCounts(int each, int fewestSpans) {
    assertThat(IntStream.range(fewestSpans, 10_000))
        .allMatch(
            spans ->
                new PagedSpans.Groups(spans, new long[Math.ceilDiv(spans, each) + 1], 0).spansEach()
                    == each);
  }

  @ParameterizedTest
  @ValueSource(ints = {65, 128, 8202})
  void aSlabWithPagedSpansIsRepairedIndexedAndRewritten(int versions) {
    Reference reference = new Reference(1, 64, 1);
    TestReplica source = new TestReplica(reference, 1);
    for (int version = 0; version < versions; version++) {
      TestReplica.load(List.of("id-" + version), source);
      if (version % 64 == 63) {
        source.tidy();
      }
    }
    TestReplica copy = new TestReplica(reference, 2);
    assertThat(copy.repairFrom(source)).isTrue();
    copy.noteErased(new int[] {0}, new long[] {7});
    assertThat(copy.merge()).isTrue();
    copy.index();
    Chain chain = copy.holdings.shard(0).chain();
    assertThat(chain.links().getFirst().numbering()).isInstanceOf(PagedSpans.class);
    assertThat(copy.holdings.checks().verify(chain, reference.head().size()))
        .isEqualTo(reference.head().size());
    copy.assertAnswers(
        reference.head(), 0, List.of("id-0", "id-63", "id-64", "id-128", "id-8200", "never"));
  }

  @Test
  void noBitThatFlipsInEitherFormGivesAWrongAnswer() throws IllegalAccessException {
    BitSet dropped = new BitSet();
    new Random(1).ints(8, 0, 1100).forEach(dropped::set);
    Numbering right = Spans.skipping(dropped, 1100, FIRST_CODE);
    for (Numbering numbering :
        List.of(
            Spans.skipping(dropped, 1100, FIRST_CODE), new Survivors(dropped, 1100, FIRST_CODE))) {
      for (Field field : numbering.getClass().getDeclaredFields()) {
        field.setAccessible(true);
        Object words = field.get(numbering);
        int width = words instanceof long[] ? Long.SIZE : Integer.SIZE;
        for (int bit = 0;
            field.getType().isArray() && bit < width * Array.getLength(words);
            bit++) {
          flip(words, bit);
          assertThat(refusals(numbering, right))
              .as("%s, bit %d", field.getName(), bit)
              .isPositive();
          flip(words, bit);
        }
      }
    }
  }

  private static void flip(Object words, int bit) {
    if (words instanceof long[] longs) {
      longs[bit / Long.SIZE] ^= 1L << (bit % Long.SIZE);
    } else {
      ((int[]) words)[bit / Integer.SIZE] ^= 1 << (bit % Integer.SIZE);
    }
  }

  /** Every answer that is not refused must be right. */
  private static long refusals(Numbering numbering, Numbering right) {
    return IntStream.iterate(0, i -> i < 1100, i -> i + 23)
            .filter(
                i ->
                    isRefused(() -> numbering.codeOf(i), right.codeOf(i))
                        || isRefused(
                            () -> numbering.ordinalOf(FIRST_CODE + i),
                            right.ordinalOf(FIRST_CODE + i)))
            .count()
        + (isRefused(numbering::lastCode, right.lastCode()) ? 1 : 0);
  }

  private static boolean isRefused(LongSupplier answer, long expected) {
    try {
      assertThat(answer.getAsLong()).isEqualTo(expected);
      return false;
    } catch (Numbering.Changed refused) {
      return true;
    }
  }

  private static void assertNumbers(Numbering numbering, int[] kept) {
    long lastCode = FIRST_CODE + kept.length - 1;
    int end = kept[kept.length - 1] + 1;
    for (int rank = 0; rank < kept.length; rank++) {
      assertThat(numbering.codeOf(kept[rank])).isEqualTo(FIRST_CODE + rank);
      assertThat(numbering.ordinalOf(FIRST_CODE + rank)).isEqualTo(kept[rank]);
      assertThat(numbering.endThrough(FIRST_CODE + rank)).isEqualTo(kept[rank] + 1);
    }
    assertThat(numbering.firstCode()).isEqualTo(FIRST_CODE);
    assertThat(numbering.lastCode()).isEqualTo(lastCode);
    assertThat(IntStream.of(-64, -1, end, end + 64).mapToLong(numbering::codeOf))
        .containsOnly(Codes.NONE);
    assertThat(numbering.ordinalOf(FIRST_CODE - 1)).isEqualTo(-1);
    assertThat(numbering.ordinalOf(lastCode + 1)).isEqualTo(-1);
    assertThat(numbering.endThrough(FIRST_CODE - 1)).isZero();
    assertThat(numbering.endThrough(Long.MAX_VALUE)).isEqualTo(end);
  }

  /** A node does this again at every start, so one that ran out here would never come back. */
  @Test
  void takingInALoadThatLostHalfToARivalNeedsUnderAByteOfHeapAString() {
    int count = 200_000;
    List<String> ids = IntStream.range(0, 2 * count).mapToObj(id -> "id-" + id).toList();
    Reference reference = new Reference(1, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    Reference.Load backfill = reference.begin(ids.subList(0, count));
    replica.stage(backfill);
    TestReplica.load(ids.subList(count / 2, count / 2 + count), replica);
    replica.rebase(backfill, 0);
    reference.commit(backfill);

    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    boolean followed = replica.follow();
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(followed).isTrue();
    assertThat(allocated).isBetween(1L, (long) count);
    replica.assertAnswers(reference.head());
  }
}
