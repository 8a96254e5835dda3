package dev.permacode.core.env;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Counts and times the requests that a server answers, by kind. */
public final class Meter {
  /** Where the buckets end, but for the last, which has no end. */
  public static final List<Duration> BOUNDS =
      List.of(1, 5, 25, 100, 500, 2_500).stream().map(Duration::ofMillis).toList();

  /** One kind's totals since the server started. The buckets include the requests that failed. */
  public record Reading(String kind, long[] buckets, Duration time, long failed) {}

  private static final class Tally {
    private final long[] buckets = new long[BOUNDS.size() + 1];
    private Duration time = Duration.ZERO;
    private long failed;

    synchronized void add(Duration taken, boolean succeeded) {
      int bucket = 0;
      while (bucket < BOUNDS.size() && taken.compareTo(BOUNDS.get(bucket)) > 0) {
        bucket++;
      }
      buckets[bucket]++;
      time = time.plus(taken);
      failed += succeeded ? 0 : 1;
    }

    synchronized Reading read(String kind) {
      return new Reading(kind, buckets.clone(), time, failed);
    }
  }

  private final Scheduler scheduler;
  private final Map<String, Tally> byKind = new ConcurrentHashMap<>();

  public Meter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public <T> T measure(String kind, Supplier<T> answer) {
    Tally tally = byKind.computeIfAbsent(kind, unused -> new Tally());
    long start = scheduler.nanoTime();
    boolean succeeded = false;
    try {
      T reply = answer.get();
      succeeded = true;
      return reply;
    } finally {
      tally.add(scheduler.since(start), succeeded);
    }
  }

  /** The same for an answer that comes later. */
  public <T> CompletableFuture<T> measureLater(String kind, Supplier<CompletableFuture<T>> answer) {
    Tally tally = byKind.computeIfAbsent(kind, unused -> new Tally());
    long start = scheduler.nanoTime();
    return answer
        .get()
        .whenComplete((reply, failure) -> tally.add(scheduler.since(start), failure == null));
  }

  public List<Reading> read() {
    return byKind.entrySet().stream().map(kind -> kind.getValue().read(kind.getKey())).toList();
  }
}
