package dev.permacode.simulator.faults;

import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.SimProcess;
import java.util.ArrayList;
import java.util.List;

/** Faults that wait for a step of the protocol, which faults at random times would seldom hit. */
final class Ambushes implements Observer {
  private enum Side {
    REQUEST,
    REPLY,
    BEFORE_LOGGING,
    AFTER_LOGGING,
    DISK
  }

  /** The name is that of a request, a command or a disk operation. */
  private record Moment(Side side, String name) {}

  private static final class Ambush {
    final Moment moment;
    final Fault fault;
    int passesLeft;

    Ambush(Moment moment, Fault fault, int passesLeft) {
      this.moment = moment;
      this.fault = fault;
      this.passesLeft = passesLeft;
    }
  }

  private static final List<String> REQUESTS =
      List.of(
          "Begin", "Offer", "Report", "Stage", "Copy", "Rebase", "Rebase", "Resolve", "Salvage",
          "Prove", "Latest", "Assign");
  private static final List<String> COMMANDS = List.of("Commit", "Commit", "Commit", "Place");
  private static final List<String> OPERATIONS =
      List.of("create", "write", "sync", "rename", "delete", "read");

  private final Cluster cluster;
  private final Chance chance;
  private final Injector injector;
  private final List<Ambush> waiting = new ArrayList<>();

  Ambushes(Cluster cluster, Injector injector) {
    this.cluster = cluster;
    this.chance = cluster.chance;
    this.injector = injector;
  }

  void lay(Fault fault) {
    Side side = chance.pick(List.of(Side.values()));
    List<String> names =
        switch (side) {
          case REQUEST, REPLY -> REQUESTS;
          case BEFORE_LOGGING, AFTER_LOGGING -> COMMANDS;
          case DISK -> OPERATIONS;
        };
    int passes = (int) chance.anyScale(1, names.equals(COMMANDS) ? 5 : 30) - 1;
    waiting.add(new Ambush(new Moment(side, chance.pick(names)), fault, passes));
  }

  void clear() {
    waiting.clear();
  }

  private void pass(Side side, String name, SimProcess one, SimProcess other) {
    for (int index = waiting.size() - 1; index >= 0; index--) {
      Ambush ambush = waiting.get(index);
      if (ambush.moment.side == side
          && ambush.moment.name.equals(name)
          && ambush.passesLeft-- == 0) {
        waiting.remove(index);
        injector.inject(ambush.fault, chance.oneIn(2) ? one : other);
        note(ambush);
      }
    }
  }

  private void note(Ambush sprung) {
    boolean kills = sprung.fault == Fault.CRASH || sprung.fault == Fault.POWER_LOSS;
    boolean before = sprung.moment.equals(new Moment(Side.BEFORE_LOGGING, "Commit"));
    boolean after = sprung.moment.equals(new Moment(Side.AFTER_LOGGING, "Commit"));
    boolean diskLost =
        sprung.fault == Fault.DISK_HARM
            && cluster.hosts().stream().anyMatch(host -> host.drive().names().isEmpty());
    cluster.coverage.reachIf(kills && before, Case.COORDINATOR_DIES_JUST_BEFORE_THE_COMMIT);
    cluster.coverage.reachIf(kills && after, Case.COORDINATOR_DIES_JUST_AFTER_THE_COMMIT);
    cluster.coverage.reachIf(diskLost && after, Case.DISK_LOST_RIGHT_AFTER_THE_COMMIT);
    cluster.coverage.reachIf(
        kills && sprung.moment.side == Side.DISK, Case.CRASH_AT_A_DISK_OPERATION);
  }

  private void passLeader(Side side, Command command) {
    cluster
        .leader()
        .ifPresent(
            leader ->
                pass(side, command.getClass().getSimpleName(), leader.process(), leader.process()));
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    pass(Side.REQUEST, request.getClass().getSimpleName(), from, to);
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    pass(Side.REPLY, request.getClass().getSimpleName(), from, to);
  }

  @Override
  public void proposed(Command command) {
    passLeader(Side.BEFORE_LOGGING, command);
  }

  @Override
  public void logged(Command command) {
    passLeader(Side.AFTER_LOGGING, command);
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    pass(Side.DISK, operation, process, process);
  }
}
