package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.RowStream;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskSpeed;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Hours that wait for their disks. Work moves once, and only away from a node that has failed. */
@ParameterizedClass(name = "seed {0}")
@MethodSource("seeds")
class SlowDisksTest implements Observer {
  private static final int NODES = 12;
  private static final int WRITERS = 6;
  private static final int NEW = 4_000;
  private static final int RETURNING = 12_000;

  enum Failure {
    KILLED,
    FROZEN,
    TEN_TIMES_SLOWER,
    HUNG
  }

  private record Hour(Duration time, int strikes, long offered) {}

  private final Scene scene;
  private final Random random;
  private final List<String> known;
  private final Map<String, Long> codes = new HashMap<>();
  private long offered;
  private long struckAtNanos = Long.MAX_VALUE;

  /** To an offer, before the strike. */
  private long lastAnswerNanos;

  static IntStream seeds() {
    return IntStream.rangeClosed(Integer.getInteger("seed", 1), Integer.getInteger("seed", 20));
  }

  SlowDisksTest(int seed) {
    scene = new Scene(seed, NODES, 8 * NODES, 32 << 20);
    random = new Random(seed);
    known = fresh(240_000);
    load(known);
    scene.world.runFor(Duration.ofSeconds(10));
    scene.cluster.runDisksAt(new DiskSpeed(60, 1 << 15, Duration.ofMillis(1), 64));
    // Only a new process has the smaller cache.
    for (Host host : scene.cluster.hosts()) {
      host.process().kill();
      host.startIfDown();
    }
    scene.world.runFor(Duration.ofSeconds(40));
    scene.cluster.observe(this);
  }

  @Test
  void nodesThatAreOnlyLateKeepTheirWork() {
    IntStream.of(4, 8).forEach(node -> scene.host(node).drive().slowBy(2));
    scene.cluster.hosts().forEach(host -> host.drive().emptyCache());
    Hour hour = hour();

    assertThat(hour.time).as("the disks matter").isGreaterThan(Duration.ofSeconds(10));
    assertThat(hour.strikes).isZero();
    assertThat(hour.offered).isLessThanOrEqualTo(NEW + RETURNING);
  }

  @ParameterizedTest
  @EnumSource
  void aFailedNodeCostsOneStrikeAndLittleTime(Failure failure) {
    Hour usual = hour();
    Consumer<Host> harm =
        switch (failure) {
          case KILLED -> host -> host.process().kill();
          case FROZEN -> host -> host.process().pause();
          case TEN_TIMES_SLOWER -> host -> host.drive().slowBy(10);
          case HUNG -> host -> host.drive().slowBy(100_000);
        };
    long harmedAtNanos = scene.world.nanos() + usual.time.toNanos() / 5;
    scene.world.after(usual.time.dividedBy(5), () -> harm.accept(scene.host(NODES - 1)));
    Hour hour = hour();

    assertThat(hour.strikes).isOne();
    assertThat(hour.time).isLessThan(usual.time.multipliedBy(2));
    // A node that answers is judged once its stand-ins have finished their own work.
    boolean answers = failure == Failure.TEN_TIMES_SLOWER || failure == Failure.HUNG;
    assertThat(Duration.ofNanos(struckAtNanos - (answers ? lastAnswerNanos : harmedAtNanos)))
        .isLessThan(Duration.ofSeconds(answers ? 1 : 3));
  }

  @Test
  void aSmallLoadSoonLeavesADiskThatHangs() {
    scene.host(NODES - 1).drive().slowBy(100_000);
    long start = scene.world.nanos();

    assertThat(load(known.subList(0, 120)).strikes).isOne();
    assertThat(Duration.ofNanos(struckAtNanos - start)).isLessThan(Duration.ofSeconds(8));
  }

