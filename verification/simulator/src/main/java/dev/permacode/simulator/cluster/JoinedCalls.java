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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which get-or-assign calls a run is of: those that have reached its process, and whose
 * strings it has all offered. A version with part of a call, or with one that was refused, so has
 * more than the model expects.
 */
public final class JoinedCalls {
  /** One call's rows. */
  public static final class Call {
    private final SimProcess caller;
    private final List<String> values;

    /** Its caller, and the joiners that a request with its rows has reached. */
    private final Set<SimProcess> holders = new HashSet<>();

    /** A joiner can't take back a copy of a request that the network made, and TCP makes none. */
    private final Set<SimProcess> holdersOfAnEcho = new HashSet<>();

    private final Set<SimProcess> loaders = new HashSet<>();
    private boolean isRefused;
    private boolean joined;
    private boolean joinedWithAnotherClients;

    private Call(SimProcess caller, List<@Nullable String> rows) {
      this.caller = caller;
      this.values = rows.stream().filter(Objects::nonNull).map(Objects::requireNonNull).toList();
      holders.add(caller);
    }

    private boolean mayBeLoadedBy(SimProcess writer) {
      return (isRefused ? holdersOfAnEcho : holders).contains(writer);
    }

    public boolean wasJoined() {
      return joined;
    }

    public boolean wasJoinedWithAnotherClients() {
      return joinedWithAnotherClients;
    }

    public boolean wasCommittedByTwoProcesses() {
      return loaders.size() > 1;
    }
  }

  private record Run(SimProcess writer, Set<String> offered) {}

  private final Set<SimProcess> writers = new HashSet<>();
  private final Set<Long> requests = new HashSet<>();
  private final List<Call> calls = new ArrayList<>();
  private final Map<Long, Run> runs = new HashMap<>();

  public Call give(SimProcess caller, List<@Nullable String> rows) {
    writers.add(caller);
    calls.add(new Call(caller, rows));
    return calls.getLast();
  }

  /** Its caller was told for certain that it committed nothing. */
  public void refuse(Call call) {
    call.isRefused = true;
  }

  void note(SimProcess from, SimProcess joiner, NodeRequest.Assign request) {
    writers.add(joiner);
    boolean isEcho = !requests.add(request.id());
    List<List<String>> sent = request.calls().stream().map(it -> valuesOf(it.cells())).toList();
    for (Call call : calls) {
      if (call.caller.equals(from) && sent.contains(call.values)) {
        call.holders.add(joiner);
        if (isEcho) {
          call.holdersOfAnEcho.add(joiner);
        }
      }
    }
  }

  void note(SimProcess from, NodeRequest.Offer offer) {
    if (writers.contains(from)) {
      Run run = runs.computeIfAbsent(offer.run(), _ -> new Run(from, new HashSet<>()));
      for (NodeRequest.Piece piece : offer.pieces()) {
        run.offered.addAll(valuesOf(PackedBlock.unpack(piece.strings())));
      }
    }
  }

  private static List<String> valuesOf(Strings cells) {
    return IntStream.range(0, cells.count())
        .filter(row -> !cells.isNull(row))
        .mapToObj(row -> Objects.requireNonNull(cells.text(row)))
        .toList();
  }

  Optional<Ledger.Input> inputOf(long id, String loadId) {
    return Optional.ofNullable(runs.get(id)).map(run -> inputOf(run, loadId));
  }

  private Ledger.Input inputOf(Run run, String loadId) {
    List<Call> joined =
        calls.stream()
            .filter(call -> call.mayBeLoadedBy(run.writer) && run.offered.containsAll(call.values))
            .filter(call -> !call.values.isEmpty())
            .toList();
    List<@Nullable String> rows = new ArrayList<>();
    for (Call call : joined) {
      call.joined |= joined.size() > 1;
      call.joinedWithAnotherClients |=
          joined.stream().anyMatch(it -> !it.caller.equals(call.caller));
      call.loaders.add(run.writer);
      rows.addAll(call.values);
    }
    return new Ledger.Input(run.writer.name(), loadId, 0, 1, rows);
  }
}
