package dev.permacode.spark;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * This executor's pools. Losing one costs only time, and a driver may never come back for it, so
 * they go when they are long idle, and give up their memory when newer loads need it.
 */
final class Pools {
  private static final int IDLE_SHARED_POOLS = 2;
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(15);
  private static final long SWEEP_EVERY_MILLIS = 60_000;
  private static final Map<String, Pool> POOLS = new ConcurrentHashMap<>();

  static {
    TimerTask sweep =
        new TimerTask() {
          @Override
          public void run() {
            POOLS.values().forEach(pool -> pool.closeIfIdleFor(IDLE_LIMIT));
          }
        };
    new Timer("permacode-sweeper", true).schedule(sweep, SWEEP_EVERY_MILLIS, SWEEP_EVERY_MILLIS);
  }

  private Pools() {}

  static String sharedKey(String crew, int pass, int repeat) {
    return startOfKeys(crew, pass) + repeat + "/" + PlacedRdd.here();
  }

  private static String startOfKeys(String crew, int pass) {
    return crew + "/" + pass + "/";
  }

  static String privateKey(String crew, long taskAttempt) {
    return crew + "/" + taskAttempt;
  }

  static Optional<Pool> find(String key) {
    return Optional.ofNullable(POOLS.get(key));
  }

  static Pool open(String key, boolean shared, Supplier<Pool> start) {
    if (shared && !POOLS.containsKey(key)) {
      makeRoom(key);
    }
    return POOLS.computeIfAbsent(key, absent -> start.get());
  }

  /** Only shared pools hold memory beyond the budget that all contributions share. */
  private static void makeRoom(String newKey) {
    POOLS.values().stream()
        .filter(pool -> pool.shared && !pool.key.equals(newKey) && pool.isIdle())
        .sorted(Comparator.comparingLong((Pool pool) -> pool.openedNanos).reversed())
        .skip(IDLE_SHARED_POOLS)
        .forEach(Pool::giveWay);
  }

  /** Frees the shared pools of passes that the driver has given up. */
  static void dropPassesBefore(String crew, int pass) {
    for (int earlier = 0; earlier < pass; earlier++) {
      startingWith(startOfKeys(crew, earlier)).forEach(pool -> pool.closeIfIdleFor(Duration.ZERO));
    }
  }

  static List<Pool> ofCrew(String crew) {
    return startingWith(crew);
  }

  private static List<Pool> startingWith(String start) {
    return POOLS.values().stream().filter(pool -> pool.key.startsWith(start)).toList();
  }

  static void forget(Pool pool) {
    POOLS.remove(pool.key, pool);
  }
}
