package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Watcher;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.SimWitness.Health;
import org.junit.jupiter.api.Test;

/** "Latest" between the end of a restore and the witness's record of it. */
class EndOfARestoreTest extends OperatedCluster {
  private static final String COPY = "copy";

  EndOfARestoreTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    load(IDS, "apple");
  }

  private void assertThatLatestWaitsForTheRecordOf(long version) {
    cluster.observe(
        new Observer() {
          @Override
          public void proposed(Command command) {
            if (command instanceof Command.AddVersions) {
              cluster.witness.setHealth(Health.FAILING);
            }
          }
        });
    var _ = scene.new Client().start(it -> restoreBackup(it, COPY, 2, Watcher.NONE));
    scene.world.runFor(A_WHILE);
    assertThat(stateOf(COPY)).isEqualTo(State.HELD);

    assertThat(failure(Kind.UNAVAILABLE, it -> it.dictionary(COPY).latest())).contains("witness");

    cluster.witness.setHealth(Health.SOUND);
    assertThat(call(it -> it.dictionary(COPY).latest()).version()).isEqualTo(version);
  }

  @Test
  void theLatestIsNotTheEmptyVersion() {
    backUp(IDS);

    assertThatLatestWaitsForTheRecordOf(1);
  }

  @Test
  void norTheOneFromBeforeItCaughtUp() {
    backUp(IDS);
    call(it -> restoreBackup(it, COPY, 2, Watcher.NONE));
    load(IDS, "banana");
    backUp(IDS);

    assertThatLatestWaitsForTheRecordOf(2);
  }
}
