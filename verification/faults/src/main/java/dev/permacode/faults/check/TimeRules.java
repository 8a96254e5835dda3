package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Listed;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Operation;
import dev.permacode.faults.check.Event.Pinned;
import dev.permacode.faults.check.Event.Resumed;
import dev.permacode.faults.check.Event.Version;
import dev.permacode.faults.check.Violation.Rule;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Linearizability. Version numbers already give the order of commits, so nothing needs searching:
 * once any call has returned having seen version v, every "latest" that begins later is at least v,
 * and every load that begins later is above v.
 */
final class TimeRules {
  private record Sighting(long version, Call call) {}

  private final Ledger ledger;
  private final Findings findings;

  /** Each time that the highest version seen went up. */
  private final NavigableMap<Long, Sighting> highestSeen = new TreeMap<>();

  TimeRules(Ledger ledger, Findings findings) {
    this.ledger = ledger;
    this.findings = findings;
  }

  void check(List<Operation> operations, Map<Long, Long> earliestCommitMicros) {
    operations.stream()
        .sorted(Comparator.comparingLong(operation -> operation.call().endMicros()))
        .forEachOrdered(this::note);
    for (Operation operation : operations) {
      if (operation instanceof Listed || (operation instanceof Pinned pin && pin.latest())) {
        long latest = ReadRules.versionSeen(operation);
        var before = highestSeen.lowerEntry(operation.call().startMicros());
        if (before != null && before.getValue().version() > latest) {
          findings.add(Rule.REAL_TIME, "latest was", latest, operation.call(), "after", before);
        }
      }
    }
    earliestCommitMicros.forEach(
        (version, micros) -> {
          var before = highestSeen.lowerEntry(micros);
          if (before != null && before.getValue().version() >= version) {
            findings.add(Rule.REAL_TIME, "version", version, "began at", micros, "after", before);
          }
        });
  }

  private void note(Operation operation) {
    long version = ReadRules.versionSeen(operation);
    if (operation instanceof Load run && LoadRules.sawCommit(run)) {
      Version committed = ledger.versionOf(run.input().loadId());
      version = committed == null ? -1 : committed.number();
    }
    if (operation instanceof Resumed word && word.version() != null) {
      version = word.version().number();
    }
    if (highestSeen.isEmpty() || version > highestSeen.lastEntry().getValue().version()) {
      highestSeen.put(operation.call().endMicros(), new Sighting(version, operation.call()));
    }
  }
}
