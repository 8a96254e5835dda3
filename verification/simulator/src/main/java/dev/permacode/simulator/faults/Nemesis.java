package dev.permacode.simulator.faults;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Member;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Network;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Plans a storm. Each uses only some kinds of fault, since with all of them at once little gets far
 * enough to go wrong.
 */
public final class Nemesis {
  private static final int MAX_HOSTS = 7;
  private static final Duration ECHO = Duration.ofSeconds(2);

  private final Cluster cluster;
  private final Chance chance;
  private final DiskHarm diskHarm;
  private final Injector injector;
  private final Ambushes ambushes;
  private final Relocations relocations;
  private final Latecomers latecomers;
  private final boolean hasLatecomers;
  private final List<SimProcess> operators = new ArrayList<>();
  private int stormsEnded;
  private int drainsAsked;

  public Nemesis(Cluster cluster) {
    this.cluster = cluster;
    this.chance = cluster.chance;
    diskHarm = new DiskHarm(cluster);
    injector = new Injector(cluster, diskHarm);
    ambushes = new Ambushes(cluster, injector);
    cluster.observe(ambushes);
    relocations = new Relocations(cluster, this::within);
    latecomers = new Latecomers(cluster, kind -> !kind.equals("Drain") || countDrain());
    hasLatecomers = chance.oneIn(3);
    if (hasLatecomers) {
      cluster.network.setDetainer(latecomers);
    }
  }

  public long faults() {
    return injector.count();
  }

  /** Now and then lets minutes pass, so that the next storm brings messages that are that late. */
  public void letTimePass() {
    if (hasLatecomers && chance.oneIn(8)) {
      latecomers.age();
    }
  }

  /** Repeats old messages for a moment, with no other fault. */
  public void echo() {
    latecomers.startStorm(ECHO);
    cluster.world.after(ECHO, latecomers::endStorm);
  }

  /**
   * Does that once more, minutes later, in every run that keeps messages. So a kind that only a
   * drill or a rare seed sends arrives late too.
   */
  public void echoMinutesLater() {
    if (hasLatecomers) {
      latecomers.age();
      echo();
      latecomers.addOldestOfEachKind(ECHO);
      cluster.world.runFor(Duration.ofSeconds(5));
    }
  }

  /** The cluster must be whole. Faults at random times fall within the span. */
  public void startStorm(Duration span) {
    latecomers.startStorm(span);
    List<Fault> kinds =
        new ArrayList<>(Stream.of(Fault.values()).filter(_ -> chance.oneIn(3)).toList());
    kinds.remove(Fault.DISK_HARM);
    kinds.add(chance.pick(List.of(Fault.CRASH, Fault.POWER_LOSS, Fault.PAUSE, Fault.CUT_OFF)));
    planUpheaval(span, kinds);
    if (chance.oneIn(2)) {
      Network.Weather weather =
          new Network.Weather(
              chance.pickOf(0, 1, 10), chance.pickOf(0, 2, 20), chance.pickOf(0, 2, 15));
      cluster.world.log("FAULT", weather::toString);
      cluster.network.setWeather(weather);
    }
    for (int left = chance.below(6); left > 0; left--) {
      within(span, () -> injector.inject(chance.pick(kinds), chance.pick(cluster.processes())));
    }
    for (int left = chance.below(9); left > 0; left--) {
      ambushes.lay(chance.pick(kinds));
    }
    cluster.hosts().forEach(host -> within(span, () -> diskHarm.backUp(host)));
    if (cluster.hosts().size() < MAX_HOSTS && chance.oneIn(5)) {
      within(span, this::addHost);
    }
  }

  /** Adds to a storm: neighbours fail within the span, and one may return as it is replaced. */
  public void failNeighbours(Duration span) {
    List<Host> hosts = LastingFault.neighbours(cluster);
    for (Host host : hosts) {
      within(span, () -> chance.pick(List.of(LastingFault.values())).befall(cluster, host));
    }
    if (!hosts.isEmpty() && chance.oneIn(2)) {
      Runnable returns =
          () -> {
            hosts.getFirst().drive().mend();
            hosts.getFirst().startIfDown();
          };
      after(chance.within(span).plusSeconds(10), returns);
    }
  }

