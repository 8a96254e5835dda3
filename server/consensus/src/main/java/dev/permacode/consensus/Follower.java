package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The leader's view of one other node, and the task that copies the log to it. */
final class Follower {
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LONGEST_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration RETRY_AFTER = Duration.ofMillis(100);

  final long id;
  private final Leadership leadership;
  private final Voter voter;
  private final Log log;
  private final Address listed;
  private Duration timeout = FIRST_TIMEOUT;

  // Guarded by the voter.
  private long boot;
  private long matched;
  private long lastIndexAtBoot;
  private long sentThrough;
  private long round;
  private long savedCommit;
  private boolean refused;
  private boolean cannotCall;
  private boolean isAhead;
  private long heardAtNanos;

  Follower(Leadership leadership, Peer peer) {
    this.id = peer.id();
    this.leadership = leadership;
    this.voter = leadership.voter;
    this.log = voter.log;
    this.listed = peer.address();
    this.sentThrough = Math.max(log.start().index(), log.lastIndex() - 1);
    this.heardAtNanos = voter.scheduler.nanoTime();
  }

  Peer peer() {
    return new Peer(id, leadership.post.lastFound(id).orElse(listed));
  }

  /** The last entry that it has said is on its disk. */
  long matched() {
    return matched;
  }

  /** The last round of heartbeats that it answered. */
  long round() {
    return round;
  }

  /** By its answer to that round. */
  boolean isAhead() {
    return isAhead;
  }

  Duration silence() {
    return voter.read(
        () -> voter.isResting() ? Duration.ZERO : voter.scheduler.since(heardAtNanos));
  }

  /** Its silence during a rest says nothing. */
  void endRest() {
    heardAtNanos = voter.scheduler.nanoTime();
  }

  /** Whether its last pulse failed, as when its node has stopped. */
  boolean hasRefused() {
    return voter.read(() -> refused);
  }

  boolean isAbsent() {
    return hasRefused() || silence().compareTo(FIRST_TIMEOUT) > 0;
  }

  /** Whether it follows, and says that its own calls don't reach the leader. */
  boolean cannotCall() {
    return voter.read(() -> cannotCall) && !isAbsent();
  }

  /** Whether it has started and answers, but its gate may still wait for entries. */
  boolean isCatchingUp() {
    return voter.read(() -> matched < lastIndexAtBoot);
  }

  /** Whether it might look for the wrong voters after a restart. */
  boolean hasOldRoster() {
    return voter.read(() -> round > 0 && savedCommit < log.rosterSince());
  }

  void pulsed(long pulseRound, Optional<Reply.Ack> reply) {
    synchronized (voter) {
      reply.ifPresent(ack -> voter.runs.learn(ack.fence()));
      refused = reply.filter(this::counts).isEmpty();
      if (reply.isPresent() && heed(reply.get()) && voter.holdsCommittedOf(reply.get())) {
        savedCommit = pulseRound >= round ? reply.get().index() : savedCommit;
        isAhead = pulseRound >= round ? reply.get().isAhead() : isAhead;
        cannotCall = reply.get().cannotCall();
        round = Math.max(round, pulseRound);
      }
    }
  }

  private boolean counts(Reply.Ack ack) {
    return !voter.runs.isSuperseded(peer(), ack.boot());
  }

  /** Returns whether it still follows this leader. */
  private boolean heed(Reply.Ack ack) {
    voter.observe(ack.term(), ack.fence());
    if (ack.term() != leadership.term || !counts(ack)) {
      return false;
    }
    heardAtNanos = voter.scheduler.nanoTime();
    if (ack.boot() != boot) {
      // It may have started on an old disk.
      boot = ack.boot();
      lastIndexAtBoot = log.lastIndex();
      voter.change(() -> matched = 0);
    }
    return true;
  }

  void run() {
    while (voter.await(() -> isDone() || matched < log.lastIndex(), Scheduler.FOREVER)
        && !isDone()) {
      if (!sendEntries()) {
        voter.await(this::isDone, RETRY_AFTER);
      }
    }
  }

  private boolean isDone() {
    return !leadership.isFollowedBy(this);
  }

  /** Returns whether it is worth going on at once. */
  private boolean sendEntries() {
    Request.Append append;
    synchronized (voter) {
      if (isDone()) {
        return true;
      }
      long previous = Math.max(sentThrough, log.start().index());
      append =
          new Request.Append(
              leadership.term,
              log.position(previous),
              Entry.batch(log.after(previous), refused ? 0 : voter.setup.batchBytes()),
              log.commit());
    }
    Optional<Reply.Ack> reply = call(append);
    synchronized (voter) {
      if (reply.isEmpty() || !heed(reply.get()) || isDone()) {
        return false;
      }
      sentThrough = Math.min(reply.get().index(), log.lastIndex());
      if (reply.get().accepted()) {
        voter.change(() -> matched = sentThrough);
        leadership.advanceCommit();
        return !append.entries().isEmpty() || !refused;
      } else if (sentThrough >= log.start().index()) {
        return sentThrough != append.previous().index();
      }
    }
    return sendSnapshot();
  }

  private boolean sendSnapshot() {
    Snapshot snapshot = voter.read(log::snapshot);
    try (Disk.File file = openIntact(snapshot)) {
      for (long offset = 0; !isDone(); ) {
        byte[] bytes =
            new byte[(int) Math.min(voter.setup.batchBytes(), snapshot.bytes() - offset)];
        file.read(offset, bytes, 0, bytes.length);
        Optional<Reply.Ack> reply =
            call(new Request.Chunk(leadership.term, snapshot, offset, bytes));
        if (reply.isEmpty() && isAbsent()) {
          return false;
        } else if (reply.isEmpty()) {
          voter.scheduler.sleep(RETRY_AFTER);
          continue;
        }
        synchronized (voter) {
          if (heed(reply.get()) && reply.get().accepted()) {
            sentThrough = snapshot.at().index();
            return true;
          }
        }
        if (reply.get().index() == 0) {
          return false;
        }
        offset = Math.min(reply.get().index(), snapshot.bytes());
      }
    } catch (PermacodeException unreadable) {
      if (snapshot.equals(voter.read(log::snapshot))) {
        leadership.applier.replaceSnapshot();
      }
    }
    return false;
  }

  private Disk.File openIntact(Snapshot snapshot) {
    if (!voter.folder.snapshots.isIntact(snapshot)) {
      throw PermacodeException.damaged("The catalog's snapshot is damaged.");
    }
    return voter.folder.snapshots.open(snapshot);
  }

  /** A lost message costs little time, and a slow disk or link is given more and more. */
  private Optional<Reply.Ack> call(Request request) {
    Post.Sent sent = leadership.post.send(peer(), request);
    boolean answered = voter.scheduler.await(sent.future(), timeout);
    sent.future().cancel(false);
    timeout =
        answered || isAbsent()
            ? FIRST_TIMEOUT
            : Collections.min(List.of(timeout.multipliedBy(2), LONGEST_TIMEOUT));
    return sent.ack();
  }
}
