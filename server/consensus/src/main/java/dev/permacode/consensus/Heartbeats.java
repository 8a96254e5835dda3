package dev.permacode.consensus;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Signal;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The leader's rounds of pulses. They hold off elections, and a quorum of answers to a round shows
 * that there was no later leader when it began, which is what a barrier needs.
 */
final class Heartbeats {
  /** An only voter's start takes longer than this, so that a resting leader can call it. */
  static final Duration RESTING_INTERVAL = Duration.ofMillis(1500);

  private static final Duration REST_AFTER = Duration.ofSeconds(30);
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final Duration PULSE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration HUNG_DISK = Duration.ofSeconds(3);
  private static final Duration CLOSED_PORT = Duration.ofSeconds(3);
  private static final int MAX_UNANSWERED = 32;

  /** Rounds are counted, not time, so that a process that was paused doesn't resign at once. */
  private static final int MAX_MISSED_ROUNDS = 15;

  private record Barrier(long round, long index, CompletableFuture<Boolean> passed) {}

  private record Unanswered(Post.Sent sent, Deadline deadline) {}

  private final Leadership leadership;
  private final Voter voter;
  private final Signal wake;
  private final Deadline quiet;
  private final Map<Long, Deque<Unanswered>> unanswered = new LinkedHashMap<>();

  // Guarded by the voter.
  private final Queue<Barrier> barriers = new ArrayDeque<>();
  private final Queue<Barrier> rollCalls = new ArrayDeque<>();
  private long round;
  private boolean wanted;

  Heartbeats(Leadership leadership) {
    this.leadership = leadership;
    this.voter = leadership.voter;
    this.wake = new Signal(voter.scheduler);
    this.quiet = new Deadline(voter.scheduler, REST_AFTER);
  }

  /** Asks for a round soon, and returns its number. */
  long hurry() {
    synchronized (voter) {
      wanted = true;
      quiet.restart();
      wake.raise();
      return round + 1;
    }
  }

  void wake() {
    quiet.restart();
    if (voter.isResting()) {
      hurry();
    }
  }

  CompletableFuture<Boolean> rollCall() {
    return addTo(rollCalls, () -> round + 1);
  }

  CompletableFuture<Boolean> barrier() {
    return addTo(barriers, this::hurry);
  }

  private CompletableFuture<Boolean> addTo(Queue<Barrier> waiting, LongSupplier nextRound) {
    synchronized (voter) {
      if (!leadership.isReady()) {
        return CompletableFuture.failedFuture(Leadership.notLeading());
      }
      Barrier barrier =
          new Barrier(nextRound.getAsLong(), voter.log.commit(), new CompletableFuture<>());
      waiting.add(barrier);
      return barrier.passed();
    }
  }

  void run() {
    Deadline disk = new Deadline(voter.scheduler, HUNG_DISK);
    Deadline port = new Deadline(voter.scheduler, CLOSED_PORT);
    long savedBefore = 0;
    long confirmed = 0;
    for (int missed = 0; leadership.isHeld(); ) {
      long sent = sendRound();
      Duration interval = voter.isResting() ? RESTING_INTERVAL : INTERVAL;
      Deadline next = new Deadline(voter.scheduler, interval);
      wake.await(() -> isConfirmed(sent), INTERVAL);
      releaseBarriers();
      long before = confirmed;
      while (confirmed < sent && isConfirmed(confirmed + 1)) {
        confirmed++;
      }
      missed = confirmed > before ? 0 : missed + 1;
      if (missed > MAX_MISSED_ROUNDS) {
        resign();
      }
      // Only the others' disks can have committed what this one lacks.
      long saved = voter.read(voter.log::savedIndex);
      if (saved != savedBefore || saved >= voter.read(voter.log::commit)) {
        disk.restart();
      } else if (disk.passed()) {
        giveUpLead("This node's disk does not sync");
        disk.restart();
      }
      if (port.passed() && voter.read(() -> leadership.hasQuorum(false, Follower::cannotCall))) {
        giveUpLead("The other voters can't call this node");
        port.restart();
      }
      savedBefore = saved;
      wake.await(
          () -> voter.read(() -> wanted),
          Collections.min(List.of(next.left(), missed > 0 ? INTERVAL : interval)));
    }
    unanswered.values().forEach(all -> all.forEach(it -> it.sent().future().cancel(false)));
  }

