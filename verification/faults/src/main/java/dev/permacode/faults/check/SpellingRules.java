package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Altered;
import dev.permacode.faults.check.Event.Created;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Violation.Rule;
import java.util.List;
import java.util.Set;

/**
 * A dictionary that has a kind takes every spelling. That none gets a second code, with a kind or
 * without, is for the {@link Ledger} to find.
 */
record SpellingRules(Created created, List<Altered> alters, Findings findings) {
  void check(List<Load> runs, List<Floods> floodsByHistory) {
    long kindSince =
        created.uuids()
            ? alters.stream()
                .mapToLong(alter -> alter.call().endMicros())
                .min()
                .orElse(Long.MAX_VALUE)
            : Long.MIN_VALUE;
    Set<String> begunBefore = LoadRules.begunBefore(kindSince, runs);
    for (Load run : runs) {
      if (run.outcome() == Outcome.RULED_OUT
          && !begunBefore.contains(run.input().loadId())
          && !floodsByHistory.get(run.call().history()).explainRefusalOf(run)) {
        findings.add(Rule.SPELLING, run.message(), run.call());
      }
    }
  }
}
