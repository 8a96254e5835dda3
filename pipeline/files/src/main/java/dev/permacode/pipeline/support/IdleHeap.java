package dev.permacode.pipeline.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Collects a resident process's garbage between its tasks. The next task then needs no collection,
 * and uses the same pages again, where the heap would otherwise go on to touch fresh ones.
 */
public final class IdleHeap {
  private static final long WORTH_COLLECTING_BYTES = 256 << 20;

  private static final long ALWAYS_KEPT_KIB = 2 << 20;

  private final TaskSizes tasks = new TaskSizes();

  /** 0 until a task has needed much. */
  private long liveBytes;

  private long bytesRead;

  public synchronized void noteRestart() {
    tasks.noteRestart(Instant.now());
  }

  /** Call it once nobody is waiting for a task. */
  public synchronized void tidy() {
    // What a task allocates is no measure of it, since it reuses the pages of those before.
    long before = bytesRead;
    bytesRead = figure("/proc/self/io", "rchar");
    tasks.noteTask(bytesRead - before, Instant.now());
    if (usedBytes() > liveBytes + WORTH_COLLECTING_BYTES) {
      System.gc();
      liveBytes = usedBytes();
    }
  }

  /** Whether it holds much, and the machine is short of memory or only a rare task needed that. */
  public synchronized boolean shouldBeGivenBack() {
    if (liveBytes == 0) {
      return false;
    }
    // A test names its own.
    String machine = System.getProperty("permacode.meminfo", "/proc/meminfo");
    long totalKib = figure(machine, "MemTotal");
    long heldKib = figure("/proc/self/status", "RssAnon");
    return (heldKib > totalKib / 8 && figure(machine, "MemAvailable") < totalKib / 8)
        || (heldKib > Math.max(ALWAYS_KEPT_KIB, totalKib / 16)
            && tasks.isIdleAfterARareTask(Instant.now()));
  }

  /** 0 if this system doesn't tell. */
  private static long figure(String file, String name) {
    try {
      Matcher line =
          Pattern.compile(name + ":\\s*([0-9]+)").matcher(Files.readString(Path.of(file)));
      return line.find() ? Long.parseLong(line.group(1)) : 0;
    } catch (IOException absent) {
      return 0;
    }
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
