package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Altered;
import dev.permacode.faults.check.Event.Altering;
import dev.permacode.faults.check.Event.Closed;
import dev.permacode.faults.check.Event.Created;
import dev.permacode.faults.check.Event.Expected;
import dev.permacode.faults.check.Event.Exported;
import dev.permacode.faults.check.Event.Listed;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Mixed;
import dev.permacode.faults.check.Event.Operation;
import dev.permacode.faults.check.Event.ReadBack;
import dev.permacode.faults.check.Event.Restored;
import dev.permacode.faults.check.Event.Resumed;
import dev.permacode.faults.check.Violation.Rule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
      List<Restored> restores =
          only(Restored.class, record).stream()
              .filter(restore -> restore.dictionary().equals(created.dictionary()))
              .toList();
      checkDictionary(created, restores, operations, findings);
    }
    for (Closed closed : only(Closed.class, record)) {
      HistoryRules.checkClosed(closed, only(Load.class, record), findings);
    }
    return findings.violations;
  }

  private static void checkDictionary(
      Created created, List<Restored> restores, List<Operation> all, Findings findings) {
    List<Ledger> ledgers = new ArrayList<>();
    List<Floods> floods = new ArrayList<>();
    List<Operation> soFar = new ArrayList<>();
    for (int history = 0; history <= restores.size(); history++) {
      List<Operation> operations = in(history, all);
      Ledger ledger = ledgerOf(created, operations, findings);
      if (ledger == null) {
        return;
      }
      HistoryRules rules = new HistoryRules(ledger, findings);
      int inherited =
          history == 0 ? 0 : rules.checkRestore(restores.get(history - 1), ledgers.getLast());
      rules.checkResumptions(only(Resumed.class, operations), inherited);
      Sightings sightings = new Sightings(ledger, operations);
      var earliestCommits =
          new LoadRules(ledger, findings, sightings, only(Event.Assigned.class, operations))
              .check(only(Load.class, operations), only(Altering.class, operations), inherited);
      operations.forEach(new ReadRules(ledger, findings)::check);
      new TimeRules(sightings, findings).check(operations, earliestCommits);
      ledgers.add(ledger);
      soFar.addAll(operations);
      floods.add(
          new Floods(
              ledger, sightings, only(Load.class, soFar), only(Event.Assigned.class, soFar)));
    }
    List<Load> runs = only(Load.class, all);
    only(Mixed.class, all).forEach(new MarkRules(ledgers, findings)::check);
    only(ReadBack.class, all).forEach(new OutputRules(ledgers, runs, findings)::check);
    new SpellingRules(created, only(Altered.class, all), findings).check(runs, floods);
  }

  private static List<Operation> in(int history, List<Operation> all) {
    return all.stream().filter(operation -> operation.call().history() == history).toList();
  }

  /** Null if the history is too broken to check against, which is reported. */
  private static @Nullable Ledger ledgerOf(
      Created created, List<Operation> operations, Findings findings) {
    List<Listed> lists = only(Listed.class, operations);
    List<Exported> exports = only(Exported.class, operations);
    if (lists.isEmpty() || exports.isEmpty()) {
      findings.add(Rule.EXPECTED, "there is no final export to check against for", created);
      return null;
    }
    Ledger ledger = new Ledger(created, lists.getLast().versions(), exports.getLast(), findings);
    // With a gap, versions can't be found by their numbers.
    return ledger.versions().stream().anyMatch(v -> v.number() > ledger.newest()) ? null : ledger;
  }

  private static <T> List<T> only(Class<T> type, List<? extends Event> events) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
