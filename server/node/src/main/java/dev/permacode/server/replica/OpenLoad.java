package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.storage.Chain;
import dev.permacode.storage.StagedSegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What this node holds in memory for one attempt: its offers, its candidates, and its staging. */
final class OpenLoad implements AutoCloseable {
  /** After the outcome, for writers to fetch codes and slower replicas to finish copying. */
  private static final Duration LINGER = Duration.ofSeconds(4);

  /** After this much quiet a load can do without a stopping node at little cost. */
  private static final Duration QUIET_WHEN_OPEN = Duration.ofSeconds(2);

  private static final Duration QUIET_WHEN_CLOSED = Duration.ofMillis(500);

  private static final int COPY_REPLY_BYTES = 2 << 20;
  private static final byte[] NOTHING = {};

  final Offers offers;
  final Candidates candidates;

  /** Raised when a piece arrives, a segment is written, or staging ends. */
  final Signal news;

  private final Shards shards;
  private final Deadline linger;
  private final AtomicLong rebaseSteps = new AtomicLong();
  private volatile boolean closed;
  private volatile @Nullable StagingPass pass;

  OpenLoad(Shards shards, Function<OpenLoad, GroupSearch> newSearch) {
    this.shards = shards;
    this.candidates = new Candidates(shards.machine);
    this.news = new Signal(shards.machine.scheduler());
    this.linger = new Deadline(shards.machine.scheduler(), LINGER);
    this.offers =
        new Offers(
            shards.machine.scheduler(),
            shards.machine.searches(),
            shards.machine.lookupThreads() + 1,
            new WorkCount(shards.machine.scheduler(), shards.machine.cache()),
            () -> inRoom(newSearch.apply(this)));
  }

  private Consumer<List<Offers.Waiting>> inRoom(GroupSearch search) {
    return group ->
        shards
            .machine
            .heap()
            .searches
            .run(
                group.stream().mapToLong(Offers.Waiting::searchBytes).sum(),
                () -> search.answer(group));
  }

  /** Fails as soon as one piece does. */
  CompletableFuture<Reply> offer(NodeRequest.Offer offer) {
    List<CompletableFuture<byte[]>> codes = offers.add(offer);
    CompletableFuture<Boolean> all = new CompletableFuture<>();
    AtomicInteger left = new AtomicInteger(codes.size());
    BiConsumer<byte[], @Nullable Throwable> noteAnswer =
        (_, failure) -> {
          if (failure != null) {
            all.completeExceptionally(failure);
          } else if (left.decrementAndGet() == 0) {
            all.complete(true);
          }
        };
    for (CompletableFuture<byte[]> each : codes) {
      var _ = each.whenComplete(noteAnswer);
    }
    if (codes.isEmpty()) {
      all.complete(true);
    }
    news.raiseAfter(all);
    return all.thenApply(
        _ -> new Reply.Blocks(codes.stream().map(CompletableFuture::join).toList()));
  }

  /** Counts each read, and each segment that gets further. A try that fails counts for nothing. */
  Reply.Acknowledgement rebase(StagedSegment segment, Chain chain, long size) {
    AtomicLong own = new AtomicLong();
    Runnable step =
        () -> {
          own.incrementAndGet();
          rebaseSteps.incrementAndGet();
        };
    boolean isNew = segment.isUntriedAt(size);
    try {
      Reply.Acknowledgement left =
          shards.machine.cache().observing(step, () -> segment.rebase(chain, size));
      rebaseSteps.addAndGet(isNew ? 1 : 0);
      return left;
    } catch (PermacodeException e) {
      rebaseSteps.addAndGet(-own.get());
      throw e;
    }
  }

  long rebaseSteps() {
    return rebaseSteps.get();
  }

  /** Whether the catalog has recorded the attempt's outcome. */
  boolean isClosed() {
    return closed;
  }

  void noteClosed() {
    if (!closed) {
      closed = true;
      touch();
      news.raise();
    }
  }

  void touch() {
    linger.restart();
  }

  boolean isSpent() {
    return closed && linger.passed() && !isStaging();
  }

  boolean isInUse() {
    Duration quiet = LINGER.minus(linger.left());
    return isStaging()
        || !offers.work().isIdle()
        || quiet.compareTo(closed ? QUIET_WHEN_CLOSED : QUIET_WHEN_OPEN) < 0;
  }

  boolean isStaging() {
    StagingPass current = pass;
    return current != null && !current.isDone();
  }

  /** The leader has gone on to the rebase. */
  void noteMajority() {
    Optional.ofNullable(pass).ifPresent(current -> current.spare.noteMajority());
  }

