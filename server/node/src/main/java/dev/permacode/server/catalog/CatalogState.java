package dev.permacode.server.catalog;

import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.values.Rule;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Attempt;
import dev.permacode.records.Closure;
import dev.permacode.records.LastBackup;
import dev.permacode.records.StoredPosition;
import dev.permacode.records.StoredWorker;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.records.WitnessedVersion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All that the {@link Catalog} knows. Its monitor guards whatever is not volatile. */
final class CatalogState {
  final Supplier<Spool> newSpool;
  final Map<Long, VersionLog> logs = new LinkedHashMap<>();
  final Map<Long, Attempt> attempts = new LinkedHashMap<>();

  final List<StoredWorker> workers = new ArrayList<>();

  final Map<Long, LastBackup> backups = new LinkedHashMap<>();
  final Map<Long, WitnessedVersion> witnessed = new LinkedHashMap<>();

  /** By origin, the erasure lists that a dictionary has lacked, or had when it was dropped. */
  final Map<Long, Set<Long>> notedLists = new TreeMap<>();

  /** What the witness is to keep of each dictionary that format 6 has dropped. */
  final Map<Long, Reached> lastOfDropped = new LinkedHashMap<>();

  Spool spool;
  long lastAttempt;
  long[] formerClusters = {};

  /** The dictionaries that have a standby in another cluster. */
  long[] withStandbys = {};

  /** The nodes that have not followed since voters or the witness were given up. */
  int[] leftBehind = {};

  StoredPosition lastResumeAt = StoredPosition.UNKNOWN;
  volatile boolean damaged;

  /** Only just after the command that sealed the spellings. */
  volatile boolean logQuotesValues;

  volatile long witness;

  volatile Topology topology =
      new Topology(Envelope.ANY_CLUSTER, 0, List.of(), List.of(), FormatLevel.newest());

  volatile @Nullable SealedReads archive;

  CatalogState(Supplier<Spool> newSpool) {
    this.newSpool = newSpool;
    this.spool = newSpool.get();
  }

  VersionLog addLog(DictionarySpec spec, Rule rule) {
    VersionLog log = new VersionLog(spec, rule, spool, () -> Objects.requireNonNull(archive));
    logs.put(spec.id(), log);
    return log;
  }

  VersionLog log(long dictionary) {
    VersionLog log = logs.get(dictionary);
    if (log == null) {
      throw Topology.noSuchDictionary();
    }
    return log;
  }

  Set<Long> notedListsOf(long dictionary) {
    return notedLists.computeIfAbsent(
        topology.layout(dictionary).spec().origin(), _ -> new TreeSet<>());
  }

  void leaveAllBehind() {
    leftBehind = topology.members().stream().mapToInt(Member::id).toArray();
  }

  void stopAll(String evidence, boolean sparesCopies) {
    logs.forEach(
        (id, log) -> {
          if (!sparesCopies || !log.state.isUnresumedRestore()) {
            log.state = log.state.stop(log.state.closure().orElse(new Closure(id, evidence, 0)));
          }
        });
  }
}
