package dev.permacode.faults.clients;

import java.time.Duration;

/** Waiting, in threads that nothing interrupts. */
public final class Waits {
  private Waits() {}

  public static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  public static boolean forExit(Process process, Duration limit) {
    try {
      return process.waitFor(limit);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  public static boolean forEnd(Thread thread, Duration limit) {
    try {
      return thread.join(limit);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
