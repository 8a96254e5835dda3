package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.RowStream;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads of several writers, on eight nodes. */
class EarlyMovesTest {
  private static final int WRITERS = 6;
  private static final int ROWS = 200;
  private static final Duration NEVER = Duration.ofDays(1);

  /** The simulator uses relays for a hash seed that four divides. */
  private static final int WITH_RELAYS = 4;

  private record Hour(Duration took, long strikes) {}

  private Scene scene;
  private List<Scene.Client> writers;
  private int hours;

  private void start(int hashSeed) {
    scene =
        new Scene(
            1, new Settings(8, 3, 16, 3, hashSeed, 64, 1, 1 << 30, NEVER, Scene.LIMIT, NEVER));
    assertThat(scene.cluster.settings.fanOut() < Tree.FAN_OUT).isEqualTo(hashSeed == WITH_RELAYS);
    writers = IntStream.range(0, WRITERS).mapToObj(_ -> scene.new Client()).toList();
    var _ = hour();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, WITH_RELAYS})
  void healthyHoursMoveNothing(int hashSeed) {
    start(hashSeed);
    assertThat(IntStream.range(0, 8).mapToLong(_ -> hour().strikes)).containsOnly(0L);
  }

  /**
   * Each node has its turn, so with relays the frozen one is at times the leader's or a crowd's.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, WITH_RELAYS})
  void aNodeThatFreezesCostsLessThanTheWritersPatience(int hashSeed) {
    start(hashSeed);
    Duration usual = hour().took;
    for (Host host : scene.cluster.hosts()) {
      if (!scene.cluster.leader().orElseThrow().equals(host)) {
        atItsNextOffer(host, SimProcess::pause);
        Hour hour = hour();
        host.process().resume();
        assertThat(hour.strikes).isEqualTo(1);
        assertThat(hour.took.minus(usual)).isLessThan(Duration.ofMillis(800));
        scene.world.runFor(Duration.ofSeconds(10));
      }
    }
  }

  @Test
  void aShortPauseMovesWorkOnlyToWarmStandIns() {
    start(1);
    assertThat(strikesForAShortPause()).isEqualTo(1);
    outgrowTheCaches();
    assertThat(strikesForAShortPause()).isZero();
  }

  @Test
  void aNodeThatIsLateTwiceRunningIsAvoidedForAWhile() {
    start(WITH_RELAYS);
    assertThat(strikesForAShortPause()).isEqualTo(1);
    assertThat(hour().strikes).as("after one pause").isZero();
    for (int i = 0; i < 2; i++) {
      assertThat(strikesForAShortPause()).isEqualTo(1);
    }
    assertThat(IntStream.range(0, 6).mapToLong(_ -> hour().strikes)).startsWith(1L).endsWith(0L);
  }

  /** A node's cache holds all of its dictionaries. */
  private void outgrowTheCaches() {
    Random random = new Random(1);
    Strings values = new Strings();
    while (values.totalBytes() < 16 << 20) {
      byte[] value = new byte[10_000];
      random.nextBytes(value);
      values.add(value, 0, value.length);
    }
    DictionaryOptions options =
        DictionaryOptions.defaults().withShards(16).withKind(ValueKind.BYTES);
    assertThat(
            scene.finish(scene.new Client().start(it -> it.create("large", options).load(values))))
        .isCompleted();
    scene.world.runFor(Duration.ofSeconds(10));
  }

  private long strikesForAShortPause() {
    Host leader = scene.cluster.leader().orElseThrow();
    atItsNextOffer(
        scene.cluster.hosts().stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow(),
        process -> {
          process.pause();
          scene.world.after(Duration.ofMillis(600), process::resume);
        });
    return hour().strikes;
  }

  private void atItsNextOffer(Host host, Consumer<SimProcess> mishap) {
    CompletableFuture<Boolean> once = new CompletableFuture<>();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.Shuffled
                && to.equals(host.process())
                && once.complete(true)) {
              mishap.accept(to);
            }
          }
        });
  }

  private Hour hour() {
    int hour = ++hours;
    List<Dictionary> opened = writers.stream().map(Scene.Client::open).toList();
    long start = scene.world.nanos();
    List<CompletableFuture<LoadResult>> parts =
        IntStream.range(0, WRITERS)
            .mapToObj(part -> writers.get(part).start(_ -> write(opened.get(part), hour, part)))
            .toList();
    parts.forEach(part -> assertThat(scene.finish(part)).isCompleted());
    Duration took = scene.since(start);
    assertThat(parts.getFirst().resultNow().size()).isEqualTo((long) hour * WRITERS * ROWS);
    scene.world.runFor(Duration.ofSeconds(2));
    return new Hour(
        took, parts.stream().mapToLong(it -> it.resultNow().strikes()).max().orElseThrow());
  }

  private static LoadResult write(Dictionary ids, int hour, int part) {
    try (Load load = ids.begin(new LoadOptions("hour-" + hour, part, WRITERS, true))) {
      RowStream rows = load.newStream();
      rows.add(
          Strings.of(IntStream.range(0, ROWS).mapToObj(i -> hour + "-" + part + "-" + i).toList()));
      rows.end();
      return load.commit();
    }
  }
}
