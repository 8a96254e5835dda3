package dev.permacode.simulator;

import dev.permacode.simulator.Simulation.Outcome;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Coverage;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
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

  /**
   * How many seeds reached each thing that some seed must: every {@link Case}, and the arrival,
   * minutes late, of every kind of message that any of them sent.
   */
  Map<String, Long> reached() {
    Map<String, Long> seeds = new LinkedHashMap<>();
    for (Case which : Case.values()) {
      seeds.put(which.name(), seedsThatReached(which));
    }
    for (String kind :
        coverage().flatMap(run -> run.sent().stream()).distinct().sorted().toList()) {
      seeds.put("minutes late: " + kind, seedsWhere(run -> run.minutesLate().contains(kind)));
    }
    return seeds;
  }

  long seedsThatReached(Case which) {
    return seedsWhere(run -> run.reached().contains(which));
  }

  private long seedsWhere(Predicate<Coverage> test) {
    return coverage().filter(test).count();
  }

  private Stream<Coverage> coverage() {
    return outcomes.values().stream().map(Outcome::coverage);
  }

  /** The rarest come last. */
  String cases() {
    return reached().entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(each -> "%,9d  %s%n".formatted(each.getValue(), each.getKey()))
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
