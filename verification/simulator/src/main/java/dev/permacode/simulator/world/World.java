package dev.permacode.simulator.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fake time, and the events that happen in it, one at a time on the calling thread. */
public final class World {
  static final ThreadLocal<@Nullable World> RUNNING = new ThreadLocal<>();

  private record Event(long nanos, long number, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(number, other.number);
    }
  }

  private final Chance chance;
  private final @Nullable Consumer<String> trace;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Runnable> afterEachEvent = new ArrayList<>();
  private long nanos;
  private long scheduled;
  private long fingerprint;
  private @Nullable Violation violation;

  /** The process whose event is running. */
  @Nullable SimProcess currentProcess;

  @Nullable Fiber currentFiber;
  boolean loggedErrorsAllowed;

  public World(long seed, @Nullable Consumer<String> trace) {
    this.chance = new Chance(seed);
    this.trace = trace;
  }

  public Chance chance() {
    return chance;
  }

  public long nanos() {
    return nanos;
  }

  public long eventCount() {
    return scheduled - events.size();
  }

  /** Equal for two runs only if they had the same events at the same times, and the same bytes. */
  public long fingerprint() {
    return fingerprint;
  }

  void mix(long observed) {
    fingerprint = Long.rotateLeft(fingerprint, 23) * 0x9E3779B97F4A7C15L + observed;
  }

  public void after(Duration delay, Runnable action) {
    events.add(new Event(nanos + Math.max(0, delay.toNanos()), scheduled++, action));
  }

  public void allowLoggedErrors(boolean allowed) {
    loggedErrorsAllowed = allowed;
  }

  /** A world whose events change nothing here, but show in this one's trace. */
  public World apart(String name) {
    Consumer<String> outer = trace;
    return new World(fingerprint, outer == null ? null : line -> outer.accept(name + " " + line));
  }

  public void afterEachEvent(Runnable check) {
    afterEachEvent.add(check);
  }

  /** The text is built only when someone reads the trace, so it must not change anything. */
  public void log(String who, Supplier<String> text) {
    if (trace != null) {
      trace.accept("%11.6f %-9s %s".formatted(nanos / 1e9, who, text.get().replaceAll("\\R", " ")));
    }
  }

  /** Ends the run after this event, whatever the code under test does with exceptions. */
  public void fail(Violation found) {
    if (violation == null) {
      violation = found;
    }
  }

  /** Returns whether the condition came true within the limit. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long deadline = nanos + limit.toNanos();
    World outer = RUNNING.get();
    RUNNING.set(this);
    try {
      while (!condition.getAsBoolean()) {
        if (events.isEmpty() || events.element().nanos > deadline) {
          nanos = deadline;
          return false;
        }
        run(events.remove());
      }
      return true;
    } finally {
      RUNNING.set(outer);
    }
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  private void run(Event event) {
    nanos = event.nanos;
    mix(nanos);
    try {
      event.action.run();
      afterEachEvent.forEach(Runnable::run);
    } catch (Killed died) {
      // The rest of the step never happened.
    } catch (Violation found) {
      fail(found);
    } catch (RuntimeException | AssertionError | StackOverflowError thrown) {
      fail(new Violation("Nothing is left uncaught", thrown.toString(), thrown));
    } finally {
      currentProcess = null;
      currentFiber = null;
    }
    if (violation != null) {
      throw violation;
    }
  }
}
