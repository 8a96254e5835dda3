package dev.permacode.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.storage.MemoryDisk;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.index.Outline.Boundary;
import dev.permacode.storage.index.Outline.Cell;
import dev.permacode.testkit.InlineScheduler;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LevelOutlineTest {
  private static final int SEGMENTS = 44;
  private static final int STRINGS_EACH = 100_000_007;
  private static final int AT_ONCE = 1 << 12;

  /** A segment's hashes rise evenly. */
  private static long hashAt(long place) {
    return place * Long.divideUnsigned(-1, STRINGS_EACH);
  }

  @Test
  void itPlacesStringsPastRank2To32() {
    InlineScheduler scheduler = new InlineScheduler();
    Cache cache = new MemoryDisk(1 << 20).newCache();
    DictionarySpec spec = new DictionarySpec(1, "test", 7, 1, 1, 64, 1);
    LevelOutline outline;
    try (IndexFileWriter scratch = new IndexFileWriter(scheduler, cache, spec, Priority.UPKEEP);
        IndexFileWriter file = new IndexFileWriter(scheduler, cache, spec, Priority.UPKEEP)) {
      LevelOutlineBuilder builder = new LevelOutlineBuilder(scratch, Optional.empty());
      for (int segment = 0; segment < SEGMENTS; segment++) {
        addSegment(builder, segment);
      }
      builder.endStretches();
      scratch.endScratch();
      outline = builder.write(0, new long[1], file);
      file.finishOutline(outline, outline::check);
    }

    assertThat(outline.end().rank()).isGreaterThan(1L << 32);
    LevelOutline.Reader reader = outline.new Reader();
    Random random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      int segment = random.nextInt(SEGMENTS);
      long start = (long) segment * STRINGS_EACH;
      int place = random.nextInt(STRINGS_EACH);
      Cell cell = reader.cellOf(segment, hashAt(place) >>> Integer.SIZE);
      assertThat(start + place).isBetween(cell.from(), cell.to() - 1);
      assertThat(cell.to() - cell.from()).isLessThan(2 * Outline.FENCE_GAP);
      assertThat(reader.boundaryUpTo(start + place)).isEqualTo(new Boundary(start, segment));
    }
  }

  private static void addSegment(LevelOutlineBuilder builder, int segment) {
    long[] hashes = new long[AT_ONCE];
    long step = hashAt(1);
    builder.beginSegment(STRINGS_EACH);
    for (int first = 0; first < STRINGS_EACH; first += AT_ONCE) {
      // Only the hashes at fences matter here.
      long rank = (long) segment * STRINGS_EACH + first;
      for (int i = Math.floorMod(-rank, Outline.FENCE_GAP); i < AT_ONCE; i += Outline.FENCE_GAP) {
        hashes[i] = (first + i) * step;
      }
      builder.add(hashes, 0, Math.min(AT_ONCE, STRINGS_EACH - first), 1);
    }
    builder.endSegment(segment + 1);
  }
}
