package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import dev.permacode.records.Attempt;
import dev.permacode.server.ManualClock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard on three replicas, of which one has worked out a wrong segment. */
class RebaseRoundTest {
  private static final Acknowledgement RIGHT = new Acknowledgement(0, 10, 77);
  private static final Acknowledgement WRONG = new Acknowledgement(0, 11, 78);

  @TempDir Path folder;
  private final ManualClock clock = new ManualClock();
  private final Map<Integer, Acknowledgement> running = new HashMap<>();
  private final List<Integer> askedToRecheck = new ArrayList<>();

  private Reply answer(Address to, Envelope envelope) {
    Acknowledgement content = running.get(envelope.node());
    if (content == null) {
      throw PermacodeException.unavailable(to + " is down.");
    } else if (envelope.request() instanceof NodeRequest.Rebase rebase) {
      return new Reply.Rebased(
          envelope.node(), rebase.rebase(), rebase.parent().digest(), List.of(content));
    }
    assertThat(envelope.request()).isEqualTo(new NodeRequest.Recheck(1, 0));
    askedToRecheck.add(envelope.node());
    return new Reply.Done();
  }

  private RebaseRound begin() {
    Office office = FakeNodes.office(clock, folder, this::answer);
    FakeNodes.createOnThree(office, 1, 3);
    return new RebaseRound(
        office, new Signal(clock), new Attempt(1, 1, "id", 1), new long[] {7}, Optional.empty());
  }

  private boolean mayCommit(RebaseRound round) {
    clock.seconds++;
    round.advance();
    return round.advance();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoRightReplicasOutvoteTheWrongOneWhicheverAnswersFirst(int odd) {
    IntStream.range(0, 3).forEach(node -> running.put(node, node == odd ? WRONG : RIGHT));
    try (RebaseRound round = begin()) {
      assertThat(mayCommit(round)).isTrue();
      assertThat(round.commit().counts()).containsExactly(RIGHT.count());
      assertThat(round.commit().segmentDigests()).containsExactly(RIGHT.digest());
    }
    assertThat(askedToRecheck).containsExactly(odd);
  }

  @Test
  void withOneAgainstOneNothingCommitsAndBothAreChecked() {
    running.putAll(Map.of(0, WRONG, 1, RIGHT));
    try (RebaseRound round = begin()) {
      assertThat(mayCommit(round)).isFalse();
      assertThat(round.waitingFor(_ -> true))
          .contains("disagree", "node:1", "node:2")
          .doesNotContain("node:3");
    }
    assertThat(askedToRecheck).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void theThirdReplicaBreaksATieWhenItReturns() {
    running.putAll(Map.of(0, WRONG, 1, RIGHT));
    try (RebaseRound round = begin()) {
      assertThat(mayCommit(round)).isFalse();
      running.put(2, RIGHT);
      assertThat(mayCommit(round)).isTrue();
      assertThat(round.commit().counts()).containsExactly(RIGHT.count());
    }
  }
}
