package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.index.DraftRun;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.Outline.Boundary;
import dev.permacode.storage.index.RunBuilder;
import dev.permacode.storage.index.RunOutput;
import dev.permacode.storage.index.SegmentSink;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rereads a slab's strings against its digest. A checksum says only that a page is as it was
 * sealed, so no slab is indexed, or proves a miss, until it has passed this (R4).
 */
final class SlabCheck {

  private final DictionarySpec spec;
  private final Link link;
  private final Slab slab;
  private final Segments segments;
  private final SegmentProof proof;
  private final @Nullable SegmentSink index;
  private final SlabScan scan;
  private int segment;

  /** From the segment that starts at an ordinal, where the shard has the given digest. */
  private SlabCheck(
      DictionarySpec spec, Link link, int ordinal, long digest, @Nullable SegmentSink index) {
    this.spec = spec;
    this.link = link;
    this.slab = link.slab();
    this.segments = segmentsOf(link);
    this.proof = new SegmentProof(spec, slab.header().shard(), digest);
    this.index = index;
    this.scan = new SlabScan(slab, spec.hash(), ordinal, slab.header().count(), Priority.UPKEEP);
    this.segment = ordinal == 0 ? 0 : segments.spanOf(ordinal);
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
              check(spec, link);
            }
          });
    }
  }

  /** Throws {@code DAMAGED}, and marks the slab, if anything is wrong. */
  static void check(DictionarySpec spec, Link link) {
    check(spec, link, null);
  }

  private static void check(DictionarySpec spec, Link link, @Nullable SegmentSink index) {
    if (!proves(spec, link, 0, link.parentDigest(), index)) {
      throw blame(spec, link);
    }
    link.slab().markChecked();
  }

  /** The fault may have been in memory, and these strings may be the only copy. */
  private static PermacodeException blame(DictionarySpec spec, Link link) {
    link.slab().forgetContents();
    return proves(spec, link, 0, link.parentDigest(), null)
        ? link.slab().markChanged()
        : link.slab().markWrongStrings();
  }

  /** Like {@link #readFrom}, unless the link's draft can stand for its strings. */
  static void index(DictionarySpec spec, Ranks.Place place, Boundary start, RunBuilder index) {
    if (start.equals(new Boundary(place.start(), place.link().parentDigest()))) {
      takeDraft(place.link())
          .ifPresentOrElse(
              draft -> index.addSegment(draft, place.link().digest()),
              () -> check(spec, place.link(), index));
    } else {
      readFrom(spec, place, start, index);
    }
  }

  /** Checks a link from a boundary on, and gives its strings to a sink on the way. */
  static void readFrom(DictionarySpec spec, Ranks.Place place, Boundary start, SegmentSink sink) {
    // A staged slab's first strings may have been dropped.
    int ordinal = start.rank() == place.start() ? 0 : place.ordinalOf(start.rank());
    if (!proves(spec, place.link(), ordinal, start.digest(), sink)) {
      throw blame(spec, place.link());
    }
  }

  /**
   * Only if it is of just the strings that were committed, and only once, since it may be damaged.
   */
  private static Optional<IndexRun> takeDraft(Link link) {
    Slab slab = link.slab();
    Optional<byte[]> draft = slab.draft();
    slab.forgetDraft();
    boolean whole =
        draft.isPresent()
            && slab.isChecked()
            && slab.header().origin() instanceof SlabHeader.Staged staged
            && link.digest()
                == Digests.extendShard(
                    link.parentDigest(), link.codeAt(0), slab.header().count(), staged.digest());
    return draft
        .filter(_ -> whole)
        .flatMap(DraftRun::decode)
        .filter(run -> run.digest() == Link.numberedFromOne(slab).digest());
  }

  /** Checks a slab that has just been staged, and gives it a {@link DraftRun} on the way. */
  static void checkAndDraft(DictionarySpec spec, Slab staged) {
    RunBuilder builder =
        new RunBuilder(
            RunOutput.onHeap(staged.file().scheduler()), staged.header().shard(), Boundary.START);
    check(spec, Link.numberedFromOne(staged), builder);
    staged.keepDraft(DraftRun.encode(builder.finish().getFirst()));
  }

  /** Whether a chain's shard had this digest at this rank. Inside a slab, the rest of it tells. */
  static boolean passesThrough(DictionarySpec spec, Ranks ranks, Boundary boundary) {
    if (boundary.rank() == 0) {
      return true;
    }
    Ranks.Place place = ranks.placeOf(boundary.rank() - 1);
    if (boundary.rank() == place.end()) {
      return boundary.digest() == place.link().digest();
    } else if (proves(
        spec, place.link(), place.ordinalOf(boundary.rank()), boundary.digest(), null)) {
      return true;
    }
    check(spec, place.link());
    return false;
  }

  private static boolean proves(
      DictionarySpec spec, Link link, int ordinal, long digest, @Nullable SegmentSink index) {
    long markings = Slab.markings();
    try {
      return new SlabCheck(spec, link, ordinal, digest, index).proves();
    } catch (RuntimeException e) {
      // A file that could not be read or written says nothing of what this one holds.
      if (e instanceof PermacodeException known
          && (known.kind() == Kind.UNAVAILABLE
              || known.kind() == Kind.DISK_FULL
              || link.slab().wasDamagedSince(markings))) {
        throw e;
      }
      // Bytes that are wrong under a sound checksum can trip their reader in any way.
      return false;
    }
  }

  private boolean proves() {
    while (scan.next()) {
      scan.show(this::addStrings);
    }
    return segment == segments.count() && proof.proves(link.digest());
  }

  private void addStrings(Strings strings, long[] hashes, int from, int to, int firstOrdinal) {
    for (int start = from, end; start < to && segment < segments.count(); start = end) {
      int endOfSegment = segments.get(segment).end() - firstOrdinal;
      end =
          endOfNumbered(firstOrdinal + start, firstOrdinal + Math.min(to, endOfSegment))
              - firstOrdinal;
      if (end <= start) {
        end = start + 1;
        continue;
      }
      add(strings, hashes, start, end);
      if (end == endOfSegment) {
        endSegment();
      }
    }
  }

  /** The first ordinal from this one on that has no code, or the limit. */
  private int endOfNumbered(int ordinal, int limit) {
    if (link.count() == slab.header().count()) {
      return ordinal < segments.get(segment).ordinal() ? ordinal : limit;
    }
    int end = ordinal;
    while (end < limit && link.codeOf(end) != Codes.NONE) {
      end++;
    }
    return end;
  }

  /** The proof reads the hashes last, so it vouches for those that were indexed. */
  private void add(Strings strings, long[] hashes, int from, int to) {
    if (index != null) {
      if (proof.count() == 0) {
        index.beginSegment(link.adopted() == null ? segments.get(segment).length() : link.count());
      }
      index.add(hashes, from, to, spec.shards());
    }
    proof.add(strings, hashes, from, to);
  }

  private void endSegment() {
    proof.endSegment(segments.get(segment++).code());
    if (index != null) {
      index.endSegment(proof.shardDigest());
    }
  }

  /** A merged slab has a span for each segment; a staged one is one segment, drops and all. */
  private static Segments segmentsOf(Link link) {
    Numbering adopted = link.adopted();
    if (adopted == null) {
      return link.slab().open().segments();
    }
    Spans.Builder whole = new Spans.Builder();
    whole.add(0, adopted.endThrough(adopted.lastCode()), adopted.firstCode());
    return whole.build();
  }
}
