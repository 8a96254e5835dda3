package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Wiretap;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Calls that wait together share a load, and each fares as it would alone. */
class GetOrAssignTest extends ScriptedCluster {
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();

  GetOrAssignTest() {
    super(new Scene(1, 3, 4, 1 << 30));
  }

  private List<CompletableFuture<Assigned>> together(List<List<String>> calls) {
    List<CompletableFuture<Assigned>> answers =
        client.call(_ -> calls.stream().map(Strings::of).map(ids::getOrAssignAsync).toList());
    answers.forEach(answer -> assertThat(scene.finish(answer)).isDone());
    return answers;
  }

  /** A lone call waits for nothing, so these queue behind a lookup that gets no answer yet. */
  private List<CompletableFuture<Assigned>> afterWaitingTogether(List<List<String>> calls) {
    cluster.hosts().forEach(host -> host.process().pause());
    CompletableFuture<Assigned> ahead = client.call(_ -> ids.getOrAssignAsync(new Strings()));
    scene.world.runFor(Duration.ofMillis(200));
    List<CompletableFuture<Assigned>> answers =
        client.call(_ -> calls.stream().map(Strings::of).map(ids::getOrAssignAsync).toList());
    assertThat(ahead).isNotDone();
    cluster.hosts().forEach(host -> host.process().resume());
    answers.forEach(answer -> assertThat(scene.finish(answer)).isDone());
    return answers;
  }

  private static List<String> numbers(int from, int to) {
    return IntStream.range(from, to).mapToObj(Integer::toString).toList();
  }

  private Snapshot latest() {
    return client.call(_ -> ids.latest());
  }

  private static String refusal(CompletableFuture<?> answer, Kind... kinds) {
    assertThat(answer).isCompletedExceptionally();
    assertThat(((PermacodeException) answer.exceptionNow()).kind()).isIn((Object[]) kinds);
    return answer.exceptionNow().getMessage();
  }

  @Test
  void waitingCallsShareAVersionAndKnownValuesNeedNone() {
    List<List<String>> calls = IntStream.range(0, 50).mapToObj(n -> numbers(n, n + 9)).toList();
    for (int round = 0; round < 2; round++) {
      List<CompletableFuture<Assigned>> answers = afterWaitingTogether(calls);
      Snapshot latest = latest();
      assertThat(latest.version()).isEqualTo(1);
      assertThat(latest.size()).isEqualTo(58);
      for (int call = 0; call < calls.size(); call++) {
        Strings values = Strings.of(calls.get(call));
        assertThat(answers.get(call).resultNow().mark()).isEqualTo(latest.mark());
        assertThat(answers.get(call).resultNow().codes().array())
            .isEqualTo(client.call(_ -> latest.encode(values).array()));
      }
    }
  }

  @Test
  void oneNewValueAmongManyKnownOnesGetsItsCode() {
    assertThat(together(List.of(numbers(0, 999))).getFirst().resultNow().mark().version())
        .isEqualTo(1);
    var answers = together(List.of(numbers(0, 999), numbers(0, 1000)));
    assertThat(answers.get(0).resultNow().mark().version()).isEqualTo(1);
    assertThat(answers.get(1).resultNow().codes().get(999)).isEqualTo(1000);
  }

  @Test
  void othersRowsDiluteNoCallsInvalidOnes() {
    client.call(
        _ -> ids.alter(it -> it.withKind(ValueKind.INTEGER).withMaxInvalid(Fraction.parse("25%"))));
    var answers =
        together(
            List.of(
                numbers(0, 100),
                List.of("500", "junk"),
                List.of("600", "1", "2", "junk"),
                List.of("junk")));
    assertThat(answers.get(0).resultNow().invalid()).isZero();
    assertThat(refusal(answers.get(1), Kind.INVALID)).contains("index 1", "1 of 2 rows");
    assertThat(answers.get(2).resultNow().invalid()).isEqualTo(1);
    assertThat(answers.get(2).resultNow().codes().has(3)).isFalse();
    refusal(answers.get(3), Kind.INVALID);
    assertThat(latest().size()).isEqualTo(101);
  }

