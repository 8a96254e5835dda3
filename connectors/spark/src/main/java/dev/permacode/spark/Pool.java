package dev.permacode.spark;

import dev.permacode.client.Contribution;
import dev.permacode.client.Origin;
import dev.permacode.client.Receipt;
import dev.permacode.client.RowStream;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.Window;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;

/**
 * A contribution that tasks on one executor fill together, so that they send each string once. It
 * outlives them, to send its strings again if a node dies and to hand out their codes.
 */
final class Pool {
  final String key;

  final boolean shared;

  final long openedNanos = System.nanoTime();
  private final Contribution contribution;
  private final boolean keepsCodes;

  /** Every task attempt that may have added a string, however it ended. */
  private final Set<Long> entered = new HashSet<>();

  private final Map<Integer, Gathered> partitions = new HashMap<>();
  private boolean hasCodes;
  private boolean isSpoilt;
  private final AtomicInteger users = new AtomicInteger();
  private long lastUsedNanos = openedNanos;

  Pool(String key, Contribution contribution, boolean shared, boolean keepsCodes) {
    this.keepsCodes = keepsCodes;
    this.key = key;
    this.contribution = contribution;
    this.shared = shared;
  }

  Tally gather(int partition, Window rows) {
    Gathered gathered = new Gathered(partition, rows, this::enter);
    synchronized (this) {
      partitions.put(partition, gathered);
    }
    return gathered.tally();
  }

  private synchronized RowStream enter(Origin origin) {
    RowStream stream = contribution.newStream(origin);
    entered.add(TaskContext.get().taskAttemptId());
    useUntilTaskEnds();
    return stream;
  }

  Receipt promise() {
    return contribution.promise();
  }

  /**
   * Sends the strings, unless an attempt has entered whose result Spark did not take: its strings
   * can't be told from the others', and may be in no partition (R5).
   */
  synchronized Optional<Receipt> deliver(Set<Long> winners, Ticket ticket) {
    useUntilTaskEnds();
    if (!entered.equals(winners)) {
      spoil();
    }
    try {
      return isSpoilt ? Optional.empty() : Optional.of(contribution.deliver(ticket));
    } catch (RuntimeException failure) {
      // It may have lost its strings, and Spark runs a task again if it has killed it.
      spoil();
      throw failure;
    }
  }

  /**
   * It will never be sent, and may be broken, so later tasks get a new one. It goes when those that
   * are filling it have ended.
   */
  synchronized void spoil() {
    isSpoilt = true;
    Pools.forget(this);
    closeIfIdleFor(Duration.ZERO);
  }

  /** If it is idle, frees its memory: at the cost of its codes, but not of a load under way. */
  synchronized void giveWay() {
    if (hasCodes) {
      closeIfIdleFor(Duration.ZERO);
    } else if (isIdle()) {
      try {
        contribution.sendEarly();
      } catch (PermacodeException itsPartitionsAreReadAgain) {
        spoil();
      }
    }
  }

  /** Returns whether there are codes to keep. */
  synchronized boolean fetchCodes(Ticket committed) {
    useUntilTaskEnds();
    hasCodes = hasCodes || (keepsCodes && contribution.fetchCodes(committed));
    return hasCodes;
  }

  /** Gives a partition's codes to this task, and to no other. */
  synchronized Optional<Gathered> take(int partition) {
    useUntilTaskEnds();
    return hasCodes ? Optional.ofNullable(partitions.remove(partition)) : Optional.empty();
  }

  private void useUntilTaskEnds() {
    users.incrementAndGet();
    TaskContext.get().addTaskCompletionListener((TaskCompletionListener) ended -> leave());
  }

  private synchronized void leave() {
    lastUsedNanos = System.nanoTime();
    if (users.decrementAndGet() == 0 && (isSpoilt || (hasCodes && partitions.isEmpty()))) {
      close();
    }
  }

  boolean isIdle() {
    return users.get() == 0;
  }

  synchronized void closeIfIdleFor(Duration limit) {
    if (isIdle() && System.nanoTime() - lastUsedNanos >= limit.toNanos()) {
      close();
    }
  }

  synchronized void close() {
    hasCodes = false;
    entered.clear();
    partitions.clear();
    Pools.forget(this);
    contribution.close();
  }
}
