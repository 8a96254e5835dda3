package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What may be the only copy of some strings is kept, and used (R8). */
class OnlyCopyTest {
  private final Reference reference = new Reference(2, 64, 1);
  private final TestReplica replica = new TestReplica(reference, 1);

  private void loadVersions(int from, int to) {
    for (int version = from; version < to; version++) {
      TestReplica.load(numbered(version * 100, version * 100 + 100), replica);
      replica.tidy();
    }
  }

  /** The backup has staged files, or a merged one too. Both have since been merged again. */
  @ParameterizedTest
  @ValueSource(ints = {6, 10})
  void aBackupsOlderFilesMendADamagedMerge(int versionsInBackup) {
    // Enough for blocks of their own, so that the damage spares what the backup lacks.
    TestReplica.load(numbered(10_000, 20_000), replica);
    loadVersions(1, versionsInBackup);
    Map<String, byte[]> backup =
        replica.disk.list().stream().collect(Collectors.toMap(name -> name, replica.disk::bytesOf));
    loadVersions(versionsInBackup, 15);
    assertThat(replica.disk.list()).hasSize(1);
    replica.disk.flip(replica.disk.list().getFirst(), 8 * 100);
    backup.forEach(replica.disk::put);

    replica.restart();
    replica.sweep();
    replica.scrub();

    assertThat(replica.repairFrom(replica)).isTrue();
    replica.assertAnswers(reference.head());
    replica.tidy();
    assertThat(replica.scrub()).isEmpty();
  }