  private void giveUpLead(String why) {
    System.getLogger(Heartbeats.class.getName())
        .log(Level.WARNING, why + ", so it gives up the catalog's lead.");
    voter.spawn(leadership::handOver);
  }

  private void resign() {
    synchronized (voter) {
      if (leadership.isHeld()) {
        voter.stepDown();
      }
    }
  }

  private boolean isConfirmed(long wantedRound) {
    return voter.read(
        () -> round >= wantedRound && leadership.hasQuorum(true, it -> it.round() >= wantedRound));
  }

  private long sendRound() {
    long number;
    Request.Pulse pulse;
    synchronized (voter) {
      number = ++round;
      wanted = false;
      if (!leadership.isHeld()) {
        return number;
      }
      if (leadership.followers().stream().anyMatch(it -> it.isAbsent() || it.cannotCall())) {
        quiet.restart();
      }
      voter.setResting(
          quiet.passed()
              && leadership.followers().stream().allMatch(it -> it.round() == number - 1));
      pulse =
          new Request.Pulse(
              leadership.term,
              voter.committed(),
              voter.isResting(),
              voter.log.recorded(),
              voter.runs.allWithOwn());
    }
    for (Follower follower : leadership.followers()) {
      Deque<Unanswered> open = unanswered.computeIfAbsent(follower.id, _ -> new ArrayDeque<>());
      while (!open.isEmpty()
          && (open.element().sent().future().isDone() || open.element().deadline().passed())) {
        open.remove().sent().future().cancel(false);
      }
      open.removeIf(it -> it.sent().future().isDone());
      if (open.size() < MAX_UNANSWERED) {
        Post.Sent sent = leadership.post.send(follower.peer(), pulse);
        open.add(new Unanswered(sent, new Deadline(voter.scheduler, PULSE_TIMEOUT)));
        var _ = sent.future().whenComplete((_, _) -> answered(follower, number, sent));
      }
    }
    return number;
  }

  private void answered(Follower follower, long number, Post.Sent sent) {
    if (!sent.future().isCancelled()) {
      follower.pulsed(number, sent.ack());
      wake.raise();
      releaseBarriers();
    }
  }

  void releaseBarriers() {
    List<Barrier> passed = new ArrayList<>();
    List<Barrier> called = new ArrayList<>();
    boolean isNoneAhead;
    synchronized (voter) {
      while (!barriers.isEmpty()
          && isConfirmed(barriers.element().round())
          && leadership.applier.applied().index() >= barriers.element().index()) {
        passed.add(barriers.remove());
      }
      while (!rollCalls.isEmpty() && isOver(rollCalls.element())) {
        called.add(rollCalls.remove());
      }
      isNoneAhead = !voter.isAhead() && leadership.hasAll(it -> !it.isAhead());
    }
    passed.forEach(barrier -> barrier.passed().complete(true));
    called.forEach(rollCall -> rollCall.passed().complete(isNoneAhead));
  }

  private boolean isOver(Barrier rollCall) {
    return rollCall.passed().isCancelled()
        || (round >= rollCall.round() && leadership.hasAll(it -> it.round() >= rollCall.round()));
  }

  /** Returns the barriers that will never pass. */
  List<CompletableFuture<Boolean>> end() {
    List<CompletableFuture<Boolean>> open =
        Stream.concat(barriers.stream(), rollCalls.stream()).map(Barrier::passed).toList();
    barriers.clear();
    rollCalls.clear();
    hurry();
    return open;
  }
}
