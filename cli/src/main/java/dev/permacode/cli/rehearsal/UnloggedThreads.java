package dev.permacode.cli.rehearsal;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.util.concurrent.Executor;
import java.util.logging.Handler;
import java.util.logging.Logger;

/**
 * Keeps what its tasks log out of the process's log, where it would pass for real events. It runs
 * them on the process's own threads, which the first load then finds started.
 */
final class UnloggedThreads implements Executor {
  private static final ScopedValue<Boolean> IS_UNLOGGED = ScopedValue.newInstance();

  private final Scheduler threads = new SystemScheduler();

  UnloggedThreads() {
    for (Handler handler : Logger.getLogger("").getHandlers()) {
      handler.setFilter(_ -> !IS_UNLOGGED.isBound());
    }
  }

  @Override
  public void execute(Runnable task) {
    threads.execute(() -> ScopedValue.where(IS_UNLOGGED, true).run(task));
  }
}
