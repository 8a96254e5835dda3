package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Optional;

/**
 * A follower's test of whether its leader can be called. The leader's letters and their answers use
 * connections that it has opened, so they get through a port that is closed to everyone else.
 */
final class Knocks {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int MISSED_WHEN_CLOSED = 3;

  private final Voter voter;
  private final Post post;

  Knocks(Voter voter, Post post) {
    this.voter = voter;
    this.post = post;
  }

  void run() {
    while (voter.sleepers.await(() -> otherLeader().isPresent(), Scheduler.FOREVER)) {
      long outage = voter.outage();
      for (int missed = 0; !voter.sleepers.await(() -> voter.outage() != outage, INTERVAL); ) {
        Optional<Address> leader = voter.read(this::otherLeader);
        if (leader.isEmpty()) {
          break;
        }
        missed = answers(leader.get()) ? 0 : missed + 1;
        voter.noteLeaderClosed(
            outage, missed >= MISSED_WHEN_CLOSED && reachesQuorumWithout(leader.get()));
      }
    }
  }

  private Optional<Address> otherLeader() {
    return voter.leader().filter(_ -> voter.leadership().isEmpty() && !voter.isResting());
  }

  /** Otherwise the fault may be its own, and it could not take over. */
  private boolean reachesQuorumWithout(Address leader) {
    Roster roster = voter.read(voter.log::roster);
    return roster.isQuorum(
        id ->
            id == voter.id()
                || post.locate(roster).stream()
                    .filter(peer -> peer.id() == id && !peer.address().equals(leader))
                    .anyMatch(peer -> answers(peer.address())));
  }

  private boolean answers(Address address) {
    try {
      post.ask(new Peer(0, address), new Request.Ask(0), Reply.class, INTERVAL);
      return true;
    } catch (PermacodeException noAnswer) {
      return false;
    }
  }
}
