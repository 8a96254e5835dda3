package dev.permacode.faults.clients;

import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Outcome;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Kills writers as they change their output folder, and reads what each has left. */
record OutputWriter(
    CommandLine commandLine,
    Recorder recorder,
    Collection<String> loadIds,
    SplittableRandom random) {
  private static final int MOST_RUNS = 3;
  private static final long POLL_NANOS = 100_000;

  void step(Subject subject) {
    String id = subject.traffic.newLoadId();
    int parts = random.nextInt(1, 3);
    loadIds.add(id);
    try (ClientThreads threads = new ClientThreads(recorder)) {
      for (int part = 0; part < parts; part++) {
        Input input = subject.traffic.input(id, part, parts, random.nextInt(10, 3000), random);
        SplittableRandom own = random.split();
        threads.start(() -> runUntilDone(subject, input, own));
      }
    }
  }

  private void runUntilDone(Subject subject, Input input, SplittableRandom own) {
    Outcome outcome = Outcome.UNKNOWN;
    for (int left = own.nextInt(MOST_RUNS); left >= 0 && outcome != Outcome.COMMITTED; left--) {
      int change = own.nextInt(1, 10);
      boolean spared = own.nextBoolean();
      outcome =
          commandLine.load(subject, input, 5, writer -> !spared && killAt(change, writer, input));
      commandLine.readBack(subject, input.loadId(), false);
    }
  }

  /** Counts the files that appear in the folder and in its records. */
  private boolean killAt(int change, Process writer, Input input) {
    Set<String> seen = new HashSet<>(commandLine.filesOf(input.loadId()));
    int fatal = seen.size() + change;
    while (writer.isAlive()) {
      seen.addAll(commandLine.filesOf(input.loadId()));
      if (seen.size() >= fatal) {
        writer.destroyForcibly();
        recorder.fault("writer: kill, as it changes its output", input.loadId());
        return true;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return false;
  }
}
