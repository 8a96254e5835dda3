package dev.permacode.simulator.faults;

import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Network;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Carries faults out, and later undoes them. */
final class Injector {
  private final Cluster cluster;
  private final Chance chance;
  private final DiskHarm diskHarm;
  private long count;
  private int calms;

  Injector(Cluster cluster, DiskHarm diskHarm) {
    this.cluster = cluster;
    this.chance = cluster.chance;
    this.diskHarm = diskHarm;
  }

  long count() {
    return count;
  }

  void inject(Fault fault, SimProcess target) {
    if (!target.isAlive()) {
      return;
    }
    count++;
    Duration length = chance.millis(5, 12_000);
    cluster.world.log("FAULT", () -> fault + " at " + target.name() + " for " + length);
    Optional<Host> host = cluster.host(target.name());
    Runnable undo =
        switch (fault) {
          case CRASH, POWER_LOSS -> {
            target.kill();
            host.filter(_ -> fault == Fault.POWER_LOSS).ifPresent(Host::losePower);
            yield () -> host.ifPresent(Host::startIfDown);
          }
          case PAUSE -> pause(target, host.isPresent());
          case SLOWDOWN -> {
            target.slowBy(chance.pickOf(10, 100));
            yield () -> target.slowBy(1);
          }
          case CLOCK_STEP -> {
            target.stepClock(chance.oneIn(3) ? length.negated() : chance.millis(100, 3_600_000));
            yield () -> {};
          }
          case CUT_OFF -> cutOff(target.host());
          case BUSY_DISK -> {
            Optional<Drive> drive = host.map(Host::drive);
            drive.ifPresent(Drive::emptyCache);
            drive.ifPresent(busy -> busy.slowBy(chance.pickOf(1, 10, 100)));
            yield () -> drive.ifPresent(busy -> busy.slowBy(1));
          }
          case FLIPS_IN_CACHE -> {
            int percent = chance.pickOf(5, 50, 100);
            int flips = host.map(faulty -> faulty.drive().flipCachedBits(percent)).orElse(0);
            cluster.coverage.reachIf(flips > 0, Case.R4_BITS_FLIP_IN_THE_CACHE);
            yield () -> {};
          }
          case FULL_DISK -> {
            host.ifPresent(full -> full.drive().leaveRoomFor(chance.below(2_000)));
            yield () -> host.ifPresent(full -> full.drive().mend());
          }
          case DISK_ERRORS -> {
            host.ifPresent(failing -> failing.drive().failOperations(chance.pickOf(2, 20, 100)));
            yield () ->
                host.ifPresent(
                    failing -> {
                      failing.drive().mend();
                      failing.startIfDown();
                    });
          }
          case UNREADABLE_FILE -> host.map(this::restartWithUnreadableFile).orElse(() -> {});
          case ELECTION -> {
            cluster.leader().ifPresent(Host::handOverLead);
            yield () -> {};
          }
          case BLACKOUT -> {
            cluster.coverage.reach(Case.POWER_LOSS_ON_EVERY_NODE);
            cluster.hosts().forEach(Host::losePower);
            yield () -> cluster.hosts().forEach(Host::startIfDown);
          }
          case WITNESS_OUTAGE -> {
            cluster.coverage.reach(Case.WITNESS_OUT_OF_REACH);
            // A default witness is on the nodes' own machine, and so is never unmounted.
            cluster.witness.setHealth(
                chance.pick(
                    cluster.settings.witnessLasts()
                        ? List.of(Health.FAILING, Health.HANGING, Health.UNMOUNTED)
                        : List.of(Health.FAILING, Health.HANGING)));
            yield () -> cluster.witness.setHealth(Health.SOUND);
          }
          case DISK_HARM -> diskHarm.strike();
        };
    int storm = calms;
    cluster.world.after(
        length,
        () -> {
          if (storm == calms) {
            undo.run();
          }
        });
  }

  private Runnable restartWithUnreadableFile(Host host) {
    List<String> packs = host.drive().packs();
    Drive drive = host.drive();
    host.process().kill();
    if (!packs.isEmpty()) {
      drive.failReadsOf(chance.pick(packs));
    }
    cluster.world.after(chance.millis(1, 100), host::startIfDown);
    return drive::mend;
  }

  private Runnable pause(SimProcess target, boolean isNode) {
    int before = cluster.ledger.latest();
    target.pause();
    return () -> {
      boolean overtaken = target.isPaused() && cluster.ledger.latest() > before;
      cluster.coverage.reachIf(overtaken && isNode, Case.PAUSED_NODE_WAKES_AFTER_A_COMMIT);
      cluster.coverage.reachIf(
          overtaken && cluster.truth.isOfACommittedLoad(target),
          Case.PAUSED_WRITER_WAKES_AFTER_THE_COMMIT);
      target.resume();
    };
  }

  private Runnable cutOff(String host) {
    boolean fromAll = chance.oneIn(2);
    List<String> others =
        Stream.concat(cluster.hosts().stream().map(Host::name), Cluster.CLIENT_HOSTS.stream())
            .filter(_ -> fromAll || chance.oneIn(2))
            .toList();
    int direction = chance.below(4);
    cluster.world.log(
        "FAULT", () -> host + List.of(" <x ", " x> ", " <x> ", " <x> ").get(direction) + others);
    for (String other : others) {
      if (direction != 0) {
        cluster.network.cut(host, other);
      }
      if (direction != 1) {
        cluster.network.cut(other, host);
      }
    }
    return () -> others.forEach(other -> cluster.network.mend(host, other));
  }

  void undoAll() {
    calms++;
    cluster.witness.setHealth(Health.SOUND);
    cluster.network.mendAll();
    cluster.network.setWeather(Network.Weather.CALM);
    for (Host host : cluster.hosts()) {
      host.drive().mend();
      host.startIfDown();
    }
    for (SimProcess process : cluster.processes()) {
      process.slowBy(1);
      process.resume();
    }
  }
}
