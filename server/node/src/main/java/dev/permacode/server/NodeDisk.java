package dev.permacode.server;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Memory;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.server.replica.DiskWatch;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * A node's folder, which it leaves tidy and at rest. A delete that fails is tried again in the
 * background, since files are mostly deleted after an error, by code that then forgets them. Once
 * this is closed no name changes: threads may linger, and the folder may be another node's by then.
 */
final class NodeDisk implements Disk, AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  final DiskWatch watch;

  private final Scheduler scheduler;
  private final Disk disk;
  private final Set<String> undeleted = new ConcurrentSkipListSet<>();
  private final AtomicBoolean retrying = new AtomicBoolean();
  private final Permits changes;
  private volatile boolean closed;

  NodeDisk(Scheduler scheduler, Disk disk) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.watch = new DiskWatch(scheduler);
    this.changes = new Permits(scheduler, Integer.MAX_VALUE);
  }

  private <T> T unlessClosed(Supplier<T> change) {
    return changes.call(
        () -> {
          if (closed) {
            throw PermacodeException.unavailable("The node is stopping.");
          }
          return watch.call(change);
        });
  }

  private void runUnlessClosed(Runnable change) {
    unlessClosed(
        () -> {
          change.run();
          return true;
        });
  }

  @Override
  public void delete(String name) {
    try {
      runUnlessClosed(() -> disk.delete(name));
      undeleted.remove(name);
    } catch (PermacodeException tryLater) {
      undeleted.add(name);
      if (retrying.compareAndSet(false, true)) {
        scheduler.execute(this::retry);
      }
    }
  }

  private void retry() {
    scheduler.sleep(PAUSE);
    retrying.set(false);
    if (!closed) {
      undeleted.forEach(this::delete);
    }
  }

  @Override
  public List<String> list() {
    return watch.call(disk::list);
  }

  @Override
  public File create(String name) {
    return watch.watched(unlessClosed(() -> disk.create(name)));
  }

  @Override
  public File createBulk(String name) {
    return createBulk(name, Runnable::run);
  }

  @Override
  public File createBulk(String name, Turns turns) {
    return watch.watched(turns, timed -> unlessClosed(() -> disk.createBulk(name, timed)));
  }

  @Override
  public File open(String name) {
    return disk.open(name);
  }

  @Override
  public File openUncached(String name) {
    return disk.openUncached(name);
  }

  @Override
  public OptionalLong size(String name) {
    return watch.call(() -> disk.size(name));
  }

  @Override
  public long modified(String name) {
    return disk.modified(name);
  }

  @Override
  public long born(String name) {
    return disk.born(name);
  }

  @Override
  public boolean wasBornAt(String name, long time) {
    return disk.wasBornAt(name, time);
  }

  @Override
  public void rename(String from, String to) {
    runUnlessClosed(() -> disk.rename(from, to));
  }

  @Override
  public void syncDirectory() {
    watch.run(disk::syncDirectory);
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  @Override
  public File openBulk(String name) {
    return disk.openBulk(name);
  }

  @Override
  public int mostReadsTogether() {
    return disk.mostReadsTogether();
  }

  @Override
  public boolean[] readTogether(List<Read> reads) {
    return disk.readTogether(reads);
  }

  @Override
  public Memory newCacheMemory(long bytes) {
    return disk.newCacheMemory(bytes);
  }

  /** Waits for the changes that have begun. */
  @Override
  public void close() {
    changes.run(Integer.MAX_VALUE, () -> closed = true);
  }
}
