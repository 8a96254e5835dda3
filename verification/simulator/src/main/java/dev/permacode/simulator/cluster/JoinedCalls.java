package dev.permacode.simulator.cluster;

import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.world.SimProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells which get-or-assign calls a run is of: those of its process whose strings it has all
 * offered. A version with part of a call, or with one that was refused, so has more than the model
 * expects.
 */
public final class JoinedCalls {
  /** One call's rows. */
  public static final class Call {
    private final SimProcess caller;
    private final List<String> values;
    private boolean joined;

    private Call(SimProcess caller, List<@Nullable String> rows) {
      this.caller = caller;
      this.values = rows.stream().filter(Objects::nonNull).map(Objects::requireNonNull).toList();
    }

    public boolean wasJoined() {
      return joined;
    }
  }

  private record Run(SimProcess caller, Set<String> offered) {}

  private final Set<SimProcess> callers = new HashSet<>();
  private final List<Call> calls = new ArrayList<>();
  private final Map<Long, Run> runs = new HashMap<>();

  public Call give(SimProcess caller, List<@Nullable String> rows) {
    callers.add(caller);
    calls.add(new Call(caller, rows));
    return calls.getLast();
  }

  /** Its caller was told for certain that it committed nothing. */
  public void refuse(Call call) {
    calls.remove(call);
  }

  void note(SimProcess from, NodeRequest.Offer offer) {
    if (callers.contains(from)) {
      Run run = runs.computeIfAbsent(offer.run(), _ -> new Run(from, new HashSet<>()));
      for (NodeRequest.Piece piece : offer.pieces()) {
        Strings strings = PackedBlock.unpack(piece.strings());
        for (int row = 0; row < strings.count(); row++) {
          run.offered.add(Objects.requireNonNull(strings.text(row)));
        }
      }
    }
  }

  Optional<Ledger.Input> inputOf(long id, String loadId) {
    return Optional.ofNullable(runs.get(id)).map(run -> inputOf(run, loadId));
  }

  private Ledger.Input inputOf(Run run, String loadId) {
    List<Call> joined =
        calls.stream()
            .filter(call -> call.caller.equals(run.caller) && run.offered.containsAll(call.values))
            .toList();
    List<@Nullable String> rows = new ArrayList<>();
    for (Call call : joined) {
      call.joined |= joined.size() > 1;
      rows.addAll(call.values);
    }
    return new Ledger.Input(run.caller.name(), loadId, 0, 1, rows);
  }
}
