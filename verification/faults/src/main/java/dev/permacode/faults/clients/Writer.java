package dev.permacode.faults.clients;

import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Outcome;
import java.util.List;
import java.util.random.RandomGenerator;

/** Loads that are plain, retried, in parts, and raced under one id. Each run takes any loader. */
record Writer(
    List<? extends Loader> loaders,
    int leastRows,
    int rowLimit,
    Recorder recorder,
    RandomGenerator random) {
  void step(Subject subject) {
    String id = subject.traffic.newLoadId();
    int draw = random.nextInt(20);
    if (draw < 2) {
      together(subject, List.of(input(subject, id, 0, 2), input(subject, id, 1, 2)));
    } else if (draw == 2) {
      // A speculative task: the same part twice at once, with the same input or another.
      Input first = input(subject, id, 0, 1);
      together(subject, List.of(first, random.nextBoolean() ? first : input(subject, id, 0, 1)));
    } else {
      retrying(subject, input(subject, id, 0, 1));
    }
  }

  private Input input(Subject subject, String id, int part, int parts) {
    int rows = random.nextInt(40) == 0 ? 0 : random.nextInt(leastRows, rowLimit);
    return subject.traffic.input(id, part, parts, rows, random);
  }

  private void together(Subject subject, List<Input> inputs) {
    try (ClientThreads threads = new ClientThreads(recorder)) {
      for (Input input : inputs) {
        Loader loader = anyLoader();
        threads.start(() -> loader.load(subject, input));
      }
    }
  }

  /** Many refusals are left as they are, so that a load that commits after all would show. */
  private void retrying(Subject subject, Input input) {
    Outcome outcome = anyLoader().load(subject, input).outcome();
    while (random.nextInt(100) < percentRetried(outcome)) {
      Input again = random.nextInt(5) == 0 ? input(subject, input.loadId(), 0, 1) : input;
      outcome = anyLoader().load(subject, again).outcome();
    }
  }

  private static int percentRetried(Outcome outcome) {
    return switch (outcome) {
      case UNKNOWN -> 75;
      case REFUSED, RULED_OUT -> 25;
      case COMMITTED, OTHER_INPUT -> 8;
    };
  }

  private Loader anyLoader() {
    return loaders.get(random.nextInt(loaders.size()));
  }
}
