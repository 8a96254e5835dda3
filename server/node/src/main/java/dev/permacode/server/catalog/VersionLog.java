package dev.permacode.server.catalog;

import dev.permacode.consensus.Archive;
import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.values.Rule;
import dev.permacode.core.wire.Codec;
import dev.permacode.records.Attempt;
import dev.permacode.records.Command;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.Hold;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.SealedVersions;
import dev.permacode.records.StoredKind;
import dev.permacode.records.Sweep;
import dev.permacode.records.VersionRecord;
import dev.permacode.records.VersionSplit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A dictionary's version records. The newest are in a spool, until a snapshot seals them (R12). */
final class VersionLog {
  /** A record that is not sealed. */
  private record Recent(Head head, int loadIdHash, int weight, Supplier<byte[]> bytes) {}

  private static final int SIZES_KEPT = 49;

  DictionaryState state = new DictionaryState.Open();
  final RuleLog rules = new RuleLog(() -> !this.erasures.isEmpty());
  final SealedRecords sealed;

  private final DictionarySpec spec;
  private final List<Recent> recent = new ArrayList<>();

  /** The versions that erased strings. */
  final NavigableSet<Long> erasures = new TreeSet<>();

  /** When their bytes are to be gone. */
  final NavigableSet<Long> purgeDeadlines = new TreeSet<>();

  /** Those versions by the ids of their lists, the oldest first. */
  final SequencedMap<Long, Long> lists = new LinkedHashMap<>();

  /** The ids among those of erasures by earlier releases. */
  final Set<Long> earlierLists = new HashSet<>();

  /** Empty unless some erasure awaits values. */
  Optional<Sweep> sweep = Optional.empty();

  private final long[] shardDigests;
  private final long[] shardSizes;
  private final Deque<Long> lastSizes = new ArrayDeque<>();
  private Lineage lineage;
  private long changedMillis;
  private Spool spool;

  VersionLog(DictionarySpec spec, Rule rule, Spool spool, Supplier<Archive> archive) {
    rules.start(rule);
    this.spec = spec;
    this.spool = spool;
    this.shardSizes = new long[spec.shards()];
    this.shardDigests = new long[spec.shards()];
    lineage = Lineage.empty(spec);
    sealed = new SealedRecords(spec, archive);
  }

  RuleRecord savedRules() {
    return rules.saved(state.restoredRule());
  }

  /** For a log that is still empty. */
  void restore(SealedVersions saved) {
    sealed.restore(saved);
    lineage = sealed.lineage();
    System.arraycopy(saved.shardSizes(), 0, shardSizes, 0, shardSizes.length);
    System.arraycopy(saved.shardDigests(), 0, shardDigests, 0, shardDigests.length);
    saved.landmarks().stream()
        .filter(each -> each.kind() == VersionRecord.Kind.ERASE)
        .forEach(each -> noteErasure(each.head().toHead(), each.list(), each.purgeByMillis()));
  }

  /** An earlier release's erasure has its version's digest as the id of its list. */
  private void noteErasure(Head version, long list, long purgeByMillis) {
    long id = list == 0 ? version.digest() : list;
    erasures.add(version.version());
    // Its purge takes the bytes of earlier erasures along.
    purgeDeadlines.tailSet(purgeByMillis, false).clear();
    purgeDeadlines.add(purgeByMillis);
    lists.put(id, version.version());
    if (list == 0) {
      earlierLists.add(id);
    }
  }

  /** As {@code Reply.Versions} has it. */
  long lastErasureUpTo(long version) {
    return state.isUnresumedRestore()
        ? -1
        : Objects.requireNonNullElse(erasures.floor(version), 0L);
  }

  Head head() {
    return lineage.head();
  }

  /** The newest version that readers get. */
  Head served() {
    return state.lastWhole().orElse(head());
  }

  long changedMillis() {
    return changedMillis;
  }

  Lineage lineage() {
    return lineage;
  }

  Head head(long version) {
    if (version == 0) {
      return spec.emptyHead();
    }
    return version > sealedCount() ? recent(version).head : sealed.read(version).version().head();
  }

  /** Of the last versions that this process has seen added, up to the head. */
  long[] lastSizes() {
    return LongStream.concat(
            lastSizes.stream().mapToLong(Long::longValue), LongStream.of(head().size()))
        .toArray();
  }

  long sealedCount() {
    return head().version() - recent.size();
  }

  private Recent recent(long version) {
    return recent.get((int) (version - sealedCount() - 1));
  }

  /** How many strings one of its versions has. */
  long count(Head version) {
    return lineage.through(version).count(spec);
  }

  long[] digestsOf(int[] shards) {
    return Arrays.stream(shards).mapToLong(shard -> shardDigests[shard]).toArray();
  }

  LongSummaryStatistics shardSizes() {
    return Arrays.stream(shardSizes).summaryStatistics();
  }

  /** Adds the version that the commit makes of the head. */
  void append(Command.Commit commit, Attempt attempt, Optional<Hold.Plan> plan) {
    long[] extended = extended(commit.shards(), commit.counts(), commit.segmentDigests());
    append(
        new VersionRecord(
            plan.isPresent() ? VersionRecord.Kind.IMPORT : VersionRecord.Kind.LOAD,
            commit.storedParent(),
            attempt.loadId(),
            attempt.id(),
            commit.runs(),
            commit.rebase(),
            commit.epoch(),
            commit.shards(),
            commit.counts(),
            extended,
            ownEra(commit.era()),
            plan.map(Hold.Plan::retired).orElse(0L),
            plan.map(Hold.Plan::lastListed).orElse(new long[0]),
            commit.timeMillis(),
            attempt.credential(),
            Optional.empty(),
            0));
    rules.mostlyKnownLoads = commit.values().mostlyKnownLoads();
    if (commit.values().spelled()) {
      rules.survey(count(commit.parent()), count(head()), commit.values().spellings());
    }
  }

