package dev.permacode.server.relay;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Lets an item wait a moment for others with the same key, and then sends them all together. */
final class KeyedBatches<K, T, R> {

  private record Batch<T, R>(List<T> items, CompletableFuture<R> result) {}

  private final Scheduler scheduler;
  private final Duration linger;
  private final Function<List<T>, R> send;
  private final Map<K, Batch<T, R>> filling = new HashMap<>();

  KeyedBatches(Scheduler scheduler, Duration linger, Function<List<T>, R> send) {
    this.scheduler = scheduler;
    this.send = send;
    this.linger = linger;
  }

  /** Never waits. The result is that of the item's whole batch. */
  CompletableFuture<R> add(K key, T item) {
    Batch<T, R> own = new Batch<>(new ArrayList<>(List.of(item)), new CompletableFuture<>());
    synchronized (this) {
      Batch<T, R> earlier = filling.putIfAbsent(key, own);
      if (earlier != null) {
        earlier.items().add(item);
        return earlier.result();
      }
    }
    return own.result().completeAsync(() -> sendLater(key, own), scheduler::execute);
  }

  private R sendLater(K key, Batch<T, R> batch) {
    scheduler.sleep(linger);
    synchronized (this) {
      filling.remove(key);
    }
    return send.apply(batch.items());
  }
}
