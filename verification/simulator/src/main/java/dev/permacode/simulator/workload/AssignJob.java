package dev.permacode.simulator.workload;

import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.JoinedCalls;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A producer whose threads get or assign codes at about the same time as other producers'. */
final class AssignJob extends OperatorJob {
  private final List<List<@Nullable String>> unanswered = new ArrayList<>();

  AssignJob(Workload workload) {
    super(workload);
    Stream.generate(workload.values::rows).limit(chance.between(2, 6)).forEach(unanswered::add);
  }

  @Override
  boolean attempt(SimProcess service, Permacode client) {
    Dictionary dictionary = client.dictionary(ledger.dictionary);
    List<List<@Nullable String>> calls = List.copyOf(unanswered);
    service.parallel(
        calls.size(), calls.size(), call -> assign(service, dictionary, calls.get(call)));
    return unanswered.isEmpty();
  }

  private void assign(SimProcess service, Dictionary dictionary, List<@Nullable String> rows) {
    service.sleep(chance.millis(1, chance.pickOf(20, 600)));
    JoinedCalls.Call call = cluster.truth.joined.give(service, rows);
    try {
      Assigned answer = dictionary.getOrAssign(Strings.of(rows));
      workload.checks.codes().checkRows(service, answer.mark().version(), rows, answer.codes());
      if (answer.codes().gaps() != Collections.frequency(rows, null)) {
        throw new Violation("WholeLoads", service.name() + " was assigned no code for a value");
      }
      cluster.coverage.reachIf(call.wasJoined(), Case.CALLS_JOINED);
      cluster.coverage.reachIf(
          call.wasJoinedWithAnotherClients(), Case.CALLS_OF_TWO_CLIENTS_JOINED);
      cluster.coverage.reachIf(
          call.wasCommittedByTwoProcesses(), Case.CALL_COMMITTED_BY_TWO_JOINERS);
      unanswered.remove(rows);
    } catch (PermacodeException failure) {
      workload.tolerate(service, failure);
      if (failure.kind() != PermacodeException.Kind.OUTCOME_UNKNOWN) {
        cluster.truth.joined.refuse(call);
      }
    }
  }
}
