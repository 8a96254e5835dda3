package dev.permacode.consensus;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Platform threads of the catalog's own, so that a node busy with a load does not miss heartbeats.
 * They end when idle, so they need no closing, and a node without a seat has none.
 *
 * @param ordered answers other voters, one request at a time, and may wait for the disk
 * @param quick answers pulses and opens replies
 * @param submits hands commands to Ratis, in order
 * @param callers runs what callers chain to their futures
 */
record Threads(Executor ordered, Executor quick, Executor submits, Executor callers) {
  private static final int MAX_WAITING_REQUESTS = 64;
  private static final long IDLE_SECONDS = 5;

  static Threads create() {
    return new Threads(
        single("catalog-ordered", MAX_WAITING_REQUESTS),
        single("catalog-quick", Integer.MAX_VALUE),
        single("catalog-submit", Integer.MAX_VALUE),
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("catalog-caller").factory()));
  }

  private static Executor single(String name, int maxWaiting) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            1,
            1,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(maxWaiting),
            Thread.ofPlatform().daemon().name(name).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
