package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A flood of unknown strings may be refused, since it looks like the wrong column. */
final class Floods {
  private Floods() {}

  /** Whether the run was refused as a flood, and the record bears that out. */
  static boolean explainRefusalOf(Load refused, List<Load> runs) {
    if (!refused.message().contains("it has hardly any known ones")) {
      return false;
    }
    List<Load> sameId =
        runs.stream().filter(run -> run.input().loadId().equals(refused.input().loadId())).toList();
    long start = sameId.stream().mapToLong(run -> run.call().startMicros()).min().orElseThrow();
    Stream<Load> earlier =
        runs.stream()
            .filter(run -> run.outcome() == Outcome.COMMITTED && run.call().endMicros() < start)
            .filter(run -> run.call().history() == refused.call().history());
    Set<String> held = new HashSet<>(valuesOf(earlier));
    List<String> rows = valuesOf(sameId.stream());
    long known = rows.stream().distinct().filter(held::contains).count();
    long unknown = rows.stream().distinct().count() - known;
    return unknown > 10_000 && unknown > 9L * held.size() && 100 * known < rows.size();
  }

  private static List<String> valuesOf(Stream<Load> runs) {
    return runs.flatMap(run -> run.input().values().stream())
        .<String>flatMap(Stream::ofNullable)
        .toList();
  }
}