  @Test
  void theInputsOfASoundMergeGoAfterARestart() {
    loadVersions(0, 7);
    TestReplica.load(numbered(700, 800), replica);
    assertThat(replica.merge()).isTrue();

    replica.restart();
    replica.sweep();

    assertThat(replica.disk.list()).hasSize(1);
    replica.assertAnswers(reference.head());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadPageLosesNoOtherOfALoadThatOverlappedASmallerOne(boolean foundBeforeTheRebase) {
    Reference reference = new Reference(1, 64, 1);
    TestReplica replica = new TestReplica(reference, 1);
    TestReplica other = new TestReplica(reference, 2);
    Reference.Load large =
        reference.begin(
            IntStream.range(0, 2000).mapToObj(i -> Reference.value(8 * i + 3)).toList());
    replica.stage(large);
    other.stage(large);
    List<Slab> slabs =
        Stream.of(replica, other).map(each -> each.holdings.slabsInUse().getFirst()).toList();
    List<String> inOrder = large.candidates().getFirst();
    // At 32 strings a page, the rival has none of the two bad pages' but those on both sides.
    TestReplica.load(
        Stream.concat(inOrder.subList(700, 950).stream(), inOrder.subList(1070, 1300).stream())
            .toList(),
        replica,
        other);
    reference.commit(large);
    replica.disk.flip(slabs.get(0).file().name(), 8 * slabs.get(0).positionOf(30));
    other.disk.flip(slabs.get(1).file().name(), 8 * slabs.get(1).positionOf(32));
    slabs.forEach(Slab::forgetPages);

    for (TestReplica each : List.of(replica, other)) {
      if (!foundBeforeTheRebase) {
        each.restart();
      }
      each.scrub();
      assertThat(each.repairFrom(each)).as("alone").isFalse();
    }

    assertThat(replica.repairFrom(replica, other)).isTrue();
    replica.assertAnswers(reference.head());
  }

  @Test
  void aFileThatCannotBeReadOutlastsTheShardsThatHaveLeft() {
    loadVersions(0, 1);
    String file = replica.disk.list().getFirst();
    replica.disk.put(file, new byte[0]);
    replica.restart();
    replica.holdings.place(new int[0]);

    replica.sweep();
    assertThat(replica.disk.list()).containsExactly(file);

    replica.holdings.departed().forEach(replica.holdings::release);
    replica.sweep();
    assertThat(replica.disk.list()).isEmpty();
  }

  @Test
  void aShardThatComesBackBetweenItsReleaseAndTheSweepKeepsItsFiles() {
    loadVersions(0, 10);
    replica.holdings.place(new int[0]);
    replica.holdings.departed().forEach(replica.holdings::release);
    replica.holdings.place(new int[] {0, 1});
    replica.sweep();

    replica.holdings.takeBackDeparted();
    replica.holdings.confirm(_ -> true, _ -> true);

    assertThat(replica.follow()).isTrue();
    replica.assertAnswers(reference.head());
  }

  @Test
  void aShardThatComesBackHasWhatItLeft() {
    loadVersions(0, 10);
    replica.holdings.place(new int[] {0});
    replica.sweep();
    replica.holdings.place(new int[] {0, 1});

    replica.holdings.takeBackDeparted();
    replica.holdings.confirm(_ -> true, _ -> true);

    assertThat(replica.follow()).isTrue();
    assertThat(replica.holdings.departed()).isEmpty();
    replica.assertAnswers(reference.head());
  }

  @Test
  void aShardThatHasLeftStillServesARepair() {
    loadVersions(0, 8);
    replica.holdings.place(new int[] {1});

    Strings found =
        PackedBlock.unpack(
            Salvage.readUnconfirmed(replica.holdings, 0, new long[] {1}, new int[] {5}));

    assertThat(found.count()).isEqualTo(5);
  }

  private List<String> wastefulFiles() {
    return wastefulFiles(30_000);
  }

  private List<String> wastefulFiles(int strings) {
    TestReplica.load(numbered(0, strings), replica);
    replica.holdings.place(new int[] {0});
    replica.holdings.release(1);
    return replica.disk.list();
  }

  @Test
  void aWastefulFileIsOutOfUseWhileOthersAreAskedAndStaysUnlessTheyHaveIt() {
    List<String> files = wastefulFiles();
    replica.disk.freeBytes = 0;
    Ballast ballast = new Ballast(replica.holdings, reference.progress());

    ballast.dropWasteful(_ -> true, _ -> !replica.holdings.shard(0).isBehind());
    assertThat(replica.follow()).isTrue();
    replica.sweep();
    assertThat(replica.disk.list()).isEqualTo(files);

    ballast.dropWasteful(_ -> true, _ -> true);
    replica.sweep();
    assertThat(replica.disk.list()).isEmpty();
  }

  @Test
  void noCopyIsGivenUpForAFewKilobytes() {
    List<String> files = wastefulFiles(300);
    replica.disk.freeBytes = 0;

    new Ballast(replica.holdings, reference.progress()).dropWasteful(_ -> true, _ -> true);

    replica.sweep();
    assertThat(replica.disk.list()).isEqualTo(files);
  }

  @Test
  void norOnceRoomHasBeenMadeWhileOthersWereAsked() {
    List<String> files = wastefulFiles();
    replica.disk.freeBytes = 0;

    new Ballast(replica.holdings, reference.progress())
        .dropWasteful(
            _ -> true,
            _ -> {
              replica.disk.freeBytes = Long.MAX_VALUE;
              return true;
            });

    assertThat(replica.disk.freeBytes).as("the others were asked").isPositive();
    replica.sweep();
    assertThat(replica.disk.list()).isEqualTo(files);
  }

  @Test
  void aWastefulFileIsRewrittenOnADiskWithLittleRoom() {
    wastefulFiles();
    long before = replica.holdings.bytes();
    replica.disk.freeBytes = before * 3 / 4;

    replica.tidy();

    assertThat(replica.holdings.bytes()).isLessThan(before * 2 / 3);
  }

  @Test
  void aMergeWhoseDirectoryIsSpoiltOnWritingReplacesNothing() {
    loadVersions(0, 7);
    TestReplica.load(numbered(700, 800), replica);
    replica.disk.afterSync =
        () -> {
          String merged = replica.files(StoredFile.UNFINISHED).getFirst();
          replica.disk.flip(merged, 8L * (replica.disk.bytesOf(merged).length - 30));
        };

    assertThatThrownBy(replica::merge).hasMessageContaining("damaged directory");

    replica.disk.afterSync = () -> {};
    replica.sweep();
    replica.restart();
    replica.assertAnswers(reference.head());
  }
}
