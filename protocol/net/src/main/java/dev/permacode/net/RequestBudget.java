package dev.permacode.net;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a server's unanswered requests.
 *
 * <p>Large requests wait their turn in their sockets. Small ones have an allowance of their own,
 * and past it are refused rather than held up, since the request that would let the others finish
 * may be the next in line.
 */
final class RequestBudget {
  private static final int BOOKKEEPING_BYTES = 256;
  private static final int MAX_TINY_BYTES = 4 << 10;
  private static final int TINY_RESERVE_BYTES = 8 << 20;

  private final long limitBytes;
  private final ArrayDeque<Share> waiting = new ArrayDeque<>();
  private long largeBytes;
  private long smallBytes;

  RequestBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  synchronized @Nullable Share takeSmall(int length) {
    // A flood of lookups must leave room for heartbeats and votes.
    long allowance = limitBytes + (length <= MAX_TINY_BYTES ? TINY_RESERVE_BYTES : 0);
    if (smallBytes >= allowance) {
      return null;
    }
    Share share = new Share(length + BOOKKEEPING_BYTES, null);
    smallBytes += share.bytes;
    return share;
  }

  /** The callback runs when the share is granted, and must be quick. */
  synchronized Share queueLarge(int length, Runnable whenGranted) {
    Share share = new Share(length, whenGranted);
    waiting.add(share);
    grant();
    return share;
  }

  synchronized boolean hasWaiters() {
    return !waiting.isEmpty();
  }

  private void grant() {
    // A request larger than the whole budget goes alone.
    while (!waiting.isEmpty()
        && (largeBytes == 0 || largeBytes + waiting.element().bytes <= limitBytes)) {
      Share share = waiting.remove();
      largeBytes += share.bytes;
      share.granted = true;
      if (share.whenGranted != null) {
        share.whenGranted.run();
      }
    }
  }

  /** One request's memory. Only the first release counts. */
  final class Share {
    final int bytes;

    /** Null for a small request, which never waits. */
    private final @Nullable Runnable whenGranted;

    private volatile boolean granted;
    private boolean released;

    private Share(int bytes, @Nullable Runnable whenGranted) {
      this.bytes = bytes;
      this.whenGranted = whenGranted;
    }

    boolean isGranted() {
      return granted || whenGranted == null;
    }

    /** Whether requests of its size wait, or are refused. */
    boolean isInTheWay() {
      synchronized (RequestBudget.this) {
        return whenGranted == null ? smallBytes >= limitBytes : hasWaiters();
      }
    }

    void release() {
      synchronized (RequestBudget.this) {
        if (released) {
          return;
        }
        released = true;
        if (whenGranted == null) {
          smallBytes -= bytes;
        } else if (granted) {
          largeBytes -= bytes;
        } else {
          waiting.remove(this);
        }
        grant();
      }
    }
  }
}
