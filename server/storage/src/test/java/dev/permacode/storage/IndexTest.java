package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.Bytes;
import dev.permacode.records.StoredRun;
import dev.permacode.storage.index.IndexFile;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.Outline;
import dev.permacode.storage.index.RunBuilder;
import dev.permacode.storage.index.RunOutput;
import dev.permacode.testkit.InlineScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An index may be missing, stale, foreign or damaged, and no answer depends on that (R4). */
class IndexTest {
  private static final Logger LOG = Logger.getLogger(Indexes.class.getName());
  private static final int PAGE_BYTES = 512;
  private static final int CHECKED_BYTES = PAGE_BYTES - Integer.BYTES;

  private Reference reference = new Reference(1, 64, 1);
  private TestReplica replica = new TestReplica(reference, 1);
  private int loaded;

  @BeforeAll
  static void expectWarnings() {
    LOG.setLevel(Level.OFF);
  }

  private static List<String> ids(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "id-" + i).toList();
  }

  private void load(int... counts) {
    for (int count : counts) {
      TestReplica.load(ids(loaded, loaded + count), replica);
      loaded += count;
    }
  }

  private void useCache(boolean roomy) {
    replica.disk.cacheBytes = roomy ? 1 << 20 : 0;
    replica.restart();
  }

  private List<IndexRun> runs() {
    return replica.holdings.shard(0).index.runs();
  }

  private List<String> indexFiles() {
    return replica.files(IndexFile.SUFFIX);
  }

  private void assertFindsAll() {
    replica.assertAnswers(reference.head(), 0, ids(0, loaded + 20));
  }

  @ParameterizedTest
  @CsvSource({"1, 64, true", "2, 64, false", "3, 9, true", "4, 9, false", "5, 17, false"})
  void runsOfEveryKindFindEveryVersionsStrings(int seed, int hashBits, boolean roomy) {
    reference = new Reference(1 + seed % 2, hashBits, 1);
    replica = new TestReplica(reference, seed);
    useCache(roomy);
    Random random = new Random(seed);
    for (int version = 0; version < 60; version++) {
      int count = 1 + random.nextInt(1 << random.nextInt(12));
      TestReplica.load(numbered(loaded, loaded + count), replica);
      loaded += count;
      switch (random.nextInt(6)) {
        case 0 -> replica.restart();
        case 1 -> replica.tidy();
        case 2, 3 -> replica.index();
        default -> {}
      }
    }
    replica.index();
    assertThat(runs().getFirst().isExact()).isEqualTo(roomy);
    assertThat(runs()).hasSizeLessThan(8).allMatch(run -> run.file().isPresent());
    replica.assertAnswers(reference.head());
    replica.assertAnswers(reference.heads.get(23));
  }

  @Test
  void aRestartKeepsTheRunsThoughTheyEndInsideAMergedSlab() {
    load(3000, 3000, 3000);
    replica.index();
    List<String> saved = indexFiles();
    load(9, 9, 9, 9, 9);
    replica.tidy();
    replica.restart();
    assertThat(replica.holdings.shard(0).chain().links()).hasSize(1);
    assertFindsAll();
    assertThat(runs().getFirst().file().orElseThrow().name()).isIn(saved);
    assertThat(runs().getLast().count()).isEqualTo(45);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void runsThatAreAheadOfTheChainServeItAndStay(int count) {
    load(count, count);
    Chain earlier = replica.holdings.shard(0).chain();
    load(count, count);
    replica.index();
    List<IndexRun> whole = runs();
    assertThat(replica.holdings.checks().verify(earlier, 2L * count)).isEqualTo(2L * count);
    assertThat(runs()).isEqualTo(whole);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 450, 2400, 5000})
  void theIndexOfALostHistoryIsNotUsed(int count) {
    TestReplica lost = new TestReplica(new Reference(1, 64, 1), 2);
    TestReplica.load(numbered(0, count), lost);
    lost.index();
    load(300, 300, 300, 300, 300, 300, 300, 300);
    replica.tidy();
    String foreign = lost.files(IndexFile.SUFFIX).getFirst();
    replica.disk.moveFrom(lost.disk, foreign);
    replica.restart();
    assertThat(runs()).hasSize(1);
    assertFindsAll();
    load(3000);
    replica.index();
    assertThat(indexFiles()).doesNotContain(foreign);
    assertFindsAll();
  }

  @Test
  void everyFlippedBitInAnIndexFileCostsOnlyItsRebuilding() {
    load(20, 280);
    replica.index();
    String file = indexFiles().getFirst();
    long bits = 8L * replica.disk.bytesOf(file).length;
    int rebuilt = 0;
    for (long bit = 0; bit < bits; bit++) {
      replica.disk.flip(file, bit);
      replica.restart();
      assertFindsAll();
      rebuilt += runs().getFirst().file().isEmpty() ? 1 : 0;
      replica.disk.flip(file, bit);
    }
    assertThat(rebuilt).isGreaterThan((int) (bits - 8 * PAGE_BYTES));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBadPageCostsOnlyItsOwnRun(boolean foundByTheScrub) {
    reference = new Reference(4, 64, 1);
    replica = new TestReplica(reference, 1);
    for (int count : new int[] {40_000, 2000, 100}) {
      load(count);
      replica.index();
    }
    replica.tidy();
    IndexFile file = runs().getFirst().file().orElseThrow();
    replica.disk.flip(file.name(), 1000);
    replica.restart();
    List<IndexRun> before = allRuns();
    assertThat(before).hasSizeGreaterThanOrEqualTo(8);
    if (foundByTheScrub) {
      replica.holdings.checks().renewDamagedIndexes(_ -> {});
    }
    replica.assertAnswers(reference.head());
    assertThat(allRuns()).filteredOn(before::contains).hasSize(before.size() - 1);
    replica.index();
    assertThat(indexFiles()).doesNotContain(file.name());
    replica.restart();
    replica.assertAnswers(reference.head());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 31})
  void anyMixOfLostFilesAndBadPagesLeavesEveryAnswerAndNoWaste(int seed) {
    reference = new Reference(1 + seed % 3, 64, 1);
    replica = new TestReplica(reference, seed);
    Random random = new Random(seed);
    boolean hasStranded = false;
    for (int version = 0; version < 30; version++) {
      load(1 + (6000 >> (2 * (version % 4))));
      replica.index();
      for (int faults = random.nextInt(3); faults > 0 && !indexFiles().isEmpty(); faults--) {
        String file = indexFiles().get(random.nextInt(indexFiles().size()));
        if (random.nextBoolean()) {
          replica.disk.delete(file);
        } else {
          replica.disk.flip(file, random.nextInt(8 * replica.disk.bytesOf(file).length));
        }
      }
      replica.restart();
      if (random.nextBoolean()) {
        replica.holdings.checks().renewDamagedIndexes(_ -> {});
      }
      hasStranded |= !replica.holdings.shard(0).index.stranded().isEmpty();
      switch (random.nextInt(4)) {
        case 0 -> replica.tidy();
        case 1 -> replica.fold(FoldPolicy.early(20_000));
        case 2 -> replica.assertAnswers(reference.heads.get(random.nextInt(version + 1)));
        default -> {}
      }
    }
    replica.assertAnswers(reference.head());
    replica.index();
    assertThat(hasStranded).isTrue();
    assertThat(replica.holdings.shards()).allMatch(it -> it.index.stranded().isEmpty());
    assertThat(replica.holdings.indexes().usage()).hasSameSizeAs(indexFiles());
    assertThat(replica.holdings.indexes().usage().keySet()).noneMatch(IndexFile::hasABadRun);
  }

  private List<IndexRun> allRuns() {
    return replica.holdings.shards().stream().flatMap(it -> it.index.runs().stream()).toList();
  }

  @Test
  void theRunsAfterALostFileOutlastARestart() {
    load(30_000);
    replica.index();
    String oldest = indexFiles().getFirst();
    load(2000);
    replica.index();
    replica.tidy();
    replica.disk.delete(oldest);
    List<String> later = indexFiles();
    replica.restart();
    replica.index();
    assertThat(indexFiles()).containsAll(later).hasSize(2);
    assertFindsAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1000, 5000})
  void theLaterRunsOfALostHistoryNeverRejoin(int firstRank) {
    TestReplica lost = new TestReplica(new Reference(1, 64, 1), 2);
    TestReplica.load(numbered(0, firstRank), lost);
    lost.index();
    lost.files(IndexFile.SUFFIX).forEach(lost.disk::delete);
    TestReplica.load(numbered(firstRank, firstRank + 20), lost);
    lost.index();
    String foreign = lost.files(IndexFile.SUFFIX).getFirst();
    load(1000, 20, 1000);
    replica.disk.moveFrom(lost.disk, foreign);
    replica.restart();
    assertThat(replica.holdings.shard(0).index.stranded()).hasSize(1);
    assertFindsAll();
    replica.index();
    assertThat(indexFiles()).doesNotContain(foreign);
  }

  /** A checksum is linear, so a bit can be flipped under it without knowing the salt. */
  private static void flipInFirstPage(byte[] bytes, int bit) {
    int salt = Bytes.getInt(bytes, CHECKED_BYTES) ^ Bytes.checksum(bytes, 0, CHECKED_BYTES);
    bytes[bit / 8] ^= (byte) (1 << (bit % 8));
    Bytes.setInt(bytes, CHECKED_BYTES, salt ^ Bytes.checksum(bytes, 0, CHECKED_BYTES));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRunThatIsWrittenWithAWrongBitIsNeverUsedUnlessThatIsHarmless(boolean roomy) {
    useCache(roomy);
    load(260);
    replica.index();
    List<String> first = indexFiles();
    load(260);
    int refusals = 0;
    for (int bit = 0; bit < 8 * CHECKED_BYTES; bit++) {
      int chosen = bit;
      int[] writes = {0};
      // The first file has the second segment's run, and the next one its merge with the first's.
      replica.disk.beforeWrite =
          bytes -> {
            if (writes[0]++ == chosen % 2) {
              flipInFirstPage(bytes, chosen);
            }
          };
      replica.holdings.indexUpkeep().run(1, _ -> {});
      refusals += writes[0] - 2;
      assertFindsAll();
      indexFiles().stream().filter(name -> !first.contains(name)).forEach(replica.disk::delete);
      replica.restart();
    }
    assertThat(refusals).isGreaterThan(8 * CHECKED_BYTES - 64);
  }

  private Slab newestSlab() {
    return replica.holdings.shard(0).chain().links().getLast().slab();
  }

  @Test
  void aDraftedSegmentIsIndexedWithoutItsStrings() {
    useCache(true);
    load(300);
    replica.index();
    load(1100);
    newestSlab().forgetPages();
    long reads = replica.holdings.cache().usage().reads();
    replica.index();
    assertThat(replica.holdings.cache().usage().reads()).isEqualTo(reads);
    assertThat(runs().getLast().endRank()).isEqualTo(1400);
    assertFindsAll();
  }

  @Test
  void aDraftThatIsWrongOrOfOtherStringsIsNotUsed() {
    useCache(true);
    load(1100);
    byte[] other = newestSlab().draft().orElseThrow();
    load(1100);
    byte[] sound = newestSlab().draft().orElseThrow();
    List<byte[]> drafts = new ArrayList<>(List.of(other, new byte[1]));
    for (int bit = 0; bit < 8 * sound.length; bit += 61) {
      byte[] wrong = sound.clone();
      if (bit < 8 * CHECKED_BYTES) {
        flipInFirstPage(wrong, bit);
      } else {
        wrong[bit / 8] ^= (byte) (1 << (bit % 8));
      }
      drafts.add(wrong);
    }
    for (byte[] draft : drafts) {
      replica.holdings.shard(0).index.dropFrom(1100);
      newestSlab().keepDraft(draft);
      assertFindsAll();
      assertThat(newestSlab().draft()).isEmpty();
    }
  }

  @Test
  void aDraftOfStringsThatARivalHasTakenIsNotUsed() {
    useCache(true);
    Reference.Load load = reference.begin(ids(0, 2000));
    replica.stage(load);
    Slab staged =
        replica.holdings.shard(0).staged(load.id()).flatMap(StagedSegment::slab).orElseThrow();
    byte[] draft = staged.draft().orElseThrow().clone();
    // The rebase must do without it.
    flipInFirstPage(staged.draft().orElseThrow(), 1000);
    load(500);
    replica.rebase(load, 0);
    reference.commit(load);
    replica.follow();
    loaded = 2000;
    staged.keepDraft(draft);
    replica.index();
    assertFindsAll();
  }

  @Test
  void aFileThatHasBeenWrittenToSinceItsCheckIsNotUsed() {
    load(100);
    replica.index();
    String file = indexFiles().getFirst();
    byte[] bytes = replica.disk.bytesOf(file);
    flipInFirstPage(bytes, 1000);
    replica.disk.put(file, bytes);
    replica.restart();
    assertFindsAll();
    replica.index();
    assertThat(indexFiles()).hasSize(1).doesNotContain(file);
  }

  @Test
  void aFullDiskIsSearchedWithNoIndex() {
    load(30_000);
    replica.disk.freeBytes = 0;
    replica.holdings.indexUpkeep().run(1, _ -> {});
    assertFindsAll();
    assertThat(runs()).isEmpty();
    replica.disk.freeBytes = Long.MAX_VALUE;
    replica.index();
    assertThat(runs()).hasSize(1);
  }

  @Test
  void aFewKeysDoNotWaitForALargeSegmentsRunButManyDo() {
    load(70_000);
    replica.assertAnswers(reference.head(), 0, ids(69_990, 70_010));
    assertThat(runs()).isEmpty();
    assertFindsAll();
    assertThat(runs()).hasSize(1);
  }

  @Test
  void aStreamOfTinyLoadsLeavesFewRunsAndFiles() {
    reference = new Reference(64, 64, 1);
    replica = new TestReplica(reference, 1);
    for (int version = 0; version < 300; version++) {
      load(1);
      replica.index();
      replica.tidy();
      assertThat(indexFiles()).hasSizeLessThan(20);
    }
    assertThat(runs()).hasSize(1);
    assertThat(replica.disk.openFiles).isLessThanOrEqualTo(2 * replica.disk.list().size());
    replica.assertAnswers(reference.head());
  }

  private record FlippingOutput(RunOutput heap, int bit) implements RunOutput {
    @Override
    public long newSalt() {
      return heap.newSalt();
    }

    @Override
    public void write(byte[] bytes, int length) {
      if (length == PAGE_BYTES) {
        flipInFirstPage(bytes, bit);
      }
      heap.write(bytes, length);
    }

    @Override
    public IndexRun endRun(StoredRun header) {
      return heap.endRun(header);
    }

    @Override
    public void finish(List<IndexRun> kept) {
      heap.finish(kept);
    }

    @Override
    public void close() {
      heap.close();
    }
  }

  @Test
  void aRunOnTheHeapWithAWrongBitIsRefused() {
    // A header of 128 bits, 4 for the buckets, and one whole fingerprint.
    for (int bit = 0; bit < 128 + 4 + 32; bit++) {
      RunOutput output = new FlippingOutput(RunOutput.onHeap(new InlineScheduler()), bit);
      RunBuilder builder = new RunBuilder(output, 0, Outline.Boundary.START);
      builder.beginSegment(1);
      builder.add(new long[] {0x123456789ABCDEFL}, 0, 1, 1);
      builder.endSegment(7);
      List<IndexRun> built = builder.finish();
      assertThatThrownBy(() -> output.finish(built), "bit %d", bit)
          .hasMessageContaining("does not match its strings");
    }
  }

  @Test
  void aShardThatIsOnlyEverOneLoadShortIsNotFarBehind() {
    // It does the searches, which would bring this one's index up to date.
    TestReplica server = new TestReplica(reference, 2);
    TestReplica.load(ids(0, 1100), server, replica);
    for (int pass = 0; pass < IndexUpkeep.MANY_VERSIONS + 5; pass++) {
      int first = 1100 * (pass + 1);
      // Just before the new run is taken in.
      replica.disk.afterRename =
          () -> {
            replica.disk.afterRename = () -> {};
            TestReplica.load(ids(first, first + 1100), server, replica);
          };
      replica.holdings.indexUpkeep().run(1, _ -> {});
      assertThat(replica.holdings.indexUpkeep().isFarBehind(replica.holdings.shard(0))).isFalse();
    }
  }
}
