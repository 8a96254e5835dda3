package dev.permacode.cli.support;

import dev.permacode.cli.handoff.Libc;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * Has the kernel run small reads, votes and pulses before loads. Where it refuses, they only wait
 * longer. See journal/read-path.md.
 */
public final class Priorities {
  /** A ninth of the usual share of a contested core. */
  private static final int BULK_NICENESS = 10;

  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;

  /** From Linux 6.12 on, a thread with a shorter slice takes a busy core as soon as it wakes. */
  private static final Duration SHORT_SLICE = Duration.ofNanos(500_000);

  private Priorities() {}

  /** For a node that has yet to start its threads, which inherit from those that are there. */
  public static Scheduler schedulerOfANode() {
    if (Libc.schedulingPolicy() != SCHED_OTHER) {
      // The operator has chosen.
      return new SystemScheduler();
    }
    int niceness = Libc.niceness();
    int lower = niceness + BULK_NICENESS;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        int id = Integer.parseInt(thread.getFileName().toString());
        if (Files.readString(thread.resolve("comm"))
            .matches("(?s)(C[12] Compiler|G1 Conc|G1 Main Marker).*")) {
          Libc.schedule(id, SCHED_BATCH, lower, Duration.ZERO);
        } else {
          Libc.schedule(id, SCHED_OTHER, niceness, SHORT_SLICE);
        }
      }
    } catch (IOException unlisted) {
      // The threads for loads matter most.
    }
    return SystemScheduler.withBulkThreads(
        () -> Libc.schedule(0, SCHED_BATCH, lower, Duration.ZERO));
  }
}
