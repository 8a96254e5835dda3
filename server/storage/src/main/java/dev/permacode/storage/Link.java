package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.Head;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A slab whose strings are known to be committed. It takes its shard from one digest to the next.
 *
 * @param last the newest version whose strings it holds
 * @param adopted the codes of a staged slab; a merged one holds its own
 * @param seal a digest of its place, since it stays in memory for months
 */
record Link(
    Slab slab, long parentDigest, long digest, Head last, @Nullable Numbering adopted, long seal) {
  Link(Slab slab, long parentDigest, long digest, Head last, @Nullable Numbering adopted) {
    this(slab, parentDigest, digest, last, adopted, sealOf(digest, last));
  }

  static long sealOf(long digest, Head version) {
    return Digests.mix(digest ^ version.size()) + version.version();
  }

  boolean isIntact() {
    return seal == sealOf(digest, last);
  }

  static Link merged(Slab slab) {
    SlabHeader.Merged origin = (SlabHeader.Merged) slab.header().origin();
    return new Link(slab, origin.parentDigest(), origin.digest(), origin.last(), null);
  }

  /** A staged slab as a shard of its own: a string's "code" is its ordinal plus one. */
  static Link numberedFromOne(Slab slab) {
    int count = slab.header().count();
    long digest =
        Digests.extendShard(0, 1, count, ((SlabHeader.Staged) slab.header().origin()).digest());
    return new Link(slab, 0, digest, new Head(0, count, 0), Spans.skipping(new BitSet(), count, 1));
  }

  /** A size that is below all of its codes, and no lower than any earlier code of its shard. */
  long sizeBefore() {
    return adopted != null
        ? adopted.firstCode() - 1
        : ((SlabHeader.Merged) slab.header().origin()).codeBefore();
  }

  Numbering numbering() {
    return adopted != null ? adopted : slab.open().segments();
  }

  long codeOf(int ordinal) {
    try {
      return numbering().codeOf(ordinal);
    } catch (Numbering.Changed e) {
      throw slab.markChanged();
    }
  }

  /** The code's ordinal, or -1. */
  int ordinalOf(long code) {
    try {
      return numbering().ordinalOf(code);
    } catch (Numbering.Changed e) {
      throw slab.markChanged();
    }
  }

  /** The code of the string that so many others with codes come before. */
  long codeAt(int position) {
    try {
      return adopted != null ? adopted.firstCode() + position : codeOf(position);
    } catch (Numbering.Changed e) {
      throw slab.markChanged();
    }
  }

  /** That string's ordinal. Only a staged slab has strings with no code. */
  int ordinalAt(int position) {
    return adopted != null ? ordinalOf(codeAt(position)) : position;
  }

  /** How many strings with codes come before the next segment after that string's. */
  int endOfSegment(int position) {
    try {
      if (adopted != null) {
        return count();
      }
      Segments segments = slab.open().segments();
      return segments.get(segments.spanOf(position)).end();
    } catch (Numbering.Changed e) {
      throw slab.markChanged();
    }
  }

  /** The strings that have a code. */
  int count() {
    if (adopted == null) {
      return slab.header().count();
    }
    return (int) (adopted.lastCode() - adopted.firstCode() + 1);
  }

  /** The strings that have a code up to {@code size}. */
  int countThrough(long size) {
    try {
      return last.size() <= size ? count() : numbering().endThrough(size);
    } catch (Numbering.Changed e) {
      throw slab.markChanged();
    }
  }

  static long countThrough(List<Link> links, long size) {
    return links.stream().mapToLong(link -> link.countThrough(size)).sum();
  }

  /** The stored bytes, less the share of dropped strings. */
  long liveBytes() {
    long stored = slab.header().pages() * SlabPages.STORED_BYTES;
    return (long) ((double) stored * count() / slab.header().count());
  }
}
