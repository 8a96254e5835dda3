package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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
import dev.permacode.simulator.world.SimProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three clusters on one witness keep taking one dictionary from each other, each with the least
 * code that its resume accepts. Their nodes pause and restart, and the witness fails and takes late
 * writes. No code may be shown with two values. {@code -Dstorm.seeds=N} plays more.
 */
class TakeoverStormTest {
  // About one seed in ten catches a resume that evicts nobody, so several of these should,
  // however a change shifts the draws.
  private static final int SEEDS = Integer.getInteger("storm.seeds", 72);
  private static final int FAULTS = 50;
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
      List<Scene.Client> operators = new ArrayList<>(List.of(scene.new Client()));
      for (String prefix : List.of("k", "m")) {
        operators.add(startAt(prefix, Collections.nCopies(4, Drive.Image.EMPTY)));
        restoreInANewCluster(operators.getLast());
      }
      cluster.witness.takeLateWrites();
      for (Scene.Client operator : operators) {
        var _ = operator.start(it -> operate(it, operator.process, operators.indexOf(operator)));
      }
      for (int fault = 0; fault < FAULTS; fault++) {
        strike();
        scene.world.runFor(chance.millis(1, 2_000));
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
      DictionaryInfo copy = client.list().stream().findAny().orElse(null);
      if (copy == null || copy.state() == DictionaryInfo.State.RESTORING) {
        restoreBackup(client, IDS);
      } else if (copy.state() != DictionaryInfo.State.OPEN) {
        process.sleep(chance.millis(0, 6_000));
        resumeAsAdvised(client, copy.size());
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

    private static void resumeAsAdvised(Permacode client, long after) {
      try {
        client.resume(IDS, after);
      } catch (PermacodeException refused) {
        refused.rethrowUnless(Kind.INVALID);
        String advice = String.valueOf(refused.getMessage());
        MatchResult highest = HIGHEST.matcher(advice).results().findFirst().orElse(null);
        if (highest != null) {
          resumeAsAdvised(client, Long.parseLong(highest.group(1)));
        } else if (advice.contains("drop it there")) {
          // It has an unconfirmed version with another cluster's codes.
          client.drop(IDS);
        }
      }
    }

    private void note(long code, String value) {
      shown.computeIfAbsent(code, _ -> new TreeSet<>()).add(value);
    }
  }
}
