package dev.permacode.simulator.workload;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Coverage;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Network;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A dictionary of numbers is altered between integers and bytes, while loads are open, alters
 * arrive late, and every folder is restored under clients that keep running. It is played on a copy
 * of the cluster, and judged by what clients see.
 */
public final class AlterDrill {
  private static final String NAME = "numbers";
  private static final String CHECK = "OneRule";
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private record Saved(String id, List<String> rows, long version, long[] codes) {}

  private final Cluster cluster;
  private final Chance chance;
  private final Coverage coverage;
  private final List<Saved> saved = new ArrayList<>();
  private final List<Runnable> lateAlters = new ArrayList<>();

  /** The numbers that a load of bytes has read, and has not committed. */
  private final Set<Integer> taken = new HashSet<>();

  private boolean holdsAlters;
  private boolean dropsLoads;
  private boolean changedKind;
  private boolean wasStopped;
  private int numbers;
  private int loads;

  /** The rule that the last alter confirmed, unless one has failed or been lost since. */
  private Optional<Rule> confirmed = Optional.empty();

  private AlterDrill(Cluster original) {
    this.cluster = original.coldCopy(original.world.apart("alters"), disks(original));
    this.chance = cluster.chance;
    this.coverage = original.coverage;
    cluster.network.setDetainer(
        (request, isReply, delivery) -> {
          boolean isAlter = !isReply && Wiretap.kindOf(request).equals("Alter");
          if (isAlter) {
            lateAlters.add(delivery);
          }
          return (isAlter && holdsAlters)
              || (dropsLoads && !isReply && Wiretap.kindOf(request).endsWith("Begin"));
        });
  }

  private static Map<Address, Drive.Image> disks(Cluster cluster) {
    Map<Address, Drive.Image> disks = new LinkedHashMap<>();
    cluster.hosts().forEach(host -> disks.put(host.address(), host.drive().imageAfterPowerLoss()));
    return disks;
  }

  /** The cluster must be whole, and is left as it is. */
  public static void run(Workload workload) {
    new AlterDrill(workload.cluster).play();
  }

  private void play() {
    SimProcess admin = cluster.newClient("admin");
    DictionaryOptions options =
        DictionaryOptions.defaults().withShards(2).withReplicas(cluster.settings.replicas());
    admin.execute(
        () -> {
          cluster.connect(admin, ClientOptions.defaults()).create(NAME, options);
          admin.kill();
        });
    await(List.of(admin));
    for (int round = 0; round < 4; round++) {
      playRound(round > 0);
      await(List.of(start("checker", LIMIT, (_, dictionary) -> check(dictionary))));
    }
  }

  /** Writers read their rows, wait while the rule changes, and then commit and run ids again. */
  private void playRound(boolean alters) {
    boolean restores = alters && chance.oneIn(3);
    Map<Address, Drive.Image> backup = restores ? backUpAndAlter() : Map.of();
    CompletableFuture<Boolean> go = new CompletableFuture<>();
    List<SimProcess> writers =
        Stream.generate(() -> start("writer", LIMIT, (self, to) -> write(self, to, go)))
            .limit(3)
            .toList();
    cluster.world.runFor(Duration.ofSeconds(2));
    if (restores) {
      cluster.world.log("FAULT", () -> "every folder is restored");
      backup.forEach((address, disk) -> cluster.host(address.host()).orElseThrow().stopWith(disk));
      cluster.hosts().forEach(Host::startIfDown);
      coverage.reachIf(confirmed.isPresent() && changedKind, Case.ALTER_LOST_IN_A_RESTORE);
      if (cluster.settings.witnessLasts()) {
        resume(confirmed.isPresent() && changedKind);
      }
      confirmed = Optional.empty();
    }
    cluster.network.setWeather(new Network.Weather(chance.pickOf(0, 3), 3, 0));
    for (int left = alters ? chance.between(1, 3) : 0; left > 0; left--) {
      // Loads that begin between two alters are open at the second.
      if (left == 1 && chance.oneIn(2)) {
        go.complete(true);
      }
      alter();
    }
    go.complete(true);
    lateAlters.forEach(alter -> cluster.world.after(chance.millis(1, 500), alter));
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.network.setWeather(Network.Weather.CALM);
    await(writers);
    wasStopped = false;
  }

  private void resume(boolean mustHaveStopped) {
    wasStopped = true;
    cluster.world.allowLoggedErrors(true);
    SimProcess admin = cluster.newClient("admin");
    admin.execute(
        () -> {
          Permacode client = cluster.connect(admin, ClientOptions.defaults().withTimeout(LIMIT));
          try {
            client.dictionary(NAME).latest();
            wasStopped = false;
          } catch (PermacodeException halted) {
            halted.rethrowUnless(Kind.HALTED);
            client.list().stream()
                .filter(it -> it.name().equals(NAME))
                .forEach(it -> client.resumeUnderOldRule(NAME, it.size()));
          }
          admin.kill();
        });
    await(List.of(admin));
    cluster.world.allowLoggedErrors(false);
    if (mustHaveStopped && !wasStopped) {
      throw new Violation(CHECK, "a confirmed alter was lost, and the witness stopped nothing");
    }
    coverage.reachIf(mustHaveStopped, Case.LOST_ALTER_HALTS_LOADS);
  }

  /**
   * The restore is to lose a rule and no version, so no alter may commit one. One that needs it
   * fails after it has changed the rule. One back to the newest version's kind is confirmed.
   */
  private Map<Address, Drive.Image> backUpAndAlter() {
    dropsLoads = true;
    boolean goesBack = !chance.oneIn(3);
    if (goesBack) {
      alter(from -> newestKind(from) == ValueKind.BYTES ? ValueKind.INTEGER : ValueKind.BYTES);
    }
    Map<Address, Drive.Image> backup = disks(cluster);
    if (goesBack) {
      alter(AlterDrill::newestKind);
    } else {
      alter();
    }
    dropsLoads = false;
    return backup;
  }