  @Test
  void aRowThatCannotBeReadFailsOnlyItsOwnCall() {
    client.call(_ -> ids.load(Strings.of(List.of("'7'"))));
    client.call(_ -> ids.alter(it -> it.withKind(ValueKind.INTEGER)));

    var answers =
        together(List.of(List.of("7"), List.of("1".repeat(Strings.MAX_VALUE_BYTES)), List.of("8")));

    assertThat(answers.get(0).resultNow().codes().get(0)).isEqualTo(1);
    refusal(answers.get(1), Kind.INVALID);
    assertThat(answers.get(2).resultNow().codes().get(0)).isEqualTo(2);
  }

  @Test
  void aRefusedLoadIsSplit() {
    client.call(_ -> ids.alter(it -> it.withMaxNew(10)));
    var answers =
        together(List.of(numbers(0, 8), numbers(10, 21), numbers(30, 38), numbers(40, 48)));
    assertThat(refusal(answers.get(1), Kind.INVALID)).contains("would add 11 strings");
    assertThat(List.of(answers.get(0), answers.get(2), answers.get(3)))
        .allSatisfy(answer -> assertThat(answer.resultNow().codes().gaps()).isZero());
    assertThat(latest().size()).isEqualTo(24);
  }

  @Test
  void soIsOneThatCouldNotWithdraw() {
    client.call(_ -> ids.alter(it -> it.withMaxNew(10)));
    loseWithdrawals();
    var answers = afterWaitingTogether(List.of(numbers(10, 21), numbers(30, 38), numbers(40, 48)));
    assertThat(refusal(answers.get(0), Kind.OUTCOME_UNKNOWN)).contains("would add 11 strings");
    assertThat(answers.subList(1, 3)).allSatisfy(answer -> assertThat(answer).isCompleted());
    assertThat(latest().size()).isEqualTo(16);
  }

  private void loseWithdrawals() {
    cluster.network.setDetainer(
        (request, isReply, _) -> isReply && Wiretap.kindOf(request).equals("Withdraw"));
  }

  @Test
  void ofTwoCallsWithRivalSpellingsTheFirstIsLetIn() {
    String id = "3f2b8c1e-9d4a-4c7b-8e5f-0a1b2c3d4e5f";
    var answers = afterWaitingTogether(List.of(List.of(id), List.of(id.toUpperCase(Locale.ROOT))));
    assertThat(answers.get(0)).isCompletedWithValueMatching(it -> it.codes().get(0) == 1);
    assertThat(refusal(answers.get(1), Kind.INVALID)).contains("index 0", "two codes");
  }

  @Test
  void soIsItIfTheirLoadCouldNotWithdraw() {
    String id = "3f2b8c1e-9d4a-4c7b-8e5f-0a1b2c3d4e5f";
    loseWithdrawals();
    var answers = afterWaitingTogether(List.of(List.of(id), List.of(id.toUpperCase(Locale.ROOT))));
    assertThat(answers.get(0)).isCompletedWithValueMatching(it -> it.codes().get(0) == 1);
    assertThat(refusal(answers.get(1), Kind.INVALID, Kind.OUTCOME_UNKNOWN)).contains("index 0");
  }

  @Test
  void othersKnownRowsHideNoWrongColumn() {
    for (int load = 0; load < 4; load++) {
      client.call(_ -> ids.load(Strings.of(numbers(0, 500))));
    }
    var answers = together(List.of(numbers(0, 501), numbers(100_000, 111_000)));
    assertThat(refusal(answers.get(1), Kind.INVALID)).contains("Check the column");
    assertThat(latest().size()).isEqualTo(501);
  }

  @Test
  void everyCallHearsOfAnOutageAndMayBeRepeated() {
    List<List<String>> calls = List.of(numbers(0, 5), numbers(5, 9));
    cluster.hosts().forEach(Host::losePower);
    together(calls).forEach(answer -> refusal(answer, Kind.UNAVAILABLE));
    cluster.hosts().forEach(Host::startIfDown);
    scene.awaitStatus(ClusterStatus::ready);
    together(calls).forEach(answer -> assertThat(answer).isCompleted());
    assertThat(latest().size()).isEqualTo(9);
  }
}
