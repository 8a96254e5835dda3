package dev.permacode.bench.timeline;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.PinnedMachine;
import dev.permacode.bench.lab.Proc;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads one machine's {@link Counter}s from /proc. */
final class Sampler implements Closeable {
  private static final double TICKS_A_SECOND = 100;
  private static final int MOST_BYTES = 1 << 16;
  private static final ThreadMXBean OWN_THREADS = ManagementFactory.getThreadMXBean();

  // Columns of a core's line in /proc/stat, and of an interface's in /proc/net/dev.
  private static final int IDLE_FIELD = 4;
  private static final int IO_WAIT_FIELD = 5;
  private static final int STEAL_FIELD = 8;
  private static final int SENT_BYTES_FIELD = 8;

  private final PinnedMachine machine;
  private final ProcFile cores = new ProcFile(Path.of("/proc/stat"), MOST_BYTES);
  private final ProcFile interfaces = new ProcFile(Path.of("/proc/net/dev"), MOST_BYTES);
  private final Map<String, ThreadWatch> threads = new HashMap<>();
  private final Map<Counter, Double> totals = new EnumMap<>(Counter.class);
  private double lastIdle;

  Sampler(PinnedMachine machine) throws IOException {
    this.machine = machine;
    for (Counter counter : Counter.values()) {
      totals.put(counter, 0.0);
    }
  }

  Map<Counter, Double> sample() throws IOException {
    long usedBefore = OWN_THREADS.getCurrentThreadCpuTime();
    List<ThreadWatch> alive = new ArrayList<>();
    long written = 0;
    for (ProcessHandle process : machine.processes()) {
      alive.addAll(lookAtThreads(process));
      written += Proc.diskBytes(process, "write_bytes");
    }
    lookAtCores(alive);
    totals.put(Counter.WRITTEN_BYTES, (double) written);
    totals.put(Counter.HOST_SENT_BYTES, (double) sentBytes());
    add(Counter.SAMPLING, (OWN_THREADS.getCurrentThreadCpuTime() - usedBefore) / 1e9);
    return new EnumMap<>(totals);
  }

  private List<ThreadWatch> lookAtThreads(ProcessHandle process) {
    File tasks = new File("/proc/" + process.pid() + "/task");
    String[] ids = tasks.list();
    if (ids == null) {
      throw new BenchException("A process of machine " + machine.name() + " has ended.");
    }
    List<ThreadWatch> alive = new ArrayList<>();
    for (String id : ids) {
      try {
        ThreadWatch thread = threads.get(id);
        if (thread == null) {
          thread = new ThreadWatch(tasks.toPath().resolve(id));
          threads.put(id, thread);
        }
        thread.look(this::add);
        alive.add(thread);
      } catch (IOException ended) {
        // What it used since the last look is counted with other processes' time.
      }
    }
    return alive;
  }

  private void lookAtCores(List<ThreadWatch> alive) throws IOException {
    String text = cores.read();
    double idle = 0;
    double stolen = 0;
    for (String core : machine.cores()) {
      int start = text.indexOf("\ncpu" + core + " ") + 1;
      String[] ticks = text.substring(start, text.indexOf('\n', start)).split(" ", -1);
      idle += secondsOf(ticks[IDLE_FIELD]) + secondsOf(ticks[IO_WAIT_FIELD]);
      stolen += secondsOf(ticks[STEAL_FIELD]);
    }
    // The kernel's own iowait misses a sync that waits for the file system's journal.
    long blocked = alive.stream().filter(ThreadWatch::isUninterruptible).count();
    long free = machine.cores().size() - alive.stream().filter(ThreadWatch::isRunnable).count();
    double diskShare = Math.min(1, (double) blocked / (double) Math.max(1, free));
    add(Counter.DISK, (idle - lastIdle) * diskShare);
    add(Counter.IDLE, (idle - lastIdle) * (1 - diskShare));
    lastIdle = idle;
    totals.put(Counter.STOLEN, stolen);
  }

  private static double secondsOf(String ticks) {
    return Double.parseDouble(ticks) / TICKS_A_SECOND;
  }

  private long sentBytes() throws IOException {
    return interfaces
        .read()
        .lines()
        .filter(line -> line.contains(":"))
        .map(line -> line.substring(line.indexOf(':') + 1).strip().split(" +", -1))
        .mapToLong(fields -> Long.parseLong(fields[SENT_BYTES_FIELD]))
        .sum();
  }

  private void add(Counter counter, double rise) {
    totals.merge(counter, rise, Double::sum);
  }

  @Override
  public void close() throws IOException {
    try (cores;
        interfaces) {
      for (ThreadWatch thread : threads.values()) {
        thread.close();
      }
    }
  }
}
