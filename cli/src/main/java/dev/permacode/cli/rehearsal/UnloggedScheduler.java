package dev.permacode.cli.rehearsal;

import dev.permacode.core.env.SystemScheduler;
import java.util.logging.Handler;
import java.util.logging.Logger;

/** Keeps what its tasks log out of the process's log, where it would pass for real events. */
final class UnloggedScheduler extends SystemScheduler {
  private static final ScopedValue<Boolean> IS_UNLOGGED = ScopedValue.newInstance();

  UnloggedScheduler() {
    for (Handler handler : Logger.getLogger("").getHandlers()) {
      handler.setFilter(_ -> !IS_UNLOGGED.isBound());
    }
  }

  @Override
  public void execute(Runnable task) {
    super.execute(() -> ScopedValue.where(IS_UNLOGGED, true).run(task));
  }
}
