package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Watcher;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.strings.Codes;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.MemoryLocation;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.store.Location;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three clusters on one witness keep taking one dictionary from each other, each with the least
 * code that its resume accepts. They drop it, and replace it with a copy in more shards. Their
 * nodes pause and restart, and the witness fails, takes late writes, and is changed for an empty
 * one. No code may be shown with two values. {@code -Dstorm.seeds=N} plays more.
 */
class TakeoverStormTest {
  // About one seed in ten catches a resume that evicts nobody, so several of these should,
  // however a change shifts the draws.
  private static final int SEEDS = Integer.getInteger("storm.seeds", 72);
  private static final int FAULTS = 50;
  private static final DictionaryOptions ONE_SHARD = DictionaryOptions.defaults().withShards(1);
  private static final Pattern HIGHEST = Pattern.compile("has seen codes of '\\w+' up to (\\d+)");

  @TempDir Path folder;

  @Test
  void noCodeIsShownWithTwoValues() {
    int takeovers = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      Storm storm = new Storm(seed, folder.resolve("backup-" + seed));
      storm.play();
      assertThat(storm.shown)
          .as("seed %d", seed)
          .allSatisfy((_, values) -> assertThat(values).hasSize(1));
      takeovers += storm.takeovers;
    }
    System.out.println(SEEDS + " storms had " + takeovers + " takeovers.");
    assertThat(takeovers).isGreaterThanOrEqualTo(SEEDS);
  }

  private static final class Storm extends OperatedCluster {
    final Map<Long, Set<String>> shown = new TreeMap<>();
    int takeovers;

    private final Chance chance = cluster.chance;
    private int values;
    private int lastLoader;

    Storm(int seed, Path backup) {
      super(new Scene(seed, 3, 3, 1, 1 << 30, true));
      this.backup = backup;
    }

    void play() {
      load(IDS, "first");
      backUp(IDS);
      for (String prefix : List.of("k", "m")) {
        restoreInANewCluster(startAt(prefix, Collections.nCopies(4, Drive.Image.EMPTY)));
      }
      // So that each cluster has a dictionary by which to take a new witness.
      operators().forEach(it -> it.call(client -> client.create("other", ONE_SHARD)));
      cluster.witness.takeLateWrites();
      strikeAmidCommands();
      changeTheWitness();
      strikeAmidCommands();
    }

    private List<Scene.Client> operators() {
      return Stream.of("n", "k", "m")
          .map(
              prefix ->
                  scene
                  .new Client(
                      cluster.hosts().stream()
                          .filter(it -> it.name().startsWith(prefix))
                          .map(Host::address)
                          .toList()))
          .toList();
    }

    private void strikeAmidCommands() {
      List<Scene.Client> operators = operators();
      for (Scene.Client operator : operators) {
        var _ = operator.start(it -> operate(it, operator.process, operators.indexOf(operator)));
      }
      for (int fault = 0; fault < FAULTS / 2; fault++) {
        strike();
        scene.world.runFor(chance.millis(1, 2_000));
      }
      operators.forEach(Scene.Client::kill);
    }

    /** Each cluster has heard of the last takeover, and they take the new one in any order. */
    private void changeTheWitness() {
      scene.world.runFor(A_WHILE);
      cluster.hosts().forEach(it -> cluster.witness.slowDownOn(it, Duration.ZERO));
      operators().forEach(it -> it.call(Permacode::status));
      cluster.hosts().forEach(Host::losePower);
      scene.world.runFor(A_WHILE);
      cluster.witness.files().clear();
      cluster.hosts().forEach(Host::startIfDown);
      List<Scene.Client> left = new ArrayList<>(operators());
      while (!left.isEmpty()) {
        left.remove(chance.below(left.size())).call(Permacode::resumeWithNothingLost);
      }
    }

    private void strike() {
      List<Host> leaders = cluster.hosts().stream().filter(it -> it.leadingTerm() > 0).toList();
      Host host = chance.pick(leaders.isEmpty() || chance.oneIn(2) ? cluster.hosts() : leaders);
      Duration length = Duration.ofMillis(chance.anyScale(10, 6_000));
      switch (chance.below(5)) {
        case 0 -> {
          SimProcess process = host.process();
          process.pause();
          scene.world.after(length, process::resume);
        }
        case 1 -> {
          host.losePower();
          scene.world.after(length, host::startIfDown);
        }
        case 2 -> {
          cluster.witness.setHealth(Health.FAILING);
          scene.world.after(length.dividedBy(4), () -> cluster.witness.setHealth(Health.SOUND));
        }
        default -> cluster.witness.slowDownOn(host, Duration.ofMillis(chance.anyScale(1, 100)));
      }
    }

    private boolean operate(Permacode client, SimProcess process, int place) {
      while (true) {
        process.sleep(Duration.ofMillis(chance.anyScale(1, 3_000)));
        try {
          step(client, process, place);
        } catch (PermacodeException refused) {
          assertThat(refused.kind()).isNotEqualTo(Kind.INTERNAL);
        }
      }
    }

    private void step(Permacode client, SimProcess process, int place) {
      List<DictionaryInfo> all = client.list();
      DictionaryInfo copy = all.stream().filter(it -> it.name().equals(IDS)).findAny().orElse(null);
      if (all.stream().anyMatch(it -> it.name().equals("next"))) {
        client.drop("next");
      } else if (copy == null || copy.state() == DictionaryInfo.State.RESTORING) {
        restoreBackup(client, IDS);
      } else if (copy.state() != DictionaryInfo.State.OPEN) {
        process.sleep(chance.millis(0, 6_000));
        resumeAsAdvised(client, copy.size());
      } else if (hasLoadedLast(place) && chance.oneIn(4)) {
        dropOrReplace(client, copy);
      } else {
        String value = "value-" + ++values;
        note(load(client, IDS, value), value);
        takeovers += place == lastLoader ? 0 : 1;
        lastLoader = place;
        Snapshot latest = client.dictionary(IDS).latest();
        for (long code : latest.codes(0, latest.count()).toArray()) {
          note(code, latest.decode(new Codes(new long[] {code})).text(0));
        }
      }
    }

    private boolean hasLoadedLast(int place) {
      return place == lastLoader && !shown.isEmpty();
    }

    private void dropOrReplace(Permacode client, DictionaryInfo copy) {
      if (copy.shards() > 1 || chance.oneIn(2)) {
        client.drop(IDS);
        return;
      }
      Location folder = new MemoryLocation();
      BackupRun.backUp(client, IDS, folder, Watcher.NONE);
      try (Backup saved = Backup.open(folder, OptionalLong.empty())) {
        RestoreRun.Wish wish = new RestoreRun.Wish("next", 3, 2, false);
        RestoreRun.restore(client, saved, wish, LocalCarrier.of(folder), Watcher.NONE);
      }
      client.replace(IDS, "next");
    }

    private void resumeAsAdvised(Permacode client, long after) {
      try {
        client.resume(IDS, after);
      } catch (PermacodeException refused) {
        refused.rethrowUnless(Kind.INVALID);
        String advice = String.valueOf(refused.getMessage());
        MatchResult highest = HIGHEST.matcher(advice).results().findFirst().orElse(null);
        if (highest != null) {
          resumeAsAdvised(client, Long.parseLong(highest.group(1)));
        } else if (advice.contains("drop this one")) {
          // It has an unconfirmed version with another cluster's codes.
          client.drop(IDS);
        } else if (advice.contains("wide margin")) {
          resumeAsAdvised(client, shown.keySet().stream().reduce(after, Math::max) + 100);
        }
      }
    }

    private void note(long code, String value) {
      shown.computeIfAbsent(code, _ -> new TreeSet<>()).add(value);
    }
  }
}
