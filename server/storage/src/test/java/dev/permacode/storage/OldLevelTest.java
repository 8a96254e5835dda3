package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.storage.index.IndexFile;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.testkit.InlineScheduler;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's old level answers as its runs did, and no fault in it changes an answer (R4). */
class OldLevelTest {
  private static final List<Logger> LOGS =
      Stream.of(Indexes.class, Fold.class, LostSlices.class, SecondSearch.class)
          .map(type -> Logger.getLogger(type.getName()))
          .toList();
  private static final int PAGE_BYTES = 512;
  private static final int CHECKED_BYTES = PAGE_BYTES - Integer.BYTES;

  private Reference reference = new Reference(1, 64, 1);
  private TestReplica replica = new TestReplica(reference, 1);
  private int loaded;

  @BeforeAll
  static void expectWarnings() {
    LOGS.forEach(log -> log.setLevel(Level.OFF));
  }

  private static List<String> ids(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> new UUID(Digests.mix(i), Digests.mix(~i)).toString())
        .toList();
  }

  private void load(int... counts) {
    for (int count : counts) {
      TestReplica.load(ids(loaded, loaded + count), replica);
      loaded += count;
    }
  }

  private void fold(int sliceEntries) {
    replica.fold(FoldPolicy.early(sliceEntries));
  }

  private IndexParts parts() {
    return replica.holdings.shard(0).index.parts();
  }

  private OldLevel level() {
    return parts().level().orElseThrow();
  }

  private String fileOfSlice(int number) {
    return level().slice(number).file().orElseThrow().name();
  }

  private List<String> outlineFiles() {
    return level().outlines().stream().map(outline -> outline.file().name()).toList();
  }

  private List<String> indexFiles() {
    return replica.disk.list().stream().filter(name -> name.contains(IndexFile.SUFFIX)).toList();
  }

  private void assertFindsAll() {
    replica.assertAnswers(reference.head(), 0, ids(0, loaded + 20));
  }

  private long bytesReadBy(Runnable work) {
    replica.holdings.slabsInUse().forEach(Slab::forgetPages);
    long before = replica.holdings.cache().bytesRead();
    work.run();
    return replica.holdings.cache().bytesRead() - before;
  }

  @ParameterizedTest
  @CsvSource({"1, 64, 200", "2, 64, 1000", "3, 9, 500", "4, 2, 4000", "5, 17, 64", "6, 40, 900"})
  void everyVersionsStringsAreFoundAmongFoldsMergesRivalsAndRestarts(
      int seed, int hashBits, int sliceEntries) {
    reference = new Reference(1 + seed % 3, hashBits, 1);
    replica = new TestReplica(reference, seed);
    Random random = new Random(seed);
    for (int version = 0; version < 50; version++) {
      int count = 1 + random.nextInt(1 << random.nextInt(hashBits < 9 ? 9 : 12));
      Reference.Load load = reference.begin(numbered(loaded, loaded + count));
      replica.stage(load);
      if (random.nextInt(4) == 0) {
        TestReplica.load(numbered(loaded, loaded + count / 2), replica);
      }
      reference.commit(load);
      replica.follow();
      loaded += count;
      switch (random.nextInt(6)) {
        case 0 -> replica.restart();
        case 1 -> replica.tidy();
        case 2, 3 -> fold(hashBits < 9 ? sliceEntries / 16 : sliceEntries);
        case 4 -> loseASlice(random);
        default -> {}
      }
    }
    assertThat(parts().level()).isPresent();
    replica.assertAnswers(reference.head());
    replica.assertAnswers(reference.heads.get(23));
  }

  private void loseASlice(Random random) {
    if (parts().level().isPresent()) {
      List<String> outlines = outlineFiles();
      replica.disk.delete(fileOfSlice(random.nextInt(level().slices().size())));
      replica.restart();
      replica.index();
      assertThat(outlineFiles()).hasSameElementsAs(outlines);
      assertThat(level().isWhole()).isTrue();
    }
  }

  @Test
  void aFoldReplacesEveryFileOfItsShardAndARestartKeepsIt() {
    load(3000, 10, 10, 3000, 2000);
    replica.index();
    List<String> young = indexFiles();
    fold(2048);
    assertThat(parts().young()).isEmpty();
    assertThat(level().slices()).hasSize(4).allMatch(slice -> slice.shareOfKeys() == 0.25);
    List<String> folded = indexFiles();
    assertThat(folded).hasSize(6).doesNotContainAnyElementsOf(young);
    replica.restart();
    assertFindsAll();
    replica.index();
    assertThat(indexFiles()).isEqualTo(folded);
    assertThat(replica.disk.openFiles).isEqualTo(replica.disk.list().size());
  }

  @Test
  void theUsualPolicyLeavesACachedShardAndOneOfLongStringsAlone() {
    FoldPolicy policy = new FoldPolicy(1000, 64, false);
    load(2000);
    replica.fold(policy);
    assertThat(parts().level()).isEmpty();
    load(60_000);
    replica.fold(policy);
    assertThat(parts().level()).isPresent();

    replica = new TestReplica(new Reference(1, 64, 1), 1);
    TestReplica.load(ids(0, 2000).stream().map(id -> id + "-".repeat(900)).toList(), replica);
    replica.fold(policy);
    assertThat(replica.holdings.indexes().hasOutgrownCache()).isTrue();
    assertThat(parts().level()).isEmpty();
  }

  @Test
  void aFoldReadsOnlyTheYoungStringsUntilTheSlicesDouble() {
    load(20_000, 20_000);
    fold(16_000);
    load(1000);
    fold(16_000);
    assertThat(parts().youngStrings()).isEqualTo(1000);

    load(6000);
    replica.index();
    long strings = replica.holdings.shard(0).liveBytes();
    assertThat(bytesReadBy(() -> fold(16_000))).isLessThan(strings / 2);
    assertThat(level().end().rank()).isEqualTo(loaded);
    assertThat(level().slices()).hasSize(4);
    assertFindsAll();

    load(20_000);
    replica.index();
    assertThat(bytesReadBy(() -> fold(16_000))).isGreaterThan(strings);
    assertThat(level().slices()).hasSize(8);
    assertFindsAll();
  }

  @Test
  void loadsMergesAndSearchesGoOnDuringAFold() {
    load(700, 700, 700, 700);
    replica.index();
    int[] steps = {0};
    replica
        .holdings
        .indexUpkeep()
        .folds()
        .runSome(
            FoldPolicy.early(1000),
            _ -> true,
            1,
            _ -> {
              if (steps[0]++ < 12) {
                load(1100);
                replica.index();
                replica.tidy();
                assertFindsAll();
              }
            });
    assertThat(level().end().rank()).isEqualTo(2800);
    assertThat(parts().end().rank()).isEqualTo(loaded).isGreaterThan(10_000);
    assertFindsAll();
  }

  @Test
  void foldsStartTogetherOnlyAsFarAsTheDiskHasRoomAndServedShardsFirst() {
    reference = new Reference(4, 64, 1);
    replica = new TestReplica(reference, 1);
    load(8000);
    replica.index();
    replica.disk.freeBytes = 60_000;
    assertThat(shardsWithALevelAfterOneRound()).containsExactly(2);
    replica.disk.freeBytes = Long.MAX_VALUE;
    assertThat(shardsWithALevelAfterOneRound()).hasSize(3);
    replica.assertAnswers(reference.head());
  }

  private List<Integer> shardsWithALevelAfterOneRound() {
    replica
        .holdings
        .indexUpkeep()
        .folds()
        .runSome(FoldPolicy.early(500), it -> it == 2, 2, _ -> {});
    return replica.holdings.shards().stream()
        .filter(shard -> shard.index.parts().level().isPresent())
        .map(ShardHolding::shard)
        .toList();
  }

  @Test
  void aFoldIsNotUsedIfTwoSearchesHaveDisagreedMeanwhile() {
    load(3000);
    replica.index();
    replica.disk.afterRename =
        () -> {
          if (indexFiles().stream().filter(name -> name.endsWith(IndexFile.SUFFIX)).count() == 4) {
            assertThatThrownBy(() -> replica.confirmMisses(0, ids(0, 1)))
                .hasMessageContaining("disagree");
          }
        };
    replica.holdings.indexUpkeep().folds().runSome(FoldPolicy.early(2000), _ -> true, 1, _ -> {});
    replica.holdings.indexes().sweep();
    assertThat(parts()).isEqualTo(IndexParts.NONE);
    assertThat(indexFiles()).isEmpty();
  }

  @Test
  void theSecondSearchFindsEachStringAndThenDropsTheLevel() {
    load(300, 5, 5);
    for (String known : ids(0, loaded)) {
      fold(100);
      assertThatThrownBy(() -> replica.confirmMisses(0, List.of(known)))
          .hasMessageContaining("disagree");
      assertThat(parts().level()).isEmpty();
    }
  }

  @Test
  void bothSearchesTogetherReadALevelOnceThoughItOutgrowsTheCache() {
    load(200_000);
    fold(50_000);
    List<String> asked = reference.byShard(ids(loaded - 10, loaded + 20_000)).getFirst();
    long slices = level().slices().stream().mapToLong(IndexRun::bytes).sum();
    assertThat(bytesReadBy(() -> replica.assertAnswers(reference.head(), 0, asked)))
        .isBetween(slices / 2, slices * 3 / 2);
  }

  @Test
  void afterAStartNoSearchWaitsForASlabsContents() {
    load(20_000, 20_000, 20_000);
    fold(16_000);
    replica.restart();
    replica.holdings.slabsInUse().forEach(Slab::forgetPages);
    CachePlan plan = new CachePlan(replica.holdings.cache());
    replica.holdings.addTo(plan, _ -> true);
    plan.keepOutlines(() -> true);
    long before = replica.holdings.cache().bytesRead();
    replica.holdings.slabsInUse().forEach(Slab::openAgain);
    assertThat(replica.holdings.cache().bytesRead()).isEqualTo(before);
  }

  @Test
  void aLostSliceIsRebuiltAloneFromItsShareOfTheStrings() {
    load(40_000, 100, 100, 40_000);
    fold(10_000);
    load(10);
    replica.index();
    String lost = fileOfSlice(5);
    List<String> others = indexFiles().stream().filter(name -> !name.equals(lost)).toList();
    replica.disk.delete(lost);
    replica.restart();
    assertThat(replica.holdings.indexUpkeep().isFarBehind(replica.holdings.shard(0))).isTrue();

    assertThat(bytesReadBy(replica::index)).isLessThan(replica.holdings.shard(0).liveBytes() / 4);
    assertThat(indexFiles()).containsAll(others).hasSize(others.size() + 1);
    assertFindsAll();
  }

  private void spoilEverySlice() {
    IntStream.range(0, level().slices().size())
        .forEach(number -> replica.disk.flip(fileOfSlice(number), 1000));
    replica.restart();
  }

  @Test
  void aFoldGoesOnPastBadSlices() {
    load(40_000);
    fold(4000);
    load(8000);
    replica.index();
    spoilEverySlice();
    int[] files = {0};
    replica.disk.afterRename = () -> files[0]++;
    replica.holdings.indexUpkeep().folds().runSome(FoldPolicy.early(4000), _ -> true, 1, _ -> {});
    assertThat(level().end().rank()).isEqualTo(loaded);
    assertThat(files[0]).as("each slice twice, and two outlines").isEqualTo(2 * 16 + 2);
    assertFindsAll();
  }

  @Test
  void oneSearchOutlastsAnyNumberOfBadSlices() {
    load(40_000);
    fold(4000);
    spoilEverySlice();
    assertFindsAll();
  }

  @Test
  void aLostOutlineIsCopiedFromItsSpare() {
    load(20_000, 20_000);
    fold(10_000);
    List<String> slices = IntStream.range(0, 4).mapToObj(this::fileOfSlice).toList();
    for (int round = 0; round < 3; round++) {
      replica.disk.delete(outlineFiles().getFirst());
      replica.restart();
      assertThat(bytesReadBy(replica::index)).isLessThan(10_000);
      assertFindsAll();
      assertThat(indexFiles()).containsAll(slices).hasSize(6);
    }
  }

  @Test
  void aFullDiskStopsAFoldAndIsSearchedWithoutItsLostSlice() {
    load(1000, 1000);
    replica.index();
    List<String> young = indexFiles();
    replica.disk.afterRename = () -> replica.disk.freeBytes = 0;
    replica.holdings.indexUpkeep().folds().runSome(FoldPolicy.early(500), _ -> true, 1, _ -> {});
    replica.holdings.indexes().sweep();
    assertThat(indexFiles()).isEqualTo(young);

    replica.disk.afterRename = () -> {};
    replica.disk.freeBytes = Long.MAX_VALUE;
    fold(500);
    replica.disk.delete(fileOfSlice(2));
    replica.disk.freeBytes = 0;
    replica.restart();
    assertFindsAll();
    assertThat(parts().lacksASlice()).isTrue();
    assertThatThrownBy(() -> replica.confirmMisses(0, ids(0, 1))).hasMessageContaining("disagree");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void aLevelThatIsAheadOfTheChainServesItAndStays(int count) {
    load(count, count);
    Chain earlier = replica.holdings.shard(0).chain();
    load(count, count);
    fold(count);
    IndexParts whole = parts();
    assertThat(replica.holdings.checks().verify(earlier, 2L * count)).isEqualTo(2L * count);
    assertThat(parts()).isEqualTo(whole);
  }

  @ParameterizedTest
  @CsvSource({"450, 0", "2400, 0", "5000, 0", "450, 1", "2400, 1", "5000, 1"})
  void theLevelOfALostHistoryIsNotUsed(int count, int lostSlices) {
    TestReplica lost = new TestReplica(new Reference(1, 64, 1), 2);
    TestReplica.load(numbered(0, count / 2), lost);
    TestReplica.load(numbered(count / 2, count), lost);
    lost.fold(FoldPolicy.early(400));
    load(300, 300, 300, 300, 300, 300, 300, 300, 300);
    replica.tidy();
    List<String> foreign = lost.files(IndexFile.SUFFIX);
    String slice = lost.holdings.shard(0).index.runs().getFirst().file().orElseThrow().name();
    foreign.stream()
        .filter(name -> lostSlices == 0 || !name.equals(slice))
        .forEach(name -> replica.disk.moveFrom(lost.disk, name));
    replica.restart();
    assertThat(parts().level()).isPresent();
    assertFindsAll();
    replica.index();
    assertThat(indexFiles()).doesNotContainAnyElementsOf(foreign);
  }

  /** A checksum is linear, so a bit can be flipped under it without knowing the salt. */
  private static void flipUnderChecksum(byte[] bytes, int bit) {
    int page = bit / 8 / PAGE_BYTES * PAGE_BYTES;
    int salt =
        Bytes.getInt(bytes, page + CHECKED_BYTES) ^ Bytes.checksum(bytes, page, CHECKED_BYTES);
    bytes[bit / 8] ^= (byte) (1 << (bit % 8));
    Bytes.setInt(bytes, page + CHECKED_BYTES, salt ^ Bytes.checksum(bytes, page, CHECKED_BYTES));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void noFlippedBitInAStoredOutlineOrSliceMakesAMiss(boolean inOutline, boolean underChecksum) {
    load(20, 600);
    fold(400);
    // Searches use the outline that a restart finds first.
    replica.restart();
    String file = inOutline ? level().outline().file().name() : fileOfSlice(1);
    List<String> folded = indexFiles();
    byte[] sound = replica.disk.bytesOf(file);
    int bits = 8 * (underChecksum ? sound.length / PAGE_BYTES * PAGE_BYTES : sound.length);
    int refusals = 0;
    for (int bit = 0; bit < bits; bit += inOutline && bit % (8 * PAGE_BYTES) < 256 ? 1 : 13) {
      byte[] wrong = sound.clone();
      if (underChecksum) {
        flipUnderChecksum(wrong, bit);
      } else {
        wrong[bit / 8] ^= (byte) (1 << (bit % 8));
      }
      replica.disk.putKeepingTime(file, wrong);
      replica.restart();
      assertFindsAllAtTheLatestOnTheSecondTry();
      refusals += isInUse(file) ? 0 : 1;
      indexFiles().stream().filter(name -> !folded.contains(name)).forEach(replica.disk::delete);
    }
    assertThat(refusals).isGreaterThan(inOutline ? 300 : 500);
  }

  /** A string that the first search misses is found by the second, which fails the request. */
  private void assertFindsAllAtTheLatestOnTheSecondTry() {
    try {
      assertFindsAll();
    } catch (PermacodeException refusal) {
      assertThat(refusal).hasMessageContaining("disagree");
      assertFindsAll();
    }
  }

  private boolean isInUse(String file) {
    return replica.holdings.indexes().usage().entrySet().stream()
        .anyMatch(each -> each.getKey().name().equals(file) && each.getValue() > 0);
  }

  @Test
  void aFoldThatWritesAWrongBitIsNeverUsedUnlessThatIsHarmless() {
    load(20, 600);
    int refusals = 0;
    for (int bit = 0; bit < 4000; bit += bit < 512 ? 1 : 11) {
      replica.disk.beforeWrite = _ -> {};
      replica.index();
      // The files are the scratch, two slices, the outline and its spare.
      int chosen = bit;
      int[] writes = {0};
      replica.disk.beforeWrite =
          bytes -> {
            if (writes[0]++ == chosen % 4) {
              flipUnderChecksum(bytes, chosen / 4 + (chosen % 8 == 7 ? 8 * PAGE_BYTES : 0));
            }
          };
      replica.holdings.indexUpkeep().folds().runSome(FoldPolicy.early(400), _ -> true, 1, _ -> {});
      refusals += writes[0] > 5 ? 1 : 0;
      assertThat(parts().young()).isEmpty();
      assertFindsAll();
      indexFiles().forEach(replica.disk::delete);
      replica.restart();
    }
    assertThat(refusals).isGreaterThan(600);
  }

  @Test
  void slicesThatChangePlacesInMemoryProveNoMiss() throws ReflectiveOperationException {
    load(600);
    fold(400);
    Field field = OldLevel.class.getDeclaredField("slices");
    field.setAccessible(true);
    IndexRun[] slices = (IndexRun[]) field.get(level());
    slices[0] = slices[1];
    assertFindsAll();
    assertThat(parts().level()).isEmpty();
  }

  @Test
  void bitsThatFlipInTheCacheChangeNoAnswerAndCostNoFile() {
    load(30_000, 30_000);
    fold(16_000);
    List<String> folded = indexFiles();
    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      CachePlan plan = new CachePlan(replica.holdings.cache());
      replica.holdings.addTo(plan, _ -> true);
      plan.keep(() -> true);
      plan.buildFilters(new InlineScheduler(), 1, _ -> {});
      assertThat(level().slices()).anyMatch(slice -> slice.filter().isPresent());
      assertFindsAll();
      replica.disk.flipInEveryCachedPage(random);
      assertFindsAll();
    }
    replica.index();
    assertThat(indexFiles()).isEqualTo(folded);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theScrubFindsRotInAnOutlineAndInASlicesGuide(boolean inOutline) {
    load(600);
    fold(400);
    String file = inOutline ? level().outline().file().name() : fileOfSlice(1);
    replica.holdings.checks().renewDamagedIndexes(_ -> {});
    assertThat(isInUse(file)).isTrue();
    long lastPage = replica.disk.bytesOf(file).length / PAGE_BYTES - 1L;
    replica.disk.flip(file, 8 * PAGE_BYTES * lastPage);
    replica.holdings.checks().renewDamagedIndexes(_ -> {});
    assertThat(isInUse(file)).isFalse();
  }
}
