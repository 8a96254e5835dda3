package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.PackedBlock;
import dev.permacode.storage.cache.Priority;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The quick check of a merge passes nothing that the whole one would refuse (R4). */
class CopyCheckTest {
  private final Reference reference = new Reference(1, 64, 1);
  private final TestReplica replica = new TestReplica(reference, 1);

  private void load(int from, int to) {
    TestReplica.load(
        IntStream.range(from, to).mapToObj(i -> i % 9 == 0 ? "é" + i : "id-" + i).toList(),
        replica);
  }

  private List<Link> links() {
    return replica.holdings.shard(0).chain().links();
  }

  /** Returns whether the quick check passed. The whole one must then pass too. */
  private boolean passes(List<Link> links, Consumer<byte[]> beforeWrite) {
    replica.disk.beforeWrite = beforeWrite;
    try (PackWriter pack = replica.holdings.newWriter(Priority.UPKEEP)) {
      SlabMerger.Merged merged = SlabMerger.merge(pack, links, replica.holdings.erased(), 1);
      boolean passes = merged.check().proves(reference.spec, merged.slab());
      if (passes) {
        SlabCheck.check(reference.spec, Link.merged(merged.slab()));
      }
      return passes;
    }
  }

  /** A checksum is linear, so a bit can be flipped under it without knowing the salt. */
  private static void flipUnderChecksum(byte[] pages, int bit) {
    int start = bit / Byte.SIZE / SlabPages.DATA_BYTES * SlabPages.STORED_BYTES;
    byte[] zeros = new byte[SlabPages.STORED_BYTES];
    byte[] change = zeros.clone();
    change[bit / Byte.SIZE % SlabPages.DATA_BYTES] = (byte) (1 << (bit % Byte.SIZE));
    SlabPages.seal(zeros, 0, 0, 0);
    SlabPages.seal(change, 0, 0, 0);
    for (int i = 0; i < change.length && start + i < pages.length; i++) {
      pages[start + i] ^= (byte) (zeros[i] ^ change[i]);
    }
  }

  @Test
  void everyWrongBitIsFoundOrHarmless() {
    // A merged slab, and then two staged ones.
    IntStream.range(0, 8).forEach(version -> load(4 * version, 4 * version + 4));
    replica.tidy();
    load(32, 40);
    load(40, 48);
    assertThat(links()).hasSize(3);
    assertThat(passes(links(), _ -> {})).isTrue();

    long length = links().stream().mapToLong(link -> link.slab().header().length()).sum();
    long refusals =
        IntStream.range(0, Byte.SIZE * (int) length)
            .filter(bit -> !passes(links(), pages -> flipUnderChecksum(pages, bit)))
            .count();

    assertThat(refusals).isGreaterThan(48 * Byte.SIZE);
  }

  @Test
  void aSlabThatNamesAnotherShardFails() {
    Reference ofTwo = new Reference(2, 64, 1);
    TestReplica holder = new TestReplica(ofTwo, 1);
    TestReplica.load(Reference.numbered(0, 40), holder);
    List<Link> links = holder.holdings.shard(0).chain().links();

    try (PackWriter pack = holder.holdings.newWriter(Priority.UPKEEP)) {
      SlabMerger.Merged merged = SlabMerger.merge(pack, links, holder.holdings.erased(), 1);

      assertThat(merged.check().proves(ofTwo.spec, copyAs(0, merged.slab(), pack))).isTrue();
      assertThat(merged.check().proves(ofTwo.spec, copyAs(1, merged.slab(), pack))).isFalse();
    }
  }

  private static Slab copyAs(int shard, Slab ofOneSegment, PackWriter pack) {
    SlabWriter copy = new SlabWriter(pack, shard);
    SlabReader reader = new SlabReader(ofOneSegment);
    for (int i = 0; i < reader.contents().blockOrdinals().length; i++) {
      byte[] block = reader.block(i, Priority.UPKEEP);
      copy.addBlock(block, PackedBlock.countOf(block));
    }
    Spans.Builder spans = new Spans.Builder();
    spans.add(0, copy.count(), ofOneSegment.open().segments().get(0).code());
    return copy.finish((SlabHeader.Merged) ofOneSegment.header().origin(), spans.build());
  }

  @Test
  void linksWithAGapBetweenThemFail() {
    IntStream.range(0, 3).forEach(version -> load(4 * version, 4 * version + 4));

    assertThat(passes(List.of(links().getFirst(), links().getLast()), _ -> {})).isFalse();
  }

  @Test
  void aSlabThatHasNotBeenCheckedVouchesForNothing() {
    load(0, 8);
    replica.restart();

    assertThat(passes(links(), _ -> {})).isFalse();
  }

  @Test
  void aMergeThatErasesNeedsTheWholeCheck() {
    load(0, 8);
    replica.noteErased(new int[] {0}, new long[] {3});

    assertThat(passes(links(), _ -> {})).isFalse();
  }
}
