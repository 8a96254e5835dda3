package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.CheckTimes;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.index.IndexFile;
import dev.permacode.testkit.InlineScheduler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bit that flips where no checksum sees it never makes a known string new (R4). */
class FlippedBitTest {
  private static final Logger LOG = Logger.getLogger(SecondSearch.class.getName());

  private final Reference reference = new Reference(1, 64, 1);
  private final DictionarySpec spec = reference.spec;
  private final TestReplica replica = new TestReplica(reference, 1);

  @BeforeAll
  static void expectWarnings() {
    LOG.setLevel(Level.OFF);
  }

  private static List<String> ids(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> i % 9 == 0 ? "é" + i : "id-" + i).toList();
  }

  /** As when a bit of a slab's first extent flips before its page gets a checksum. */
  private static void flip(byte[] extent, long salt, int bit) {
    int page = bit / 8 / SlabPages.DATA_BYTES;
    extent[page * SlabPages.STORED_BYTES + bit / 8 % SlabPages.DATA_BYTES] ^=
        (byte) (1 << (bit % 8));
    SlabPages.seal(extent, page * SlabPages.STORED_BYTES, salt, page);
  }

  private void assertNoneIsConfirmedNew(List<String> known) {
    for (String value : known) {
      assertThatThrownBy(() -> replica.confirmMisses(0, List.of(value)))
          .hasMessageContaining("disagree");
    }
  }

  /** Returns whether the slab was refused. Otherwise both searches must find every string. */
  private boolean isRefusedOrRight(List<String> known) {
    try {
      replica.holdings.checks().checkSlabs(1);
    } catch (PermacodeException refusal) {
      assertThat(replica.holdings.shard(0).isBehind()).as("marked for repair").isTrue();
      return true;
    }
    replica.assertAnswers(reference.head(), 0, known);
    assertNoneIsConfirmedNew(known);
    return false;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void everyWrongBitInAStoredSlabIsFoundBeforeItProvesAMissOrIsHarmless(int versions) {
    for (int version = 0; version < versions; version++) {
      TestReplica.load(ids(version * 48 / versions, (version + 1) * 48 / versions), replica);
    }
    replica.tidy();
    String file = replica.disk.list().getFirst();
    SlabHeader header = replica.holdings.slabsInUse().getFirst().header();
    byte[] sound = replica.disk.bytesOf(file);
    int refusals = 0;

    for (int bit = 0; bit < 8 * header.length(); bit++) {
      byte[] wrong = sound.clone();
      flip(wrong, header.salt(), bit);
      replica.disk.put(file, wrong);
      replica.restart();
      refusals += isRefusedOrRight(ids(0, 48)) ? 1 : 0;
    }
    assertThat(refusals).isBetween((int) (6 * header.length()), (int) (8 * header.length()) - 1);
  }

  @Test
  void aMissWaitsForTheCheckOfASlabThatWasFoundOnDisk() {
    TestReplica.load(List.of("apple"), replica);
    replica.index();
    String file = replica.files(StoredFile.SUFFIX).getFirst();
    byte[] bytes = replica.disk.bytesOf(file);
    long salt = replica.holdings.slabsInUse().getFirst().header().salt();
    flip(bytes, salt, 8 * new String(bytes, StandardCharsets.ISO_8859_1).indexOf("ppl"));
    CheckTimes.Indexed before = replica.holdings.files().getFirst().checks();
    replica.disk.put(file, bytes);
    replica.restart();
    replica.holdings.files().getFirst().recall(before);
    assertThatThrownBy(() -> replica.confirmMisses(0, List.of("apple")))
        .hasMessageContaining("their digest");
    assertThat(replica.holdings.files().getFirst().checks().except()).containsExactly(0);
  }

  @Test
  void aMissWaitsForTheCheckOfARunThatWasFoundOnDisk() {
    TestReplica.load(List.of("apple"), replica);
    replica.index();
    String file = replica.files(IndexFile.SUFFIX).getFirst();
    byte[] bytes = replica.disk.bytesOf(file);
    int checked = 508;
    int salt = Bytes.getInt(bytes, checked) ^ Bytes.checksum(bytes, 0, checked);
    bytes[18] ^= 1;
    Bytes.setInt(bytes, checked, salt ^ Bytes.checksum(bytes, 0, checked));
    replica.disk.putKeepingTime(file, bytes);
    replica.restart();

    assertNoneIsConfirmedNew(List.of("apple"));
  }

  @Test
  void aRestartRemembersWhichSlabsHaveBeenChecked() {
    TestReplica.load(ids(0, 48), replica);
    CheckTimes.Indexed checked = replica.holdings.files().getFirst().checks();
    replica.restart();
    PackFile file = replica.holdings.files().getFirst();

    file.recall(file.checks());
    assertThat(replica.holdings.shard(0).chain().isChecked()).isFalse();
    file.recall(checked);
    assertThat(replica.holdings.shard(0).chain().isChecked()).isTrue();
  }

  private StagedSegment build(PackWriter pack, List<String> values) {
    Strings strings = Reference.toStrings(reference.byShard(values).getFirst());
    SegmentWriter writer = new SegmentWriter(pack, 0);
    writer.add(OpenBlock.of(strings), spec.hash().ofAll(strings));
    return writer.finish(reference.begin(List.of()).id(), new Finder.Checked(0, 0));
  }

  /** Each draws the same salt. */
  private PackWriter newPack(MemoryDisk disk) {
    return new PackWriter(new InlineScheduler(7), disk.newCache(), spec, Priority.LOAD);
  }

  @Test
  void aSegmentThatIsBuiltWithAWrongBitIsNeverLetOutUnlessThatIsHarmless() {
    List<String> values = ids(0, 48);
    SlabHeader header = build(newPack(new MemoryDisk()), values).header();
    Strings strings = Reference.toStrings(reference.byShard(values).getFirst());
    int refusals = 0;

    for (int bit = 0; bit < 8 * header.length(); bit++) {
      int chosen = bit;
      MemoryDisk disk = new MemoryDisk();
      disk.beforeWrite = extent -> flip(extent, header.salt(), chosen);
      PackWriter pack = newPack(disk);
      Slab slab;
      try {
        slab = build(pack, values).slab().orElseThrow();
      } catch (PermacodeException refusal) {
        assertThat(pack.seal()).as("a file that holds it").isEmpty();
        refusals++;
        continue;
      }
      for (boolean fromDisk : List.of(true, false)) {
        SlabReader reader = new SlabReader(slab, Slab::open, fromDisk);
        assertThat(IntStream.range(0, 48))
            .as("bit %d", bit)
            .allMatch(i -> reader.holds(i, strings, i, spec.hash()));
      }
    }
    assertThat(refusals).isGreaterThan((int) (6 * header.length()));
  }

  @Test
  void aKnownStringAmongManyMissesIsFoundByTheSecondSearch() {
    TestReplica.load(numbered(0, 1000), replica);
    List<String> candidates = new ArrayList<>(numbered(1000, 100_000));
    replica.confirmMisses(0, candidates);
    candidates.add(Reference.value(500));
    assertThatThrownBy(() -> replica.confirmMisses(0, candidates))
        .hasMessageContaining("Two searches");
    assertThat(replica.holdings.shard(0).needsRecheck()).isTrue();
  }

  @Test
  void aStringThatChangesAfterItIsHashedIsNoMiss() {
    TestReplica.load(List.of("apple"), replica);
    Strings strings = Reference.toStrings(List.of("apple"));
    long[] hashes = spec.hash().ofAll(strings);
    strings.bytes()[0] ^= 1;
    Chain chain = replica.holdings.shard(0).chain();
    assertThatThrownBy(
            () -> replica.holdings.newFinder().findNew(0, chain, 1, OpenBlock.of(strings), hashes))
        .hasMessageContaining("A string changed");
  }

  @Test
  void theSecondSearchHasContentsOfItsOwn() {
    TestReplica.load(ids(0, 48), replica);
    int[] firsts = replica.holdings.slabsInUse().getFirst().open().contents().blockOrdinals();
    for (String known : ids(0, 48)) {
      replica.index();
      firsts[0] ^= 1;
      assertNoneIsConfirmedNew(List.of(known));
      firsts[0] ^= 1;
    }
    replica.index();
    firsts[0] ^= 1;
    assertThatThrownBy(() -> replica.assertAnswers(reference.head()))
        .hasMessageContaining("changed in memory");
    assertThat(replica.repairFrom(replica)).isTrue();
    replica.assertAnswers(reference.head());
  }

  @Test
  void aRepairThatIsBuiltWithAWrongBitIsNotKept() {
    TestReplica.load(List.of("apple"), replica);
    TestReplica empty = new TestReplica(reference, 2);
    // A checksum is linear, so a bit can be flipped under it without knowing the salt.
    byte[] zeros = new byte[SlabPages.STORED_BYTES];
    SlabPages.seal(zeros, 0, 0, 0);
    byte[] change = zeros.clone();
    flip(change, 0, 8 * 18);
    empty.disk.beforeWrite =
        bytes -> {
          for (int i = 0; bytes.length == change.length && i < change.length; i++) {
            bytes[i] ^= (byte) (zeros[i] ^ change[i]);
          }
        };

    assertThatThrownBy(() -> empty.repairFrom(replica)).hasMessageContaining("their digest");
    assertThat(empty.disk.list()).isEmpty();
  }

  @Test
  void aReplicaSearchesForItselfIfTheBuildersChainLackedALink() {
    TestReplica server = new TestReplica(reference, 2);
    TestReplica.load(ids(0, 40), replica, server);
    Head before = reference.head();
    TestReplica.load(ids(40, 48), replica);
    server.holdings.shard(0).follow(before, reference.head(), List.of());
    Reference.Load right = reference.begin(ids(44, 60));
    Reference.Load wrong =
        new Reference.Load(right.id(), right.base(), reference.byShard(ids(44, 60)));
    server.stage(wrong);
    replica.stage(wrong, server);

    Acknowledgement fromServer = server.rebase(wrong, 0);
    assertThat(fromServer.count()).isEqualTo(16);
    assertThat(replica.rebase(wrong, 0).count()).isEqualTo(12);
    reference.commit(right);
    replica.restart();
    replica.assertAnswers(reference.head());

    assertThat(server.follow()).isFalse();
    assertThat(server.holdings.shard(0).needsRecheck()).isTrue();
    server.holdings.shard(0).forgetRebases();
    assertThat(server.repairFrom(replica)).isTrue();
    server.assertAnswers(reference.head());
  }

  @Test
  void aHeaderThatChangesOrIsSealedWithAnotherSeedLosesItsSeal() {
    SlabHeader header = build(newPack(new MemoryDisk()), ids(0, 48)).header();
    SlabHeader.Staged origin = (SlabHeader.Staged) header.origin();
    SlabHeader.Staged later =
        new SlabHeader.Staged(
            origin.id(), origin.checkedSize() ^ 64, origin.checkedCount(), origin.digest());

    assertThat(SlabHeader.of(header.stored()).hasSealOf(spec)).isTrue();
    assertThat(
            new SlabHeader(
                    0,
                    48,
                    header.salt(),
                    header.length(),
                    header.contentsOffset(),
                    later,
                    header.seal())
                .hasSealOf(spec))
        .isFalse();
    assertThat(
            header.hasSealOf(new DictionarySpec(spec.id(), "test", spec.seed() ^ 1, 1, 3, 64, 1)))
        .isFalse();
  }

  @Test
  void codesThatChangeInMemoryAreRefusedAndRepaired() {
    TestReplica.load(ids(0, 48), replica);
    Link link = replica.holdings.shard(0).chain().links().getFirst();
    ((Spans) link.numbering()).codes()[0] ^= 2;

    assertThatThrownBy(() -> replica.assertAnswers(reference.head(), 0, ids(0, 8)))
        .hasMessageContaining("changed in memory");
    assertThat(replica.holdings.shard(0).isBehind()).isTrue();
  }

  @Test
  void aWholeBlockThatHasChangedSinceItsSearchIsNotStaged() {
    Strings searched = Reference.toStrings(List.of("apple-C"));
    Finder.Found found = replica.findNew(0, reference.head(), searched);
    SegmentWriter writer = new SegmentWriter(newPack(new MemoryDisk()), 0);
    writer.addBlock(
        Packer.pack(Reference.toStrings(List.of("apple-A"))), 1, found.digestOfMisses(0, 1));
    assertThatThrownBy(() -> writer.finish(reference.begin(List.of()).id(), found.checked))
        .hasMessageContaining("their digest");
  }
}
