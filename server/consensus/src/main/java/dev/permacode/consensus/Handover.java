package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;

/** Gives one voter's seat to another node. {@link Roster} says why that is safe. */
final class Handover {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(50);

  private final Peers peers;

  Handover(Peers peers) {
    this.peers = peers;
  }

  /** Blocks until the replacement has caught up. Safe to repeat. */
  void run(Address gone, Address replacement) {
    awaitCaughtUp(offer(gone, replacement));
  }

  /** Returns the replacement's seat. Each offer must see the effect of the one before. */
  private synchronized int offer(Address gone, Address replacement) {
    Roster roster = peers.roster();
    int seat = roster.seatOf(gone);
    int taken = roster.seatOf(replacement);
    if (seat == Roster.NO_SEAT && taken == Roster.NO_SEAT) {
      throw new PermacodeException(
          PermacodeException.Kind.NOT_FOUND,
          gone + " is not one of the catalog's voters, " + roster.addresses() + ".");
    }
    if (seat == Roster.NO_SEAT) {
      return taken;
    }
    if (taken != Roster.NO_SEAT) {
      throw PermacodeException.invalid(
          replacement + " is a catalog voter already. Choose another node.");
    }
    if (roster.size() == 1) {
      throw PermacodeException.invalid(
          gone
              + " is the catalog's only voter, so it cannot be replaced while it runs. Stop it and move its folder instead.");
    }
    Roster offered = requireMajorityWithout(seat).replacing(seat, replacement);
    // Only the replacement is told, so a node that is down never gets the seat. It tells the rest.
    try {
      peers.status(offered, seat).join();
    } catch (CompletionException failure) {
      if (!peers.roster().sameHolder(seat, offered)) {
        throw PermacodeException.unavailable(
            "The vote of "
                + gone
                + " was not handed over, because "
                + Failures.reason(failure)
                + ". Try again, or choose another node.");
      }
    }
    return seat;
  }

  /**
   * The old holder's log stops counting, so every committed entry must be on a voter that stays.
   */
  private Roster requireMajorityWithout(int seat) {
    Survey survey = Survey.take(peers, seat);
    Roster roster = survey.roster();
    long sound =
        survey.answers().values().stream()
            .filter(
                status ->
                    status.cluster() == roster.cluster()
                        && status.holdsEntries()
                        && status.stage() != VoterStatus.Stage.REFILLING)
            .count();
    if (sound < roster.majority()) {
      throw PermacodeException.unavailable(
          "Replacing "
              + roster.address(seat)
              + " needs "
              + roster.majority()
              + " other voters that are up and hold the catalog, but there are "
              + sound
              + ". Start the others of "
              + roster.addresses()
              + ", and let them catch up.");
    }
    return roster;
  }

  private void awaitCaughtUp(int seat) {
    long start = System.nanoTime();
    while (peers
        .status(peers.roster(), seat)
        .thenApply(status -> status.stage() != VoterStatus.Stage.REJOINED)
        .exceptionally(_ -> true)
        .join()) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw PermacodeException.unavailable(
            peers.roster().address(seat)
                + " is a catalog voter now, but has not caught up. It must reach every other voter.");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
