package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.records.Fence;
import dev.permacode.records.StoredAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter knows one run of another, and then hears of a run that never came to it. */
class VoterBootsTest {
  private static final Peer OTHER = new Peer(3, new Address("other", 1));
  private static final long KNOWN_RUN = 11;
  private static final long UNKNOWN_RUN = 12;

  private Voter voter;

  @BeforeEach
  void hearOfOneRun(@TempDir Path root) {
    Scheduler scheduler = new SystemScheduler();
    Address self = new Address("self", 1);
    Setup setup = Setup.of(self, List.of(self), true, 1 << 28);
    voter = new Voter(scheduler, setup, new Folder(scheduler, new LocalDisk(root)));
    Request.Ask ask = new Request.Ask(voter.boot());
    assertThat(
            voter
                .runs
                .hear(new Letter(7, OTHER, 0, ask, KNOWN_RUN, Fence.NONE, List.of()), ask)
                .holder())
        .isEqualTo(KNOWN_RUN);
  }

  private static Fence fenceNaming(long run) {
    return Fence.NONE.followedBy(
        1,
        Fence.NONE.at(),
        List.of(new Fence.Run(OTHER.id(), run, StoredAddress.of(OTHER.address()))));
  }

  @Test
  void itCountsAfterAFenceThatNamesIt() {
    voter.observe(Register.LEAP, fenceNaming(UNKNOWN_RUN));
    assertThat(voter.runs.isSuperseded(OTHER, UNKNOWN_RUN)).isFalse();
  }

  @Test
  void itDoesNotCountAfterAnyOther() {
    voter.observe(Register.LEAP, fenceNaming(KNOWN_RUN));
    assertThat(voter.runs.isSuperseded(OTHER, UNKNOWN_RUN)).isTrue();
  }

  @Test
  void itCountsAfterNoNumberOfElections() {
    for (long term = 0; term < 1L << 34; term += 1 << 20) {
      voter.observe(term);
    }
    assertThat(voter.runs.isSuperseded(OTHER, UNKNOWN_RUN)).isTrue();
  }
}
