package dev.permacode.simulator.world;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;

/** A stack that runs only when it is told to. All that rests on JDK internals is here. */
final class Fiber {
  private static final ContinuationScope SCOPE = new ContinuationScope("simulator");
  private static final StackWalker LIVE_FRAMES;
  private static final Method MONITORS_OF_FRAME;

  static {
    try {
      Class<?> liveFrame = Class.forName("java.lang.LiveStackFrame");
      Method walker = liveFrame.getMethod("getStackWalker", Set.class, ContinuationScope.class);
      walker.setAccessible(true);
      LIVE_FRAMES = (StackWalker) walker.invoke(null, Set.of(), SCOPE);
      MONITORS_OF_FRAME = liveFrame.getMethod("getMonitors");
      MONITORS_OF_FRAME.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The simulator needs Java 25.", e);
    }
  }

  private final Continuation continuation;

  Fiber(Runnable task) {
    continuation = new Continuation(SCOPE, task);
  }

  void resume() {
    continuation.run();
  }

  static void suspend() {
    Continuation.yield(SCOPE);
  }

  /** Fibers share a thread, so one that is suspended in a monitor would keep nobody out of it. */
  static boolean holdsMonitor() {
    return LIVE_FRAMES.walk(frames -> frames.anyMatch(Fiber::holdsMonitor));
  }

  private static boolean holdsMonitor(StackWalker.StackFrame frame) {
    try {
      // The interpreter leaves a null where a monitor was released.
      return Arrays.stream((Object[]) MONITORS_OF_FRAME.invoke(frame)).anyMatch(Objects::nonNull);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The simulator needs Java 25.", e);
    }
  }
}
