package dev.permacode.simulator.world;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** A drive's timing: one queue of operations, under a cache of the pages that were last used. */
final class Device {
  /** Only ever looked up, so the order of identities doesn't matter. */
  private record Page(Inode file, int number) {}

  private final World world;
  private final DiskSpeed speed;

  /** When each page is, or was, there. The least recently used comes first. */
  private final SequencedMap<Page, Long> cache = new LinkedHashMap<>(16, 0.75f, true);

  private long busyUntil;
  int slowness = 1;

  Device(World world, DiskSpeed speed) {
    this.world = world;
    this.speed = speed;
  }

  /** Queues one operation, and returns when it will be done. */
  long transfer(long bytes) {
    busyUntil = Math.max(busyUntil, world.nanos()) + speed.nanosFor(bytes) * slowness;
    return busyUntil + speed.latency().toNanos() * slowness;
  }

  /** Asks for each run of pages that the cache lacks, and returns when all will be there. */
  long fetch(Inode file, long position, long length) {
    long ready = world.nanos();
    int end = endPage(Math.min(position + length, file.size));
    for (int page = firstPage(position); page < end; ) {
      Long cached = cache.get(new Page(file, page));
      int next = page + 1;
      if (cached == null) {
        while (next < end && !cache.containsKey(new Page(file, next))) {
          next++;
        }
        cached = transfer((long) (next - page) * DiskSpeed.PAGE_BYTES);
        file.reload(page * DiskSpeed.PAGE_BYTES, next * DiskSpeed.PAGE_BYTES);
        admit(file, page, next, cached);
      }
      ready = Math.max(ready, cached);
      page = next;
    }
    return ready;
  }

  void noteWritten(Inode file, long position, int length) {
    admit(file, firstPage(position), endPage(position + length), world.nanos());
  }

  private void admit(Inode file, int from, int to, long ready) {
    for (int page = from; page < to; page++) {
      cache.put(new Page(file, page), ready);
    }
    while (cache.size() > speed.cachePages()) {
      cache.pollFirstEntry();
    }
  }

  private static int firstPage(long position) {
    return (int) (Math.max(0, position) / DiskSpeed.PAGE_BYTES);
  }

  private static int endPage(long end) {
    return (int) Math.ceilDiv(end, DiskSpeed.PAGE_BYTES);
  }

  int cachePages() {
    return speed.cachePages();
  }

  void emptyCache() {
    cache.clear();
  }
}
