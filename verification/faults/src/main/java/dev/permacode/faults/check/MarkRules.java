package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Mixed;
import dev.permacode.faults.check.Event.Stamp;
import dev.permacode.faults.check.Violation.Rule;
import java.util.List;

/** Codes are taken together exactly when the ledgers show that they are from one history. */
record MarkRules(List<Ledger> ledgers, Findings findings) {
  void check(Mixed mix) {
    if (!namesItsVersion(mix.reader()) || !namesItsVersion(mix.codes())) {
      findings.add(Rule.MARKS, "a mark names another version or size:", mix);
      return;
    }
    long earlier = Math.min(mix.reader().version(), mix.codes().version());
    boolean oneHistory =
        mix.reader().history() == mix.codes().history()
            || earlier <= ledgerOf(mix.reader()).sharedWith(ledgerOf(mix.codes()));
    if (mix.accepted() != oneHistory) {
      findings.add(Rule.MARKS, oneHistory ? "one history did not mix:" : "two mixed:", mix);
    }
  }

  private boolean namesItsVersion(Stamp stamp) {
    Ledger ledger = ledgerOf(stamp);
    return stamp.version() <= ledger.newest()
        && stamp.mark().endsWith(":" + stamp.version() + ":" + ledger.size(stamp.version()));
  }

  private Ledger ledgerOf(Stamp stamp) {
    return ledgers.get(stamp.history());
  }
}
