package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import java.util.List;
import java.util.function.Supplier;

/**
 * Rereads a slab whole: its strings against its digest, and its index against them. A checksum says
 * only that a page is as it was sealed, so no index proves a miss until it has passed this (R4).
 */
final class SlabCheck {
  private final DictionarySpec spec;
  private final Link link;
  private final Slab slab;

  private final Spans segments;
  private final SegmentProof proof;
  private final SlabReader index;
  private int segment;
  private int stringsRead;
  private int blocksRead;
  private long entriesRead;
  private long lastEntry = -1;
  private boolean indexIsSound = true;

  /** A term for the entry that each string should have, less one for each entry that there is. */
  private long balance;

  private SlabCheck(DictionarySpec spec, Link link) {
    this.spec = spec;
    this.link = link;
    this.slab = link.slab();

    this.segments = segmentsOf(link);
    this.proof = new SegmentProof(spec, slab.header().shard(), link.parentDigest());
    this.index = new SlabReader(slab);
  }

  /** Checks a slab unless it has passed already. Whoever else needs it meanwhile waits. */
  static void require(DictionarySpec spec, Link link) {
    Slab slab = link.slab();
    if (!slab.isChecked()) {
      slab.checking.run(
          () -> {
            if (slab.isDamaged()) {
              throw PermacodeException.unavailable(
                  "Shard " + slab.header().shard() + " is being repaired.");
            } else if (!slab.isChecked()) {
              check(spec, link, (_, _, _, _, _) -> {});
            }
          });
    }
  }

  /**
   * Throws {@code DAMAGED}, and marks the slab, if anything is wrong.
   *
   * @param visitor is shown the strings on the way
   */
  static void check(DictionarySpec spec, Link link, SlabScan.Visitor visitor) {
    Slab slab = link.slab();
    SlabCheck check = parsing(slab, () -> new SlabCheck(spec, link));
    SlabScan scan = new SlabScan(slab, spec.hash(), 0, slab.header().count(), Priority.UPKEEP);
    while (parsing(slab, () -> check.takeNext(scan))) {
      scan.show(visitor);
    }
    check.finish();
  }

  /** Bytes that are wrong under a sound checksum can trip their reader in any way. */
  private static <T> T parsing(Slab slab, Supplier<T> reading) {
    try {
      return reading.get();
    } catch (RuntimeException e) {
      // A file that could not be read says nothing of what it holds.
      if (e instanceof PermacodeException known
          && (known.kind() == Kind.UNAVAILABLE || slab.isDamaged())) {
        throw e;
      }
      throw slab.markWrongStrings();
    }
  }

  /** Checks every slab of a chain too. See {@link Checks#verify}. */
  static long verify(DictionarySpec spec, Chain chain, long size) {
    ChainReader reader = new ChainReader(spec.shards());
    List<Link> links = chain.between(0, size);
    links.forEach(link -> require(spec, link));
    Ranks ranks = new Ranks(chain);
    for (int number = 0; number < links.size(); number++) {
      Link link = links.get(number);
      long[] misencoded = {Codes.NONE};
      Ranks.Visitor encoding =
          (strings, hashes, from, to, firstRank) -> {
            long[] encoded = new long[to];
            reader.encode(chain, size, strings, hashes, from, to, encoded);
            for (int i = from; i < to; i++) {
              long code = ranks.codeOf(firstRank + i - from);
              // One string of each block is also read back on its own, as a decode would.
              if ((code <= size && encoded[i] != code)
                  || (i == from && !ranks.holds(firstRank, strings, i))) {
                misencoded[0] = code;
              }
            }
          };
      link.slab().forgetPages();
      check(spec, link, ranks.ranking(number, encoding));
      if (misencoded[0] != Codes.NONE) {
        throw link.slab()
            .markWrongIndex("has a string that doesn't encode to its code " + misencoded[0]);
      }
    }
    return ranks.countThrough(size);
  }

  /** Takes a block of strings, and as much of the index, so that a slab is read once, in order. */
  private boolean takeNext(SlabScan scan) {
    boolean more = scan.next();
    if (more) {
      scan.show(this::addStrings);
    }
    List<IndexBlock> blocks = index.contents().index();
    while (indexIsSound
        && blocksRead < blocks.size()
        && (!more || entriesRead + blocks.get(blocksRead).count() <= stringsRead)) {
      indexIsSound = isSound(blocks.get(blocksRead++));
    }
    return more;
  }

  private void addStrings(Strings strings, long[] hashes, int from, int to, int firstOrdinal) {
    for (int i = from; i < to; i++) {
      int ordinal = firstOrdinal + i;
      long fingerprint = KeyedHash.placeInRange(hashes[i], spec.shards());
      balance += Digests.mix(IndexBlock.entry(fingerprint, ordinal));
      if (segment < segments.count() && isNumbered(ordinal)) {
        proof.add(strings, i, hashes[i]);
        if (ordinal + 1 == segments.ordinals()[segment] + segments.lengths()[segment]) {
          proof.endSegment(segments.codes()[segment++]);
        }
      }
    }
    stringsRead += to - from;
  }

  private boolean isNumbered(int ordinal) {
    return link.adopted() == null
        ? ordinal >= segments.ordinals()[segment]
        : link.count() == slab.header().count() || link.codeOf(ordinal) != Codes.NONE;
  }

  /** A merged slab has a span for each segment; a staged one is one segment, drops and all. */
  private static Spans segmentsOf(Link link) {
    Numbering adopted = link.adopted();
    if (adopted == null) {
      return link.slab().open().contents().spans();
    }
    Spans.Builder whole = new Spans.Builder();
    whole.add(0, adopted.endThrough(adopted.lastCode()), adopted.firstCode());
    return whole.build();
  }

  /** Whether the entries rise between the block's bounds, and its filters lead to each. */
  private boolean isSound(IndexBlock block) {
    if (!block.fitsBefore(slab.header().contentsOffset())) {
      return false;
    }
    boolean sound = IndexBlock.fingerprintOf(index.entry(block, 0)) == block.first();
    for (int number = 0; sound && number < block.count(); number++) {
      long entry = index.entry(block, number);
      long fingerprint = IndexBlock.fingerprintOf(entry);
      sound = entry > lastEntry && fingerprint <= block.last();
      long range = sound ? index.passFilter(block, fingerprint) : 0;
      long end = range >>> Integer.SIZE;
      sound = Integer.toUnsignedLong((int) range) <= number && number < end && end <= block.count();
      lastEntry = entry;
      balance -= Digests.mix(entry);
    }
    entriesRead += block.count();
    return sound && IndexBlock.fingerprintOf(lastEntry) == block.last();
  }

  /** The strings first: if they are right, a repair can rebuild the rest from them. */
  private void finish() {
    if (segment < segments.count() || !proof.proves(link.digest())) {
      throw slab.markWrongStrings();
    }
    if (!indexIsSound || balance != 0) {
      throw slab.markWrongIndex("has an index that does not match its strings");
    }
    slab.markChecked();
  }
}
