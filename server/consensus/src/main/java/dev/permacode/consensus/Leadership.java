package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One term as leader: the commands that wait, and who has which entries. The voter guards it. */
final class Leadership {
  private static final int MAX_WAITING = 4096;
  private static final long MAX_WAITING_BYTES = 64 << 20;
  private static final Duration HANDOVER_STEP = Duration.ofSeconds(1);

  final Voter voter;
  final Post post;
  final Applier applier;
  final long term;
  final Heartbeats heartbeats;
  private final Log log;
  private final long firstIndex;
  private final Map<Long, Follower> followers = new LinkedHashMap<>();

  private record Waiting(long bytes, CompletableFuture<byte[]> result) {}

  private final Map<Long, Waiting> waiting = new LinkedHashMap<>();
  private long waitingBytes;
  private long witnessedIndex;
  private long indexToWitness;
  private int handovers;
  private boolean ended;

  /**
   * Appends the term's first entry, which in a copied or moved cluster has the new addresses. Its
   * command may be empty.
   */
  Leadership(Voter voter, Post post, Applier applier, byte[] command) {
    this.voter = voter;
    this.post = post;
    this.applier = applier;
    this.log = voter.log;
    this.term = log.term();
    this.firstIndex = log.lastIndex() + 1;
    this.heartbeats = new Heartbeats(this);
    Roster roster = log.roster();
    append(
        command,
        roster.cluster() == voter.cluster()
            ? roster
            : roster.movedTo(
                voter.cluster(),
                peer ->
                    post.locate(peer, roster)
                        .orElse(new Peer(peer.id(), new Address(peer.address().host(), 0)))));
  }

  static PermacodeException notLeading() {
    return PermacodeException.unavailable(
        "This node does not lead the catalog, or has too many changes waiting. Try again.");
  }

  boolean isHeld() {
    return voter.read(() -> !ended);
  }

  /** Whether it has applied all that earlier leaders committed. */
  boolean isReady() {
    return voter.read(() -> !ended && applier.applied().index() >= firstIndex);
  }

  long indexToWitness() {
    return voter.read(() -> indexToWitness);
  }

  void noteWitnessed(Position at) {
    if (at.term() == term) {
      voter.change(() -> witnessedIndex = Math.max(witnessedIndex, at.index()));
    }
  }

  /** Returns whether the witness has the entry, or gets it in that time. */
  boolean awaitWitnessed(long index, Duration timeout) {
    voter.change(() -> indexToWitness = index);
    return voter.await(() -> witnessedIndex >= index || ended, timeout) && isHeld();
  }

  List<Follower> followers() {
    return voter.read(() -> List.copyOf(followers.values()));
  }

  List<Address> absentVoters() {
    synchronized (voter) {
      List<Address> absent = new ArrayList<>();
      for (Peer seated : log.roster().everyone()) {
        Follower follower = followers.get(seated.id());
        Peer found = follower == null ? voter.peer() : follower.peer();
        boolean unfit =
            follower == null
                ? log.savedCommit() < log.rosterSince() || log.roster().isChanging()
                : follower.isAbsent() || follower.isCatchingUp() || follower.hasOldRoster();
        if (unfit || !found.equals(seated)) {
          absent.add(found.address());
        }
      }
      return absent.stream().distinct().toList();
    }
  }

  /** Whether this leader and the followers that pass the test make a quorum. */
  boolean hasQuorum(boolean ownVote, Predicate<Follower> agrees) {
    return log.roster()
        .isQuorum(
            id ->
                id == voter.id()
                    ? ownVote
                    : Optional.ofNullable(followers.get(id)).filter(agrees).isPresent());
  }

  /** Whether every other voter passes the test. */
  boolean hasAll(Predicate<Follower> agrees) {
    return followers.values().stream()
        .filter(it -> log.roster().givesVoteTo(it.id))
        .allMatch(agrees);
  }

