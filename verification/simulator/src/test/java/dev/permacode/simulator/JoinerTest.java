package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Assigned;
import dev.permacode.client.Assigner;
import dev.permacode.client.Dictionary;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.AssignedCalls;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.core.wire.Codec;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Separate clients' calls meet on one node, and fare as they would in their own clients. */
class JoinerTest extends ScriptedCluster {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final List<String> askedToJoin = new ArrayList<>();
  private final List<String> writers = new ArrayList<>();
  private final List<String> spilledBy = new ArrayList<>();
  private final List<CompletableFuture<Assigned>> answers = new ArrayList<>();
  private Duration slowest = Duration.ZERO;
  private int busyAnswers;
  private int callsSent;
  private int encodes;
  private int ids;

  /** A client of its own. */
  private final class Producer {
    final Scene.Client client = scene.new Client();
    final Dictionary dictionary = client.open();

    CompletableFuture<Assigned> start(List<String> rows) {
      long start = scene.world.nanos();
      return client
          .start(_ -> dictionary.getOrAssign(Strings.of(rows)))
          .whenComplete((_, _) -> noteTime(scene.since(start)));
    }

    CompletableFuture<Assigned> call(String... rows) {
      return scene.finish(start(List.of(rows)));
    }
  }

  JoinerTest() {
    super(new Scene(1, 3, 4, 16 << 20));
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {

            if (request instanceof NodeRequest.Assign assign) {
              callsSent += assign.calls().size();
              askedToJoin.add(to.name());
            } else if (request instanceof CatalogRequest.Begin) {
              writers.add(from.name());
            } else if (request instanceof NodeRequest.Encode) {
              encodes++;
            }
          }

          @Override
          public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
            busyAnswers += reply instanceof AssignedCalls calls && calls.isBusy() ? 1 : 0;
          }

          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (file.contains("spool")) {
              spilledBy.add(process.name());
            }
          }
        });
  }

  private void noteTime(Duration taken) {
    slowest = taken.compareTo(slowest) > 0 ? taken : slowest;
  }

  private List<Producer> producers(int count) {
    return Stream.generate(Producer::new).limit(count).toList();
  }

  private List<String> fresh(int count) {
    return IntStream.range(0, count).mapToObj(_ -> Integer.toString(++ids)).toList();
  }

  /** The producers take turns to start a call every 5 ms, and wait for no answer. */
  private void stream(List<Producer> producers, Duration time) {
    for (int call = 0; call < time.toMillis() / 5; call++) {
      answers.add(producers.get(call % producers.size()).start(fresh(2)));
      scene.world.runFor(Duration.ofMillis(5));
    }
  }

  private void assertAllAnswered() {
    answers.forEach(answer -> assertThat(scene.finish(answer)).isCompleted());
    assertThat(size()).isEqualTo(ids);
  }

  private long size() {
    return call(it -> it.dictionary(IDS).latest().size());
  }

  private long version() {
    return call(it -> it.dictionary(IDS).latest().version());
  }

  private Host joiner() {
    Dictionary dictionary = new Producer().dictionary;
    int node = dictionary.topology().layout(dictionary.id()).joiners()[0];
    return cluster.host(dictionary.topology().member(node).address().host()).orElseThrow();
  }

  private static Kind kindOf(CompletableFuture<?> failed) {
    assertThat(failed).isCompletedExceptionally();
    return ((PermacodeException) failed.exceptionNow()).kind();
  }

  @Test
  void aStreamOfManyClientsTakesAFewVersionsASecond() {
    List<Producer> producers = producers(10);
    stream(producers, SECOND.multipliedBy(3));
    long before = version();
    stream(producers, SECOND.multipliedBy(2));

    assertAllAnswered();
    assertThat(version() - before).isBetween(7L, 12L);
    assertThat(writers).containsOnly(joiner().process().name());
    assertThat(slowest).isLessThan(SECOND.dividedBy(2));
  }

  @Test
  void aStreamWaitsForADistantWitnessOnceInEachLoad() {
    List<Producer> producers = producers(10);
    cluster.witness.slowDown(Duration.ofMillis(100));
    stream(producers, SECOND.multipliedBy(3));

    assertAllAnswered();
    assertThat(slowest).isLessThan(Duration.ofMillis(900));
  }

  @Test
  void aStreamOfNewValuesSkipsMostLookups() {
    List<Producer> producers = producers(3);
    stream(producers, SECOND);
    encodes = 0;
    stream(producers, SECOND.multipliedBy(3));

    assertAllAnswered();
    assertThat(encodes).as("of 450, at three nodes every 20 ms").isLessThan(200);
  }

  @Test
  void aKnownValueThatSkippedItsLookupIsAnsweredWhenLoadsStall() {
    List<Producer> producers = producers(3);
    Producer apart = new Producer();
    long code = apart.call(fresh(1).getFirst()).join().codes().get(0);
    stream(producers, SECOND);
    AtomicBoolean stalls = new AtomicBoolean(true);
    int loads = writers.size();
    while (writers.size() == loads) {
      stream(producers, Duration.ofMillis(5));
    }
    cluster.network.setDetainer(
        (request, _, _) -> stalls.get() && Wiretap.kindOf(request).equals("Stage"));
    stream(producers, Duration.ofMillis(150));
    scene.world.runFor(Duration.ofMillis(60));
    encodes = 0;
    CompletableFuture<Assigned> known = apart.start(List.of("1"));
    scene.world.runFor(Duration.ofMillis(50));
    assertThat(encodes).as("lookups, before the stall shows").isZero();
    scene.world.runFor(SECOND);
    assertThat(known).isCompleted();
    assertThat(known.join().codes().get(0)).isEqualTo(code);

    stalls.set(false);
    assertAllAnswered();
  }

  @Test
  void norDoesItFailWithALoadThatIsRefusedAtOnce() {
    List<Producer> producers = producers(3);
    Producer known = new Producer();
    Producer unknown = new Producer();
    long code = known.call(fresh(1).getFirst()).join().codes().get(0);
    stream(producers, SECOND);
    int loads = writers.size();
    while (writers.size() == loads) {
      stream(producers, Duration.ofMillis(5));
    }
    stream(producers, Duration.ofMillis(150));
    scene.world.runFor(Duration.ofMillis(60));
    cluster.network.garbleRepliesOf(cluster.leader().orElseThrow().name(), JoinerTest::refuseLoad);
    encodes = 0;
    CompletableFuture<Assigned> ofKnown = known.start(List.of("1"));
    CompletableFuture<Assigned> ofUnknown = unknown.start(fresh(1));
    scene.world.runFor(Duration.ofMillis(20));
    assertThat(encodes).as("lookups, before the refusal").isZero();
    scene.world.runFor(SECOND);

    assertThat(ofKnown).isCompleted();
    assertThat(ofKnown.join().codes().get(0)).isEqualTo(code);
    assertThat(kindOf(ofUnknown)).isEqualTo(Kind.DISK_FULL);
  }

  private static byte[] refuseLoad(byte[] reply) {
    try {
      return Codec.decode(Reply.class, reply) instanceof LoadState.Open
          ? Codec.encode(Reply.class, new Reply.Failure(Kind.DISK_FULL, "There is no room."))
          : reply;
    } catch (PermacodeException itIsTheLogs) {
      return reply;
    }
  }

  @Test
  void aLoneCallerDoesNotWaitForThePace() {
    Producer lone = new Producer();
    for (int call = 0; call < 10; call++) {
      writers.clear();
      CompletableFuture<Assigned> answer = lone.start(fresh(1));
      scene.world.runFor(Duration.ofMillis(50));
      assertThat(writers).isNotEmpty();
      assertThat(scene.finish(answer)).isCompleted();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"dies", "pauses", "is cut off from the other nodes"})
  void callsGoOnWhenTheJoinerFailsAndReturnToItAfterwards(String fault) {
    List<Producer> producers = producers(3);
    Host joiner = joiner();
    stream(producers, SECOND);
    switch (fault) {
      case "dies" -> joiner.losePower();
      case "pauses" -> joiner.process().pause();
      default ->
          cluster.hosts().stream()
              .filter(other -> !other.equals(joiner))
              .forEach(
                  other -> {
                    cluster.network.cut(joiner.name(), other.name());
                    cluster.network.cut(other.name(), joiner.name());
                  });
    }
    stream(producers, SECOND.multipliedBy(5));
    assertAllAnswered();
    assertThat(slowest).as("well within any timeout").isLessThan(SECOND.multipliedBy(8));

    joiner.process().resume();
    joiner.startIfDown();
    cluster.network.mendAll();
    scene.awaitStatus(status -> status.nodes().stream().allMatch(ClusterStatus.NodeStatus::up));
    stream(producers, SECOND.multipliedBy(3));
    askedToJoin.clear();
    stream(producers, SECOND.dividedBy(2));
    assertAllAnswered();
    assertThat(askedToJoin).containsOnly(joiner.process().name());
  }

  @Test
  void aRequestThatIsLostIsSentAgain() {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    cluster.network.setDetainer(
        (request, _, _) -> Wiretap.kindOf(request).equals("Assign") && isFirst.getAndSet(false));

    assertThat(new Producer().call("ann")).isCompleted();
    assertThat(slowest).isLessThan(SECOND.multipliedBy(3));
  }

  @Test
  void afterALostAnswerNoFailureSaysThatNothingWasCommitted() {
    cluster.network.setDetainer(
        (request, isReply, _) -> isReply && Wiretap.kindOf(request).equals("Assign"));
    CompletableFuture<Assigned> answer = new Producer().start(List.of("ann"));
    scene.world.runFor(SECOND);
    assertThat(size()).isEqualTo(1);
    cluster.hosts().forEach(Host::losePower);

    assertThat(kindOf(scene.finish(answer))).isEqualTo(Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void callsThatTimeOutTogetherEachHearOfTheirOwnTrouble() {
    Producer producer = new Producer();
    cluster.hosts().forEach(it -> cluster.network.garbleRepliesOf(it.name(), JoinerTest::failEach));
    List<Strings> calls = List.of(Strings.of(fresh(1)), Strings.of(fresh(1)));
    answers.addAll(
        producer.client.call(
            _ -> calls.stream().map(producer.dictionary::getOrAssignAsync).toList()));

    assertThat(answers.stream().map(it -> scene.finish(it).exceptionNow().getMessage()))
        .containsExactly("About call 0.", "About call 1.");
  }

  private static byte[] failEach(byte[] reply) {
    try {
      if (Codec.decode(Reply.class, reply) instanceof AssignedCalls calls) {
        List<AssignedCalls.Outcome> outcomes =
            IntStream.range(0, calls.outcomes().size())
                .mapToObj(index -> new Reply.Failure(Kind.UNAVAILABLE, "About call " + index + "."))
                .<AssignedCalls.Outcome>map(AssignedCalls.Failed::new)
                .toList();
        return Codec.encode(Reply.class, new AssignedCalls(outcomes, List.of(), calls.revision()));
      }
      return reply;
    } catch (PermacodeException itIsTheLogs) {
      return reply;
    }
  }

  @Test
  void aFullJoinerKeepsItsCallersWaitingAndSpillsNothing() {
    for (Producer producer : producers(12)) {
      answers.add(producer.start(fresh(9_000)));
    }

    assertAllAnswered();
    assertThat(busyAnswers).isPositive();
    assertThat(askedToJoin).containsOnly(joiner().process().name());
    assertThat(spilledBy).isEmpty();
  }

  @Test
  void aClientThatIsTurnedAwaySendsLittleAgain() {
    Producer producer = new Producer();
    List<Strings> calls = Stream.generate(() -> Strings.of(fresh(20))).limit(12_000).toList();
    answers.addAll(
        producer.client.call(
            _ -> calls.stream().map(producer.dictionary::getOrAssignAsync).toList()));

    assertAllAnswered();
    assertThat(busyAnswers).isPositive();
    assertThat(callsSent).isLessThan(2 * calls.size());
  }

  @Test
  void aStreamAboveTheLimitOnNewStringsIsCutAndNotRefused() {
    call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(20)));
    long before = version();
    writers.clear();
    stream(producers(4), SECOND.multipliedBy(2));

    assertAllAnswered();
    assertThat(writers).hasSizeLessThanOrEqualTo((int) (version() - before) + 2);
  }

  @Test
  void knownValuesAreNotAnsweredUnderARuleThatHasJustBeenAltered() {
    List<Producer> producers = producers(4);
    assertThat(producers.getFirst().call("0")).isCompleted();
    stream(producers, SECOND);
    answers.forEach(answer -> assertThat(scene.finish(answer)).isCompleted());
    call(it -> it.dictionary(IDS).alter(rule -> rule.withNulls(List.of("0"))));

    assertThat(producers.getFirst().call("0").resultNow().codes().has(0)).isFalse();
  }

  @Test
  void knownValuesAreNotAnsweredByADictionaryThatHasJustLostItsName() {
    List<Producer> producers = producers(4);
    create("next");
    String next = call(it -> it.dictionary("next").identity());
    stream(producers, SECOND);
    answers.forEach(answer -> assertThat(scene.finish(answer)).isCompleted());
    call(
        it -> {
          it.rename(IDS, "old");
          it.rename("next", IDS);
          return true;
        });

    assertThat(producers.getFirst().call("1").resultNow().mark().dictionary()).isEqualTo(next);
  }

  @Test
  void aCallerThatHasSeenALostVersionGetsNoCodes() {
    Producer producer = new Producer();
    assertThat(producer.call("kept")).isCompleted();
    List<Drive.Image> backup = scene.copyDisks();
    assertThat(producer.call("lost")).isCompleted();
    restore(backup);

    assertThat(kindOf(producer.call("kept"))).isEqualTo(Kind.HALTED);
    assertThat(kindOf(producer.call("new"))).isEqualTo(Kind.HALTED);
    assertThat(size()).isEqualTo(1);
  }

  @Test
  void aRawIdThatHasJustBeenLoadedIsNoLongerInvalid() {
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.UUID)));
    List<Producer> producers = producers(4);
    for (int call = 0; call < 200; call++) {
      String id = "00000000-0000-0000-0000-%012d".formatted(call);
      answers.add(producers.get(call % producers.size()).start(List.of(id)));
      scene.world.runFor(Duration.ofMillis(5));
    }
    answers.forEach(answer -> assertThat(scene.finish(answer)).isCompleted());
    Strings spelledOut = Strings.of(List.of("61626364-6566-6768-696a-6b6c6d6e6f70"));
    long code = call(it -> it.dictionary(IDS).load(spelledOut)).codes().get(0);
    Producer producer = producers.getFirst();
    Assigner lenient = producer.dictionary.newAssigner(Reading.DEFAULT, Assigner.OnInvalid.NULL);

    Assigned answer =
        producer.client.call(_ -> lenient.getOrAssign(Strings.of(List.of("abcdefghijklmnop"))));

    assertThat(answer.codes().array()).containsExactly(code);
  }

  @Test
  void aStreamMayHaveInvalidIdsBecomeNulls() {
    call(it -> it.dictionary(IDS).load(Strings.of(List.of("'7'"))));
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
    Producer producer = new Producer();
    Assigner lenient = producer.dictionary.newAssigner(Reading.DEFAULT, Assigner.OnInvalid.NULL);
    Strings rows = Strings.of(List.of("junk", "8", "1".repeat(Strings.MAX_VALUE_BYTES), "7"));

    Assigned answer = producer.client.call(_ -> lenient.getOrAssign(rows));
    long version = version();
    Assigned onlyJunk = producer.client.call(_ -> lenient.getOrAssign(Strings.of(List.of("x"))));

    assertThat(answer.invalid()).isEqualTo(2);
    assertThat(answer.codes().gaps()).isEqualTo(2);
    assertThat(List.of(answer.codes().get(1), answer.codes().get(3))).containsExactly(2L, 1L);
    assertThat(onlyJunk.invalid()).isEqualTo(1);
    assertThat(version()).isEqualTo(version);
    assertThat(kindOf(producer.call("junk"))).isEqualTo(Kind.INVALID);
  }
}
