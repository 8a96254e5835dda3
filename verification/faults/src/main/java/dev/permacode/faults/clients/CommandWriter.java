package dev.permacode.faults.clients;

import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Outcome;
import java.time.Duration;
import java.util.SplittableRandom;

/** Loads by the command, some large and some in parts, whose writers are killed and paused. */
final class CommandWriter {
  private static final int LARGE_ROWS = 150_000;
  private static final int MOST_RUNS = 3;

  private final CommandLine commandLine;
  private final Recorder recorder;
  private final SplittableRandom random;

  /** How long the last undisturbed run took, so that signals land all over a writer's life. */
  private volatile long lifeMillis = 1000;

  CommandWriter(CommandLine commandLine, Recorder recorder, SplittableRandom random) {
    this.commandLine = commandLine;
    this.recorder = recorder;
    this.random = random;
  }

  void step(Subject subject) {
    String id = subject.traffic.newLoadId();
    int parts = random.nextInt(3) == 0 ? random.nextInt(2, 4) : 1;
    int rows = random.nextInt(8) == 0 ? LARGE_ROWS : random.nextInt(10, 3000);
    try (ClientThreads threads = new ClientThreads(recorder)) {
      for (int part = 0; part < parts; part++) {
        Input input = subject.traffic.input(id, part, parts, rows / parts, random);
        SplittableRandom own = random.split();
        threads.start(() -> runUntilDone(subject, input, own));
      }
    }
  }

  private void runUntilDone(Subject subject, Input input, SplittableRandom own) {
    Outcome outcome = Outcome.UNKNOWN;
    for (int run = 0; run < MOST_RUNS && outcome != Outcome.COMMITTED; run++) {
      boolean disturbed = own.nextInt(5) < 2;
      long start = System.nanoTime();
      outcome =
          commandLine.load(
              subject,
              input,
              own.nextInt(2, 9),
              disturbed ? writer -> disturb(writer, input, own) : CommandLine.UNDISTURBED);
      if (outcome == Outcome.COMMITTED && !disturbed) {
        lifeMillis = Math.min(2000, (System.nanoTime() - start) / 1_000_000);
      } else if (input.parts() == 1 && own.nextInt(3) == 0) {
        return;
      }
    }
  }

  private boolean disturb(Process writer, Input input, SplittableRandom own) {
    long life = lifeMillis;
    if (Waits.forExit(writer, Duration.ofMillis(own.nextLong(life / 3, life + 1)))) {
      return false;
    }
    switch (own.nextInt(5)) {
      case 0, 1 -> {
        recorder.fault("writer: kill", input.loadId());
        writer.destroyForcibly();
      }
      case 2 -> {
        recorder.fault("writer: interrupt", input.loadId());
        writer.destroy();
      }
      default -> {
        recorder.fault("writer: pause", input.loadId());
        Signals.pause(writer);
        Waits.sleep(own.nextInt(500, 7000));
        Signals.resume(writer);
        return false;
      }
    }
    return true;
  }
}
