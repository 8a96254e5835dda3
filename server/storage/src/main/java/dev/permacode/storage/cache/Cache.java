package dev.permacode.storage.cache;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;

/** The one way to a node's strings and indexes. So far the kernel does the caching. */
public final class Cache {
  private final Disk disk;
  private final long bytes;

  public Cache(Scheduler scheduler, Disk disk, long bytes) {
    this.disk = disk;
    this.bytes = bytes;
  }

  public Disk disk() {
    return disk;
  }

  public CachedFile open(String name) {
    return new CachedFile(disk, name, disk.open(name));
  }

  /** See {@link Disk#createBulk}. It must keep its name until it is synced. */
  public CachedFile createBulk(String name) {
    return new CachedFile(disk, name, disk.createBulk(name));
  }

  /** How many pages one {@link #fetch} can count on keeping until it has read them. */
  public int batchPages() {
    return Math.clamp(bytes >> 15, 1, Integer.MAX_VALUE);
  }

  /** Asks for all of the ranges at once, and clears the list. */
  public void fetch(Ranges ranges, Priority priority) {
    for (int i = 0; i < ranges.count(); i++) {
      ranges.file(i).readAhead(ranges.position(i), ranges.length(i));
    }
    ranges.clear();
  }
}
