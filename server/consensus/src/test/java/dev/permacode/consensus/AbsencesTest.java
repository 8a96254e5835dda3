package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.records.Fence;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Voters 1 and 3 have swapped folders. Voter 1, now at the second address, has given up its log to
 * be taken back in. Voter 3 is at the first, and misses one survey.
 */
class AbsencesTest {
  private static final long CLUSTER = 7;
  private static final Address FIRST = new Address("first", 1);
  private static final Address SECOND = new Address("second", 1);
  private static final Address THIRD = new Address("third", 1);
  private static final List<Address> ALL = List.of(FIRST, SECOND, THIRD);
  private static final Roster ROSTER =
      Roster.of(CLUSTER, List.of(new Peer(1, FIRST), new Peer(3, SECOND), new Peer(5, THIRD)));
  private static final Position LAST = new Position(1, 1);

  private static Reply.Status status(Peer peer) {
    return new Reply.Status(
        peer,
        CLUSTER,
        peer.id(),
        1,
        LAST,
        List.of(new Reply.RosterAt(LAST, ROSTER)),
        Gate.Stage.SHUT,
        false,
        false,
        ALL,
        "",
        List.of(),
        0,
        ALL,
        List.of(LAST),
        VoterBoots.Place.NONE,
        false,
        List.of(),
        Position.NONE,
        Fence.NONE,
        List.of());
  }

  private static Absences whileTheFirstIsSilent(List<Address> gone) {
    Reply.Status own = status(new Peer(5, THIRD));
    Map<Address, Reply.Status> answers = Map.of(THIRD, own, SECOND, status(new Peer(9, SECOND)));
    return new VoterSurvey(
            own, answers, Map.of(FIRST, "it is silent"), gone, Gate.Witnessed.NOTHING)
        .absences();
  }

  @Test
  void aSilentNodeIsAwaitedSinceItMayHaveAnotherVotersLog() {
    Absences absences = whileTheFirstIsSilent(List.of());
    assertThat(absences.showsLoss()).isFalse();
    assertThat(absences.silent()).contains(FIRST);
  }

  @Test
  void theLossShowsOnceThatNodeIsGivenUp() {
    assertThat(whileTheFirstIsSilent(List.of(FIRST)).showsLoss()).isTrue();
  }
}
