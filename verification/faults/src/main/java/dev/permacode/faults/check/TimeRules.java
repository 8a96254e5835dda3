package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Listed;
import dev.permacode.faults.check.Event.Operation;
import dev.permacode.faults.check.Event.Pinned;
import dev.permacode.faults.check.Violation.Rule;
import java.util.List;
import java.util.Map;

/**
 * Linearizability. Version numbers already give the order of commits, so nothing needs searching:
 * once any call has returned having seen version v, every "latest" that begins later is at least v,
 * and every load that begins later is above v.
 */
record TimeRules(Sightings sightings, Findings findings) {
  void check(List<Operation> operations, Map<Long, Long> earliestCommitMicros) {
    for (Operation operation : operations) {
      if (operation instanceof Listed || (operation instanceof Pinned pin && pin.latest())) {
        long latest = ReadRules.versionSeen(operation);
        sightings
            .highestBefore(operation.call().startMicros())
            .filter(before -> before.version() > latest)
            .ifPresent(
                before ->
                    findings.add(
                        Rule.REAL_TIME, "latest was", latest, operation.call(), "after", before));
      }
    }
    earliestCommitMicros.forEach(
        (version, micros) ->
            sightings
                .highestBefore(micros)
                .filter(before -> before.version() >= version)
                .ifPresent(
                    before ->
                        findings.add(
                            Rule.REAL_TIME,
                            "version",
                            version,
                            "began at",
                            micros,
                            "after",
                            before)));
  }
}
