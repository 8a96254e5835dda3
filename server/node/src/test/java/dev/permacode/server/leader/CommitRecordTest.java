package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import dev.permacode.records.Command;
import dev.permacode.server.ManualClock;
import dev.permacode.server.catalog.Catalog;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bit flips in the leader's record of a commit, before a checksum covers it. */
class CommitRecordTest {
  private static Reply acknowledge(int node, NodeRequest.Rebase rebase, long firstDigest) {
    return new Reply.Rebased(
        node,
        rebase.rebase(),
        rebase.parent().digest(),
        List.of(new Acknowledgement(0, 5, firstDigest), new Acknowledgement(1, 6, 88)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void norDoesOneWrongAnswerOfAnOnlyReplica(int wrongAnswer, @TempDir Path folder) {
    Map<Integer, Integer> answers = new HashMap<>();
    ManualClock clock = new ManualClock();
    Office office =
        FakeNodes.office(
            clock,
            folder,
            (_, call) ->
                acknowledge(
                    call.node(),
                    (NodeRequest.Rebase) call.request(),
                    answers.merge(call.node(), 1, Integer::sum) == wrongAnswer ? 76 : 77));
    FakeNodes.createOnThree(office, 2, 1);
    office.propose(new Command.Begin(1, "hour", 1));
    try (RebaseRound round = newRound(office)) {
      while (!round.advance()) {
        assertThat(++clock.seconds).isLessThan(10);
      }

      assertThat(round.commit().segmentDigests()).containsExactly(77, 88);
    }
  }

  private static RebaseRound newRound(Office office) {
    return new RebaseRound(
        office,
        new Signal(office.scheduler),
        office.catalog.attempts().getFirst(),
        new long[] {9},
        Optional.empty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"digest", "count", "shard", "run"})
  void itNeverReachesTheLog(String field, @TempDir Path folder) {
    Office office =
        FakeNodes.office(
            new ManualClock(),
            folder,
            (_, call) -> acknowledge(call.node(), (NodeRequest.Rebase) call.request(), 77));
    FakeNodes.createOnThree(office, 2, 3);
    office.propose(new Command.Begin(1, "hour", 1));
    try (RebaseRound round = newRound(office)) {
      round.advance();
      assertThat(round.advance()).isTrue();
      Command.Commit commit = round.commit();
      assertThat(round.encode(commit)).isEqualTo(Catalog.encode(commit));

      switch (field) {
        case "digest" -> commit.segmentDigests()[0] ^= 1;
        case "count" -> commit.counts()[1] ^= 1;
        case "shard" -> commit.shards()[0] ^= 1;
        default -> commit.runs()[0] ^= 1;
      }

      assertThatThrownBy(() -> round.encode(commit)).hasMessageContaining("changed in memory");
    }
  }
}
