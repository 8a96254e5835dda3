package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Member;
import dev.permacode.records.Command;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.LostHistory;
import dev.permacode.server.leader.Changes.Change;
import java.util.List;
import java.util.function.Function;

/** Places a new dictionary, and adds it to the catalog. */
final class Creations {
  private static final int MAX_DICTIONARIES = 4096;

  /** The heap of a node that has 16 GiB in all. */
  private static final long LARGE_HEAP = 4L << 30;

  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;
  private final WitnessKeeper witness;
  private final Outages outages;
  private final ShardRoom shardRoom;
  private final long memoryBytes;

  Creations(
      Office office, Pulses pulses, WitnessKeeper witness, Outages outages, long memoryBytes) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
    this.witness = witness;
    this.outages = outages;
    this.memoryBytes = memoryBytes;
    this.shardRoom = new ShardRoom(office, pulses, memoryBytes);
  }

  void create(
      DictionarySpec wanted, boolean isRestore, Function<Layout, Command> command, Change change) {
    // A refusal is final, so it must not come from an old list of members.
    office.barrier();
    if (catalog.layout(wanted.name()).isEmpty() && !catalog.hasEverHad(wanted.id())) {
      if (catalog.topology().layouts().size() >= MAX_DICTIONARIES) {
        throw PermacodeException.invalid(
            "A cluster has at most " + MAX_DICTIONARIES + " dictionaries.");
      }
      // It may be the lost one's name, whose values would all get second codes.
      new Hearing(office, pulses).awaitJoiningNodes();
      List<String> lost = pulses.sightings.lostDictionaries();
      if (!lost.isEmpty()) {
        throw new PermacodeException(Kind.HALTED, lost.getFirst());
      }
      // With no dictionary to resume, the new one takes the word on a missing witness.
      boolean lacksWitness = witness.checkIfMissing();
      if (lacksWitness && catalog.isAnyOpen()) {
        throw witness.whyLoadsWait();
      }
      List<Layout> stopped = catalog.isAnyOpen() ? List.of() : catalog.topology().layouts();
      // It would be lost if the newest folders were put back, so some resume must come first.
      stopped.stream()
          .filter(layout -> witness.fork(layout.spec().id()).isEmpty())
          .filter(layout -> !witness.goesOnElsewhere(layout.spec()))
          .filter(new Resumptions(office, pulses)::isPossible)
          .forEach(layout -> catalog.refuseIfClosed(layout.spec().id()));
      if (isRestore && !lacksWitness) {
        refuseIfAllHaveMovedAway(stopped);
      }
      if (wanted.firstCode() >= Lineage.CODE_LIMIT) {
        throw PermacodeException.invalid("Codes stay below 2^47.");
      }
      outages.update();
      List<Member> eligible = outages.eligible(wanted.majority());
      List<Member> members = membersFor(wanted, eligible);
      DictionarySpec spec =
          wanted.shards() > 0
              ? wanted
              : wanted.withShards(
                  Placer.defaultShards(
                      Math.max(members.size(), eligible.size()), areLargeMachines(members)));
      Layout layout = Placer.initial(spec, members);
      boolean startsStopped =
          lacksWitness
              || !stopped.isEmpty()
              || witness.hasLostEveryDictionaryBesides(spec.origin());
      shardRoom.admit(layout, () -> add(command.apply(layout), startsStopped, change));
    }
    Layout made =
        catalog
            .layout(wanted.name())
            .orElseThrow(() -> PermacodeException.unavailable("A node was drained just then."));
    if (made.spec().id() != wanted.id()) {
      PermacodeException taken = NameChanges.taken(wanted.name());
      throw catalog.hasEverHad(wanted.id()) ? taken : change.refusal(taken);
    }
    change.confirmUnlessStopped(wanted.id());
  }

  /**
   * A restore would start stopped, and so could never catch up. It can't start open, since a
   * takeover may hide that the catalog is an old one, and an open one can't be put aside.
   */
  private void refuseIfAllHaveMovedAway(List<Layout> stopped) {
    if (!stopped.isEmpty() && stopped.stream().allMatch(it -> witness.goesOnElsewhere(it.spec()))) {
      throw PermacodeException.invalid(
          "Another cluster has taken over every dictionary here, so a restore would start stopped, and could not catch up. If that cluster is the one in use, first drop these here: %s. To keep them, first create another dictionary here, and resume that."
              .formatted(
                  StatusReport.names(stopped.stream().map(it -> it.spec().name()).toList())));
    }
  }

  /** This node's memory stands for the others'. Nodes that share a host are only a trial. */
  private boolean areLargeMachines(List<Member> members) {
    return memoryBytes >= LARGE_HEAP
        && members.stream().map(it -> it.address().host()).distinct().count() > 1;
  }

  /** If no other dictionary can be resumed, the operator's word is given on the new one. */
  private static void add(Command create, boolean startsStopped, Change change) {
    if (startsStopped) {
      change.propose(create, new Command.Halt(LostHistory.BORN_STOPPED));
    } else {
      change.propose(create);
    }
  }

  private List<Member> membersFor(DictionarySpec spec, List<Member> eligible) {
    List<Member> fit = outages.fitAmong(eligible, spec.replicas(), _ -> false);
    List<Member> all = catalog.topology().members().stream().filter(m -> !m.draining()).toList();
    if (all.size() >= spec.replicas()) {
      return fit.size() >= spec.replicas() ? fit : all;
    }
    String shortfall =
        "%d replicas need as many nodes, and the cluster has %d. Add nodes, or ask for fewer replicas (--replicas)."
            .formatted(spec.replicas(), all.size());
    boolean stillJoining = catalog.topology().members().size() < office.consensus.voters().size();
    throw stillJoining || all.isEmpty()
        ? PermacodeException.unavailable(shortfall)
        : PermacodeException.invalid(shortfall);
  }
}
