package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.records.WitnessEntry;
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
    Map<String, byte[]> oldRecords = copyRecords();
    call(it -> it.resume(IDS, 1));
    assertThat(load(IDS, "bob")).isEqualTo(2);
    scene.world.runFor(A_WHILE);

    restartWith(oldRecords);
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);

    assertCodesUpToAreKept(old, 2);
  }

  @Test
  void itLearnsTheHighestCodeOfADroppedDictionary() {
    create("other");
    load(IDS, "ann");
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "bob");
    Map<String, byte[]> oldRecords = copyRecords();
    load(IDS, "eve");
    call(it -> it.drop(IDS));

    restartWith(oldRecords);
    load("other", "x");

    assertCodesUpToAreKept(old, 3);
  }

  @Test
  void itLearnsOfADroppedDictionaryThatItNeverHad() {
    call(it -> it.drop(IDS));
    Map<String, byte[]> oldRecords = copyRecords();
    create(IDS);
    load(IDS, "ann");
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "bob");
    call(it -> it.drop(IDS));

    restartWith(oldRecords);

    assertCodesUpToAreKept(old, 2);
  }

  @Test
  void itLearnsAllElseThatItHadOfADroppedDictionary() {
    load(IDS, "ann");
    Map<String, byte[]> oldRecords = copyRecords();
    call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(6)));
    erase("ann");
    call(it -> it.resume(IDS, 5));
    run(it -> it.hold(IDS));
    run(it -> it.rename(IDS, "last"));
    call(it -> it.drop("last"));
    WitnessEntry whole = recordIn(records().getFirst()).entry();

    restartWith(oldRecords);

    assertThat(recordIn(records().getFirst()).entry())
        .usingRecursiveComparison()
        .ignoringFields("lost.turn")
        .isEqualTo(whole);
  }

  @Test
  void anotherWitnessLearnsOfADroppedOriginalAndItsDroppedRestore() {
    create("other");
    load(IDS, "ann");
    long original = call(it -> it.dictionary(IDS)).id();
    backUp(IDS);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    call(it -> it.resume(IDS));
    long restore = call(it -> it.dictionary(IDS)).id();
    load(IDS, "bob");
    call(it -> it.drop(IDS));

    cluster.witness.files().clear();
    restartWith(Map.of());
    call(it -> it.resumeWithNothingLost());
    load("other", "x");

    assertThat(recordIn(records().getFirst()).entry().lost())
        .extracting(WitnessEntry.Reached::dictionary)
        .containsExactly(original, restore);
  }

  @Test
  void itLearnsTheHighestCodeOfAHistoryThatWasLostAndNeverResumed() {
    loseBobAndGoBackToAnOldRecord(false);
  }

  @Test
  void evenOnceThatDictionaryIsDropped() {
    loseBobAndGoBackToAnOldRecord(true);
  }

  private void loseBobAndGoBackToAnOldRecord(boolean isDropped) {
    create("other");
    load(IDS, "ann");
    List<Drive.Image> old = scene.copyDisks();
    Map<String, byte[]> oldRecords = copyRecords();
    load(IDS, "bob");
    restore(old);
    call(it -> it.resume("other", 0));
    if (isDropped) {
      call(it -> it.drop(IDS));
    }

    restartWith(oldRecords);
    load("other", "x");

    assertCodesUpToAreKept(old, 2);
  }

  private Map<String, byte[]> copyRecords() {
    Map<String, byte[]> copies = new TreeMap<>(cluster.witness.files());
    copies.keySet().retainAll(records());
    return copies;
  }

  private void restartWith(Map<String, byte[]> oldRecords) {
    List<Drive.Image> newest = scene.copyDisks();
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.files().putAll(oldRecords);
    restore(newest);
  }

  private void assertCodesUpToAreKept(List<Drive.Image> old, long code) {
    restore(old);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, code - 1))).contains("up to " + code);
    call(it -> it.resume(IDS, code));
    assertThat(load(IDS, "carl")).isEqualTo(code + 1);
  }
}
