package dev.permacode.records;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.wire.Tag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One committed version: the only thing that turns positions in segments into codes. It lists only
 * the shards that gained strings.
 *
 * @param runs the run of each part whose strings were committed
 * @param shardDigests each listed shard's digest once it holds its new segment
 * @param lastListed for an import with gaps, the highest code that each shard's labels list
 * @param keptDigest if it has been {@linkplain #split split}, the digest that it was committed with
 */
public record VersionRecord(
    @Tag(1) Kind kind,
    @Tag(2) StoredHead parent,
    @Tag(3) String loadId,
    @Tag(4) long attempt,
    @Tag(5) long[] runs,
    @Tag(6) long rebase,
    @Tag(7) long epoch,
    @Tag(8) int[] shards,
    @Tag(9) int[] counts,
    @Tag(10) long[] shardDigests,
    @Tag(11) long era,
    @Tag(12) long retired,
    @Tag(400) long[] lastListed,
    @Tag(600) long timeMillis,
    @Tag(601) String credential,
    @Tag(401) Optional<ErasedPlaces> erased,
    @Tag(value = 833, since = 6) long keptDigest) {

  public enum Kind {
    @Tag(0)
    LOAD,
    @Tag(1)
    RESUME,
    @Tag(2)
    IMPORT,
    @Tag(3)
    ERASE;

    public Version.Kind toKind() {
      return switch (this) {
        case LOAD -> Version.Kind.LOAD;
        case RESUME -> Version.Kind.RESUME;
        case IMPORT -> Version.Kind.IMPORT;
        case ERASE -> Version.Kind.ERASE;
      };
    }
  }

  /** An operator's word: the codes after the parent's, up to the word's, are never given out. */
  public static VersionRecord resume(Head parent, Command.Resume word, long era) {
    return new VersionRecord(
        Kind.RESUME,
        StoredHead.of(parent),
        "",
        0,
        new long[0],
        0,
        0,
        new int[0],
        new int[0],
        new long[0],
        era,
        Math.max(0, word.after() - parent.size()),
        new long[0],
        word.timeMillis(),
        word.credential(),
        Optional.empty(),
        0);
  }

  public static VersionRecord erase(Head parent, Command.Erase word, long era) {
    return new VersionRecord(
        Kind.ERASE,
        StoredHead.of(parent),
        word.places().loadId(),
        0,
        new long[0],
        word.places().digest(),
        0,
        new int[0],
        new int[0],
        new long[0],
        era,
        0,
        new long[0],
        word.timeMillis(),
        word.credential(),
        Optional.of(word.places()),
        0);
  }

  /** The same version in more shards, which have these digests once they hold their segments. */
  public VersionRecord split(VersionSplit into, long[] extendedDigests) {
    return new VersionRecord(
        kind,
        parent,
        loadId,
        attempt,
        runs,
        rebase,
        epoch,
        into.shards(),
        into.counts(),
        extendedDigests,
        era,
        retired,
        into.lastListed(),
        timeMillis,
        credential,
        erased.map(
            it ->
                new ErasedPlaces(
                    into.erasedShards(), it.positions(), it.list(), it.term(), it.kept())),
        version().digest());
  }

  /** When an erasure's bytes are to be gone. With no term, that is the time of its commit. */
  public long purgeByMillis() {
    return erased.map(it -> it.term().map(PurgeTerm::deadlineMillis).orElse(timeMillis)).orElse(0L);
  }

  /** For one from outside the catalog. */
  public boolean fits(DictionarySpec spec) {
    return areSegments(shards, counts, shardDigests, spec)
        && retired >= 0
        && retired < Lineage.CODE_LIMIT;
  }

  static boolean areSegments(int[] shards, int[] counts, long[] digests, DictionarySpec spec) {
    return counts.length == shards.length
        && digests.length == shards.length
        && IntStream.range(0, shards.length)
            .allMatch(
                i ->
                    counts[i] > 0
                        && shards[i] > (i == 0 ? -1 : shards[i - 1])
                        && shards[i] < spec.shards());
  }

  /** About its bytes. Where sealed files end depends on it, so it is the same in every release. */
  public int weight() {
    int entries = shards.length + erased.map(it -> it.shards().length).orElse(0);
    int kept = erased.flatMap(ErasedPlaces::kept).map(ErasedPlaces.Kept::weight).orElse(0);
    return 128 + 12 * entries + 8 * runs.length + kept;
  }

  public Version version() {
    long added = 0;
    long digest = Digests.fold(parent.digest(), attempt, rebase);
    if (kind != Kind.LOAD) {
      digest = Digests.fold(digest, era, retired);
    }
    for (int i = 0; i < shards.length; i++) {
      added += counts[i];
      digest = Digests.fold(digest, shardDigests[i]);
    }
    return new Version(
        parent.version() + 1,
        loadId,
        added,
        parent.size() + added + retired,
        keptDigest != 0 ? keptDigest : digest,
        era,
        retired,
        kind.toKind(),
        timeMillis,
        credential);
  }

  /** Takes every shard's size and digest from the parent's to this version's. */
  public void addTo(long[] sizes, long[] digests) {
    for (int i = 0; i < shards.length; i++) {
      sizes[shards[i]] += counts[i];
      digests[shards[i]] = shardDigests[i];
    }
  }

  public Reply.Spread spread() {
    return new Reply.Spread(parent.size() + 1, shards, counts, version().head(), lastListed);
  }

  /** The prefix sum, for some shards in rising order. */
  public Change change(Head head, int[] wanted) {
    List<Change.Segment> segments = new ArrayList<>();
    long firstCode = parent.size() + 1;
    for (int i = 0; i < shards.length; firstCode += counts[i++]) {
      if (Arrays.binarySearch(wanted, shards[i]) >= 0) {
        segments.add(new Change.Segment(shards[i], firstCode, counts[i], shardDigests[i]));
      }
    }
    return new Change(head, parent.digest(), StagingId.of(attempt, runs), segments);
  }
}
