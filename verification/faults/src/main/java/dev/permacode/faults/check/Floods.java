package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Event.Version;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** In one history, a flood of unknown strings may be refused as a wrong column. */
record Floods(List<Version> versions, List<Load> runs) {
  /** Whether the run was refused as a flood, and the record bears that out. */
  boolean explainRefusalOf(Load refused) {
    if (!refused.message().contains("it has hardly any known ones")) {
      return false;
    }
    List<Load> parts =
        runsOf(refused.input().loadId())
            .filter(run -> run.equals(refused) || run.input().part() != refused.input().part())
            .toList();
    long start = parts.stream().mapToLong(run -> run.call().startMicros()).min().orElseThrow();
    Set<String> confirmed =
        valuesOf(
            runs.stream()
                .filter(
                    run -> run.outcome() == Outcome.COMMITTED && run.call().endMicros() < start));
    Set<String> values = valuesOf(parts.stream());
    long known = values.stream().filter(confirmed::contains).count();
    long unknown = values.size() - known;
    return unknown > 10_000
        && 100 * known < values.size()
        && namesASmallSettledVersion(refused.message(), unknown);
  }

  private boolean namesASmallSettledVersion(String message, long unknown) {
    long held = 0;
    int mostlyKnownLoads = 0;
    for (Version version : versions) {
      held += version.added();
      int distinct = valuesOf(runsOf(version.loadId())).size();
      if (distinct > 0) {
        mostlyKnownLoads = 2 * version.added() < distinct ? mostlyKnownLoads + 1 : 0;
      }
      if (mostlyKnownLoads >= 3
          && unknown > 9 * held
          && message.contains(String.format(Locale.ROOT, " to the %,d of ", held))) {
        return true;
      }
    }
    return false;
  }

  private Stream<Load> runsOf(String loadId) {
    return runs.stream()
        .filter(run -> run.input().loadId().equals(loadId) && run.outcome() != Outcome.OTHER_INPUT);
  }

  private static Set<String> valuesOf(Stream<Load> some) {
    return some.flatMap(run -> run.input().values().stream())
        .<String>flatMap(Stream::ofNullable)
        .collect(Collectors.toSet());
  }
}
