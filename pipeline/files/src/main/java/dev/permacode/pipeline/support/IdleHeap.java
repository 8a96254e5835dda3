package dev.permacode.pipeline.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Collects a resident process's garbage between its tasks. The next task then needs no collection,
 * and uses the same pages again, where the heap would otherwise go on to touch fresh ones.
 */
public final class IdleHeap {
  private static final long WORTH_COLLECTING_BYTES = 256 << 20;

  /** 0 until a task has needed much. */
  private volatile long liveBytes;

  /** Call it once nobody is waiting for a task. */
  public synchronized void tidy() {
    if (usedBytes() > liveBytes + WORTH_COLLECTING_BYTES) {
      System.gc();
      liveBytes = usedBytes();
    }
  }

  /** Whether tasks have left it with a large share of a machine that has little memory left. */
  public boolean isWantedElsewhere() throws IOException {
    if (liveBytes == 0) {
      return false;
    }
    // A test names its own.
    String machine =
        Files.readString(Path.of(System.getProperty("permacode.meminfo", "/proc/meminfo")));
    long little = kibibytes(machine, "MemTotal") / 8;
    return kibibytes(machine, "MemAvailable") < little
        && kibibytes(Files.readString(Path.of("/proc/self/status")), "RssAnon") > little;
  }

  private static long kibibytes(String lines, String name) {
    Matcher line = Pattern.compile(name + ":\\s*([0-9]+)").matcher(lines);
    return line.find() ? Long.parseLong(line.group(1)) : 0;
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