  @Test
  void aLongReadThatAdvancesIsNotSentAgain() {
    scene.cluster.hosts().forEach(host -> host.drive().slowBy(10));
    long start = scene.world.nanos();
    List<Duration> sentAfter = new ArrayList<>();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.Encode) {
              sentAfter.add(scene.since(start));
            }
          }
        });
    Strings rows = Strings.of(known.subList(0, RETURNING));
    var read = scene.new Client().start(it -> it.dictionary("ids").latest().find(rows));
    scene.world.runUntil(read::isDone, Scene.LIMIT.multipliedBy(10));
    assertThat(scene.since(start)).as("the read is long").isGreaterThan(Duration.ofSeconds(15));

    assertThat(read).isCompleted();
    assertThat(sentAfter).allMatch(time -> time.toSeconds() < 10);
  }

  @Test
  void aRebaseThatAdvancesMayOutlastTheTimeout() {
    Strings rows = Strings.of(fresh(NEW));
    Scene.Client writer = scene.new Client();
    Load load =
        writer.call(
            it -> {
              Load begun = it.dictionary("ids").begin(LoadOptions.defaults());
              RowStream stream = begun.newStream();
              stream.add(rows);
              stream.end();
              begun.prepare();
              return begun;
            });
    load(fresh(60_000));
    scene.world.runFor(Duration.ofSeconds(30));
    for (Host host : scene.cluster.hosts()) {
      host.process().kill();
      host.startIfDown();
    }
    scene.world.runFor(Duration.ofSeconds(90));
    scene.cluster.hosts().forEach(host -> host.drive().slowBy(20));
    long start = scene.world.nanos();

    CompletableFuture<LoadResult> commit = writer.start(_ -> load.commit());
    scene.world.runUntil(commit::isDone, Scene.LIMIT.multipliedBy(10));

    assertThat(commit).isCompleted();
    assertThat(scene.since(start)).as("the rebase is long").isGreaterThan(Scene.LIMIT.dividedBy(2));
  }

  @Test
  void stringsThatHaveCodesAreNotSentAgain() {
    Host victim = scene.host(NODES - 1);
    Set<SimProcess> answered = new HashSet<>();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
            if (from.equals(victim.process())
                && request instanceof NodeRequest.Offer
                && answered.add(to)
                && answered.size() == WRITERS) {
              from.kill();
            }
          }
        });
    Hour hour = hour();

    assertThat(hour.strikes).isOne();
    assertThat(hour.offered - NEW - RETURNING).isBetween(1L, 2L * NEW / NODES);
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    if (request instanceof NodeRequest.Stage stage && stage.strikes().nodes().length > 0) {
      struckAtNanos = Math.min(struckAtNanos, scene.world.nanos());
    } else if (request instanceof NodeRequest.Offer offer) {
      offer.pieces().forEach(piece -> offered += PackedBlock.unpack(piece.strings()).count());
    }
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (request instanceof NodeRequest.Offer
        && reply instanceof Reply.Blocks
        && scene.world.nanos() < struckAtNanos) {
      lastAnswerNanos = scene.world.nanos();
    }
  }

  private List<String> fresh(int count) {
    return Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
        .limit(count)
        .toList();
  }

  private Hour hour() {
    List<String> rows = new ArrayList<>(fresh(NEW));
    random.ints(0, known.size()).distinct().limit(RETURNING).forEach(i -> rows.add(known.get(i)));
    return load(rows);
  }

  private Hour load(List<String> rows) {
    long start = scene.world.nanos();
    offered = 0;
    List<CompletableFuture<LoadResult>> parts = new ArrayList<>();
    for (int part = 0; part < WRITERS; part++) {
      LoadOptions options = new LoadOptions("at-" + start, part, WRITERS, true);
      List<String> share =
          rows.subList(part * rows.size() / WRITERS, (part + 1) * rows.size() / WRITERS);
      parts.add(scene.new Client().start(it -> write(it.dictionary("ids"), options, share)));
    }
    scene.world.runUntil(
        () -> parts.stream().allMatch(CompletableFuture::isDone), Scene.LIMIT.multipliedBy(10));
    assertThat(parts).allSatisfy(part -> assertThat(part).isCompleted());
    assertThat(codes.values().stream().mapToLong(Long::longValue).sorted().toArray())
        .isEqualTo(LongStream.rangeClosed(1, codes.size()).toArray());
    int strikes = parts.stream().mapToInt(part -> part.resultNow().strikes()).max().orElseThrow();
    return new Hour(scene.since(start), strikes, offered);
  }

  private LoadResult write(Dictionary dictionary, LoadOptions options, List<String> rows) {
    try (Load load = dictionary.begin(options)) {
      RowStream stream = load.newStream();
      stream.add(Strings.of(rows));
      stream.end();
      LoadResult result = load.commit();
      Codes given = stream.nextCodes(rows.size());
      for (int row = 0; row < rows.size(); row++) {
        assertThat(codes.put(rows.get(row), given.get(row))).isIn(null, given.get(row));
      }
      return result;
    }
  }
}
