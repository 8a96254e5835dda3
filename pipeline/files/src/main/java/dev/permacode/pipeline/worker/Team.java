package dev.permacode.pipeline.worker;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.ClusterStatus.WorkerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The workers of one command, and how each of them stands. */
final class Team implements AutoCloseable {
  /** A worker is asked how it is once it has said nothing for this long. */
  private static final Duration BETWEEN_JOINS = Duration.ofMillis(300);

  private static final int TURNS_BETWEEN_JOINS = 3;

  /** Passing a worker over costs only work, so this can be short. */
  private static final Duration PASSED_OVER_AFTER = Duration.ofMillis(900);

  /** Where others stand idle, one of them then does its batch too. */
  private static final Duration FALTERS_AFTER = Duration.ofMillis(150);

  private static final Duration SILENT_AFTER = Duration.ofMillis(1500);

  private static final Duration TO_HEAR_OF_THE_END = Duration.ofMillis(300);

  final List<Member> members;
  final Duration timeout;

  private final Scheduler scheduler;
  private final long job;
  private final AtomicLong calls = new AtomicLong();
  private final Semaphore news = new Semaphore(0);
  private final Transport transport;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("team").factory());

  Team(List<WorkerStatus> workers, ClientContext client) {
    timeout = client.options().timeout();
    scheduler = client.scheduler();
    transport = client.transport();
    job = scheduler.randomLong();
    members = workers.stream().map(Member::new).toList();
    var _ =
        timer.scheduleWithFixedDelay(
            () -> members.forEach(Member::join),
            0,
            BETWEEN_JOINS.toMillis() / TURNS_BETWEEN_JOINS,
            TimeUnit.MILLISECONDS);
  }

  /** Starts work that calls on a member. Its end is news. */
  <R> Future<R> start(Callable<R> work) {
    FutureTask<R> task =
        new FutureTask<>(work) {
          @Override
          protected void done() {
            news.release();
          }
        };
    Thread.ofVirtual().start(task);
    return task;
  }

  /** Returns when something may have changed, or a moment has passed. */
  void awaitNews() throws InterruptedException {
    var _ = news.tryAcquire(100, TimeUnit.MILLISECONDS);
    news.drainPermits();
  }

  /** One worker. Every failure of a call names it. */
  final class Member {
    final WorkerStatus listed;
    private volatile long heardNanos = scheduler.nanoTime();
    private volatile long askedNanos;
    private volatile boolean isWatched;
    private volatile boolean hasAnswered;
    private volatile boolean hasPlace;
    private volatile boolean hasEndedJob;
    private volatile @Nullable PermacodeException trouble;
    private volatile CompletableFuture<?> joining = CompletableFuture.completedFuture(true);

    private int turns;

    private Member(WorkerStatus listed) {
      this.listed = listed;
    }

    private void join() {
      boolean isDue =
          (hasPlace && trouble == null)
              ? silence().compareTo(BETWEEN_JOINS) >= 0
              : turns++ % TURNS_BETWEEN_JOINS == 0;
      if ((isDue || isWatched) && joining.isDone() && !hasEndedJob) {
        isWatched = false;
        askedNanos = scheduler.nanoTime();
        CompletableFuture<byte[]> answer =
            send(calls.incrementAndGet(), new WorkerRequest.Join(timeout));
        joining = answer.whenComplete((_, _) -> hear(answer));
      }
    }

    private void hear(CompletableFuture<byte[]> answer) {
      boolean wasReady = isReady();
      try {
        hasPlace = ((WorkerReply.Joined) replyIn(answer)).hasPlace();
        heardNanos = scheduler.nanoTime();
        hasAnswered = true;
        trouble = null;
      } catch (PermacodeException e) {
        trouble = e;
      }
      if (!wasReady || !isReady()) {
        news.release();
      }
    }

    /** Whether it answers, and has a place for this job. */
    boolean isReady() {
      return answers() && hasPlace && silence().compareTo(PASSED_OVER_AFTER) < 0;
    }

    /** Has it asked how it is at the next turn. */
    void watch() {
      isWatched = true;
    }

    boolean falters() {
      return !joining.isDone() && scheduler.since(askedNanos).compareTo(FALTERS_AFTER) > 0;
    }

    boolean answers() {
      return hasAnswered && mayAnswer();
    }

    boolean mayAnswer() {
      return trouble == null && silence().compareTo(SILENT_AFTER) < 0;
    }

    Duration silence() {
      return scheduler.since(heardNanos);
    }

    /** Why it can't be reached, or has refused the job, if either is so. */
    @Nullable PermacodeException trouble() {
      return trouble;
    }

    /** For one that is not ready. */
    PermacodeException whyNotReady() {
      return Objects.requireNonNullElseGet(
          trouble,
          () ->
              named(
                  Kind.UNAVAILABLE,
                  answers() ? "It is busy with other jobs." : "It does not answer."));
    }

    /** An interrupt stops the call on the worker too. */
    @SuppressWarnings("unchecked") // A worker answers each request with its own type.
    <R extends WorkerReply> R call(WorkerRequest<R> request) throws InterruptedException {
      long number = calls.incrementAndGet();
      CompletableFuture<byte[]> answer = send(number, request);
      try {
        answer.get();
      } catch (ExecutionException unreachable) {
        hasPlace = false;
      } catch (InterruptedException e) {
        var _ = send(calls.incrementAndGet(), new WorkerRequest.Cancel(number));
        throw e;
      }
      R reply = (R) replyIn(answer);
      if (reply instanceof WorkerReply.Outcome) {
        hasEndedJob = true;
      }
      heardNanos = scheduler.nanoTime();
      return reply;
    }

    List<Supplier<byte[]>> fetch(WorkerReply.Kept kept, Spool into) throws InterruptedException {
      List<Supplier<byte[]>> blocks = new ArrayList<>();
      while (blocks.size() < kept.blocks()) {
        blocks.add(into.keep(call(new WorkerRequest.Fetch(kept.id(), blocks.size())).bytes()));
      }
      return blocks;
    }

    private CompletableFuture<byte[]> send(long number, WorkerRequest<?> request) {
      return transport.call(
          Address.parse(listed.address()),
          Messages.encode(new Messages.Call(listed.id(), job, number, request)));
    }

    private WorkerReply replyIn(CompletableFuture<byte[]> answer) {
      try {
        return Messages.replyIn(scheduler.join(answer));
      } catch (PermacodeException e) {
        throw named(e.kind(), e.getMessage());
      }
    }

    PermacodeException named(Kind kind, String problem) {
      return new PermacodeException(kind, "The worker at " + listed.address() + ": " + problem);
    }
  }

  /** A worker that misses the word ends the job by itself, a little later. */
  @Override
  public void close() {
    timer.shutdownNow();
    List<CompletableFuture<?>> awaited = new ArrayList<>();
    for (Member member : members) {
      if (member.hasEndedJob) {
        continue;
      }
      // After any Join that is under way, which would begin the job again.
      CompletableFuture<?> ended =
          member
              .joining
              .handle((_, _) -> true)
              .thenCompose(_ -> member.send(calls.incrementAndGet(), new WorkerRequest.End()));
      if (member.silence().compareTo(PASSED_OVER_AFTER) < 0) {
        awaited.add(ended);
      }
    }
    var _ =
        scheduler.despiteInterrupt(
            () ->
                scheduler.await(
                    CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new)),
                    TO_HEAR_OF_THE_END));
  }
}
