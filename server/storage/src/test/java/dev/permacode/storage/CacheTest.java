package dev.permacode.storage;

import static dev.permacode.core.env.Memory.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.CachedFile;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheTest {
  private static final int CAPACITY = 1024;

  private static final long PAGES_OF_POPULAR_STRINGS = 2;

  private final MemoryDisk disk =
      new MemoryDisk((CAPACITY + PAGES_OF_POPULAR_STRINGS) * PAGE_BYTES);
  private final Cache cache = disk.newCache();

  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  private CachedFile open(String name, int pages) {
    disk.put(name, noise(pages * PAGE_BYTES));
    return cache.open(name);
  }

  private static Ranges pages(CachedFile file, int count, int stride) {
    Ranges ranges = new Ranges();
    IntStream.range(0, count).forEach(i -> ranges.add(file, (long) i * stride * PAGE_BYTES, 1));
    return ranges;
  }

  private long readsToUse(CachedFile file, int count, int stride) {
    long before = cache.usage().reads();
    cache.fetch(pages(file, count, stride), Priority.LOAD);
    IntStream.range(0, count)
        .forEach(i -> file.read((long) i * stride * PAGE_BYTES, new byte[1], 0, 1));
    return cache.usage().reads() - before;
  }

  @Test
  void manyThreadsGetTheRightBytesFromARealFileWhilePagesComeAndGo(@TempDir Path folder) {
    Scheduler threads = new SystemScheduler();
    Cache small = new Cache(threads, new DirectDisk(folder, 0), 32 * PAGE_BYTES);
    int piece = 7 * SlabPages.STORED_BYTES;
    byte[] expected = noise(100 * piece);
    try (CachedFile file = small.createBulk("a", Priority.LOAD)) {
      threads.parallel(100, 8, i -> file.write((long) i * piece, expected, i * piece, piece));
      threads.parallel(8, 8, seed -> readAtRandom(small, file, expected, seed));
      file.sync();
      threads.parallel(8, 8, seed -> readAtRandom(small, file, expected, seed));
    }
    assertThat(small.usage().heldBytes()).isZero();
  }

  private static void readAtRandom(Cache cache, CachedFile file, byte[] expected, int seed) {
    Random random = new Random(seed);
    Ranges ranges = new Ranges();
    for (int i = 0; i < 2000; i++) {
      byte[] bytes = new byte[random.nextInt(3 * PAGE_BYTES)];
      int at = random.nextInt(expected.length - bytes.length + 1);
      ranges.add(file, random.nextInt(expected.length), PAGE_BYTES);
      if (i % 4 == 0) {
        cache.fetch(ranges, Priority.values()[i % 3]);
        file.forget(random.nextInt(expected.length), 1);
        file.scan(at, bytes, 0, bytes.length, Priority.UPKEEP);
      } else {
        file.read(at, bytes, 0, bytes.length);
      }
      assertThat(Arrays.mismatch(bytes, 0, bytes.length, expected, at, at + bytes.length))
          .isNegative();
    }
  }

  @Test
  void preparingMemoryChangesNoByte() {
    NativeMemory memory = new NativeMemory(NativeMemory.allocate(5 << 20, PAGE_BYTES));
    byte[] page = new byte[PAGE_BYTES];
    memory.write(3 << 20, noise(PAGE_BYTES), 0, PAGE_BYTES);
    memory.prepare(PAGE_BYTES, memory.size() - PAGE_BYTES);
    memory.read(3 << 20, page, 0, PAGE_BYTES);
    assertThat(page).isEqualTo(noise(PAGE_BYTES));
  }

  @Test
  void aDenseBatchBecomesAScanAndASparseOneReadsOnlyItsPages() {
    assertThat(readsToUse(open("sparse", 2000), 20, 100)).isEqualTo(20);
    assertThat(cache.usage().bytesRead()).isEqualTo(20 * PAGE_BYTES);

    CachedFile dense = open("dense", 512);
    assertThat(readsToUse(dense, 128, 4)).isEqualTo(8);
    assertThat(readsToUse(dense, 128, 4)).isZero();
  }

  @Test
  void aBatchLargerThanTheCacheIsReadInStepsAndNothingTwice() {
    CachedFile served = open("served", CAPACITY);
    cache.keep(List.of(), pages(served, CAPACITY, 1), () -> true);
    CachedFile file = open("a", 8 * CAPACITY);
    byte[] expected = disk.bytesOf("a");
    long before = cache.usage().reads();
    cache.fetch(pages(file, 2 * CAPACITY, 4), Priority.LOAD);
    byte[] one = new byte[1];
    for (int at = 7; at < expected.length; at += 4 * PAGE_BYTES) {
      file.read(at, one, 0, 1);
      assertThat(one[0]).isEqualTo(expected[at]);
    }
    assertThat(cache.usage().reads() - before).isEqualTo(8 * CAPACITY / 64);
  }

  @Test
  void aPassThatAsksForNothingAheadStillMakesLongReads() {
    CachedFile file = open("a", 2000);
    IntStream.range(0, 2000)
        .forEach(page -> file.read((long) page * PAGE_BYTES, new byte[1], 0, 1));
    assertThat(cache.usage().reads()).isLessThan(50);
  }

  @Test
  void whatWasWrittenIsReadWithoutTheDisk() {
    byte[] bytes = noise(10_000);
    CachedFile file = cache.createBulk("a", Priority.LOAD);
    file.write(5000, bytes, 5000, 5000);
    file.write(0, bytes, 0, 5000);
    file.sync();
    disk.put("a", new byte[0]);

    byte[] read = new byte[bytes.length];
    file.read(0, read, 0, read.length);
    assertThat(read).isEqualTo(bytes);
    file.forget(0, read.length);
    cache.fetch(pages(file, 3, 1), Priority.LOAD);
    assertThatThrownBy(() -> file.read(0, read, 0, 1)).hasMessageContaining("cut short");
  }

  @Test
  void scansPushOutNoLookupsPagesAndLookupsPushOutNothingThatIsKept() {
    CachedFile served = open("served", 500);
    CachedFile other = open("other", 4 * CAPACITY);
    cache.keep(List.of(), pages(served, 500, 1), () -> true);
    readsToUse(other, 400, 1);

    byte[] all = new byte[4 * CAPACITY * PAGE_BYTES];
    open("merged", 4 * CAPACITY).scan(0, all, 0, all.length, Priority.UPKEEP);
    assertThat(readsToUse(other, 400, 1)).isZero();
    other.read(0, all, 0, all.length);
    other.read(0, all, 0, all.length);
    assertThat(readsToUse(served, 500, 1)).isZero();
    assertThat(readsToUse(other, 400, 1)).isPositive();
  }

  @Test
  void whatIsNoLongerNeededMakesWayForWhatIs() {
    CachedFile old = open("old", CAPACITY);
    CachedFile fresh = open("new", 800);
    cache.keep(List.of(), pages(old, CAPACITY, 1), () -> true);
    cache.keep(List.of(), pages(fresh, 750, 1), () -> true);
    assertThat(readsToUse(fresh, 750, 1)).isZero();
  }

  @Test
  void whatACheckNeedsComesFirstUntilItEnds() {
    CachedFile served = open("served", CAPACITY);
    CachedFile checked = open("checked", 250);
    cache.keepDuring(
        pages(checked, 250, 1),
        () -> {
          cache.keep(List.of(), pages(served, CAPACITY, 1), () -> true);
          readsToUse(served, CAPACITY, 1);
          assertThat(readsToUse(checked, 250, 1)).isZero();
        });
    cache.keep(List.of(), pages(served, CAPACITY, 1), () -> true);
    assertThat(readsToUse(served, 750, 1)).isZero();
  }

  @Test
  void fillingKeepsWhatLookupsUseAndReadsNothingTwice() {
    CachedFile used = open("used", 100);
    readsToUse(used, 100, 1);
    CachedFile large = open("large", 4 * CAPACITY);

    for (int pass = 0; pass < 3; pass++) {
      cache.keep(List.of(), pages(large, 4 * CAPACITY, 1), () -> true);
      cache.fillUnused(pages(large, 4 * CAPACITY, 1), () -> true);
    }

    assertThat(cache.usage().bytesRead())
        .as("the used pages, and the kept share less the pairs'")
        .isEqualTo((100L + 768 - 52) * PAGE_BYTES);
    assertThat(readsToUse(used, 100, 1)).isZero();
    assertThat(readsToUse(large, 700, 1)).isZero();
  }

  @Test
  void aScatteredCodeTakesOneRead() {
    TestReplica replica = new TestReplica(new Reference(1, 64, 1), 1);
    TestReplica.load(
        IntStream.range(0, 400_000).mapToObj(i -> "é".repeat(i % 13) + i + "@x").toList(), replica);
    replica.holdings.indexes().measure();
    Chain[] chains = new Chain[4];
    Arrays.fill(chains, replica.holdings.shard(0).chain());
    Slab slab = replica.holdings.slabsInUse().getFirst();
    slab.open();
    slab.forgetPages();
    long before = replica.holdings.cache().usage().reads();
    long[] codes = {50_123, 150_123, 250_123, 350_123};
    Decoded byGuides = new Decoded(null);
    Decoded byOffsets = new Decoded(null);

    replica.holdings.newFinder().decode(chains, codes, byGuides);
    assertThat(replica.holdings.cache().usage().reads() - before).isEqualTo(4);
    new ChainReader(false).decode(chains, codes, byOffsets);
    assertThat(replica.holdings.cache().usage().reads() - before).isEqualTo(8);
    assertThat(PackedBlock.countOf(byGuides.blocks().getFirst())).isEqualTo(4);
    assertThat(byGuides.blocks()).containsExactlyElementsOf(byOffsets.blocks());
  }

  @Test
  void aFlippedBitInEveryCachedPageChangesNoAnswerAndIsNoDamage() {
    Reference reference = new Reference(2, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    Random random = new Random(1);
    for (int version = 0; version < 20; version++) {
      TestReplica.load(Reference.numbered(100 * version, 100 * version + 200), replica);
      replica.disk.flipInEveryCachedPage(random);
      replica.assertAnswers(reference.head());
      replica.disk.flipInEveryCachedPage(random);
      replica.tidy();
    }
    assertThat(replica.holdings.files()).noneMatch(PackFile::hasDamagedSlab);
    assertThat(replica.scrub()).isEmpty();
  }
}
