package dev.permacode.pipeline.worker;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.ClusterStatus.WorkerStatus;
import dev.permacode.store.Audience;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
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

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(25);
  private static final Duration SILENT_AFTER = Duration.ofMillis(1500);

  private static final Duration TO_HEAR_OF_THE_END = Duration.ofMillis(300);

  private static final Duration BETWEEN_LISTS = Duration.ofSeconds(2);

  /** Beyond the timeout, so that a worker's own account of a wait comes first. */
  private static final long GRACE_NANOS = Duration.ofSeconds(5).toNanos();

  final List<Member> members = new CopyOnWriteArrayList<>();
  final Duration timeout;

  private final Scheduler scheduler;
  private final long job;
  private final AtomicLong calls = new AtomicLong();
  private final Semaphore news = new Semaphore(0);
  private final Transport transport;
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().name("team").factory());

  private final int umask;

  /** Whether it needs a place on every worker, and has yet to get them. */
  private boolean isGathering;

  private Team(List<WorkerStatus> workers, ClientContext client, boolean needsAll)
      throws IOException {
    timeout = client.options().timeout();
    scheduler = client.scheduler();
    transport = client.transport();
    job = scheduler.randomLong();
    umask = Audience.ownUmask();
    isGathering = needsAll;
    members.addAll(workers.stream().map(Member::new).toList());
    var _ =
        timer.scheduleWithFixedDelay(
            this::joinAll,
            0,
            BETWEEN_JOINS.toMillis() / TURNS_BETWEEN_JOINS,
            TimeUnit.MILLISECONDS);
  }

  /** For work that needs each of them. All such commands must give them in one order. */
  static Team ofAll(List<WorkerStatus> workers, ClientContext client) throws IOException {
    return new Team(workers, client, true);
  }

  /**
   * For work that any can do. A silent one may come back at another address, which {@code again}
   * lists.
   */
  static Team ofAny(
      List<WorkerStatus> workers, ClientContext client, Supplier<List<WorkerStatus>> again)
      throws IOException {
    Team team = new Team(workers, client, false);
    long millis = BETWEEN_LISTS.toMillis();
    var _ =
        team.timer.scheduleWithFixedDelay(
            () -> team.takeInNewcomers(again), millis, millis, TimeUnit.MILLISECONDS);
    return team;
  }

  private void takeInNewcomers(Supplier<List<WorkerStatus>> listed) {
    try {
      for (WorkerStatus worker :
          members.stream().allMatch(Member::mayAnswer) ? List.<WorkerStatus>of() : listed.get()) {
        if (members.stream()
            .map(it -> it.listed)
            .noneMatch(
                it -> it.id().equals(worker.id()) && it.address().equals(worker.address()))) {
          members.add(new Member(worker));
        }
      }
    } catch (PermacodeException noLeader) {
      // It is asked again.
    }
  }

  /**
   * While it waits for one place it holds none that comes later, so no two teams wait for each
   * other.
   */
  private synchronized void joinAll() {
    boolean wantsPlace = true;
    for (Member member : members) {
      member.join(wantsPlace);
      wantsPlace &= !(isGathering && member.wasRefused);
    }
  }

  /** Once that is so, it keeps them. */
  synchronized boolean hasEveryPlace() {
    isGathering &= !members.stream().allMatch(member -> member.hasPlace);
    return !isGathering;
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
    var _ = news.tryAcquire(BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS);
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
    private volatile boolean wasRefused;
    private volatile long activity;
    private volatile long activeNanos = System.nanoTime();
    private volatile boolean hasEndedJob;
    private volatile @Nullable PermacodeException trouble;
    private volatile CompletableFuture<?> joining = CompletableFuture.completedFuture(true);

    private int turns;

    private Member(WorkerStatus listed) {
      this.listed = listed;
    }

    private void join(boolean wantsPlace) {
      boolean isDue =
          (hasPlace && trouble == null)
              ? silence().compareTo(BETWEEN_JOINS) >= 0
              : turns++ % TURNS_BETWEEN_JOINS == 0;
      if ((isDue || isWatched) && joining.isDone() && !hasEndedJob) {
        isWatched = false;
        hasPlace = hasPlace && wantsPlace;
        askedNanos = scheduler.nanoTime();
        CompletableFuture<byte[]> answer =
            send(calls.incrementAndGet(), new WorkerRequest.Join(timeout, wantsPlace));
        joining = answer.whenComplete((_, _) -> hear(answer, wantsPlace));
      }
    }

    private void hear(CompletableFuture<byte[]> answer, boolean wantedPlace) {
      boolean wasReady = isReady();
      try {
        WorkerReply.Joined joined = (WorkerReply.Joined) replyIn(answer);
        hasPlace = joined.hasPlace();
        wasRefused = wantedPlace && !joined.hasPlace();
        if (joined.activity() != activity) {
          activity = joined.activity();
          activeNanos = System.nanoTime();
        }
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

    /** For how long its {@link WatchedTransport} has not moved, in work that started then. */
    long stillNanos(long startNanos) {
      return System.nanoTime() - Math.max(startNanos, activeNanos);
    }

    boolean isStuckSince(long startNanos) {
      return stillNanos(startNanos) - GRACE_NANOS > timeout.toNanos();
    }

    PermacodeException stuck() {
      return named(
          Kind.UNAVAILABLE,
          "Its work has stood still for longer than the --timeout. Check its disks and mounts.");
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
      activeNanos = System.nanoTime();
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
          Messages.encode(new Messages.Call(listed.id(), job, number, umask, request)));
    }

    private WorkerReply replyIn(CompletableFuture<byte[]> answer) {
      try {
        return Messages.replyIn(scheduler.join(answer));
      } catch (PermacodeException e) {
        throw new PermacodeException(
            e.kind(),
            about(e.getMessage()),
            e.getCause() instanceof IOException access ? access : null);
      }
    }

    PermacodeException named(Kind kind, String problem) {
      return new PermacodeException(kind, about(problem));
    }

    private String about(String problem) {
      return "The worker at " + listed.address() + ": " + problem;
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