  CompletableFuture<byte[]> submit(byte[] command) {
    synchronized (voter) {
      if (!isReady()
          || handovers > 0
          || waiting.size() >= MAX_WAITING
          || waitingBytes >= MAX_WAITING_BYTES) {
        return CompletableFuture.failedFuture(notLeading());
      }
      Waiting added = new Waiting(command.length, new CompletableFuture<>());
      voter.change(() -> log.append(Entry.of(term, command)));
      waiting.put(log.lastIndex(), added);
      waitingBytes += added.bytes();
      return added.result();
    }
  }

  /** From now on this roster decides, and only its voters are sent anything. */
  void append(Roster roster) {
    append(new byte[0], roster);
  }

  private void append(byte[] command, Roster roster) {
    voter.change(
        () -> {
          if (!ended) {
            log.append(new Entry(term, command, Optional.of(roster)));
            followers.values().removeIf(it -> !roster.names(it.id));
            roster.everyone().stream().filter(it -> it.id() != voter.id()).forEach(this::follower);
          }
        });
  }

  private Follower follower(Peer peer) {
    Follower follower = followers.get(peer.id());
    if (follower == null) {
      follower = new Follower(this, peer);
      followers.put(peer.id(), follower);
      voter.spawn(follower::run);
    }
    return follower;
  }

  /** Starts to copy the log to a node that has no vote. It is one of the {@link #followers}. */
  Follower teach(Peer peer) {
    return voter.read(() -> follower(peer));
  }

  void dismissPupils() {
    voter.change(() -> followers.values().removeIf(it -> !log.roster().names(it.id)));
  }

  boolean isFollowedBy(Follower follower) {
    return voter.read(() -> !ended && follower.equals(followers.get(follower.id)));
  }

  /** Counts only entries of its own term, and its own copy only once that is on disk. */
  void advanceCommit() {
    for (long index = log.lastIndex(); index > log.commit() && index >= firstIndex; index--) {
      long wanted = index;
      if (!ended && hasQuorum(log.savedIndex() >= wanted, it -> it.matched() >= wanted)) {
        voter.commitThrough(wanted);
        heartbeats.hurry();
      }
    }
  }

  void applied(long index, byte[] result) {
    Waiting done;
    synchronized (voter) {
      done = waiting.remove(index);
      waitingBytes -= done == null ? 0 : done.bytes();
    }
    if (done != null) {
      done.result().complete(result);
    }
    heartbeats.releaseBarriers();
  }

  /** Blocks for two seconds at most, and returns whether another voter took over. */
  boolean handOver() {
    return handOverTo(_ -> true);
  }

  boolean handOverTo(Predicate<Address> isFit) {
    if (followers().isEmpty()) {
      return false;
    }
    voter.change(() -> handovers++);
    try {
      long round = heartbeats.hurry();
      Deadline deadline = new Deadline(voter.scheduler, HANDOVER_STEP);
      while (isHeld()
          && !deadline.passed()
          && !followers().stream().allMatch(Follower::hasRefused)) {
        Optional<Follower> heir = voter.read(() -> heir(round, isFit));
        if (heir.isPresent()) {
          Post.Sent sent = post.send(heir.get().peer(), new Request.Stand(term));
          boolean taken = voter.await(() -> ended && voter.leader().isPresent(), HANDOVER_STEP);
          sent.future().cancel(false);
          return taken;
        }
        voter.scheduler.sleep(Duration.ofMillis(5));
      }
      return false;
    } finally {
      voter.change(() -> handovers--);
    }
  }

  private Optional<Follower> heir(long round, Predicate<Address> isFit) {
    return followers.values().stream()
        .filter(it -> log.roster().keeps(it.id) && log.roster().givesVoteTo(it.id))
        .filter(it -> it.matched() == log.lastIndex() && it.round() >= round)
        .filter(it -> isFit.test(it.peer().address()))
        .findFirst();
  }

  void end() {
    ended = true;
    List<CompletableFuture<?>> open = new ArrayList<>(heartbeats.end());
    waiting.values().forEach(it -> open.add(it.result()));
    waiting.clear();
    // Not under the monitor, since callers may have chained anything to them.
    voter.scheduler.execute(() -> open.forEach(it -> it.completeExceptionally(notLeading())));
  }
}
