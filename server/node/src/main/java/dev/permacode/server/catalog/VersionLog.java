package dev.permacode.server.catalog;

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
import dev.permacode.records.Hold;
import dev.permacode.records.VersionRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** A dictionary's version records. They are paged from disk; only a few words each stay (R12). */
final class VersionLog {
  final RuleLog rules = new RuleLog();

  private final DictionarySpec spec;
  private final Spool spool;
  private final List<Supplier<byte[]>> records = new ArrayList<>();

  /** The load ids of the erasures, by their versions. */
  final NavigableMap<Long, String> erasures = new TreeMap<>();

  private final long[] shardDigests;
  private final long[] shardSizes;
  private Lineage lineage;
  private long changedMillis;
  private long[] sizes = new long[16];
  private long[] digests = new long[16];
  private long[] loadIdHashes = new long[16];

  VersionLog(DictionarySpec spec, Rule rule, Spool spool) {
    rules.start(rule);
    this.spec = spec;
    this.spool = spool;
    this.shardSizes = new long[spec.shards()];
    this.shardDigests = new long[spec.shards()];
    lineage = Lineage.empty(spec);
    sizes[0] = spec.emptyHead().size();
    digests[0] = spec.emptyHead().digest();
  }

  Head head() {
    return lineage.head();
  }

  long changedMillis() {
    return changedMillis;
  }

  Lineage lineage() {
    return lineage;
  }

  Head head(long version) {
    return new Head(version, sizes[(int) version], digests[(int) version], lineage.eraOf(version));
  }

  /** How many strings one of its versions has. */
  long count(Head version) {
    return lineage.through(version).count(spec);
  }

  LongSummaryStatistics shardSizes() {
    return Arrays.stream(shardSizes).summaryStatistics();
  }

  /** Adds the version that the commit makes of the head. */
  void append(Command.Commit commit, Attempt attempt, Optional<Hold.Plan> plan) {
    long[] extended = new long[commit.shards().length];
    long firstCode = commit.parent().size() + 1;
    for (int i = 0; i < extended.length; firstCode += commit.counts()[i++]) {
      extended[i] =
          Digests.extendShard(
              shardDigests[commit.shards()[i]],
              firstCode,
              commit.counts()[i],
              commit.segmentDigests()[i]);
    }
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
            Optional.empty()));
    rules.mostlyKnownLoads = commit.values().mostlyKnownLoads();
    if (commit.values().spelled()) {
      rules.survey(count(commit.parent()), count(head()), commit.values().spellings());
    }
  }

  void append(Command.Resume word) {
    append(VersionRecord.resume(head(), word, ownEra(word.era())));
  }

  /** One leader may commit to a dictionary, and then to a restore of its earlier version. */
  private long ownEra(long leaders) {
    return spec.isRestored() ? Digests.fold(leaders, spec.id()) | 1 : leaders;
  }

  void erase(Command.Erase word) {
    if (!erasures.containsValue(word.places().loadId())) {
      append(VersionRecord.erase(head(), word, ownEra(word.era())));
    }
  }

  void append(VersionRecord record) {
    byte[] bytes = Codec.encode(VersionRecord.class, record);
    try {
      records.add(spool.keep(bytes));
    } catch (PermacodeException diskFull) {
      // A committed command can't be refused.
      records.add(() -> bytes);
    }
    int version = records.size();
    if (version == sizes.length) {
      sizes = Arrays.copyOf(sizes, 2 * version);
      digests = Arrays.copyOf(digests, 2 * version);
      loadIdHashes = Arrays.copyOf(loadIdHashes, 2 * version);
    }
    lineage = lineage.then(record.version());
    Head head = lineage.head();
    changedMillis = record.timeMillis();
    record.erased().ifPresent(_ -> erasures.put(head.version(), record.loadId()));
    sizes[version] = head.size();
    digests[version] = head.digest();
    loadIdHashes[version] = hash(record.loadId());
    for (int i = 0; i < record.shards().length; i++) {
      shardSizes[record.shards()[i]] += record.counts()[i];
      shardDigests[record.shards()[i]] = record.shardDigests()[i];
    }
  }

  VersionRecord read(long version) {
    return Codec.decode(VersionRecord.class, records.get((int) version - 1).get());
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
    long hash = hash(loadId);
    for (int version = records.size(); version > 0; version--) {
      if (loadIdHashes[version] == hash && read(version).loadId().equals(loadId)) {
        return Optional.of(read(version));
      }
    }
    return Optional.empty();
  }

  /** The first version whose highest code is at least this one. */
  long versionOf(long code) {
    int low = 0;
    for (int high = records.size() + 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (sizes[middle] < code) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long hash(String loadId) {
    return Digests.fold(0, loadId.chars().asLongStream().toArray());
  }
}