  private static ValueKind newestKind(Dictionary dictionary) {
    return dictionary.at(dictionary.latest().version()).rule().kind();
  }

  private void alter() {
    ValueKind kind = chance.oneIn(2) ? ValueKind.INTEGER : ValueKind.BYTES;
    alter(_ -> kind);
  }

  private void alter(Function<Dictionary, ValueKind> choice) {
    holdsAlters = chance.oneIn(3);
    coverage.reachIf(holdsAlters, Case.ALTER_ARRIVES_AFTER_IT_FAILED);
    confirmed = Optional.empty();
    await(
        List.of(
            start(
                "admin",
                holdsAlters || dropsLoads ? Duration.ofSeconds(2) : LIMIT,
                (_, dictionary) -> {
                  ValueKind kind = choice.apply(dictionary);
                  UnaryOperator<Rule> change =
                      rule -> {
                        changedKind = rule.kind() != kind;
                        return rule.withKind(kind);
                      };
                  confirmed = Optional.of(dictionary.alterExactly(change));
                })));
    holdsAlters = false;
  }

  private void write(SimProcess writer, Dictionary dictionary, CompletableFuture<Boolean> go) {
    for (int left = 2; left > 0; left--) {
      try (Load load = dictionary.begin(new LoadOptions("load-" + ++loads, 0, 1, true))) {
        String spelling = chance.pick(List.of("%d", "%d", "%05d", "+%d", "%d.0"));
        List<String> rows =
            Stream.generate(() -> spelling.formatted(number(load.rule()))).limit(3).toList();
        RowStream stream = load.newStream();
        stream.add(Strings.of(rows));
        stream.end();
        writer.join(go);
        long version = load.commit().version();
        rows.forEach(row -> taken.remove(Double.valueOf(row).intValue()));
        saved.add(new Saved(load.id(), rows, version, stream.nextCodes(rows.size()).array()));
      } catch (PermacodeException refused) {
        boolean stale = refused.getMessage().contains("was altered");
        boolean respelled = refused.getMessage().contains("could get two codes");
        coverage.reachIf(stale, Case.LOAD_REFUSED_FOR_A_STALE_RULE);
        coverage.reachIf(respelled, Case.LOAD_REFUSED_FOR_A_SECOND_SPELLING);
        if (!stale && !respelled) {
          throw refused;
        }
      }
    }
    if (!saved.isEmpty()) {
      Saved first = chance.pick(saved);
      requireCodes(first, dictionary.load(first.id, Strings.of(first.rows)).codes(), "a rerun");
    }
  }

  /**
   * Only where bytes were asked for may one number get two codes, so it comes there first. No other
   * load has it before that commit, since a late alter can bring a lost rule back.
   */
  private int number(Rule rule) {
    boolean unguarded = rule.kindGiven() && rule.kind() == ValueKind.BYTES;
    if (unguarded) {
      taken.add(++numbers);
      return numbers;
    }
    int number = chance.oneIn(3) ? ++numbers : numbers - chance.below(numbers + 1);
    return taken.contains(number) ? ++numbers : number;
  }

  private void check(Dictionary dictionary) {
    Snapshot latest = dictionary.latest();
    if (confirmed.filter(rule -> rule.id() != latest.rule().id()).isPresent()) {
      throw new Violation(CHECK, "the rule is not the one that the last alter confirmed");
    }
    Strings held = latest.decode(new Codes(latest.codes(0, latest.count()).toArray()));
    Set<Double> ids = new HashSet<>();
    for (int row = 0; row < held.count(); row++) {
      if (!ids.add(Double.valueOf(String.valueOf(held.text(row))))) {
        throw new Violation(CHECK, "the number " + held.text(row) + " has two codes");
      }
    }
    for (Saved load : saved) {
      requireCodes(load, dictionary.at(load.version).find(Strings.of(load.rows)), "a pinned read");
      if (latest.rule().kind() == ValueKind.INTEGER) {
        requireCodes(load, latest.find(Strings.of(load.rows)), "a read as integers");
      }
    }
  }

  private static void requireCodes(Saved load, Codes codes, String from) {
    if (!Arrays.equals(load.codes, codes.array())) {
      throw new Violation(CHECK, from + " gave other codes for the rows of " + load.id);
    }
  }

  /** The work may fail for want of an answer, a writer for a stop too, and for nothing else. */
  private SimProcess start(String role, Duration timeout, BiConsumer<SimProcess, Dictionary> work) {
    SimProcess process = cluster.newClient(role);
    process.execute(
        () -> {
          try {
            ClientOptions options = ClientOptions.defaults().withTimeout(timeout);
            work.accept(process, cluster.connect(process, options).dictionary(NAME));
          } catch (PermacodeException failure) {
            cluster.world.log(process.name(), failure::getMessage);
            boolean isExcused =
                Set.of(Kind.UNAVAILABLE, Kind.OUTCOME_UNKNOWN).contains(failure.kind())
                    || (failure.kind() == Kind.HALTED && wasStopped && role.equals("writer"));
            if (role.equals("checker") || !isExcused) {
              throw new Violation(CHECK, process.name() + " was told: " + failure.getMessage());
            }
          }
          process.kill();
        });
    return process;
  }

  private void await(List<SimProcess> processes) {
    if (!cluster.world.runUntil(
        () -> processes.stream().noneMatch(SimProcess::isAlive), LIMIT.multipliedBy(2))) {
      throw new Violation(CHECK, "a client never ended");
    }
  }
}
