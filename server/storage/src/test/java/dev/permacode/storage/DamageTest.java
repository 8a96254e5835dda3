package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Progress;
import dev.permacode.records.CheckTimes;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage is an error and a repair, and never a miss or a wrong code (R4, R9). */
class DamageTest {
  private static final Logger LOG = Logger.getLogger(PackFiles.class.getName());

  private Reference reference = new Reference(1, 64, 1);

  @BeforeAll
  static void expectThousandsOfWarnings() {
    LOG.setLevel(Level.OFF);
  }

  /** Returns whether the replica refused. A wrong answer fails the test. */
  private boolean refusesOrIsRight(TestReplica replica, List<String> asked) {
    try {
      replica.assertAnswers(reference.head(), 0, asked);
      return false;
    } catch (PermacodeException refusal) {
      assertThat(refusal.kind())
          .isIn(PermacodeException.Kind.DAMAGED, PermacodeException.Kind.UNAVAILABLE);
      assertThat(replica.holdings.shard(0).isBehind()).as("marked for repair").isTrue();
      return true;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void everyFlippedBitIsRefusedOrHarmlessAndTheScrubFindsIt(int versions) {
    TestReplica replica = new TestReplica(reference, 1);
    for (int version = 0; version < versions; version++) {
      TestReplica.load(numbered(version * 40 / versions, (version + 1) * 40 / versions), replica);
    }
    replica.tidy();
    assertThat(replica.disk.list()).hasSize(1);
    String file = replica.disk.list().getFirst();
    List<String> asked = numbered(0, 50);
    long bits = 8L * replica.disk.bytesOf(file).length;
    long refusals = 0;
    for (long bit = 0; bit < bits; bit++) {
      replica.disk.flip(file, bit);
      replica.restart();
      refusals += refusesOrIsRight(replica, asked) ? 1 : 0;
      replica.scrub();
      assertThat(replica.holdings.shard(0).isBehind()).as("bit %d is noticed", bit).isTrue();
      replica.disk.flip(file, bit);
    }
    assertThat(refusals).isGreaterThan(bits / 2);
    replica.restart();
    replica.assertAnswers(reference.head());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void scatteredLookupsInAMangledFileAreRefusedOrRight(int versions) {
    TestReplica replica = new TestReplica(reference, 1);
    for (int version = 0; version < versions; version++) {
      TestReplica.load(
          numbered(version * 1600 / versions, (version + 1) * 1600 / versions), replica);
    }
    replica.tidy();
    replica.index();
    List<String> files = replica.disk.list();
    assertThat(files).as("strings and index").hasSize(2);
    CheckTimes.Indexed checked = replica.holdings.files().getFirst().checks();
    Random random = new Random(versions);
    int refusals = 0;
    for (int trial = 0; trial < 2 * 2000; trial++) {
      String file = files.get(trial % 2);
      int start = random.nextInt(8 * replica.disk.bytesOf(file).length - 2000);
      int[] flips = random.ints(300, start, start + 2000).toArray();
      Arrays.stream(flips).forEach(bit -> replica.disk.flip(file, bit));
      replica.restart();
      replica.holdings.files().forEach(pack -> pack.recall(checked));
      int first = random.nextInt(1700);
      refusals += refusesOrIsRight(replica, numbered(first, first + 10)) ? 1 : 0;
      Arrays.stream(flips).forEach(bit -> replica.disk.flip(file, bit));
    }
    assertThat(refusals).isBetween(100, 1900);
  }

  @Test
  void aReplicaWhoseSegmentIsNotTheCommittedOneRechecksItselfAndCopiesThat() {
    TestReplica sound = new TestReplica(reference, 1);
    TestReplica odd = new TestReplica(reference, 2);
    Reference.Load load = reference.begin(numbered(0, 300));
    sound.stage(load);
    odd.stage(new Reference.Load(load.id(), load.base(), reference.byShard(numbered(0, 301))));
    reference.commit(load);

    assertThat(sound.follow()).isTrue();
    assertThat(odd.follow()).isFalse();
    assertThat(sound.holdings.shards()).noneMatch(ShardHolding::needsRecheck);
    assertThat(odd.holdings.shards()).filteredOn(ShardHolding::needsRecheck).hasSize(1);
    assertThat(odd.repairFrom(odd, sound)).isTrue();
    odd.assertAnswers(reference.head());
  }

  @Test
  void anUnreadableFileOutlastsEveryLoadThatItMayHold() {
    TestReplica replica = new TestReplica(reference, 1);
    Progress stale = reference.progress();
    Reference.Load acknowledged = reference.begin(numbered(0, 300));
    replica.stage(acknowledged);
    String file = replica.disk.list().getFirst();
    byte[] sound = replica.disk.bytesOf(file);
    replica.disk.put(file, new byte[0]);
    replica.restart();

    replica.holdings.sweep(stale, reference.progress().lastAttempt());
    replica.sweep();
    assertThat(replica.disk.list()).containsExactly(file);

    replica.disk.put(file, sound);
    replica.holdings.retryUnreadable();
    reference.commit(acknowledged);
    assertThat(replica.follow()).isTrue();
    replica.assertAnswers(reference.head());
  }

  @Test
  void aCutZeroedShuffledOrRandomFileIsRefusedAndThenRepaired() {
    TestReplica sound = new TestReplica(reference, 1);
    TestReplica.load(numbered(0, 300), sound);
    String file = sound.disk.list().getFirst();
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      byte[] bytes = sound.disk.bytesOf(file);
      int page = random.nextInt(bytes.length / SlabPages.STORED_BYTES - 1) * SlabPages.STORED_BYTES;
      switch (seed % 5) {
        case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(seed % 2 == 0 ? 20 : bytes.length));
        case 1 -> bytes = Arrays.copyOf(bytes, bytes.length + 1 + random.nextInt(100));
        case 2 -> Arrays.fill(bytes, page, page + SlabPages.STORED_BYTES, (byte) 0);
        case 3 ->
            System.arraycopy(
                bytes, page + SlabPages.STORED_BYTES, bytes, page, SlabPages.STORED_BYTES);
        default -> random.nextBytes(bytes);
      }
      TestReplica replica = new TestReplica(reference, 2);
      replica.disk.put(file, bytes);
      replica.restart();
      assertThat(refusesOrIsRight(replica, numbered(0, 320))).as("seed %d", seed).isTrue();

      assertThat(replica.repairFrom(replica, sound)).isTrue();
      replica.sweep();
      assertThat(replica.disk.list()).hasSize(1).doesNotContain(file);
      assertThat(refusesOrIsRight(replica, numbered(0, 320))).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void holdersThatAreEachDamagedInAnotherPlaceRepairEachOther(int seed) {
    reference = new Reference(1 + seed % 2, 64, 1);
    TestReplica[] replicas = new TestReplica[3];
    Arrays.setAll(replicas, i -> new TestReplica(reference, 10L * seed + i));
    for (int version = 0; version < 2 * seed; version++) {
      TestReplica.load(numbered(version * 1500, version * 1500 + 2000), replicas);
    }
    for (int i = 0; i < replicas.length; i++) {
      replicas[i].tidy();
      for (String file : replicas[i].disk.list()) {
        replicas[i].disk.flip(file, 8L * (5000 + 9000 * i));
      }
      replicas[i].holdings.slabsInUse().forEach(Slab::forgetPages);
      assertThat(replicas[i].scrub()).isNotEmpty();
      assertThat(replicas[i].repairFrom(replicas[i])).as("alone").isFalse();
    }
    for (TestReplica replica : replicas) {
      assertThat(replica.repairFrom(replicas)).isTrue();
      replica.tidy();
      assertThat(replica.scrub()).isEmpty();
      replica.assertAnswers(reference.head());
    }
  }

  /** As when memory changes a byte before its page gets a checksum. */
  @Test
  void aSlabThatIsWrongUnderItsChecksumsIsNeverTrustedAgain() {
    TestReplica sound = new TestReplica(reference, 1);
    TestReplica replica = new TestReplica(reference, 2);
    TestReplica.load(
        IntStream.range(0, 100).mapToObj(i -> Reference.value(8 * i + 3)).toList(), sound, replica);
    String file = replica.disk.list().getFirst();
    byte[] bytes = replica.disk.bytesOf(file);
    Slab slab = replica.holdings.slabsInUse().getFirst();
    int at = 300;
    int page = at / SlabPages.DATA_BYTES;
    bytes[page * SlabPages.STORED_BYTES + at % SlabPages.DATA_BYTES] ^= 1;
    SlabPages.seal(bytes, page * SlabPages.STORED_BYTES, slab.header().salt(), page);
    replica.disk.put(file, bytes);
    Chain chain = replica.holdings.shard(0).chain();
    assertThatThrownBy(() -> replica.holdings.checks().verify(chain, reference.head().size()))
        .isInstanceOf(PermacodeException.class);

    assertThat(replica.follow()).isFalse();
    PackCheck.reconsider(replica.holdings);
    assertThat(replica.follow()).isFalse();
    assertThat(replica.repairFrom(replica)).as("from its own strings").isFalse();
    assertThat(replica.repairFrom(replica, sound)).isTrue();
    replica.assertAnswers(reference.head());
  }

  @Test
  void aRepairRefusesStringsThatTheCatalogDidNotCommit() {
    TestReplica.load(numbered(0, 100), new TestReplica(reference, 1));
    TestReplica impostor = new TestReplica(new Reference(1, 64, 1), 2);
    TestReplica.load(numbered(1, 101), impostor);

    TestReplica empty = new TestReplica(reference, 3);
    assertThatThrownBy(() -> empty.repairFrom(impostor)).hasMessageContaining("catalog's digest");
    assertThat(empty.disk.list()).isEmpty();
  }

  @Test
  void aStagedSegmentWithOtherContentIsNeverAdopted() {
    Reference.Load committed = reference.begin(numbered(0, 100));
    TestReplica replica = new TestReplica(reference, 1);
    replica.stage(
        new Reference.Load(committed.id(), committed.base(), reference.byShard(numbered(1, 101))));
    reference.commit(committed);
    assertThat(replica.follow()).isFalse();
    assertThat(refusesOrIsRight(replica, numbered(0, 101))).isTrue();
  }

  @Test
  void aFileThatVanishesIsRewrittenFromItsOpenHandle() {
    TestReplica replica = new TestReplica(reference, 1);
    TestReplica.load(numbered(0, 100), replica);
    replica.disk.delete(replica.disk.list().getFirst());
    assertThat(replica.scrub()).isNotEmpty();
    assertThat(replica.repairFrom(replica)).isTrue();
    replica.restart();
    replica.assertAnswers(reference.head());
  }

  @Test
  void aFileThatIsPutBackIsUsedAgain() {
    TestReplica replica = new TestReplica(reference, 1);
    TestReplica.load(numbered(0, 100), replica);
    String file = replica.disk.list().getFirst();
    byte[] copy = replica.disk.bytesOf(file);
    replica.disk.flip(file, 800);
    assertThat(replica.scrub()).isNotEmpty();
    PackCheck.reconsider(replica.holdings);
    assertThat(replica.follow()).isFalse();

    replica.disk.delete(file);
    replica.disk.put(file, copy);
    PackCheck.reconsider(replica.holdings);
    assertThat(replica.follow()).isTrue();
    replica.assertAnswers(reference.head());
    assertThat(replica.disk.openFiles).isOne();
  }

  @Test
  void aRepairThatWasWrittenBadlyIsNotKept() {
    TestReplica sound = new TestReplica(reference, 1);
    TestReplica.load(numbered(0, 100), sound);
    TestReplica replica = new TestReplica(reference, 2);
    replica.disk.garbleWrites = true;
    assertThatThrownBy(() -> replica.repairFrom(sound)).hasMessageContaining("The disk changed");
    assertThat(replica.disk.list()).isEmpty();
  }

  @Test
  void aMergeThatWasWrittenBadlyReplacesNothing() {
    TestReplica replica = new TestReplica(reference, 1);
    for (int version = 0; version < 8; version++) {
      TestReplica.load(numbered(version * 100, version * 100 + 100), replica);
    }
    List<String> inputs = replica.disk.list();
    replica.disk.garbleWrites = true;
    assertThatThrownBy(replica::merge).isInstanceOf(PermacodeException.class);
    replica.sweep();
    assertThat(replica.disk.list()).isEqualTo(inputs);
    replica.assertAnswers(reference.head());
  }
}
