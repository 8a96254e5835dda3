package dev.permacode.core.env;

import java.util.concurrent.Executor;

/**
 * A thread of a low priority. It can't raise that again, and would pass it on to any thread that it
 * started, so {@link SystemScheduler} leaves that to its {@code starter}.
 */
public final class LowThread extends Thread {
  final Executor starter;

  public LowThread(Runnable task, Executor starter) {
    super(task, "permacode-low");
    this.starter = starter;
    setDaemon(true);
  }
}
