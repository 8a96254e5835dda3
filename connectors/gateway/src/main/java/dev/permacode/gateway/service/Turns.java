package dev.permacode.gateway.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.permacode.core.PermacodeException;
import dev.permacode.web.Gate;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** Lets a few calls run at once, in the order of their coming. */
public final class Turns implements Gate {
  private final int atOnce;
  private final int mostWaiting;
  private final Duration patience;
  private final Semaphore free;
  private final LongAdder refused = new LongAdder();

  public Turns(int atOnce, int mostWaiting, Duration patience) {
    this.atOnce = atOnce;
    this.mostWaiting = mostWaiting;
    this.patience = patience;
    this.free = new Semaphore(atOnce, true);
  }

  /** Waits for a turn, which lasts until what this returns is closed. */
  @Override
  public Pass enter() {
    try {
      if (waiting() < mostWaiting && free.tryAcquire(patience.toNanos(), NANOSECONDS)) {
        return free::release;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    refused.increment();
    throw PermacodeException.unavailable(
        "The gateway is busy with other calls. Try again, or start it with more --calls.");
  }

  public int running() {
    return atOnce - free.availablePermits();
  }

  public int waiting() {
    return free.getQueueLength();
  }

  public long refused() {
    return refused.sum();
  }
}