  /** Only one of these to a storm: together they could take a shard's last copy. */
  private void planUpheaval(Duration span, List<Fault> kinds) {
    Host host = chance.pick(cluster.hosts());

    boolean copied = cluster.settings.majority() > 1 && (cluster.voters() > 1 || !host.isVoter());
    switch (chance.below(11)) {
      case 0, 1, 2 -> {
        // Nobody could join if the only seed were emptied while the log is elsewhere.
        boolean hasLog = host.drive().names().stream().anyMatch(it -> it.startsWith(Host.CATALOG));
        if (copied || (cluster.settings.majority() > 1 && hasLog)) {
          diskHarm.aimAt(host);
          kinds.addAll(List.of(Fault.DISK_HARM, Fault.DISK_HARM));
        }
      }
      case 3 -> diskHarm.rotAllButOne();
      case 4 ->
          within(
              span,
              () -> {
                if (copied && canSpareAHost() && cluster.hasSeedBesides(host)) {
                  loseForGood(host);
                }
              });
      case 5 -> within(span, () -> drain(host));
      case 6, 7 -> {
        for (int left = chance.between(1, 4); left > 0; left--) {
          within(span.multipliedBy(2), chance.oneIn(2) ? relocations::swap : relocations::move);
        }
      }
      case 8 -> {
        if (copied && cluster.hasSeedBesides(host)) {
          Drive.Image folder = host.drive().imageAfterPowerLoss();
          within(span, () -> relocations.copy(host, folder));
        }
      }
      default -> {}
    }
  }

  /** A drain counts from when it is asked for, since the request may arrive a storm later. */
  private boolean canSpareAHost() {
    long members =
        cluster.hosts().stream().filter(host -> cluster.memberAt(host).isPresent()).count();
    return members - drainsAsked > cluster.settings.replicas();
  }

  private boolean countDrain() {
    boolean possible = canSpareAHost();
    drainsAsked += possible ? 1 : 0;
    return possible;
  }

  /** The others wait for a voter at every restart, so an operator must drain it. */
  private void loseForGood(Host host) {
    boolean voted = host.isVoter();
    diskHarm.loseForGood(host);
    if (voted) {
      cluster.addHost();
      drainPatiently(host);
    }
  }

  private void drainPatiently(Host host) {
    SimProcess operator = cluster.newClient("admin");
    AtomicBoolean done = new AtomicBoolean();
    operator.atDeath(
        () -> {
          if (!done.get()) {
            cluster.world.after(Duration.ofSeconds(1), () -> drainPatiently(host));
          }
        });
    operator.execute(
        () -> {
          try (Permacode client = cluster.connect(operator, ClientOptions.defaults())) {
            client.drain(host.address());
            done.set(true);
          } catch (PermacodeException e) {
            cluster.world.log(operator.name(), e::getMessage);
            done.set(e.kind() == PermacodeException.Kind.NOT_FOUND);
            // As the refusal advises. A voter that was drained earlier may have taken the new node.
            if (e.getMessage().contains("once you add a node") && staying() < cluster.voters()) {
              cluster.addHost();
            }
          }
          operator.kill();
        });
  }

  private long staying() {
    return cluster.hosts().stream()
        .filter(host -> cluster.memberAt(host).filter(Member::draining).isEmpty())
        .count();
  }

  private void addHost() {
    cluster.world.log("FAULT", () -> "a node is added");
    cluster.coverage.reach(Case.NODE_ADDED);
    Host added = cluster.addHost();
    if (chance.oneIn(2)) {
      within(Duration.ofSeconds(3), () -> drain(added));
    }
  }

  private void drain(Host host) {
    if (!countDrain()) {
      return;
    }
    SimProcess operator = cluster.newClient("admin");
    operators.add(operator);
    operator.execute(
        () -> {
          try (Permacode client = cluster.connect(operator, ClientOptions.defaults())) {
            client.drain(host.address());
            cluster.coverage.reach(Case.NODE_DRAINED);
          } catch (PermacodeException e) {
            cluster.world.log(operator.name(), e::getMessage);
          }
          operator.kill();
        });
  }

  private void within(Duration span, Runnable action) {
    after(chance.within(span), action);
  }

  private void after(Duration delay, Runnable action) {
    int storm = stormsEnded;
    cluster.world.after(
        delay,
        () -> {
          if (storm == stormsEnded) {
            action.run();
          }
        });
  }

  public void endStorm() {
    cluster.world.log("CALM", () -> "every fault is undone");
    stormsEnded++;
    operators.forEach(SimProcess::kill);
    operators.clear();
    ambushes.clear();
    latecomers.endStorm();
    relocations.endStorm();
    cluster.endDetour();
    diskHarm.aimAt(null);
    injector.undoAll();
  }
}
