package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Full nodes delete a file that their shards need, and fetch those again, under all the checks of a
 * storm. A storm's own files are too small for that.
 */
class FullNodesTest {
  private static final Duration A_WHILE = Duration.ofSeconds(20);
  private static final Duration NEVER = Settings.SELDOM;

  /** Three nodes, each with one large file, of which a fourth node has taken a few shards. */
  private static final class Stage {
    final Simulation run;
    final Cluster cluster;
    final List<Host> old;
    final List<Host> gaveUp = new ArrayList<>();
    private boolean hasGrown;

    Stage(Simulation run) {
      this.run = run;
      cluster = run.cluster;
      run.workload.createDictionary();
      old = cluster.hosts();
      loadMegabytes();
      cluster.world.runFor(Duration.ofSeconds(2));
      old.forEach(this::giveOneFile);
      // Or they would rewrite the file as soon as shards had left it.
      old.forEach(this::keepHalfFree);
    }

    /**
     * A late copy can come in two files, each small enough to rewrite. The node then gets another's
     * one file.
     */
    private void giveOneFile(Host host) {
      if (host.drive().packs().size() > 1) {
        Host whole =
            old.stream().filter(it -> it.drive().packs().size() == 1).findFirst().orElseThrow();
        Drive.Image own = host.drive().currentImage();
        SortedMap<String, byte[]> files = new TreeMap<>(own.files());
        files.keySet().removeIf(name -> name.endsWith(".pack") || name.endsWith(".index"));
        whole
            .drive()
            .currentImage()
            .files()
            .forEach(
                (name, bytes) -> {
                  if (name.endsWith(".pack")) {
                    files.put(name, bytes);
                  }
                });
        host.stopWith(new Drive.Image(files, own.births()));
        host.startIfDown();
        cluster.world.runFor(A_WHILE);
      }
    }

    /** Until the node has been added. A merge of its smaller files must not fill the disk. */
    private void keepHalfFree(Host host) {
      Drive drive = host.drive();
      long room = drive.size(largest(host)) / 2;
      drive.leaveRoomFor(room);
      cluster.observe(
          new Observer() {
            @Override
            public void disk(SimProcess process, String operation, String file) {
              if (!hasGrown && process.equals(host.process())) {
                drive.leaveRoomFor(room);
              }
            }
          });
    }

    private void loadMegabytes() {
      Random random = new Random(1);
      byte[] noise = new byte[3000];
      List<@Nullable String> rows = new ArrayList<>();
      while (rows.size() < 800) {
        random.nextBytes(noise);
        rows.add(Base64.getEncoder().encodeToString(noise));
      }
      SimProcess writer = cluster.newClient("writer");
      cluster.truth.give(new Ledger.Input(writer.name(), "large", 0, 1, rows));
      writer.execute(
          () -> {
            try (Permacode client = cluster.connect(writer, ClientOptions.defaults());
                Load load =
                    client
                        .dictionary(Cluster.DICTIONARY)
                        .begin(new LoadOptions("large", 0, 1, false))) {
              RowStream stream = load.newStream();
              stream.add(Strings.of(rows));
              stream.end();
              load.commit();
            }
            writer.kill();
          });
      run.checks.recovery().await(() -> writer.isAlive() ? List.of("the load") : List.of());
    }

    void addANode() {
      cluster.addHost();
      cluster.world.runFor(A_WHILE);
      hasGrown = true;
    }

    /** Each file that is deleted then gives its room back. */
    void fill(Host host) {
      String large = largest(host);
      Drive drive = host.drive();
      drive.leaveRoomFor(drive.size(large) / 20);
      cluster.observe(
          new Observer() {
            @Override
            public void disk(SimProcess process, String operation, String file) {
              if (!process.equals(host.process())
                  || !operation.equals("delete")
                  || !drive.names().contains(file)) {
                return;
              }
              drive.leaveRoomFor(drive.freeBytes() + drive.size(file));
              if (file.equals(large)) {
                gaveUp.add(host);
                // DurableOnAMajority counts whole replicas. This one keeps its newest loads, which
                // a third holder may still lack, so it stands in until the next takes its turn.
                cluster.harmed.clear();
                cluster.noteHarm(host);
              }
            }
          });
    }

    void awaitThatEachHasGivenUp(List<Host> hosts) {
      run.checks
          .recovery()
          .await(
              () ->
                  hosts.stream()
                      .filter(host -> !gaveUp.contains(host))
                      .map(host -> host.name() + " full")
                      .toList());
    }
  }

  /** What was not synced then takes no room. */
  private static void losePower(Host host) {
    Drive drive = host.drive();
    long capacity = drive.freeBytes() + usedBytes(drive);
    host.losePower();
    drive.leaveRoomFor(Math.max(0, capacity - usedBytes(drive)));
  }

  private static long usedBytes(Drive drive) {
    return drive.names().stream().mapToLong(drive::size).sum();
  }

