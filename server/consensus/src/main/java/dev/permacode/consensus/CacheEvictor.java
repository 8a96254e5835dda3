package dev.permacode.consensus;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * The thread that trims the log's cache. Ratis 3.3.0 closes a log by taking its write lock and then
 * joining this thread, which may be waiting for that lock. A log closes itself when a write fails,
 * so a full disk could stop a voter for good. Taken from the log, the thread is never joined.
 */
final class CacheEvictor implements AutoCloseable {
  private final Thread thread;

  @SuppressWarnings("NullAway") // Null is how Ratis marks a thread that needs no joining.
  CacheEvictor(RaftLog log) {
    try {
      var held = (AtomicReference<?>) read(read(log, "cacheEviction"), "daemon");
      thread = (Thread) held.getAndSet(null);
    } catch (ReflectiveOperationException otherRelease) {
      throw new LinkageError("This is not the release of Ratis that was tested.", otherRelease);
    }
  }

  static Object read(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
