package dev.permacode.bench.timeline;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ObjDoubleConsumer;

/** Follows one thread of a node or a worker through its schedstat and stat files. */
final class ThreadWatch implements Closeable {
  private static final int MOST_BYTES = 1024;
  private static final int USER_TICKS_FIELD = 11;
  private static final int KERNEL_TICKS_FIELD = 12;

  private final ProcFile schedstat;
  private final ProcFile stat;
  private String lastSchedstat = "";
  private char state;
  private long runNanos;
  private long queueNanos;
  private long userTicks;
  private long kernelTicks;

  ThreadWatch(Path folder) throws IOException {
    schedstat = new ProcFile(folder.resolve("schedstat"), MOST_BYTES);
    try {
      stat = new ProcFile(folder.resolve("stat"), MOST_BYTES);
    } catch (IOException ended) {
      schedstat.close();
      throw ended;
    }
  }

  /** Reports how much each counter has risen since the last look, or since the thread began. */
  void look(ObjDoubleConsumer<Counter> rise) throws IOException {
    String now = schedstat.read();
    if (now.equals(lastSchedstat) && state == 'S') {
      return;
    }
    lastSchedstat = now;
    String[] nanos = now.split(" ", -1);
    String line = stat.read();
    int nameEnd = line.lastIndexOf(')');
    String[] fields = line.substring(nameEnd + 2).split(" ", KERNEL_TICKS_FIELD + 2);
    state = fields[0].charAt(0);
    long run = Long.parseLong(nanos[0]);
    long queue = Long.parseLong(nanos[1]);
    long user = Long.parseLong(fields[USER_TICKS_FIELD]);
    long kernel = Long.parseLong(fields[KERNEL_TICKS_FIELD]);

    Counter kind = kindOf(line.substring(line.indexOf('(') + 1, nameEnd));
    rise.accept(kind, (run - runNanos) / 1e9);
    rise.accept(Counter.RUN_QUEUE, (queue - queueNanos) / 1e9);
    if (kind == Counter.WORK) {
      rise.accept(Counter.WORK_USER_TICKS, (double) (user - userTicks));
      rise.accept(Counter.WORK_KERNEL_TICKS, (double) (kernel - kernelTicks));
    }
    runNanos = run;
    queueNanos = queue;
    userTicks = user;
    kernelTicks = kernel;
  }

  private static Counter kindOf(String name) {
    if (name.startsWith("C1 ") || name.startsWith("C2 ")) {
      return Counter.COMPILERS;
    } else if (name.startsWith("GC ") || name.startsWith("G1 ") || name.equals("VM Thread")) {
      return Counter.COLLECTOR;
    }
    return name.startsWith("permacode-net") ? Counter.NETWORK : Counter.WORK;
  }

  boolean isRunnable() {
    return state == 'R';
  }

  boolean isUninterruptible() {
    return state == 'D';
  }

  @Override
  public void close() throws IOException {
    try (stat) {
      schedstat.close();
    }
  }
}
