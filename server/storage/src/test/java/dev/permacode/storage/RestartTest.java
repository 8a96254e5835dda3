package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.core.wire.Tag;
import dev.permacode.records.Frame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node makes of the files that it finds. File names, and so their order, vary by seed. */
class RestartTest {
  private final Reference reference = new Reference(2, 64, 1);

  private void loadEightVersions(TestReplica... replicas) {
    for (int version = 0; version < 8; version++) {
      TestReplica.load(numbered(version * 100, version * 100 + 100), replicas);
    }
  }

  /** The file stays, because its other shard is sound. */
  private static void damageFirstShard(TestReplica replica) {
    replica.disk.flip(replica.disk.list().getFirst(), 8 * 100);
    assertThat(replica.scrub()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aRepairedSlabIsNotGivenUpForTheDamagedOne(int seed) {
    TestReplica sound = new TestReplica(reference, 0);
    TestReplica replica = new TestReplica(reference, seed);
    loadEightVersions(sound, replica);
    replica.tidy();
    damageFirstShard(replica);
    assertThat(replica.repairFrom(sound)).isTrue();
    replica.sweep();

    replica.restart();
    replica.sweep();
    replica.assertAnswers(reference.head());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aSegmentThatWasStagedAgainIsNotGivenUpForTheDamagedOne(int seed) {
    TestReplica replica = new TestReplica(reference, seed);
    Reference.Load load = reference.begin(numbered(0, 200));
    replica.stage(load);
    damageFirstShard(replica);
    replica.stage(load);
    reference.commit(load);

    replica.restart();
    replica.sweep();
    replica.assertAnswers(reference.head());
  }

  /** A crash could otherwise leave an unchecked merge to replace its inputs (R8). */
  @Test
  void aMergeGetsItsNameOnlyAfterItsCheck() {
    TestReplica replica = new TestReplica(reference, 1);
    loadEightVersions(replica);
    replica.disk.garbleWrites = true;
    replica.disk.afterRename =
        () -> {
          throw new AssertionError("A bad file has got its final name.");
        };
    assertThatThrownBy(replica::merge).isInstanceOf(PermacodeException.class);
  }

  @Test
  void aFileFromALaterReleaseIsRefusedAndLeftAlone() {
    TestReplica replica = new TestReplica(reference, 1);
    loadEightVersions(replica);
    List<String> files = replica.disk.list();
    byte[] bytes = replica.disk.bytesOf(files.getLast());
    int end = bytes.length;
    int frame = end - 16 - Bytes.getInt(bytes, end - 16);
    Bytes.setInt(bytes, end - 12, FormatLevel.newest() + 1);
    Bytes.setInt(bytes, end - 4, Bytes.checksum(bytes, frame, end - 4 - frame));
    replica.disk.put(files.getLast(), bytes);

    assertThatThrownBy(replica::restart)
        .hasMessageContainingAll(files.getLast(), "format version", "later release")
        .extracting("kind")
        .isEqualTo(PermacodeException.Kind.TOO_NEW);
    assertThat(replica.disk.list()).isEqualTo(files);
    assertThat(replica.disk.openFiles).isZero();
  }

  @Test
  void aDamagedLengthCostsLittleMemoryAndALongRecordIsStillRead() {
    MemoryDisk disk = new MemoryDisk();
    record Large(@Tag(1) byte[] bytes) {}
    byte[] record = new byte[20 << 20];
    disk.put("record", Frame.encode(Large.class, new Large(record)));
    assertThat(Frame.read(Large.class, disk.open("record"), "record").bytes().length)
        .isEqualTo(record.length);

    disk.flip("record", 8L * (disk.bytesOf("record").length - 16) + 2);
    disk.longestRead = 0;
    assertThatThrownBy(() -> Frame.read(Large.class, disk.open("record"), "record"))
        .hasMessageContaining("damaged");
    assertThat(disk.longestRead).isLessThanOrEqualTo(1 << 20);
  }
}
