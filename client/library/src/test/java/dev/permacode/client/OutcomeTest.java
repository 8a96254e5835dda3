package dev.permacode.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Rule;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failed load says that it did not commit only when the catalog has made sure of that. */
class OutcomeTest {
  private static final Address NODE = new Address("node", 1);
  private static final DictionarySpec SPEC = new DictionarySpec(1, "users", 1, 1, 1, 64, 1);
  private static final Reply TROUBLE = new Reply.Failure(Kind.DISK_FULL, "A disk is full.");
  private static final Version VERSION =
      new Version(1, "id", 1, 1, 1, 1, 0, Version.Kind.LOAD, 0, "");
  private static final RuleState VALUES = RuleState.of(Rule.DEFAULT);
  private static final long ERA = 11;
  private static final Reply STOPPED = new LoadState.Stopped(false, ERA);
  private static final Reply COMMITTED =
      new LoadState.Committed(
          VERSION, 7, new long[] {0}, Lineage.empty(SPEC).then(VERSION), VALUES);

  @TempDir Path folder;

  // The cluster's answers. The last in each queue is repeated.
  private final Queue<Reply> toBegin = new ArrayDeque<>(List.of(open(7)));
  private final Queue<Reply> toDelivered = new ArrayDeque<>();
  private Reply toWithdraw = STOPPED;
  private Reply toEncode = TROUBLE;
  private long withdrawnFrom;

  private static Topology topology() {
    Layout layout = new Layout(SPEC, 1, new int[] {0}, List.of());
    return new Topology(
        1, 1, List.of(new Member(0, NODE, "", false)), List.of(layout), FormatLevel.newest());
  }

  private static LoadState open(long attempt) {
    return new LoadState.Open(
        attempt,
        Lineage.empty(SPEC),
        Strikes.NONE,
        topology().edition(SPEC.id()),
        0,
        "",
        VALUES,
        ERA,
        Optional.empty(),
        false);
  }

  private static Reply noCode() {
    return new Reply.Blocks(List.of(PackedCodes.pack(new long[1])));
  }

  private static Reply next(Queue<Reply> answers) {
    return answers.size() > 1 ? answers.remove() : answers.element();
  }

  private synchronized Reply answer(Request<?> request) {
    if (request instanceof CatalogRequest.Describe) {
      return topology();
    } else if (request instanceof CatalogRequest.Begin) {
      return next(toBegin);
    } else if (request instanceof CatalogRequest.Report report) {
      return report.hold() ? next(toDelivered) : open(report.writer().attempt());
    } else if (request instanceof CatalogRequest.Withdraw withdraw) {
      withdrawnFrom = withdraw.writer().attempt();
      return toWithdraw;
    }
    return request instanceof NodeRequest.Offer ? noCode() : toEncode;
  }

  private PermacodeException failedLoad(Reply... afterDelivery) {
    toDelivered.addAll(List.of(afterDelivery));
    Permacode client =
        Permacode.over(
            new SystemScheduler(),
            (to, request) ->
                CompletableFuture.completedFuture(
                    Codec.encode(Reply.class, answer(Envelope.decode(request).request()))),
            new LocalDisk(folder),
            List.of(NODE),
            ClientOptions.defaults());
    return catchThrowableOfType(
        PermacodeException.class,
        () -> client.dictionary("users").load("id", Strings.of(List.of("a"))));
  }

  @Test
  void aFailureIsCertainOnceTheAttemptIsStopped() {
    assertThat(failedLoad(TROUBLE).kind()).isEqualTo(Kind.DISK_FULL);
    assertThat(withdrawnFrom).isEqualTo(7);
  }

  @Test
  void aLeaderThatCameAfterTheRunCouldCommitGivesNoCertainty() {
    toWithdraw = new LoadState.Stopped(false, ERA + 2);
    assertThat(failedLoad(TROUBLE).kind()).isEqualTo(Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void theOutcomeIsUnknownWhileTheAttemptStaysOpen() {
    toWithdraw = open(7);
    assertThat(failedLoad(TROUBLE).kind()).isEqualTo(Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void theOutcomeIsUnknownIfTheCatalogCannotBeReached() {
    toWithdraw = new Reply.Elsewhere(List.of(), "There is no leader.");
    assertThat(failedLoad(TROUBLE).kind()).isEqualTo(Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void aCommitThatBeatTheWithdrawalIsReported() {
    toWithdraw = COMMITTED;
    assertThat(failedLoad(TROUBLE)).hasMessageContaining("did commit, as version 1");
  }

  @Test
  void aFailureToFetchTheCodesSaysThatTheLoadCommitted() {
    PermacodeException failure = failedLoad(COMMITTED);
    assertThat(failure.kind()).isEqualTo(Kind.OUTCOME_UNKNOWN);
    assertThat(failure).hasMessageContaining("did commit");
  }

  @Test
  void aStringThatTheCommittedRunLackedIsAnErrorAndNotAnEmptyCode() {
    toEncode = noCode();
    assertThat(failedLoad(COMMITTED).kind()).isEqualTo(Kind.MISSING);
  }

  /** Attempt 7 has the run's pieces, and would be left to commit after a certain failure. */
  @Test
  void aReplacedLeaderCannotLeadTheWriterBackToAnEarlierAttempt() {
    toBegin.add(open(5));
    assertThat(failedLoad(STOPPED, TROUBLE).kind()).isEqualTo(Kind.DISK_FULL);
    assertThat(withdrawnFrom).isEqualTo(7);
  }
}
