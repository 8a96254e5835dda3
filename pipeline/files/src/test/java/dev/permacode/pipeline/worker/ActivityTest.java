package dev.permacode.pipeline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.CommitTerms;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Strikes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

final class ActivityTest {
  private static final int HEARTBEATS = 10_000;

  @Test
  void aReadersHeartbeatsCountOnlyWhileTheyReportMoreRows() {
    assertThat(riseOverHeartbeats(beat -> beat)).isGreaterThanOrEqualTo(HEARTBEATS);
    // The megabytes of tests beside this one count too.
    assertThat(riseOverHeartbeats(_ -> 7)).isLessThan(HEARTBEATS / 2);
  }

  private static long riseOverHeartbeats(LongUnaryOperator workAt) {
    WatchedTransport activity =
        new WatchedTransport((_, _) -> new CompletableFuture<>(), new FileWaits());
    long before = activity.count();
    for (long beat = 0; beat < HEARTBEATS; beat++) {
      var report =
          new CatalogRequest.Report(
              new CatalogRequest.Writer(1, "h", 1, 0, 1),
              new long[0],
              beat,
              CatalogRequest.Phase.READING,
              Strikes.NONE,
              0,
              false,
              0,
              0,
              Optional.empty(),
              workAt.applyAsLong(beat),
              List.of(),
              CommitTerms.NONE,
              Optional.empty());
      var _ =
          activity.call(
              new Address("127.0.0.1", 1), List.of(new Envelope(1, 0, 0, report).encode()));
    }
    return activity.count() - before;
  }
}
