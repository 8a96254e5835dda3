package dev.permacode.server.replica;

import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Shares the memory for copies' replies among all loads' lanes (R12). A lane asks for its share
 * without waiting, since the server may have nothing yet. It takes a turn only for an extent that
 * is ready and larger than that, so a load that is small, or still reading, never needs one.
 */
final class Copying {
  /** What one call brought. */
  enum Catch {
    NOTHING,
    SOME,
    TOO_LARGE
  }

  private final long memoryBytes;
  private final Permits turns;
  private final AtomicInteger lanes = new AtomicInteger();

  Copying(Scheduler scheduler, long memoryBytes, int turns) {
    this.memoryBytes = memoryBytes;
    this.turns = new Permits(scheduler, turns);
  }

  void openLane() {
    lanes.incrementAndGet();
  }

  void closeLane() {
    lanes.decrementAndGet();
  }

  /** {@code call} asks for at most so many bytes, and stores them. */
  Catch fetch(IntFunction<Catch> call) {
    Catch first = call.apply(Math.clamp(memoryBytes / lanes.get(), 0, Integer.MAX_VALUE));
    return first == Catch.TOO_LARGE ? turns.call(() -> call.apply(Integer.MAX_VALUE)) : first;
  }
}
