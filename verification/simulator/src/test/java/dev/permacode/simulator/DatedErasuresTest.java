package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Backup;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.legacy.DatedErasures;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster of format 5 erased, and was lost or restored before it could write the list. */
class DatedErasuresTest extends OperatedCluster {
  private static final long ERASED_MILLIS = 1_000_000;

  private final long original;
  private final List<Drive.Image> old;

  DatedErasuresTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    load(IDS, "ann");
    original = call(it -> it.dictionary(IDS)).id();
    old = scene.copyDisks();
  }

  @BeforeEach
  void eraseAsFormatFiveDid() {
    backUp(IDS);
    erase("ann");
    cluster.hosts().forEach(Host::losePower);
    Map<String, byte[]> files = cluster.witness.files();
    lists().forEach(files::remove);
    for (String name : records()) {
      Reached now = recordIn(name).entry().dictionaries().getFirst();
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
              now.lastErasure(),
              ERASED_MILLIS,
              0,
              0);
      turnIntoAnEntry(name, _ -> new WitnessEntry(List.of(dated), List.of(), new long[0]));
    }
  }

  @Test
  void anOlderBackupIsRestoredOnlyToEraseAgain() {
    foundAnotherCluster();
    assertThat(failure(Kind.INVALID, it -> restoreBackup(it, IDS))).contains("--erase-again");
    assertThat(call(Permacode::list)).isEmpty();

    Location folder = new LocalFile(backup);
    call(
        it ->
            RestoreRun.restore(
                it,
                Backup.open(folder, OptionalLong.empty()),
                new RestoreRun.Wish(IDS, 3, 0, true),
                LocalCarrier.of(folder),
                Watcher.NONE));
    call(it -> it.resume(IDS));
    erase("ann");
  }

  @Test
  void olderDisksDecodeNothingFromTheirStartUntilThatWord() {
    IntStream.range(0, old.size()).forEach(each -> scene.host(each).stopWith(old.get(each)));
    cluster.hosts().forEach(Host::startIfDown);
    Function<Permacode, Strings> decode =
        it -> it.dictionary(IDS).at(1).decode(new Codes(new long[] {1}));
    List<CompletableFuture<Strings>> reads = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      reads.add(scene.new Client().start(decode));
      scene.world.runFor(Duration.ofMillis(100));
    }
    assertThat(reads).allSatisfy(it -> assertThat(scene.finish(it)).isCompletedExceptionally());
    assertThat(call(Permacode::status).problems()).anyMatch(it -> it.contains("decodes nothing"));

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("--erase-again");
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(1), false));
    assertThat(call(decode).text(0)).isEqualTo("ann");
  }

  @Test
  void onceItsErasuresAreMarkedAsListedNoWordIsNeeded() {
    foundAnotherCluster();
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
