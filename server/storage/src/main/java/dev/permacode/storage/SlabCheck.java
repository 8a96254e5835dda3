package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;

/** Rereads a committed slab whole: its strings against its digest, and its index against them. */
public final class SlabCheck {
  private final DictionarySpec spec;
  private final Link link;
  private final Numbering numbering;
  private final Spans segments;
  private final SegmentProof proof;
  private int segment;
  private long entrySum;
  private long misencoded = Codes.NONE;

  private SlabCheck(DictionarySpec spec, Link link) {
    this.spec = spec;
    this.link = link;
    this.numbering = link.numbering();
    this.segments = segmentsOf(link);
    this.proof = new SegmentProof(spec, link.slab().header().shard(), link.parentDigest());
  }

  /** Throws {@code DAMAGED}, and marks the slab, if anything is wrong. */
  static void check(DictionarySpec spec, Link link) {
    SlabCheck check = new SlabCheck(spec, link);
    SlabScan.all(link.slab(), spec.hash(), check::addStrings);
    check.finish();
  }

  /**
   * Checks every slab of a chain, and that each string with a code up to {@code size} encodes to
   * that code and no lower one. Returns how many such strings there are.
   */
  public static long verify(DictionarySpec spec, Chain chain, long size) {
    ChainReader reader = new ChainReader(spec.shards());
    long[] verified = {0};
    for (Link link : chain.between(0, size)) {
      SlabCheck check = new SlabCheck(spec, link);
      SlabScan.all(
          link.slab(),
          spec.hash(),
          (strings, hashes, from, to, first) -> {
            check.addStrings(strings, hashes, from, to, first);
            long[] codes = new long[to];
            reader.encode(chain, size, strings, hashes, from, to, codes);
            verified[0] += check.compareCodes(codes, first, size);
          });
      check.finish();
    }
    return verified[0];
  }

  private int compareCodes(long[] encoded, int firstOrdinal, long size) {
    int compared = 0;
    for (int i = 0; i < encoded.length; i++) {
      long code = numbering.codeOf(firstOrdinal + i);
      if (code != Codes.NONE && code <= size) {
        compared++;
        misencoded = encoded[i] != code ? code : misencoded;
      }
    }
    return compared;
  }

  private void addStrings(Strings strings, long[] hashes, int from, int to, int firstOrdinal) {
    for (int i = from; i < to; i++) {
      int ordinal = firstOrdinal + i;
      long fingerprint = KeyedHash.placeInRange(hashes[i], spec.shards());
      entrySum += Digests.mix(IndexBlock.entry(fingerprint, ordinal));
      if (segment < segments.count() && isNumbered(ordinal)) {
        proof.add(strings, i, hashes[i]);
        if (ordinal + 1 == segments.ordinals()[segment] + segments.lengths()[segment]) {
          proof.endSegment(segments.codes()[segment++]);
        }
      }
    }
  }

  private boolean isNumbered(int ordinal) {
    return link.adopted() == null
        ? ordinal >= segments.ordinals()[segment]
        : numbering.codeOf(ordinal) != Codes.NONE;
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

  /** The strings first: if they are right, a repair can rebuild the rest from them. */
  private void finish() {
    if (!proof.proves(link.digest())) {
      throw link.slab().markWrongStrings();
    }
    if (!indexMatches()) {
      throw link.slab().markWrongIndex("has an index that does not match its strings");
    }
    if (misencoded != Codes.NONE) {
      throw link.slab()
          .markWrongIndex("has a string that doesn't encode to its code " + misencoded);
    }
  }

  private boolean indexMatches() {
    SlabReader reader = new SlabReader(link.slab());
    long previous = -1;
    long sum = 0;
    for (IndexBlock block : reader.contents().index()) {
      link.slab().readAhead(block.offset(), block.length());
      for (int number = 0; number < block.count(); number++) {
        long entry = reader.entry(block, number);
        long fingerprint = IndexBlock.fingerprintOf(entry);
        if (entry <= previous || fingerprint < block.first() || fingerprint > block.last()) {
          return false;
        }
        long range = reader.passFilter(block, fingerprint);
        if (number < (int) range || number >= (int) (range >>> 32)) {
          return false;
        }
        previous = entry;
        sum += Digests.mix(entry);
      }
    }
    return sum == entrySum;
  }
}
