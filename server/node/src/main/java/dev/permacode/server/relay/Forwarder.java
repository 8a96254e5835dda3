package dev.permacode.server.relay;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.CatalogRequest.Report;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.Codec;
import dev.permacode.server.replica.Membership;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A relay's work for nodes and writers: it makes one request to the catalog of many that are alike.
 * Only requests whose answers may be a little old come this way, so no linearizable read does.
 */
public final class Forwarder {
  private static final Duration FRESH_FOR = Duration.ofMillis(500);

  /** The commit waits this long for the last writer's report. */
  private static final Duration LINGER = Duration.ofMillis(10);

  /** All writers of an attempt get the same answer. */
  private record Attempt(long dictionary, String loadId, long id) {}

  private record Watch(Attempt attempt, long routing) {}

  private final Scheduler scheduler;
  private final Membership membership;
  private final Shared<ByteBuffer, Reply> answers;
  private final Shared<Watch, LoadState> watches;
  private final KeyedBatches<Attempt, Report, LoadState> batches;

  public Forwarder(Scheduler scheduler, Membership membership) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.answers = new Shared<>(scheduler, FRESH_FOR);
    this.watches = new Shared<>(scheduler, Duration.ZERO);
    this.batches =
        new KeyedBatches<>(
            scheduler,
            LINGER,
            reports -> membership.ask(new CatalogRequest.Reports(reports, false)));
  }

  public Reply forward(CatalogRequest<?> request) {
    return switch (request) {
      case Report report -> report(report);
      case CatalogRequest.Begin _,
          CatalogRequest.Revision _,
          CatalogRequest.Describe _,
          CatalogRequest.DescribeAll _,
          CatalogRequest.History _ ->
          answers.get(
              ByteBuffer.wrap(Codec.encode(CatalogRequest.class, request)),
              () -> membership.ask(request));
      default -> throw PermacodeException.invalid("Only the catalog itself answers that request.");
    };
  }

  /** Every report goes in a batch. One held report waits at the leader, for all that are held. */
  private LoadState report(Report report) {
    CatalogRequest.Writer writer = report.writer();
    Attempt attempt = new Attempt(writer.dictionary(), writer.loadId(), writer.attempt());
    CompletableFuture<LoadState> batched = batches.add(attempt, report);
    return report.hold()
        ? watches.get(
            new Watch(attempt, report.routing()),
            () -> membership.ask(new CatalogRequest.Reports(List.of(report), true)))
        : scheduler.join(batched);
  }
}
