package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Backup;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.simulator.world.Drive;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erased values come back only on an operator's word, wherever their erasure is known of. */
class LostErasuresTest extends OperatedCluster {
  LostErasuresTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    load(IDS, "ann");
    load(IDS, "bob");
  }

  private void restoreToEraseAgain() {
    Location folder = new LocalFile(backup);
    call(
        it ->
            RestoreRun.restore(
                it,
                Backup.open(folder, OptionalLong.empty()),
                IDS,
                3,
                true,
                LocalCarrier.of(folder),
                Watcher.NONE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderBackupIsRestoredOnlyToEraseAgain(boolean inAnotherCluster) {
    erase("bob");
    backUp(IDS);
    erase("ann");
    if (inAnotherCluster) {
      foundAnotherCluster();
    } else {
      call(it -> it.drop(IDS));
    }

    assertThat(failure(Kind.INVALID, it -> restoreBackup(it, IDS))).contains("--erase-again");
    assertThat(call(Permacode::list)).isEmpty();

    restoreToEraseAgain();
    call(it -> it.resume(IDS));
    erase("ann");
  }

  @Test
  void aLaterBackupNeedsNoWord() {
    backUp(IDS);
    erase("ann");
    backUp(IDS);
    for (int times = 0; times < 2; times++) {
      call(it -> it.drop(IDS));
      restoreBackupAs(IDS);
      call(it -> it.resume(IDS));
    }
  }

  @Test
  void aResumeGivesUpAnErasureOnlyToEraseAgain() {
    List<Drive.Image> old = scene.copyDisks();
    erase("ann");
    restore(old);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("--erase-again");
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(2), false));

    assertThat(load(IDS, "cy")).isEqualTo(3);
    List<Drive.Image> resumed = scene.copyDisks();
    load(IDS, "dee");
    restore(resumed);
    call(it -> it.resume(IDS, 4));
  }
}
