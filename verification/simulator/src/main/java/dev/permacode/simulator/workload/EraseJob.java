package dev.permacode.simulator.workload;

import dev.permacode.client.Erasure;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Erases values that loads are still being given, so that some are staged again meanwhile. */
final class EraseJob extends OperatorJob {
  private static final int MOST_TRIES_TO_FIND_ANY = 5;

  /** Faults go on while a purge waits, and it is over within the calm at the end. */
  private static final int LONGEST_TERM_SECONDS = 60;

  private int tries;

  EraseJob(Workload workload) {
    super(workload);
  }

  @Override
  boolean attempt(SimProcess operator, Permacode client) {
    List<String> values =
        Stream.generate(workload.values::recent).limit(chance.between(1, 60)).toList();
    Snapshot latest = client.dictionary(ledger.dictionary).latest();
    Duration term =
        Duration.ofSeconds(chance.oneIn(2) ? 0 : chance.between(1, LONGEST_TERM_SECONDS));
    Erasure erasure = latest.erase(latest.find(Strings.of(values)), term);
    workload.checks.loads().checkErased(values, latest.version(), erasure);
    boolean reachedAll = (term.isZero() ? erasure.awaitGone() : erasure.awaitHidden()).isEmpty();
    cluster.coverage.reachIf(erasure.purgeBy().isPresent(), Case.ERASED_WITH_A_DEADLINE);
    cluster.coverage.reachIf(erasure.count() > 0, Case.ERASED);
    cluster.coverage.reachIf(!reachedAll, Case.ERASED_WITH_A_NODE_AWAY);
    return erasure.count() > 0 || ++tries == MOST_TRIES_TO_FIND_ANY;
  }
}
