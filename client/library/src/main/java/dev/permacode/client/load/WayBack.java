package dev.permacode.client.load;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Takes a wave's codes from its distinct strings to its slots, and so to its rows. Each step stays
 * within a partition or a block, where a lookup by row would miss the cache every time. For one
 * use.
 */
final class WayBack {
  /**
   * For a page of positions: the numbers of their strings, and the blocks of their slots. The
   * numbers are those of some whole pieces, from {@code from} until before {@code to}.
   */
  record Page(int from, int to, Supplier<int[]> strings, Supplier<long[]> blocks) {}

  private static final int BLOCKS_AT_ONCE = 32;

  private final Geometry geometry;
  private final int positions;
  private final List<Page> pages;
  private final List<LaneRows> lanes;

  private final List<Answers> answers = new ArrayList<>();

  WayBack(Geometry geometry, int positions, List<Page> pages, List<LaneRows> lanes) {
    this.geometry = geometry;
    this.positions = positions;
    this.pages = pages;
    this.lanes = lanes;
  }

  int threads(Scheduler scheduler) {
    return Wave.threadsFor(scheduler, positions);
  }

  void take(Answers ofPiece) {
    answers.add(ofPiece);
  }

  /** Once it has every piece's answers. Only one wave's may stay in memory (R12). */
  void handOut(Scheduler scheduler, Spool spool, boolean hasMisses, boolean keepInMemory) {
    long[][][] ofSlots = new long[lanes.size()][][];
    scheduler.parallel(
        lanes.size(), threads(scheduler), i -> ofSlots[i] = lanes.get(i).makeRoomForCodes());
    answers.sort(Comparator.comparingInt(Answers::first));
    int shares = Math.min(pages.size(), 2 * threads(scheduler));
    scheduler.parallel(
        shares,
        threads(scheduler),
        i -> spread(i * pages.size() / shares, (i + 1) * pages.size() / shares, ofSlots));
    answers.clear();

    scheduler.parallel(
        lanes.size(),
        hasMisses || !keepInMemory ? scheduler.parallelism() : 1,
        i -> {
          LaneRows lane = lanes.get(i);
          lane.useCodes(ofSlots[i]);
          if (hasMisses) {
            lane.findMisses();
          }
          if (!keepInMemory) {
            lane.storeCodes(spool);
          }
        });
  }

  /** Each piece is unpacked just before its codes are needed, so they never leave the cache. */
  private void spread(int fromPage, int toPage, long[][][] ofSlots) {
    int widest =
        pages.subList(fromPage, toPage).stream()
            .mapToInt(it -> it.to - it.from)
            .reduce(1, Math::max);
    long[] ring = new long[Integer.highestOneBit(2 * widest - 1)];
    for (int page = fromPage, next = 0; page < toPage; page++) {
      for (; next < answers.size() && answers.get(next).first() < pages.get(page).to; next++) {
        if (answers.get(next).first() >= pages.get(page).from) {
          answers.get(next).unpack(ring);
        }
      }
      spreadPage(page, ring, ofSlots);
    }
  }

  private void spreadPage(int page, long[] ring, long[][][] ofSlots) {
    int[] strings = pages.get(page).strings.get();
    long[] blocks = pages.get(page).blocks.get();
    long[] codes = new long[BLOCKS_AT_ONCE << geometry.blockBits()];
    for (int from = 0, at = page == 0 ? 1 : 0; from < blocks.length; from += BLOCKS_AT_ONCE) {
      int to = Math.min(blocks.length, from + BLOCKS_AT_ONCE);
      int count = 0;
      for (int i = from; i < to; i++) {
        count += Partitions.slotsIn(blocks[i]);
      }
      gather(ring, strings, at, count, codes);
      copyToLanes(codes, blocks, from, to, ofSlots);
      at += count;
    }
    SpareArrays.INTS.giveBack(List.of(strings));
  }

  private static void gather(long[] ring, int[] strings, int first, int count, long[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = ring[strings[first + i] & (ring.length - 1)];
    }
  }

  /** A few wide stores for each block, so that many blocks' misses overlap. */
  private void copyToLanes(long[] codes, long[] blocks, int from, int to, long[][][] ofSlots) {
    for (int i = from, at = 0; i < to; at += Partitions.slotsIn(blocks[i++])) {
      int slot = Partitions.firstSlotOf(blocks[i]);
      long[] page = ofSlots[Partitions.laneOf(blocks[i])][slot >>> geometry.pageBits()];
      System.arraycopy(
          codes, at, page, slot & (geometry.pageLength() - 1), Partitions.slotsIn(blocks[i]));
    }
  }
}
