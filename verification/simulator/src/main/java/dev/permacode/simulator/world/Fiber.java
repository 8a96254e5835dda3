package dev.permacode.simulator.world;

import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;

/** A stack that runs only when it is told to. All that rests on JDK internals is here. */
final class Fiber extends Continuation {
  private static final ContinuationScope SCOPE = new ContinuationScope("simulator");

  static {
    new Fiber(Fiber::requireMonitorsToShow).resume();
  }

  private boolean isSuspended;

  Fiber(Runnable task) {
    super(SCOPE, task);
  }

  void resume() {
    isSuspended = false;
    while (!isSuspended && !isDone()) {
      run();
    }
  }

  /** Returns false, at once, if it holds a monitor. */
  boolean suspend() {
    isSuspended = true;
    boolean waited = Continuation.yield(SCOPE);
    isSuspended = false;
    return waited;
  }

  /**
   * Fibers share a thread, so one that is suspended in a monitor would keep nobody out of it. With
   * the flags in jvm.flags such a fiber can't yield, and to try costs far less than a walk of its
   * stack.
   */
  static boolean holdsMonitor() {
    return !Continuation.yield(SCOPE);
  }

  @Override
  protected void onPinned(Pinned reason) {}

  private static synchronized void requireMonitorsToShow() {
    if (!holdsMonitor()) {
      throw new LinkageError("The simulator needs Java 25, with the options in its jvm.flags.");
    }
  }
}
