package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Background work that runs when asked, never twice at once, and holds no thread in between. */
final class Chore {
  private static final System.Logger LOG = System.getLogger(Chore.class.getName());

  private final Scheduler scheduler;
  private final Duration pauseAfterFailure;
  private final Runnable work;
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile String trouble = "";

  Chore(Scheduler scheduler, Duration pauseAfterFailure, Runnable work) {
    this.scheduler = scheduler;
    this.pauseAfterFailure = pauseAfterFailure;
    this.work = work;
  }

  void start() {
    if (running.compareAndSet(false, true)) {
      scheduler.execute(this::runHere);
    }
  }

  /** Does the work on this thread, and pauses if it failed. */
  void runHere() {
    try {
      work.run();
      trouble = "";
    } catch (RuntimeException e) {
      String why = e instanceof PermacodeException ? e.getMessage() : e.toString();
      if (!trouble.equals(why)) {
        LOG.log(Level.WARNING, why, e instanceof PermacodeException ? null : e);
      }
      trouble = String.valueOf(why);
      scheduler.sleep(pauseAfterFailure);
    } finally {
      running.set(false);
    }
  }

  /** Works through the items, and then throws the last failure: one doesn't stop the others. */
  static <T> void forEach(Iterable<T> items, Consumer<T> work) {
    PermacodeException failure = null;
    for (T item : items) {
      try {
        work.accept(item);
      } catch (PermacodeException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Why the last run failed; empty if it did not. */
  String trouble() {
    return trouble;
  }
}
