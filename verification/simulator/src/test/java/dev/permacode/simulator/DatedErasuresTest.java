package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Backup;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.records.Frame;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.legacy.DatedErasures;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster of format 5 erased, and was lost before it could write the list. */
class DatedErasuresTest extends OperatedCluster {
  private static final long LOST_CLUSTER = 5;
  private static final long ERASED_MILLIS = 1_000_000;

  private long original;

  DatedErasuresTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    load(IDS, "ann");
  }

  @BeforeEach
  void leaveOnlyItsEntryAndAnOlderBackup() {
    backUp(IDS);
    Map<String, byte[]> files = cluster.witness.files();
    Reached now =
        Frame.decode(
                WitnessEntry.class, Objects.requireNonNull(files.get(entries().getFirst())), "It")
            .dictionaries()
            .getFirst();
    original = now.dictionary();
    Reached dated =
        new Reached(
            original,
            IDS,
            now.head(),
            now.rule(),
            now.resumptions(),
            now.eras(),
            original,
            0,
            false,
            false,
            false,
            2,
            ERASED_MILLIS,
            0,
            0);
    cluster.hosts().forEach(Host::losePower);
    files.clear();
    files.put(
        "%1$016x-%1$016x-%1$016x.entry".formatted(LOST_CLUSTER),
        Frame.encode(WitnessEntry.class, new WitnessEntry(List.of(dated), List.of(), new long[0])));
    foundAnotherCluster();
  }

  @Test
  void theBackupIsRestoredOnlyToEraseAgain() {
    assertThat(failure(Kind.INVALID, it -> restoreBackup(it, IDS))).contains("--erase-again");
    assertThat(call(Permacode::list)).isEmpty();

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
    call(it -> it.resume(IDS));
    erase("ann");
  }

  @Test
  void onceItsErasuresAreMarkedAsListedNoWordIsNeeded() {
    cluster
        .witness
        .files()
        .put(
            "erasures/%016x-%016x.listed"
                .formatted(original, DatedErasures.markOf(original, ERASED_MILLIS)),
            new byte[0]);

    restoreBackupAs(IDS);
    call(it -> it.resume(IDS));
    assertThat(stateOf(IDS)).isEqualTo(DictionaryInfo.State.OPEN);
  }
}
