package dev.permacode.server;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * How fast this node has lately been doing lookups. Time in a queue doesn't count, nor do threads
 * beyond one a core, so a node that merely has much to do keeps its pace.
 */
final class Pace {
  private static final Duration FADE_EVERY = Duration.ofMillis(50);
  private static final double FADE = 0.875;

  private final Scheduler scheduler;
  private final int cores;
  private int running;
  private int waiting;
  private double coreNanos;
  private double bytes;
  private long countedToNanos;
  private long fadedAtNanos;

  Pace(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.cores = scheduler.parallelism();
    this.fadedAtNanos = scheduler.nanoTime();
  }

  /** The work is taken to be as large as its request and its reply together. */
  byte[] measure(int requestBytes, Supplier<byte[]> work) {
    started();
    int size = requestBytes;
    try {
      byte[] reply = work.get();
      size += reply.length;
      return reply;
    } finally {
      finished(size);
    }
  }

  /** A lookup that waits counts as work, or its caller would think it lost and send it again. */
  @SuppressWarnings("FutureReturnValueIgnored") // The chained step only counts.
  void noteWait(CompletableFuture<?> wait) {
    addWaiting(1);
    wait.whenComplete((_, _) -> addWaiting(-1));
  }

  private synchronized void addWaiting(int count) {
    waiting += count;
  }

  private synchronized void started() {
    countTime();
    running++;
  }

  private synchronized void finished(int size) {
    countTime();
    running--;
    bytes += size;
    if (countedToNanos - fadedAtNanos >= FADE_EVERY.toNanos()) {
      fadedAtNanos = countedToNanos;
      coreNanos *= FADE;
      bytes *= FADE;
    }
  }

  private void countTime() {
    long now = scheduler.nanoTime();
    coreNanos += (double) Math.min(running, cores) * (now - countedToNanos);
    countedToNanos = now;
  }

  /** Unfinished work counts as time alone, so the pace of a node whose disk hangs keeps falling. */
  synchronized Reply.Vitals vitals() {
    countTime();
    return new Reply.Vitals(
        running + waiting > 0, bytes == 0 ? 0 : (long) (1024 * coreNanos / bytes));
  }
}
