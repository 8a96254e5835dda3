package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The cluster's record goes back to an old copy, while its disks stay. */
class OldRecordTest extends OperatedCluster {
  OldRecordTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
  }

  @Test
  void aStoppedCatalogBringsItUpToDate() {
    load(IDS, "ann");
    List<Drive.Image> old = scene.copyDisks();
    create("lost");
    load("lost", "eve");
    restore(old);
    Map<String, byte[]> oldRecords = new TreeMap<>(cluster.witness.files());
    oldRecords.keySet().retainAll(records());
    call(it -> it.resume(IDS, 1));
    assertThat(load(IDS, "bob")).isEqualTo(2);
    scene.world.runFor(A_WHILE);

    List<Drive.Image> newest = scene.copyDisks();
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.files().putAll(oldRecords);
    restore(newest);
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);

    restore(old);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "carl")).isEqualTo(3);
  }
}
