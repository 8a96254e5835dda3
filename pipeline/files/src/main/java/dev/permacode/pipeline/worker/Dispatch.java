package dev.permacode.pipeline.worker;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.worker.Team.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has one step done for each of some batches. A worker gets a batch whenever it is free, so quick
 * ones take more. One that is lost or slow is not waited for: another does the same batch, and the
 * first answer counts.
 */
final class Dispatch<R> {
  /** So that a batch that kills workers doesn't kill them all. */
  private static final int MOST_FAILURES = 5;

  /** Only a worker that has nothing else to do repeats a batch, so this can be short. */
  private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(100).toNanos();

  /** A worker is slow once it has taken this many times as long as most do for so many bytes. */
  private static final int SLOW = 2;

  /** Another worker then does the batch too, which costs only work. */
  private static final long LONGEST_STILL_NANOS = Duration.ofSeconds(10).toNanos();

  /** The step, as calls on one worker. It may be run on several, and be interrupted. */
  @FunctionalInterface
  interface Step<R> {
    R run(Member worker, int batch) throws InterruptedException;
  }

  /** A batch, and the worker that has read it already, if one has. */
  record Item(int batch, long bytes, @Nullable Member holder) {}

  record Answer<R>(Member worker, R value) {}

  private record Attempt<R>(Item item, Member worker, long startNanos, Future<R> result) {}

  private final Team team;
  private final Step<R> step;
  private final LongConsumer bytesDone;
  private final Set<Item> unfinished;
  private final Map<Member, Attempt<R>> running = new HashMap<>();
  private final Map<Item, List<Member>> failedOn = new HashMap<>();
  private final Map<Item, Map<Member, PermacodeException>> outOfReach = new HashMap<>();
  private final Map<Integer, Answer<R>> answers = new TreeMap<>();

  /** Of the finished attempts, in order. */
  private final List<Double> nanosPerByte = new ArrayList<>();

  private long progressNanos = System.nanoTime();
  private long anyAnswerNanos = System.nanoTime();

  Dispatch(Team team, List<Item> items, Step<R> step, LongConsumer bytesDone) {
    this.team = team;
    this.step = step;
    this.bytesDone = bytesDone;
    unfinished = new LinkedHashSet<>(items);
  }

  /** Returns the answers by their batches. */
  Map<Integer, Answer<R>> run() throws IOException, InterruptedException {
    try {
      while (!unfinished.isEmpty()) {
        handOut();
        checkAnyAnswers();
        checkAnyMoves();
        checkInReach();
        team.awaitNews();
        for (Attempt<R> attempt : List.copyOf(running.values())) {
          if (attempt.result.isDone() && running.remove(attempt.worker, attempt)) {
            settle(attempt);
          }
        }
      }
      return answers;
    } finally {
      running.values().forEach(attempt -> attempt.result.cancel(true));
    }
  }

  private void handOut() {
    Set<Member> free = new LinkedHashSet<>(team.members);
    free.removeIf(worker -> !worker.isReady() || running.containsKey(worker));
    Map<Item, List<Attempt<R>>> underWay =
        running.values().stream()
            .filter(attempt -> attempt.worker.isReady() && !hangs(attempt))
            .collect(Collectors.groupingBy(Attempt::item));
    if (free.size() >= running.size()) {
      running.keySet().forEach(Member::watch);
    }
    List<Item> forAnyone = new ArrayList<>();
    List<Item> late = new ArrayList<>();
    for (Item item : unfinished) {
      List<Attempt<R>> attempts = underWay.getOrDefault(item, List.of());
      Member holder = failedOn.containsKey(item) ? null : item.holder;
      if (!attempts.isEmpty()) {
        Attempt<R> only = attempts.getFirst();
        if (attempts.size() == 1 && (isLate(only) || only.worker.falters())) {
          late.add(item);
        }
      } else if (holder != null && free.remove(holder)) {
        start(item, holder);
      } else if (holder == null
          || !holder.isReady()
          || isLate(running.get(holder))
          || hangs(running.get(holder))) {
        forAnyone.add(item);
      }
    }
    forAnyone.addAll(late);
    for (Item item : forAnyone) {
      free.stream()
          .filter(worker -> mayTry(worker, item))
          .findFirst()
          .ifPresent(
              worker -> {
                free.remove(worker);
                start(item, worker);
              });
    }
  }