  /** The digests that these shards would have if the next version gave them these segments. */
  private long[] extended(int[] shards, int[] counts, long[] segmentDigests) {
    long[] extended = new long[shards.length];
    long firstCode = head().size() + 1;
    for (int i = 0; i < extended.length; firstCode += counts[i++]) {
      extended[i] =
          Digests.extendShard(shardDigests[shards[i]], firstCode, counts[i], segmentDigests[i]);
    }
    return extended;
  }

  /** The next version, from a backup that has fewer shards. */
  VersionRecord split(VersionRecord next, VersionSplit into) {
    return next.split(into, extended(into.shards(), into.counts(), into.segmentDigests()));
  }

  void append(Command.Resume word) {
    append(VersionRecord.resume(head(), word, ownEra(word.era())));
  }

  /** One leader may commit to a dictionary, and then to a restore of its earlier version. */
  long ownEra(long leaders) {
    return spec.isRestored() ? Digests.fold(leaders, spec.id()) | 1 : leaders;
  }

  void erase(Command.Erase word) {
    if (find(word.places().loadId()).isEmpty()) {
      append(VersionRecord.erase(head(), word, ownEra(word.era())));
      // Only format 5 dated its erasures.
      if (word.sparesStrays()) {
        rules.noteErasure(word.timeMillis(), state.isUnresumedRestore());
      }
    }
  }

  void append(VersionRecord record) {
    lastSizes.add(head().size());
    if (lastSizes.size() == SIZES_KEPT) {
      lastSizes.removeFirst();
    }
    lineage = lineage.then(record.version());
    recent.add(
        new Recent(
            head(),
            SealedRecords.hash(record.loadId()),
            record.weight(),
            keep(Codec.encode(VersionRecord.class, record))));
    changedMillis = record.timeMillis();
    record.erased().ifPresent(places -> noteErasure(head(), places.list(), record.purgeByMillis()));
    record.erased().flatMap(ErasedPlaces::awaiting).ifPresent(this::await);
    record.addTo(shardSizes, shardDigests);
  }

  private void await(ErasedPlaces.Kept list) {
    sweep =
        Optional.of(
            new Sweep(
                spec.id(),
                head().version(),
                Math.min(list.searchedSize(), sweep.map(Sweep::size).orElse(Long.MAX_VALUE)),
                sweep.map(Sweep::kind).orElse(StoredKind.of(rules.now().rule().kind()))));
  }

  void note(Sweep done) {
    sweep = sweep.map(it -> it.erasure() == done.erasure() ? done : it);
  }

  private Supplier<byte[]> keep(byte[] bytes) {
    try {
      return spool.keep(bytes);
    } catch (PermacodeException diskFull) {
      // A committed command can't be refused.
      return () -> bytes;
    }
  }

  /** A spool never shrinks, so after sealing the rest go to a new one. */
  void moveTo(Spool next) {
    spool = next;
    recent.replaceAll(it -> new Recent(it.head, it.loadIdHash, it.weight, keep(it.bytes.get())));
  }

  /**
   * The records of the next file, if there are enough besides the head's. Where a file ends depends
   * only on the records, so all voters make the same files, whenever they take their snapshots.
   */
  List<VersionRecord> dueForSealing() {
    long wanted = sealed.nextFileBytes();
    for (int count = 1; count < recent.size(); count++) {
      wanted -= recent.get(count - 1).weight;
      if (wanted <= 0) {
        return LongStream.rangeClosed(1, count).mapToObj(at -> read(sealedCount() + at)).toList();
      }
    }
    return List.of();
  }

  void noteSealed(SealedVersions.File file, List<VersionRecord> records) {
    sealed.add(file, records);
    recent.subList(0, records.size()).clear();
  }

  VersionRecord read(long version) {
    return version > sealedCount()
        ? Codec.decode(VersionRecord.class, recent(version).bytes.get())
        : sealed.read(version);
  }

  /** That version's record, and those of the next that are quick to read with it. */
  List<VersionRecord> read(long version, int most) {
    return version > sealedCount() ? List.of(read(version)) : sealed.read(version, most);
  }

  /** The same as its number's head, with no read of a sealed file. */
  Head headOf(VersionRecord record) {
    long version = record.parent().version() + 1;
    return version > sealedCount() ? recent(version).head : record.version().head();
  }

  Optional<LoadState.Committed> committed(String loadId) {
    return find(loadId)
        .map(
            record -> {
              Version version = record.version();
              return new LoadState.Committed(
                  version,
                  record.attempt(),
                  record.runs(),
                  lineage.through(version.head()),
                  rules.at(version.version()));
            });
  }

  private Optional<VersionRecord> find(String loadId) {
    int hash = SealedRecords.hash(loadId);
    for (Recent each : recent.reversed()) {
      if (each.loadIdHash == hash && read(each.head.version()).loadId().equals(loadId)) {
        return Optional.of(read(each.head.version()));
      }
    }
    return sealed.find(loadId);
  }

  /** The first version whose highest code is at least this one. */
  long versionOf(long code) {
    return code <= sealed.head().size()
        ? sealed.versionOf(code)
        : sealedCount()
            + 1
            + SealedRecords.firstOf(recent.size(), at -> recent.get(at).head.size() >= code);
  }
}
