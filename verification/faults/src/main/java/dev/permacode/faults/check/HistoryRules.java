package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Closed;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Restored;
import dev.permacode.faults.check.Event.Resumed;
import dev.permacode.faults.check.Event.Version;
import dev.permacode.faults.check.Violation.Rule;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;

/** What a history may lose, and how it may go on. */
record HistoryRules(Ledger ledger, Findings findings) {
  static void checkClosed(Closed closed, List<Load> runs, Findings findings) {
    Set<String> begunBefore = LoadRules.begunBefore(closed.fromMicros(), runs);
    for (Load run : runs) {
      if (run.call().endMicros() < closed.untilMicros()
          && LoadRules.sawCommit(run)
          && !begunBefore.contains(run.input().loadId())) {
        findings.add(Rule.HALT, "a load committed:", run.call(), closed);
      }
    }
  }

  /** Returns how many versions this history has from the abandoned one. */
  int checkRestore(Restored restore, Ledger abandoned) {
    int shared = ledger.sharedWith(abandoned);
    long surviving = ledger.size(shared);
    if (shared < restore.kept()) {
      findings.add(Rule.SAVED, "only", shared, "versions survive", restore);
    }
    LongStream.concat(ledger.codesInUse(), abandoned.codesInUse())
        .filter(code -> !Objects.equals(ledger.value(code, shared), abandoned.value(code, shared)))
        .findAny()
        .ifPresent(code -> findings.add(Rule.ONE_TO_ONE, "code", code, "changed", restore));
    if (!restore.mayFork()) {
      if (shared < ledger.newest() && !Ledger.isResumption(ledger.versions().get(shared))) {
        findings.add(Rule.HALT, ledger.versions().get(shared), "came before a resumption", restore);
      }
      ledger
          .codesInUse()
          .filter(code -> code > surviving && code <= abandoned.size(abandoned.newest()))
          .findAny()
          .ifPresent(code -> findings.add(Rule.RESUMPTION, "code", code, "is reused", restore));
    }
    return shared;
  }

  void checkResumptions(List<Resumed> words, int inherited) {
    List<Version> made =
        ledger.resumptions().stream().filter(version -> version.number() > inherited).toList();
    for (Version version : made) {
      if (words.stream().noneMatch(word -> asksFor(word, version))) {
        findings.add(Rule.RESUMPTION, "nobody asked for", version);
      }
    }
    if (made.size() > words.stream().map(Resumed::after).distinct().count()) {
      findings.add(Rule.RESUMPTION, "one resume committed twice:", made);
    }
    for (Resumed word : words) {
      Version told = word.version();
      if (told != null && !(made.contains(told) && asksFor(word, told))) {
        findings.add(Rule.RESUMPTION, word, "is not among", made);
      }
    }
  }

  private boolean asksFor(Resumed word, Version version) {
    return version.size() == Math.max(word.after(), ledger.size(version.number() - 1));
  }
}
