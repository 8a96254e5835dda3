package dev.permacode.consensus;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Stands for election whenever no leader is heard. */
final class Elections {
  private static final Duration TRIAL_TIMEOUT = Duration.ofMillis(300);

  /** A vote waits for the voter's disk. */
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(2);

  /** After a campaign that outlasted that, or slow disks would never elect anyone. */
  private static final Duration SLOW_VOTE_TIMEOUT = Duration.ofSeconds(6);

  private final Voter voter;
  private final Log log;
  private final Post post;
  private final Applier applier;
  private final Consumer<Leadership> duties;

  /**
   * Whether any voter that answered the last poll suspects a loss: see {@link Voter#suspectsLoss}.
   */
  private boolean anySuspectsLoss;

  private Duration voteTimeout = VOTE_TIMEOUT;

  Elections(Voter voter, Post post, Applier applier, Consumer<Leadership> duties) {
    this.voter = voter;
    this.log = voter.log;
    this.post = post;
    this.applier = applier;
    this.duties = duties;
  }

  void run() {
    while (voter.sleepers.await(this::hasAPart, Scheduler.FOREVER)) {
      Duration chance = voter.scheduler.randomUpTo(Voter.ELECTION_TIMEOUT);
      if (awaitSilence(chance)) {
        boolean asked = voter.isAskedToStand();
        voter.stepDown();
        if (voter.read(this::isFit) && (asked || trial())) {
          campaign();
        }
      }
    }
  }

  private boolean hasAPart() {
    return voter.leadership().isEmpty() && (voter.leader().isPresent() || voter.mayStand());
  }

  /** One that is slow to save or to apply would be a slow leader. */
  private boolean isFit() {
    return voter.mayStand()
        && log.hasSaved(log.changes())
        && applier.applied().index() >= log.start().index();
  }

  /** Waits for a while, and returns whether it is time to stand. */
  private boolean awaitSilence(Duration chance) {
    Duration timeout = Voter.ELECTION_TIMEOUT.plus(chance);
    BooleanSupplier atOnce =
        () -> (voter.isAskedToStand() || log.roster().isQuorum(id -> id == voter.id())) && isFit();
    // Even after a long silence it waits a little, so that two voters rarely stand together.
    Duration left = Collections.max(List.of(timeout.minus(voter.silence()), chance));
    while (left.isPositive() && !voter.isClosed() && !voter.read(atOnce::getAsBoolean)) {
      boolean rested = voter.isResting();
      voter.sleepers.await(
          () -> atOnce.getAsBoolean() || (rested && !voter.isResting()),
          rested ? left : Collections.min(List.of(left, timeout)));
      left = timeout.minus(voter.silence());
    }
    return !voter.isClosed();
  }

  /** Keeps a voter that can't win, or only can't hear the leader, from ending the leader's term. */
  private boolean trial() {
    Request.Vote vote = voter.read(() -> new Request.Vote(log.term() + 1, log.last(), true));
    return poll(vote, voter.read(log::roster), TRIAL_TIMEOUT)
        && voter.read(() -> log.term() + 1 == vote.term() && voter.leader().isEmpty());
  }

  private void campaign() {
    Request.Vote vote;
    Roster roster;
    long boot;
    synchronized (voter) {
      if (!voter.mayStand()) {
        return;
      }
      voter.stand();
      vote = new Request.Vote(log.term(), log.last(), false);
      roster = log.roster();
      boot = voter.boot();
    }
    Deadline usual = new Deadline(voter.scheduler, VOTE_TIMEOUT);
    boolean elected = poll(vote, roster, voteTimeout);
    if (elected) {
      voter.await(() -> log.hasSaved(log.changes()) || log.term() != vote.term(), voteTimeout);
    }
    voteTimeout = usual.passed() ? SLOW_VOTE_TIMEOUT : VOTE_TIMEOUT;
    synchronized (voter) {
      if (elected && voter.boot() == boot && log.term() == vote.term() && isFit()) {
        Leadership won =
            new Leadership(
                voter,
                post,
                applier,
                anySuspectsLoss || voter.suspectsLoss() ? applier.lossWarning() : new byte[0]);
        voter.lead(won);
        duties.accept(won);
      }
    }
  }

  private boolean poll(Request.Vote vote, Roster roster, Duration timeout) {
    Signal answered = new Signal(voter.scheduler);
    long self = voter.id();
    Map<Long, Post.Sent> asked = new LinkedHashMap<>();
    for (Peer peer : post.locate(roster)) {
      if (peer.id() != self && roster.givesVoteTo(peer.id())) {
        Post.Sent sent = post.send(peer, vote);
        asked.put(peer.id(), sent);
        answered.raiseAfter(sent.future());
      }
    }
    LongPredicate agrees =
        id -> id == self || (asked.containsKey(id) && isGranted(id, asked.get(id)));
    LongPredicate mayAgree =
        id -> agrees.test(id) || (asked.containsKey(id) && !asked.get(id).future().isDone());
    answered.await(() -> roster.isQuorum(agrees) || !roster.isQuorum(mayAgree), timeout);
    asked.values().forEach(sent -> sent.future().cancel(false));
    List<Reply.Ack> acks = asked.values().stream().flatMap(sent -> sent.ack().stream()).toList();
    acks.forEach(ack -> voter.observe(ack.term(), ack.fence()));
    anySuspectsLoss = acks.stream().anyMatch(Reply.Ack::suspectsLoss);
    return roster.isQuorum(agrees);
  }

  private boolean isGranted(long id, Post.Sent sent) {
    Peer peer = new Peer(id, sent.to());
    return sent.ack()
        .filter(Reply.Ack::accepted)
        .filter(voter::holdsCommittedOf)
        .filter(ack -> !voter.read(() -> voter.runs.isSuperseded(peer, ack.boot())))
        .isPresent();
  }
}
