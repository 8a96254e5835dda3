package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Event.ReadBack;
import dev.permacode.faults.check.Violation.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An output folder gives back every row of a load that is in the reader's history, or none. */
record OutputRules(List<Ledger> ledgers, List<Load> runs, Findings findings) {
  void check(ReadBack read) {
    SortedMap<Integer, Load> lastRuns = new TreeMap<>();
    runs.stream()
        .filter(run -> run.input().loadId().equals(read.loadId()))
        .forEachOrdered(run -> lastRuns.put(run.input().part(), run));
    List<@Nullable String> rows = new ArrayList<>();
    lastRuns.values().forEach(run -> rows.addAll(run.input().values()));
    boolean saved = ledgers.get(read.call().history()).versionOf(read.loadId()) != null;
    boolean finished =
        lastRuns.values().stream().allMatch(run -> run.outcome() == Outcome.COMMITTED);
    if (read.values() == null) {
      if (read.calm() && saved && finished) {
        findings.add(Rule.OUTPUT, "the finished", read.loadId(), "was refused", read.call());
      }
    } else if (!saved) {
      findings.add(Rule.OUTPUT, read.loadId(), "was read, but is not committed", read.call());
    } else if (!read.values().equals(rows)) {
      findings.add(Rule.OUTPUT, read.loadId(), "gave back other rows", read.call());
    }
  }
}
