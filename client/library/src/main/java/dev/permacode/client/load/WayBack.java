package dev.permacode.client.load;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Takes a wave's codes from its distinct strings to its slots, and so to its rows. Each step stays
 * within a partition or a block, where a lookup by row would miss the cache every time. For one
 * use.
 */
final class WayBack {
  /** For a page of positions: the numbers of their strings, and the blocks of their slots. */
  record Page(Supplier<int[]> strings, Supplier<long[]> blocks) {}

  private final Geometry geometry;
  private final int positions;
  private final List<Page> pages;
  private final List<LaneRows> lanes;

  /** In pages, by the strings' numbers. */
  private final long[][] ofStrings;

  WayBack(Geometry geometry, int strings, int positions, List<Page> pages, List<LaneRows> lanes) {
    this.geometry = geometry;
    this.positions = positions;
    this.pages = pages;
    this.lanes = lanes;
    this.ofStrings = new long[geometry.pagesFor(strings)][];
  }

  int threads(Scheduler scheduler) {
    return Wave.threadsFor(scheduler, positions);
  }

  void makeRoomForCodes(Scheduler scheduler) {
    scheduler.parallel(
        ofStrings.length,
        threads(scheduler),
        page -> ofStrings[page] = Pages.LONGS.take(geometry.pageLength()));
    ofStrings[0][0] = Codes.NONE;
  }

  void setCodes(int firstString, long[] codes, int count) {
    for (int done = 0, step; done < count; done += step) {
      long[] page = ofStrings[(firstString + done) >>> geometry.pageBits()];
      int at = (firstString + done) & (page.length - 1);
      step = Math.min(count - done, page.length - at);
      System.arraycopy(codes, done, page, at, step);
    }
  }

  /** Once all codes are set. Only one wave's may stay in memory (R12). */
  void handOut(Scheduler scheduler, Spool spool, boolean hasMisses, boolean keepInMemory) {
    long[][][] ofSlots = new long[lanes.size()][][];
    scheduler.parallel(
        lanes.size(), threads(scheduler), i -> ofSlots[i] = lanes.get(i).makeRoomForCodes());
    scheduler.parallel(pages.size(), threads(scheduler), page -> spread(page, ofSlots));
    Pages.LONGS.giveBack(Arrays.asList(ofStrings));
    Arrays.fill(ofStrings, null);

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

  private void spread(int page, long[][][] ofSlots) {
    int[] strings = pages.get(page).strings.get();
    int bits = geometry.pageBits();
    int last = strings.length - 1;
    int at = page == 0 ? 1 : 0;
    for (long block : pages.get(page).blocks.get()) {
      int slot = Partitions.firstSlotOf(block);
      long[] codes = ofSlots[Partitions.laneOf(block)][slot >>> bits];
      for (int end = slot + Partitions.slotsIn(block); slot < end; slot++, at++) {
        codes[slot & last] = ofStrings[strings[at] >>> bits][strings[at] & last];
      }
    }
    Pages.INTS.giveBack(List.of(strings));
  }
}
