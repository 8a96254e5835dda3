package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.simulator.world.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore in a cluster whose disks have gone back to before its original was created. */
class LostOriginalTest extends OperatedCluster {
  LostOriginalTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
  }

  @Test
  void itsRestoreIsResumedOnlyAboveTheCodesInTheWitness() {
    List<Drive.Image> before = scene.copyDisks();
    create("original");
    load("original", "ann");
    backUp("original");
    assertThat(load("original", "bob")).isEqualTo(2);
    restore(before);
    call(it -> it.resume(IDS, 0));
    restoreBackupAs("copy");

    assertThat(failure(Kind.INVALID, it -> it.resume("copy", 1))).contains("up to 2");

    assertThat(stateOf("copy")).isEqualTo(State.HELD);
    call(it -> it.resume("copy", 2));
    assertThat(load("copy", "eve")).isEqualTo(3);
  }
}
