package dev.permacode.core.env;

import java.util.HashSet;
import java.util.Set;

/** The threads that are inside the tasks of one call, none of which may outlive it. */
final class BusyThreads implements AutoCloseable {
  private final Set<Thread> threads = new HashSet<>();
  private boolean isClosed;

  /** Runs the task on this thread, unless the call is over. */
  void run(Runnable task) {
    if (enter()) {
      try {
        task.run();
      } finally {
        leave();
      }
    }
  }

  private synchronized boolean enter() {
    return !isClosed && threads.add(Thread.currentThread());
  }

  private synchronized void leave() {
    threads.remove(Thread.currentThread());
    notifyAll();
  }

  /** Interrupts the tasks that still run, and waits for them to end. */
  @Override
  public synchronized void close() {
    isClosed = true;
    threads.forEach(Thread::interrupt);
    boolean interrupted = false;
    while (!threads.isEmpty()) {
      try {
        wait();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