  /** One that has failed at a batch, perhaps for a full disk, leaves it to the others. */
  private boolean mayTry(Member worker, Item item) {
    List<Member> failed = failedOn.getOrDefault(item, List.of());
    return !outOfReach.getOrDefault(item, Map.of()).containsKey(worker)
        && (!failed.contains(worker)
            || team.members.stream().filter(Member::isReady).allMatch(failed::contains));
  }

  private void start(Item item, Member worker) {
    running.put(
        worker,
        new Attempt<>(
            item, worker, System.nanoTime(), team.start(() -> step.run(worker, item.batch))));
  }

  private boolean isLate(@Nullable Attempt<R> attempt) {
    return attempt != null
        && !nanosPerByte.isEmpty()
        && System.nanoTime() - attempt.startNanos
            > LEAST_PATIENCE_NANOS
                + SLOW * nanosPerByte.get(nanosPerByte.size() / 2) * attempt.item.bytes;
  }

  private boolean hangs(@Nullable Attempt<R> attempt) {
    return attempt != null
        && attempt.worker.stillNanos(attempt.startNanos)
            > Math.min(LONGEST_STILL_NANOS, team.timeout.toNanos() / 2);
  }

  private void settle(Attempt<R> attempt) throws IOException, InterruptedException {
    Item item = attempt.item;
    try {
      answers.put(item.batch, new Answer<>(attempt.worker, Parallel.resultOf(attempt.result)));
    } catch (PermacodeException e) {
      List<Member> failed = failedOn.computeIfAbsent(item, _ -> new ArrayList<>());
      failed.add(attempt.worker);
      // One that is still there, and has taken so long to fail, has waited for the cluster.
      boolean timedOut =
          attempt.worker.isReady() && isPastTimeout(Math.max(progressNanos, attempt.startNanos));
      boolean isOfAccess = e.kind() == Kind.INVALID && e.getCause() instanceof IOException;
      if (isOfAccess) {
        outOfReach.computeIfAbsent(item, _ -> new HashMap<>()).put(attempt.worker, e);
      }
      if ((!isOfAccess && e.kind() != Kind.UNAVAILABLE && e.kind() != Kind.OUTCOME_UNKNOWN)
          || failed.size() == MOST_FAILURES
          || timedOut) {
        throw e;
      }
      return;
    }
    progressNanos = System.nanoTime();
    nanosPerByte.add((double) (progressNanos - attempt.startNanos) / item.bytes);
    nanosPerByte.sort(null);
    unfinished.remove(item);
    outOfReach.remove(item);
    bytesDone.accept(item.bytes);
    for (Attempt<R> rival : List.copyOf(running.values())) {
      if (rival.item.equals(item)) {
        running.remove(rival.worker);
        rival.result.cancel(true);
      }
    }
  }

  /** Workers that are busy with other jobs are waited for, however long those take. */
  private void checkAnyAnswers() {
    if (team.members.stream().anyMatch(Member::answers)) {
      anyAnswerNanos = System.nanoTime();
    } else if (isPastTimeout(anyAnswerNanos) || team.members.stream().allMatch(Dispatch::refuses)) {
      PermacodeException why = team.members.getFirst().whyNotReady();
      throw new PermacodeException(why.kind(), "No worker takes the job. " + why.getMessage(), why);
    }
  }

  private void checkAnyMoves() {
    List<Attempt<R>> live = running.values().stream().filter(it -> it.worker.answers()).toList();
    if (!live.isEmpty()
        && running.values().stream().allMatch(it -> it.worker.isStuckSince(it.startNanos))) {
      throw live.getFirst().worker.stuck();
    }
  }

  /** A file that one worker can't read is left to the others, while there are any. */
  private void checkInReach() {
    for (Map<Member, PermacodeException> failures : outOfReach.values()) {
      if (team.members.stream().filter(Member::mayAnswer).allMatch(failures::containsKey)) {
        throw failures.values().iterator().next();
      }
    }
  }

  private static boolean refuses(Member worker) {
    PermacodeException trouble = worker.trouble();
    return trouble != null && trouble.kind() != Kind.UNAVAILABLE;
  }

  private boolean isPastTimeout(long sinceNanos) {
    return System.nanoTime() - sinceNanos > team.timeout.toNanos();
  }
}
