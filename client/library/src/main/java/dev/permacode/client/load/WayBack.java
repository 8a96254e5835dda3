package dev.permacode.client.load;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Takes a wave's codes from its distinct strings to its slots, and so to its rows. Each step stays
 * within a partition or a block, where a lookup by row would miss the cache every time. For one
 * use.
 */
final class WayBack {
  private final Geometry geometry;
  private final int positions;
  private final List<Supplier<int[]>> numbers;
  private final List<LaneRows> lanes;

  /** In pages, by the strings' numbers. */
  private final long[][] ofStrings;

  WayBack(
      Geometry geometry,
      int strings,
      int positions,
      List<Supplier<int[]>> numbers,
      List<LaneRows> lanes) {
    this.geometry = geometry;
    this.positions = positions;
    this.numbers = numbers;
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
    long[][] ofSlots = new long[numbers.size()][];
    scheduler.parallel(ofSlots.length, threads(scheduler), page -> ofSlots[page] = spread(page));
    Pages.LONGS.giveBack(Arrays.asList(ofStrings));
    Arrays.fill(ofStrings, null);
    AtomicInteger readers = new AtomicInteger(lanes.size());
    Runnable whenRead =
        () -> {
          if (readers.decrementAndGet() == 0) {
            Pages.LONGS.giveBack(Arrays.asList(ofSlots));
          }
        };
    scheduler.parallel(
        lanes.size(),
        hasMisses || !keepInMemory ? scheduler.parallelism() : 1,
        i -> {
          LaneRows lane = lanes.get(i);
          lane.useCodes(ofSlots, whenRead);
          if (hasMisses) {
            lane.findMisses();
          }
          if (!keepInMemory) {
            lane.storeCodes(spool);
          }
        });
  }

  private long[] spread(int page) {
    int[] strings = numbers.get(page).get();
    long[] codes = Pages.LONGS.take(strings.length);
    int bits = geometry.pageBits();
    for (int i = 0, count = Math.min(codes.length, positions - (page << bits)); i < count; i++) {
      codes[i] = ofStrings[strings[i] >>> bits][strings[i] & (codes.length - 1)];
    }
    Pages.INTS.giveBack(List.of(strings));
    return codes;
  }
}
