package dev.permacode.simulator;

import dev.permacode.simulator.Simulation.Outcome;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Coverage;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The outcomes of many runs, by their numbers: seeds, or the points of a {@link Sweep}. */
record Campaign(String unit, SortedMap<Long, Outcome> outcomes) {
  static Campaign run(long firstSeed, long count, int maxFailures) {
    return run("seed", firstSeed, count, maxFailures, seed -> Simulation.run(seed, null));
  }

  /** Uses every core, and starts no more runs once that many have failed. */
  static Campaign run(
      String unit, long first, long count, int maxFailures, LongFunction<Outcome> run) {
    AtomicLong next = new AtomicLong(first);
    AtomicLong failures = new AtomicLong();
    SortedMap<Long, Outcome> outcomes = new ConcurrentSkipListMap<>();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (long number;
                  failures.get() < maxFailures
                      && (number = next.getAndIncrement()) < first + count; ) {
                Outcome outcome = run.apply(number);
                outcomes.put(number, outcome);
                failures.addAndGet(outcome.violation() == null ? 0 : 1);
              }
            });
    return new Campaign(unit, outcomes);
  }

  List<String> failures() {
    return outcomes.entrySet().stream()
        .flatMap(
            run ->
                Stream.ofNullable(run.getValue().violation())
                    .map(found -> unit + " " + run.getKey() + " fails " + found.getMessage()))
        .toList();
  }

  /** The kinds of message that some run lists. */
  Set<String> kinds(Function<Coverage, Set<String>> list) {
    return outcomes.values().stream()
        .flatMap(outcome -> list.apply(outcome.coverage()).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  long seedsThatReached(Case which) {
    return outcomes.values().stream()
        .filter(outcome -> outcome.coverage().reached().contains(which))
        .count();
  }

  String cases() {
    return Arrays.stream(Case.values())
        .map(which -> "%,9d  %s%n".formatted(seedsThatReached(which), which))
        .collect(Collectors.joining());
  }

  String summary() {
    return "%,d %ss, %,d commits, %,d faults, %,d events, fingerprint %016x, %d failed"
        .formatted(
            outcomes.size(),
            unit,
            total(Outcome::versions),
            total(Outcome::faults),
            total(Outcome::events),
            total(Outcome::fingerprint),
            failures().size());
  }

  private long total(ToLongFunction<Outcome> measure) {
    return outcomes.values().stream().mapToLong(measure).sum();
  }
}
