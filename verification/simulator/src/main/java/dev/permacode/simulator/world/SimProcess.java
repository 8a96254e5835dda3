package dev.permacode.simulator.world;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** One life of a program on a host. It can be paused, slowed and killed, and has its own clock. */
public final class SimProcess implements Scheduler {
  private static final Duration LONGEST_STALL = Duration.ofSeconds(10);
  private static final int MAX_CALLS_WITHOUT_WAITING = 100_000_000;

  private final World world;
  private final Chance chance;
  private final String name;
  private final String host;
  private final int parallelism;
  private final List<Runnable> heldByPause = new ArrayList<>();
  private final List<Runnable> atDeath = new ArrayList<>();
  private boolean alive = true;
  private boolean paused;
  private int slowness = 1;
  private long clockOffsetNanos;
  private int callsWithoutWaiting;

  public SimProcess(World world, String host) {
    this(world, host, host);
  }

  public SimProcess(World world, String host, String name) {
    this.name = name;
    this.world = world;
    this.chance = world.chance();
    this.host = host;
    parallelism = chance.between(1, 3);
    // System.nanoTime starts anywhere, below zero too.
    clockOffsetNanos = chance.anyLong() / 8;
  }

  public String name() {
    return name;
  }

  public String host() {
    return host;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isRunning() {
    return alive && !paused;
  }

  public void atDeath(Runnable action) {
    atDeath.add(action);
  }

  public boolean isPaused() {
    return alive && paused;
  }

  /** No fiber of the process runs again, and none gets to clean up. */
  public void kill() {
    if (alive) {
      alive = false;
      heldByPause.clear();
      atDeath.forEach(Runnable::run);
    }
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    heldByPause.forEach(this::soon);
    heldByPause.clear();
  }

  public void slowBy(int factor) {
    slowness = factor;
  }

  public void stepClock(Duration step) {
    clockOffsetNanos += step.toNanos();
  }

  /** Runs a step that doesn't block, if and when the process is able to. */
  public void after(Duration delay, Runnable step) {
    world.after(
        delay,
        () -> {
          if (alive && paused) {
            heldByPause.add(step);
          } else if (alive) {
            world.currentProcess = this;
            callsWithoutWaiting = 0;
            step.run();
          }
        });
  }

  /** The random delay is what varies the order of threads. */
  void soon(Runnable step) {
    after(chance.micros(1, chance.oneIn(50) ? 20_000 : 100).multipliedBy(slowness), step);
  }

  /** Lets other fibers run during slow work, unless a monitor would have kept them out. */
  void spend(Duration duration) {
    if (world.currentFiber != null && world.currentProcess == this && !Fiber.holdsMonitor()) {
      sleep(Collections.min(List.of(duration.multipliedBy(slowness), LONGEST_STALL)));
    }
  }

  /** As {@link #spend}, for work that must never be done in a monitor. */
  void awaitDisk(Duration duration) {
    if (world.currentProcess == this) {
      // Some places are rare, so this looks more often than other waits do.
      if (chance.oneIn(16) && world.currentFiber != null && Fiber.holdsMonitor()) {
        throw misuse("reads");
      }
      sleep(duration);
    }
  }

  private Violation misuse(String deed) {
    Violation misuse =
        new Violation("Waiting", name + " " + deed + " in a monitor or on a network thread");
    world.fail(misuse);
    return misuse;
  }

  /** A real thread can lose its core between any two steps. */
  void mayBePreempted() {
    proceed();
    if (chance.oneIn(400)) {
      spend(chance.micros(10, 50_000));
    }
  }

  /** Called on each use of the outside world. */
  void proceed() {
    if (!alive) {
      throw new Killed();
    }
    if (++callsWithoutWaiting > MAX_CALLS_WITHOUT_WAITING) {
      world.fail(new Violation("Progress", name + " spins without waiting"));
      kill();
    }
  }

  @Override
  public Instant now() {
    return Instant.EPOCH.plusNanos(world.nanos());
  }

  @Override
  public long nanoTime() {
    mayBePreempted();
    return world.nanos() + clockOffsetNanos;
  }

  @Override
  public long randomLong() {
    return chance.anyLong();
  }

  @Override
  public int parallelism() {
    return parallelism;
  }

  @Override
  public void execute(Runnable task) {
    soon(() -> run(new Fiber(task)));
  }

  @Override
  public Object thread() {
    return Objects.requireNonNullElse(world.currentFiber, this);
  }

  private void run(Fiber fiber) {
    world.currentFiber = fiber;
    fiber.resume();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The chained step cannot fail.
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    proceed();
    if (future.isDone()) {
      return true;
    }
    Fiber fiber = world.currentFiber;
    if (fiber == null || (chance.oneIn(256) && Fiber.holdsMonitor())) {
      throw misuse("waits");
    }
    Waker waker = new Waker(fiber);
    future.whenComplete((value, failure) -> waker.run());
    if (timeout.compareTo(Duration.ofDays(1)) < 0) {
      world.after(timeout, waker);
    }
    if (!fiber.suspend()) {
      throw misuse("waits");
    }
    return future.isDone();
  }

  private final class Waker implements Runnable {
    private final Fiber fiber;
    private boolean used;

    Waker(Fiber fiber) {
      this.fiber = fiber;
    }

    @Override
    public void run() {
      if (!used) {
        used = true;
        soon(() -> SimProcess.this.run(fiber));
      }
    }
  }
}
