package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Backup;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.Frame;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.testkit.KnownIssue;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
  void aHeldRestoresOwnErasureDoesNotPassForALaterOneOfItsOriginal() throws Exception {
    backUp(IDS);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    erase("bob");
    backUp(IDS);
    byte[] manifest = Files.readAllBytes(backup.resolve("00000002.manifest"));
    assertThat(Frame.decode(BackupManifest.class, manifest, "It").rules().erasedMillis()).isOne();
  }

  @Test
  void norIsItHiddenByALaterOne() throws Exception {
    backUp(IDS);
    Scene.Client standby = startAt("m", Collections.nCopies(4, Drive.Image.EMPTY));
    standby.call(
        it -> {
          it.init(it.initUnlessKnown().orElseThrow());
          return true;
        });
    scene.world.runFor(A_WHILE);
    standby.call(it -> restoreBackup(it, IDS));
    standby.call(it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {1})));
    erase("bob");
    backUp(IDS);
    standby.call(it -> it.drop(IDS));

    CompletableFuture<?> restore = scene.finish(standby.start(it -> restoreBackup(it, IDS)));

    KnownIssue.expectFailure(
        "later-erasure-hides-another-copys", () -> assertThat(restore).isCompletedExceptionally());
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

  private static Strings decodeAnn(Permacode client) {
    return client.dictionary(IDS).at(1).decode(new Codes(new long[] {1}));
  }

  @Test
  void aStoppedDictionaryDecodesNothingWhileItLacksAKnownErasure() {
    List<Drive.Image> old = scene.copyDisks();
    erase("ann");
    restore(old);

    assertThat(failure(Kind.HALTED, LostErasuresTest::decodeAnn)).contains("--erase-again");
    Codes codes = call(it -> it.dictionary(IDS).at(1).encode(Strings.of(List.of("ann"))));
    assertThat(codes.array()).containsExactly(1);
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(2), false));
    assertThat(call(LostErasuresTest::decodeAnn).text(0)).isEqualTo("ann");
  }

  @Test
  void norDoesItWhileItsNodesStart() {
    List<Drive.Image> old = scene.copyDisks();
    erase("ann");
    IntStream.range(0, old.size()).forEach(each -> scene.host(each).stopWith(old.get(each)));
    cluster.hosts().forEach(Host::startIfDown);

    List<CompletableFuture<Strings>> reads = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      reads.add(scene.new Client().start(LostErasuresTest::decodeAnn));
      scene.world.runFor(Duration.ofMillis(50));
    }

    assertThat(reads).allSatisfy(it -> assertThat(scene.finish(it)).isCompletedExceptionally());
  }

  private static Rule alterToIntegers(Permacode client) {
    return client
        .dictionary(IDS)
        .alter(rule -> rule.withKind(ValueKind.INTEGER).withNulls(List.of("ann", "bob")));
  }

  @Test
  void aLostAlterCanBeRepeatedWhileAnErasureIsLostToo() {
    run(it -> it.dictionary(IDS).alter(ValueKind.BYTES));
    load(IDS, "+42");
    load(IDS, "7");
    List<Drive.Image> old = scene.copyDisks();
    call(LostErasuresTest::alterToIntegers);
    erase("7");
    restore(old);

    call(LostErasuresTest::alterToIntegers);

    failure(Kind.HALTED, LostErasuresTest::decodeAnn);
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(4), false));
    assertThat(load(IDS, "42")).isEqualTo(3);
  }

  @Test
  void encodesGoOnThoughTheyMustReadAnIdInASpellingOfItsOwn() {
    run(it -> it.dictionary(IDS).alter(ValueKind.BYTES));
    load(IDS, "+42");
    load(IDS, "7");
    call(LostErasuresTest::alterToIntegers);
    long version = call(it -> it.dictionary(IDS).latest().version());
    List<Drive.Image> old = scene.copyDisks();
    erase("7");
    restore(old);

    Codes codes = call(it -> it.dictionary(IDS).at(version).encode(Strings.of(List.of("42"))));

    assertThat(codes.array()).containsExactly(3);
  }

  @Test
  void aStoppedDictionaryThatLacksOnlyLoadsStillDecodes() {
    erase("bob");
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "cy");
    restore(old);

    assertThat(call(LostErasuresTest::decodeAnn).text(0)).isEqualTo("ann");
  }

  private CompletableFuture<Strings> decodeAtAVoterThatMissedTheErasure() {
    Host stale = scene.host(0);
    List<Host> others = cluster.hosts().subList(1, 3);
    for (Host other : others) {
      cluster.network.cut(stale.name(), other.name());
      cluster.network.cut(other.name(), stale.name());
    }
    Cluster.CLIENT_HOSTS.forEach(client -> cluster.network.cut(client, stale.name()));
    scene.world.runFor(A_WHILE);
    erase("ann");
    for (String client : Cluster.CLIENT_HOSTS) {
      cluster.network.mend(client, stale.name());
      others.forEach(other -> cluster.network.cut(client, other.name()));
    }
    return scene.finish(
        scene.new Client(stale.address())
            .start(it -> it.dictionary(IDS).at(1).decode(new Codes(new long[] {1}))));
  }

  @Test
  void theWitnessTellsAVoterThatIsCutOffWithItsReader() {
    scene.world.runFor(A_WHILE);
    assertThat(decodeAtAVoterThatMissedTheErasure()).isCompletedExceptionally();
  }

  @Test
  void withoutTheWitnessNeitherCanKnow() throws Exception {
    scene.world.runFor(A_WHILE);
    cluster.witness.unmountOn(scene.host(0));
    CompletableFuture<Strings> decoded = decodeAtAVoterThatMissedTheErasure();
    KnownIssue.expectFailure(
        "node-that-hears-nothing", () -> assertThat(decoded).isCompletedExceptionally());
  }
}
