package dev.permacode.simulator.faults;

import dev.permacode.core.env.Address;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Takes nodes' folders to other addresses, or copies them there. */
final class Relocations {
  private final Cluster cluster;
  private final Chance chance;
  private final BiConsumer<Duration, Runnable> within;

  private final List<Address> vacated = new ArrayList<>();

  /** To the others, two voters that vanish from their addresses at once have lost their disks. */
  private boolean voterMoved;

  /** {@code within} runs an action at some moment of a span, unless the storm has ended. */
  Relocations(Cluster cluster, BiConsumer<Duration, Runnable> within) {
    this.cluster = cluster;
    this.chance = cluster.chance;
    this.within = within;
  }

  /** An empty folder would take the identity that goes with its new address, so none is moved. */
  private List<Host> movableHosts() {
    return cluster.hosts().stream()
        .filter(host -> !(voterMoved && host.isVoter()))
        .filter(host -> host.drive().durableImage().files().containsKey("identity"))
        .toList();
  }

  private void noteMove() {
    if (voterMoved) {
      cluster.noteMoveOfAVoter(true);
    }
  }

  void endStorm() {
    voterMoved = false;
  }

  void swap() {
    List<Host> hosts = movableHosts();
    if (hosts.isEmpty()) {
      return;
    }
    Host host = chance.pick(hosts);
    Host other = chance.pick(hosts);
    cluster.world.log("FAULT", () -> host.name() + " and " + other.name() + " swap disks");
    voterMoved |= host.isVoter() || other.isVoter();
    noteMove();
    host.swapDrivesWith(other);
    within.accept(chance.millis(1, 3_000), host::startIfDown);
    within.accept(chance.millis(1, 3_000), other::startIfDown);
  }

  /** To a new address, or to one that an earlier folder has left. */
  void move() {
    List<Host> movable = movableHosts().stream().filter(cluster::hasSeedBesides).toList();
    if (movable.isEmpty()) {
      return;
    }
    Host host = chance.pick(movable);
    Drive.Image folder = host.drive().imageAfterPowerLoss();
    voterMoved |= host.isVoter();
    noteMove();
    host.retire();
    boolean reused = !vacated.isEmpty() && chance.oneIn(2);
    Host next = reused ? cluster.addHost(vacated.removeLast(), folder) : cluster.addHost(folder);
    vacated.add(host.address());
    cluster.world.log("FAULT", () -> "the folder of " + host.name() + " moves to " + next.name());
    cluster.coverage.reach(reused ? Case.R10_ADDRESS_USED_AGAIN : Case.R10_FOLDER_AT_A_NEW_ADDRESS);
  }

  /** If the original is out of reach, the copy takes its place, and is then an old disk. */
  void copy(Host original, Drive.Image folder) {
    cluster.noteHarm(original);
    if (original.isVoter()) {
      cluster.log.noteDoubtfulLog();
    }
    Host second = cluster.addHost(folder);
    cluster.world.log("FAULT", () -> second.name() + " starts on a copy of " + original.name());
  }
}
