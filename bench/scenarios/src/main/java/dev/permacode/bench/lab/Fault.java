package dev.permacode.bench.lab;

import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.Locale;
import java.util.function.BooleanSupplier;

/** Something that goes wrong with one of the benchmark's own nodes. */
public enum Fault {
  KILLED,
  FROZEN,
  /** Frozen for nine tenths of every 50 ms. */
  SLOW;

  private static final Duration STOPPED = Duration.ofMillis(45);
  private static final Duration RUNNING = Duration.ofMillis(5);
  private static final Duration EIGHTH = Duration.ofNanos(2_500_000);

  /** Keeps the fault up until {@code over}. A killed node stays dead. */
  public void inflict(ProcessHandle node, BooleanSupplier over) throws IOException {
    if (this == KILLED) {
      node.destroyForcibly();
      return;
    }
    withhold(node, STOPPED, this == SLOW ? RUNNING : Duration.ZERO, over);
  }

  /** As when a machine's host gives its cores to others. */
  public static void runAnEighthOfTheTime(ProcessHandle node, BooleanSupplier over)
      throws IOException {
    withhold(node, EIGHTH.multipliedBy(7), EIGHTH, over);
  }

  private static void withhold(
      ProcessHandle node, Duration stopped, Duration running, BooleanSupplier over)
      throws IOException {
    // Java sends no other signals. One shell sends them all, and thaws the node if we die.
    Process signals =
        new ProcessBuilder(
                "sh",
                "-c",
                "trap '' INT; while read -r signal; do kill -s $signal $0; done; kill -s CONT $0",
                Long.toString(node.pid()))
            .start();
    try (Writer out = signals.outputWriter()) {
      while (!over.getAsBoolean()) {
        out.append("STOP\n").flush();
        Meter.pause(stopped);
        if (running.isPositive()) {
          out.append("CONT\n").flush();
          Meter.pause(running);
        }
      }
    }
    signals.onExit().join();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
