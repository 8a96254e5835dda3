package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(voter.runs.hear(new Letter(7, OTHER, 0, ask, KNOWN_RUN), ask)).isEqualTo(KNOWN_RUN);
  }

  /** The shortest leaps of the third release, and of this one. */
  @ParameterizedTest
  @ValueSource(longs = {1L << 32, 1L << 42})
  void itCountsAfterThisVoterWasGivenUp(long leap) {
    assertThat(voter.runs.isSuperseded(OTHER, UNKNOWN_RUN, leap)).isFalse();
    voter.observe(leap);
    assertThat(voter.runs.isSuperseded(OTHER, UNKNOWN_RUN, leap + 1)).isFalse();
  }

  @Test
  void itCountsAfterNoNumberOfElections() {
    for (long term = 0; term < 1L << 34; term += 1 << 20) {
      voter.observe(term);
    }
    assertThat(voter.runs.isSuperseded(OTHER, UNKNOWN_RUN, 1L << 34)).isTrue();
  }
}
