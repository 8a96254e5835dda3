package dev.permacode.simulator;

import dev.permacode.simulator.Simulation.Outcome;
import dev.permacode.simulator.cluster.Case;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The outcomes of many seeds, in order. */
record Campaign(List<Outcome> outcomes) {
  /** Runs the seeds on every core, and starts no more once that many have failed. */
  static Campaign run(long firstSeed, long count, int maxFailures) {
    AtomicLong next = new AtomicLong(firstSeed);
    AtomicLong failures = new AtomicLong();
    Map<Long, Outcome> outcomes = new ConcurrentSkipListMap<>();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (long seed;
                  failures.get() < maxFailures
                      && (seed = next.getAndIncrement()) < firstSeed + count; ) {
                Outcome outcome = Simulation.run(seed, null);
                outcomes.put(seed, outcome);
                failures.addAndGet(outcome.violation() == null ? 0 : 1);
              }
            });
    return new Campaign(List.copyOf(outcomes.values()));
  }

  List<String> failures() {
    return outcomes.stream()
        .flatMap(
            outcome ->
                Stream.ofNullable(outcome.violation())
                    .map(found -> "seed " + outcome.seed() + " fails " + found.getMessage()))
        .toList();
  }

  long seedsThatReached(Case which) {
    return outcomes.stream()
        .filter(outcome -> outcome.coverage().reached().contains(which))
        .count();
  }

  String summary() {
    return Arrays.stream(Case.values())
            .map(which -> "%,9d  %s%n".formatted(seedsThatReached(which), which))
            .collect(Collectors.joining())
        + "%,d seeds, %,d commits, %,d faults, %,d events, fingerprint %016x, %d failed"
            .formatted(
                outcomes.size(),
                total(Outcome::versions),
                total(Outcome::faults),
                total(Outcome::events),
                total(Outcome::fingerprint),
                failures().size());
  }

  private long total(ToLongFunction<Outcome> measure) {
    return outcomes.stream().mapToLong(measure).sum();
  }
}