  private static String largest(Host host) {
    Drive drive = host.drive();
    return drive.packs().stream().max(Comparator.comparingInt(drive::size)).orElseThrow();
  }

  private static void play(long seed, Consumer<Stage> script) {
    Settings settings =
        new Settings(3, 3, 8, 3, 1, 64, 1, 64 << 20, NEVER, Duration.ofSeconds(5), NEVER);
    Violation violation =
        Simulation.run(
                seed,
                null,
                _ -> settings,
                run -> {
                  Stage stage = new Stage(run);
                  stage.addANode();
                  script.accept(stage);
                  stage.old.forEach(host -> host.drive().mend());
                  run.heal();
                })
            .violation();
    if (violation != null) {
      throw violation;
    }
  }

  /** The others fill up just as the first has been answered for the last time. */
  @Test
  void holdersThatAreAllFullTakeTurns() {
    play(
        1,
        stage -> {
          Cluster cluster = stage.cluster;
          // Spare copies can make a second file, and the count below is for one.
          Host first =
              stage.old.stream()
                  .filter(it -> it.drive().packs().size() == 1)
                  .findFirst()
                  .orElseThrow();
          int shards =
              cluster.truth.layout().shardsOf(cluster.memberAt(first).orElseThrow().id()).length;
          AtomicInteger answers = new AtomicInteger();
          CompletableFuture<Runnable> lastAnswer = new CompletableFuture<>();
          // Each of a shard's two other holders is asked about its disk, and then its strings.
          cluster.network.setDetainer(
              (request, isReply, delivery) ->
                  isReply
                      && Wiretap.kindOf(request).equals("Verify")
                      && answers.incrementAndGet() == shards * 4
                      && lastAnswer.complete(delivery));
          stage.fill(first);
          assertThat(cluster.world.runUntil(lastAnswer::isDone, A_WHILE)).isTrue();
          cluster.observe(
              new Observer() {
                // So that a copy which has gone is not back at once.
                @Override
                public void disk(SimProcess process, String operation, String file) {
                  if (operation.equals("sync") && file.contains(StoredFile.SUFFIX)) {
                    process.sleep(Duration.ofSeconds(3));
                  }
                }
              });
          stage.old.stream().filter(it -> !it.equals(first)).forEach(stage::fill);
          cluster.world.runUntil(() -> !stage.gaveUp.isEmpty(), A_WHILE);
          cluster.world.after(Duration.ZERO, lastAnswer.resultNow());

          stage.awaitThatEachHasGivenUp(stage.old);
          assertThat(stage.gaveUp).startsWith(first);
        });
  }

  @Test
  void noCopyGoesWhileAnotherHasRottedUnseen() {
    play(
        1,
        stage -> {
          Host rotten = stage.old.getLast();
          String file = largest(rotten);
          for (int at = 5_000; at < rotten.drive().size(file) - 50_000; at += 50_000) {
            rotten
                .drive()
                .damage(file, new Damage(Damage.Shape.BIT_FLIPS_ON_THE_DEVICE, at, at + 1));
          }
          // So that it can't mend its copy. Were it full sooner, it might give that up itself.
          stage.cluster.observe(
              new Observer() {
                private boolean isFilled;

                @Override
                public void request(SimProcess from, SimProcess to, Request<?> request) {
                  if (request instanceof NodeRequest.Verify
                      && to.equals(rotten.process())
                      && !isFilled) {
                    isFilled = true;
                    rotten.drive().leaveRoomFor(0);
                  }
                }
              });
          Host full = stage.old.getFirst();
          stage.fill(full);
          stage.cluster.world.runFor(A_WHILE);
          assertThat(stage.gaveUp).isEmpty();

          stage.cluster.noteHarm(rotten);
          rotten.drive().mend();
          stage.awaitThatEachHasGivenUp(List.of(full));
        });
  }

  /** Loads go on, and nodes lose power while they are asked for their copies. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theyDoSoAmongLoadsAndCrashes(long seed) {
    play(
        seed,
        stage -> {
          Cluster cluster = stage.cluster;
          cluster.observe(
              new Observer() {
                private int crashes;

                @Override
                public void request(SimProcess from, SimProcess to, Request<?> request) {
                  if (request instanceof NodeRequest.Verify
                      && cluster.chance.oneIn(20)
                      && ++crashes < 4) {
                    Host victim = cluster.chance.pick(cluster.hosts());
                    cluster.world.after(cluster.chance.millis(1, 500), () -> losePower(victim));
                    cluster.world.after(cluster.chance.millis(600, 2_000), victim::startIfDown);
                  }
                }
              });
          stage.old.forEach(stage::fill);
          stage.run.workload.start(Duration.ofSeconds(10));
          stage.awaitThatEachHasGivenUp(stage.old);
          cluster.world.runFor(Duration.ofSeconds(10));
        });
  }
}
