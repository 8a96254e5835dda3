package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Assigned;
import dev.permacode.client.Assigner;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.LoadOptions;
import dev.permacode.core.protocol.AssignedCalls;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Open bugs of get-or-assign under overload and outages, each beside a case that works. */
class StreamStallsTest extends ScriptedCluster {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int SMALL_CALLS = 2_000;

  private int ids;
  private int lookups;
  private int loadsOfJoiners;
  private boolean isJoinerFull;

  /** A client of its own. */
  private final class Producer {
    final Scene.Client client = scene.new Client();
    final Dictionary dictionary = client.open();

    CompletableFuture<Assigned> start(Strings rows) {
      return CompletableFuture.supplyAsync(() -> rows, client.process::execute)
          .thenCompose(dictionary::getOrAssignAsync);
    }
  }

  StreamStallsTest() {
    super(new Scene(1, 3, 3, 4, 16 << 20, true));
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            lookups += request instanceof NodeRequest.Encode ? 1 : 0;
          }

          @Override
          public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
            boolean isToANode = cluster.host(to.host()).isPresent();
            boolean hasBegun =
                request instanceof CatalogRequest.Begin && !(reply instanceof Reply.Failure);
            loadsOfJoiners += isToANode && hasBegun ? 1 : 0;
            isJoinerFull |= reply instanceof AssignedCalls calls && calls.isBusy();
          }
        });
  }

  private List<Producer> producers(int count) {
    return Stream.generate(Producer::new).limit(count).toList();
  }

  private Strings fresh(int count) {
    return Strings.of(IntStream.range(0, count).mapToObj(_ -> "id-" + ++ids).toList());
  }

  private static Strings one(String value) {
    return Strings.of(List.of(value));
  }

  private List<CompletableFuture<Assigned>> callOnceASecond(Producer producer, int times) {
    List<CompletableFuture<Assigned>> calls = new ArrayList<>();
    for (int i = 0; i < times; i++) {
      calls.add(producer.start(fresh(1)));
      scene.world.runFor(SECOND);
    }
    return calls;
  }

  /** Of calls that begin a second apart. */
  private int callsThatOutliveTheirTimeoutWithEveryNodeDown(int count) {
    Producer producer = new Producer();
    assertThat(scene.finish(producer.start(fresh(1)))).isCompleted();
    cluster.hosts().forEach(it -> it.process().kill());
    scene.world.runFor(SECOND);
    AtomicInteger late = new AtomicInteger();
    for (int i = 0; i < count; i++) {
      CompletableFuture<Assigned> call = producer.start(fresh(1));
      scene.world.after(TIMEOUT.plusSeconds(8), () -> late.addAndGet(call.isDone() ? 0 : 1));
      scene.world.runFor(SECOND);
    }
    scene.world.runFor(Scene.LIMIT);
    return late.get();
  }

  @Test
  void withEveryNodeDownACallEndsAfterItsTimeout() {
    assertThat(callsThatOutliveTheirTimeoutWithEveryNodeDown(1)).isZero();
  }

  @Test
  void soDoesOneThatFollowsOthers() throws Exception {
    int late = callsThatOutliveTheirTimeoutWithEveryNodeDown(30);

    KnownIssue.expectFailure("calls-outlive-their-timeout", () -> assertThat(late).isZero());
  }

  /** Each of their calls outlasts the test, so the joiner stays full. */
  private void stopLoadsAndFillTheJoiner() {
    Scene.Client host = scene.new Client();
    ClientOptions patient = ClientOptions.defaults().withTimeout(Duration.ofMinutes(10));
    List<Dictionary> others =
        Stream.generate(() -> cluster.connect(host.process, patient))
            .limit(12)
            .map(client -> host.call(_ -> client.dictionary(IDS)))
            .toList();
    cluster.witness.setHealth(Health.HANGING);
    for (Dictionary other : others) {
      Strings rows = fresh(9_000);
      var _ = host.start(_ -> other.getOrAssign(rows));
    }
    assertThat(scene.world.runUntil(() -> isJoinerFull, A_WHILE)).isTrue();
    scene.world.runFor(SECOND);
  }

  private CompletableFuture<Assigned> firstAtAFullJoiner(int calls) {
    Producer quiet = new Producer();
    stopLoadsAndFillTheJoiner();
    CompletableFuture<Assigned> first = callOnceASecond(quiet, calls).getFirst();
    scene.world.runFor(TIMEOUT.plusSeconds(15 - calls));
    return first;
  }

  @Test
  void aCallThatAFullJoinerTurnsAwayFailsAfterItsTimeout() {
    assertThat(firstAtAFullJoiner(1)).isCompletedExceptionally();
  }

  @Test
  void soDoesOneThatLaterCallsJoin() throws Exception {
    CompletableFuture<Assigned> first = firstAtAFullJoiner(30);

    KnownIssue.expectFailure("calls-outlive-their-timeout", () -> assertThat(first).isDone());
  }

  private CompletableFuture<Assigned> askForAKnownValueAfter(Runnable trouble) {
    load(IDS, "ann");
    Producer asker = new Producer();
    trouble.run();
    return scene.finish(asker.start(one("ann")));
  }

  @Test
  void aKnownValueIsAnsweredWhileLoadsAreStopped() {
    assertThat(askForAKnownValueAfter(() -> cluster.witness.setHealth(Health.HANGING)))
        .isCompleted();
  }

  @Test
  void alsoOnceOtherCallsHaveFilledTheJoiner() throws Exception {
    CompletableFuture<Assigned> known = askForAKnownValueAfter(this::stopLoadsAndFillTheJoiner);

    KnownIssue.expectFailure(
        "stopped-loads-shut-out-known-values", () -> assertThat(known).isCompleted());
  }

  private static long ended(List<CompletableFuture<Assigned>> calls) {
    return calls.stream().filter(CompletableFuture::isDone).count();
  }

  @Test
  void aProducerThatOutrunsTheClusterWaits() throws Exception {
    Producer producer = new Producer();
    cluster.witness.slowDown(Duration.ofMillis(300));
    List<CompletableFuture<Assigned>> calls =
        Stream.generate(() -> producer.start(fresh(1_000))).limit(1_200).toList();

    for (long before = -1; ended(calls) < calls.size(); scene.world.runFor(A_WHILE)) {
      assertThat(ended(calls)).as("calls keep ending").isGreaterThan(before);
      before = ended(calls);
    }

    long failed = calls.stream().filter(CompletableFuture::isCompletedExceptionally).count();
    assertThat(failed).isLessThan(calls.size());
    KnownIssue.expectFailure(
        "producers-that-outrun-the-cluster-fail-instead-of-waiting",
        () -> assertThat(failed).isZero());
  }

  private long versionsOfThirtyCallsThatMeetAnOutageOf(int nodes) {
    List<Producer> producers = producers(30);
    producers.forEach(it -> assertThat(scene.finish(it.start(fresh(1)))).isCompleted());
    long before = call(it -> it.dictionary(IDS).latest().version());
    cluster.hosts().subList(0, nodes).forEach(it -> it.process().kill());
    List<CompletableFuture<Assigned>> calls =
        producers.stream().map(it -> it.start(fresh(1))).toList();
    scene.world.runFor(Duration.ofSeconds(7));
    cluster.hosts().forEach(Host::startIfDown);
    calls.forEach(it -> assertThat(scene.finish(it)).isCompleted());
    return call(it -> it.dictionary(IDS).latest().version()) - before;
  }

  @Test
  void callsShareTheirLoads() {
    assertThat(versionsOfThirtyCallsThatMeetAnOutageOf(0)).isLessThan(15);
  }

  @Test
  void alsoAfterAnOutageOfEveryNode() throws Exception {
    long versions = versionsOfThirtyCallsThatMeetAnOutageOf(3);

    KnownIssue.expectFailure(
        "outage-turns-each-producer-into-a-load", () -> assertThat(versions).isLessThan(15));
  }

  private int lookupsForSmallCallsOf(IntFunction<String> value) {
    Producer producer = new Producer();
    List<Strings> rows =
        IntStream.range(0, SMALL_CALLS).mapToObj(value).map(it -> one(it)).toList();
    lookups = 0;
    producer
        .client
        .call(
            it -> {
              Assigner assigner =
                  it.dictionary(IDS).newAssigner(Reading.DEFAULT, Assigner.OnInvalid.NULL);
              return rows.stream().map(assigner::getOrAssignAsync).toList();
            })
        .forEach(it -> assertThat(scene.finish(it)).isCompleted());
    return lookups;
  }

  private static String uuid(int number) {
    return new UUID(0xabcdef00_00004000L, 1L << 63 | number).toString();
  }

  private void holdUuids(int inCapitals) {
    List<String> held =
        IntStream.range(0, 7_000)
            .mapToObj(n -> n < inCapitals ? uuid(-1 - n).toUpperCase(Locale.ROOT) : uuid(-1 - n))
            .toList();
    LoadOptions exactly = LoadOptions.defaults().withReading(Reading.EXACT);
    call(it -> it.dictionary(IDS).load(exactly, Strings.of(held)));
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.UUID)));
  }

  @Test
  void junkOfSixteenCharactersIsJudgedForAllCallsAtOnce() throws Exception {
    holdUuids(0);
    assertThat(lookupsForSmallCallsOf(n -> n % 2 == 0 ? uuid(n) : "{advertisingId}"))
        .isLessThan(SMALL_CALLS);

    int ofSixteen =
        lookupsForSmallCallsOf(n -> n % 2 == 0 ? uuid(SMALL_CALLS + n) : "${advertisingId}");

    KnownIssue.expectFailure(
        "joiner-judges-one-call-at-a-time", () -> assertThat(ofSixteen).isLessThan(SMALL_CALLS));
  }

  @Test
  void soAreIdsOfOneSpelling() {
    holdUuids(0);

    assertThat(lookupsForSmallCallsOf(n -> uuid(SMALL_CALLS + n))).isLessThan(SMALL_CALLS);
  }

  @Test
  void andIdsThatMayHaveASecond() throws Exception {
    holdUuids(2_000);

    int ofTwoSpellings = lookupsForSmallCallsOf(n -> uuid(SMALL_CALLS + n));

    KnownIssue.expectFailure(
        "joiner-judges-one-call-at-a-time",
        () -> assertThat(ofTwoSpellings).isLessThan(SMALL_CALLS));
  }

  private boolean isAnsweredSoonWithTheJoinerCutOff(boolean bothWays) {
    Producer producer = new Producer();
    Dictionary ids = producer.dictionary;
    int node = ids.topology().layout(ids.id()).joiners()[0];
    Host joiner = cluster.host(ids.topology().member(node).address().host()).orElseThrow();
    if (joiner.leadingTerm() != 0) {
      joiner.handOverLead();
      scene.world.runFor(A_WHILE);
    }
    for (Host other : cluster.hosts()) {
      if (!other.equals(joiner)) {
        cluster.network.swallow(joiner.name(), other.name());
        if (bothWays) {
          cluster.network.swallow(other.name(), joiner.name());
        }
      }
    }
    scene.world.runFor(A_WHILE);
    load(IDS, "a plain load goes on");
    CompletableFuture<Assigned> answer = producer.start(fresh(1));
    scene.world.runFor(Duration.ofSeconds(8));
    return answer.isDone() && !answer.isCompletedExceptionally();
  }

  @Test
  void callsLeaveAJoinerThatIsCutOff() {
    assertThat(isAnsweredSoonWithTheJoinerCutOff(true)).isTrue();
  }

  @Test
  void andOneThatOnlyCannotDialOut() throws Exception {
    boolean isAnswered = isAnsweredSoonWithTheJoinerCutOff(false);

    KnownIssue.expectFailure(
        "joiner-that-cannot-dial-out-stalls-every-stream", () -> assertThat(isAnswered).isTrue());
  }

  /** A load takes a page of at least 128 KiB, and the joiner may use an eighth of 16 MiB. */
  @Test
  void callsWithTermsOfTheirOwnOpenNoMoreLoadsThanFitTheJoinersBudget() throws Exception {
    List<Producer> producers = producers(60);
    // None of those loads ends within the test.
    cluster.witness.slowDown(SECOND.multipliedBy(2));
    for (Producer producer : producers) {
      Strings row = fresh(1);
      Reading itsOwn = Reading.DEFAULT.withNulls(List.of("none-" + ids));
      var _ = producer.client.start(_ -> producer.dictionary.newAssigner(itsOwn).getOrAssign(row));
    }
    scene.world.runFor(SECOND.multipliedBy(3));

    assertThat(loadsOfJoiners).isPositive();
    KnownIssue.expectFailure(
        "heaps-fill-outside-any-budget", () -> assertThat(loadsOfJoiners).isLessThanOrEqualTo(16));
  }
}
