package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.RowStream;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Hours that wait for their disks. Work moves once, and only away from a node that has failed. */
@ParameterizedClass(name = "seed {0}")
@MethodSource("seeds")
class SlowDisksTest extends SlowHours {
  enum Failure {
    KILLED,
    FROZEN,
    TEN_TIMES_SLOWER,
    HUNG
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(Integer.getInteger("seed", 1), Integer.getInteger("seed", 20));
  }

  SlowDisksTest(int seed) {
    super(seed);
  }

  @Test
  void nodesThatAreOnlyLateKeepTheirWork() {
    IntStream.of(4, 8).forEach(node -> scene.host(node).drive().slowBy(2));
    scene.cluster.hosts().forEach(host -> host.drive().emptyCache());
    Hour hour = hour();

    assertThat(hour.time()).as("the disks matter").isGreaterThan(Duration.ofSeconds(10));
    assertThat(hour.strikes()).isZero();
    assertThat(hour.offered()).isLessThanOrEqualTo(NEW + RETURNING);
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
    long harmedAtNanos = scene.world.nanos() + usual.time().toNanos() / 5;
    scene.world.after(usual.time().dividedBy(5), () -> harm.accept(scene.host(NODES - 1)));
    Hour hour = hour();

    assertThat(hour.strikes()).isOne();
    assertThat(hour.time()).isLessThan(usual.time().multipliedBy(2));
    // A node that answers is judged once its stand-ins have finished their own work.
    boolean answers = failure == Failure.TEN_TIMES_SLOWER || failure == Failure.HUNG;
    assertThat(Duration.ofNanos(struckAtNanos - (answers ? lastAnswerNanos : harmedAtNanos)))
        .isLessThan(Duration.ofSeconds(answers ? 1 : 3));
  }

  @Test
  void aSmallLoadSoonLeavesADiskThatHangs() {
    scene.host(NODES - 1).drive().slowBy(100_000);
    long start = scene.world.nanos();

    assertThat(load(known.subList(0, 120)).strikes()).isOne();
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
  void aRebaseThatAdvancesMayOutlastTheTimeout() throws Exception {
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

    assertThat(hour.strikes()).isOne();
    assertThat(hour.offered() - NEW - RETURNING).isBetween(1L, 2L * NEW / NODES);
  }
}
