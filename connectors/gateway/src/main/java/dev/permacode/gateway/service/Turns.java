package dev.permacode.gateway.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.permacode.core.PermacodeException;
import dev.permacode.web.Gate;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/**
 * Lets a few calls run at once, in the order of their coming. A call counts until its answer has
 * left: by its turn, or by its share of the room for unread answers.
 */
public final class Turns implements Gate {
  /** What an unread answer holds beside its bytes, such as a thread. */
  private static final int BYTES_PER_ANSWER = 64 << 10;

  private final int atOnce;
  private final int mostWaiting;
  private final Duration patience;
  private final Semaphore free;
  private final Semaphore roomForAnswers;
  private final LongAdder refused = new LongAdder();

  public Turns(CallBudget budget, int mostWaiting, Duration patience) {
    this.atOnce = budget.calls();
    this.mostWaiting = mostWaiting;
    this.patience = patience;
    this.free = new Semaphore(atOnce, true);
    this.roomForAnswers = new Semaphore(budget.unreadBytes());
  }

  /** Waits for a turn. An interrupt means that nobody wants it any more. */
  @Override
  public Pass enter() {
    try {
      if (waiting() < mostWaiting && free.tryAcquire(patience.toNanos(), NANOSECONDS)) {
        return new Turn();
      }
      refused.increment();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw PermacodeException.unavailable(
        "The gateway is busy with other calls. Try again, or start it with more --calls.");
  }

  private final class Turn implements Pass {
    private Runnable release = free::release;

    @Override
    public boolean tradeForRoom(int answerBytes) {
      int bytes = answerBytes + BYTES_PER_ANSWER;
      if (!roomForAnswers.tryAcquire(bytes)) {
        return false;
      }
      release.run();
      release = () -> roomForAnswers.release(bytes);
      return true;
    }

    @Override
    public void close() {
      release.run();
    }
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