  private void awaitStaging(Deadline deadline) {
    news.await(() -> !isStaging(), deadline.left());
  }

  Reply.Staged stage(NodeRequest.Stage request) {
    Deadline hold = new Deadline(shards.machine.scheduler(), Call.HOLD);
    StagingId id = StagingId.of(request.attempt(), request.runs());
    Layout layout = shards.layout();
    int[] held =
        Arrays.stream(layout.shardsOf(shards.machine.membership().id()))
            .filter(request::touches)
            .toArray();
    Routing routing = new Routing(layout, request.strikes());
    StagingPass current = passFor(request, routing, held);
    if (!current.isFor(id, routing)) {
      current.cancel();
      awaitStaging(hold);
      current = passFor(request, routing, held);
    }
    if (current.isFor(id, routing) && request.delivered()) {
      current.noteDelivered();
    }
    if (news.await(current::hasNews, hold.left())) {
      current.noteReporting();
    }
    int[] durable = Arrays.stream(held).filter(shard -> durable(id, shard).isPresent()).toArray();
    boolean complete = durable.length == held.length;
    if (current.isFor(id, routing)) {
      return current.report(durable, complete);
    }
    // The last pass has yet to end, and never will if the disk hangs.
    int self = shards.machine.membership().id();
    int toBuild =
        (int)
            Arrays.stream(held)
                .filter(s -> routing.serverOf(s) == self && durable(id, s).isEmpty())
                .count();
    return new Reply.Staged(complete, durable, new int[0], toBuild, toBuild, 0, false, "", 0);
  }

  /** The pass that is running, or else a new one for what is still lacking. */
  private synchronized StagingPass passFor(NodeRequest.Stage request, Routing routing, int[] held) {
    StagingPass current = pass;
    if (current == null || current.isDone()) {
      StagingId id = StagingId.of(request.attempt(), request.runs());
      int[] lacking = Arrays.stream(held).filter(shard -> durable(id, shard).isEmpty()).toArray();
      if (current != null && lacking.length == 0 && current.isFor(id, routing)) {
        // Other holders may still be copying from it.
        return current;
      }
      boolean isFirst = current == null || !current.isFor(id, routing);
      current = new StagingPass(shards, this, request, routing, lacking, isFirst);
      pass = current;
      shards.machine.scheduler().execute(current::run);
    }
    return current;
  }

  private Optional<StagedSegment> durable(StagingId id, int shard) {
    return shards.holdings.find(shard).flatMap(holding -> holding.staged(id));
  }

  Optional<StagedSegment> copyable(StagingId id, int shard) {
    return Optional.ofNullable(pass)
        .flatMap(p -> p.written(id, shard))
        .or(() -> durable(id, shard));
  }

  Reply.Extents copy(NodeRequest.Copy request) {
    touch();
    news.await(
        () ->
            Arrays.stream(request.shards())
                .anyMatch(s -> copyable(request.staging(), s).isPresent()),
        Call.HOLD);
    // Each read may queue behind the searches. Many in one reply would outlast the caller's
    // patience, and this node would get a strike.
    Deadline reading = new Deadline(shards.machine.scheduler(), Call.HOLD);
    List<Reply.Extent> extents = new ArrayList<>();
    int bytes = 0;
    for (int i = 0; i < request.shards().length && bytes < COPY_REPLY_BYTES; i++) {
      StagedSegment segment = copyable(request.staging(), request.shards()[i]).orElse(null);
      if (segment == null) {
        continue;
      }
      byte[] header = segment.encodeHeader();
      if (segment.extents() == 0) {
        extents.add(new Reply.Extent(header, 0, NOTHING, NOTHING));
      }
      for (int n = request.extents()[i]; n < segment.extents() && bytes < COPY_REPLY_BYTES; n++) {
        if (bytes + segment.extentBytes(n) > request.maxBytes()) {
          return new Reply.Extents(extents, true);
        }
        bytes += segment.extentBytes(n);
        int room = n + 1 == segment.extents() ? request.maxBytes() - bytes : 0;
        byte[] draft = segment.draft().filter(it -> it.length <= room).orElse(NOTHING);
        extents.add(new Reply.Extent(header, n, segment.readExtent(n), draft));
        bytes += draft.length;
        if (reading.passed()) {
          return new Reply.Extents(extents, false);
        }
      }
    }
    return new Reply.Extents(extents, false);
  }

  @Override
  public void close() {
    Optional.ofNullable(pass).ifPresent(StagingPass::cancel);
    offers.close();
    candidates.close();
  }
}
