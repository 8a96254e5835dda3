package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Created;
import dev.permacode.faults.check.Event.Expected;
import dev.permacode.faults.check.Event.Exported;
import dev.permacode.faults.check.Event.Listed;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Operation;
import dev.permacode.faults.check.Violation.Rule;
import java.util.List;

/** Checks a whole record against every promise. */
public final class Checker {
  private Checker() {}

  public static List<Violation> check(List<Event> record) {
    Findings findings = new Findings();
    for (Expected expected : only(Expected.class, record)) {
      if (!expected.met()) {
        findings.add(Rule.EXPECTED, expected);
      }
    }
    List<Created> dictionaries = only(Created.class, record);
    if (dictionaries.isEmpty()) {
      findings.add(Rule.EXPECTED, "the record has no dictionary");
    }
    for (Created created : dictionaries) {
      List<Operation> operations =
          only(Operation.class, record).stream()
              .filter(operation -> operation.call().dictionary().equals(created.dictionary()))
              .toList();
      check(created, operations, findings);
    }
    return findings.violations;
  }

  private static void check(Created created, List<Operation> operations, Findings findings) {
    List<Listed> lists = only(Listed.class, operations);
    List<Exported> exports = only(Exported.class, operations);
    if (lists.isEmpty() || exports.isEmpty()) {
      findings.add(Rule.EXPECTED, "there is no final export to check against for", created);
      return;
    }
    Ledger ledger =
        new Ledger(created.firstCode(), lists.getLast().versions(), exports.getLast(), findings);
    if (lists.getLast().versions().stream().anyMatch(v -> v.number() > ledger.newest())) {
      return; // Already reported as a gap, and versions can't be found by their numbers.
    }
    var earliestCommits = new LoadRules(ledger, findings).check(only(Load.class, operations));
    operations.forEach(new ReadRules(ledger, findings)::check);
    new TimeRules(ledger, findings).check(operations, earliestCommits);
  }

  private static <T> List<T> only(Class<T> type, List<? extends Event> events) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
