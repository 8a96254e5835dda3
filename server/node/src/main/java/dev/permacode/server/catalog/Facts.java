package dev.permacode.server.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.ErasureList;
import dev.permacode.records.Frame;
import dev.permacode.records.PurgeTerm;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.Sweep;
import dev.permacode.records.VersionRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Answers questions about what is already committed, and so can't go stale. {@code NOT_FOUND} from
 * here is final only on the leader, after a barrier.
 */
public final class Facts {
  /** Bounds a reply, and the work for it. */
  private static final int MAX_RECORD_BYTES = 3 << 20;

  private static final int MAX_VERSIONS = 4096;

  /** Sealed records that follow each other share one opening of their file. */
  private static final int READ_TOGETHER = 64;

  private final Catalog catalog;

  public Facts(Catalog catalog) {
    this.catalog = catalog;
  }

  public Topology describeAll() {
    return catalog.topology();
  }

  public Topology describe(CatalogRequest.Describe request) {
    Topology all = catalog.topology();
    return describe(
        all,
        request.dictionary() == 0
            ? request.name()
            : all.layout(request.dictionary()).spec().name());
  }

  public Topology describe(String name) {
    return describe(catalog.topology(), name);
  }

  private static Topology describe(Topology all, String name) {
    for (Layout layout : all.layouts()) {
      if (layout.spec().name().equals(name)) {
        return new Topology(
            all.cluster(), all.revision(), all.members(), List.of(layout), all.level());
      }
    }
    throw new PermacodeException(
        Kind.NOT_FOUND,
        "There is no dictionary named '" + name + "'. Check the name, or create it first.");
  }

  public Reply.Dictionaries list() {
    synchronized (catalog) {
      Topology all = catalog.topology();
      return new Reply.Dictionaries(
          all.layouts().stream()
              .map(layout -> infoOf(layout.spec()))
              .sorted(Comparator.comparing(DictionaryInfo::name))
              .toList(),
          all.dropped());
    }
  }

  private DictionaryInfo infoOf(DictionarySpec spec) {
    Lineage lineage = catalog.lineage(spec.id());
    return new DictionaryInfo(
        spec.id(),
        spec.name(),
        spec.originalIdentity(),
        spec.formerNames(),
        stateOf(spec.id()),
        lineage.head().version(),
        lineage.head().size(),
        lineage.count(spec),
        catalog.changedMillis(spec.id()),
        spec.shards(),
        spec.replicas(),
        catalog.backedUpMillis(spec.id()));
  }

  private DictionaryInfo.State stateOf(long dictionary) {
    DictionaryState state = catalog.state(dictionary);
    if (state.isRestoring()) {
      return state.hasNeverBeenWhole()
          ? DictionaryInfo.State.RESTORING
          : DictionaryInfo.State.CATCHING_UP;
    } else if (state.isStopped()) {
      return DictionaryInfo.State.STOPPED;
    }
    return state.isHeld() ? DictionaryInfo.State.HELD : DictionaryInfo.State.OPEN;
  }

  /** A restore has the records of its versions before it has their strings. */
  private void refuseUnlessWhole(long dictionary, long version) {
    DictionaryState state = catalog.state(dictionary);
    if (state.isRestoring() && state.lastWhole().filter(it -> it.version() >= version).isEmpty()) {
      throw catalog.unfinishedRestore(dictionary);
    }
  }

  /** The newest version, or none while it is empty. A catalog that lost history can't tell. */
  public Reply.Versions latest(long dictionary, boolean evenIfStopped) {
    // Together, since a rule is fitted to the strings of the head.
    return catalog.read(
        dictionary,
        log -> {
          long head = log.served().version();
          refuseUnlessWhole(dictionary, head);
          if (!evenIfStopped) {
            catalog.refuseIfClosed(dictionary);
          }
          List<Version> newest = head == 0 ? List.of() : List.of(log.read(head).version());
          return new Reply.Versions(
              newest,
              log.lineage().through(log.served()),
              log.rules.now(),
              catalog.state(dictionary).isStopped(),
              catalog.state(dictionary).isHeld(),
              log.lastErasureUpTo(head));
        });
  }

  /** An earlier version, to stand in for a head that nobody may be told of yet. */
  public Reply.Versions asLatest(long dictionary, long version) {
    return catalog.read(
        dictionary,
        log ->
            new Reply.Versions(
                version == 0 ? List.of() : List.of(log.read(version).version()),
                log.lineage().through(log.head(version)),
                log.rules.now(),
                false,
                catalog.state(dictionary).isHeld(),
                log.lastErasureUpTo(version)));
  }

  public Reply.Versions versions(CatalogRequest.ListVersions request) {
    catalog.requireNamed(request.dictionary(), request.name());
    refuseUnlessWhole(request.dictionary(), request.to());
    List<Version> versions =
        page(request.dictionary(), LongStream.rangeClosed(request.from(), request.to()), true)
            .stream()
            .map(VersionRecord::version)
            .toList();
    long last = versions.isEmpty() ? 0 : versions.getLast().version();
    return catalog.read(
        request.dictionary(),
        log ->
            new Reply.Versions(
                versions,
                log.lineage().through(log.head(last)),
                log.rules.at(last),
                false,
                false,
                0));
  }

  public Reply.Located locate(CatalogRequest.Locate request) {
    List<Reply.Spread> spreads = new ArrayList<>();
    int bytes = 0;
    long previous = -1;
    for (long code : request.codes()) {
      long version = catalog.read(request.dictionary(), log -> log.versionOf(code));
      if (version != previous && hasRoom(spreads, bytes)) {
        VersionRecord record = read(request.dictionary(), version, 1, true).getFirst();
        spreads.add(record.spread());
        bytes += record.weight();
        previous = version;
      }
    }
    return new Reply.Located(spreads);
  }

  public Reply.Changes history(CatalogRequest.History request) {
    List<Change> changes = new ArrayList<>();
    for (VersionRecord record :
        page(request.dictionary(), Arrays.stream(request.versions()), false)) {
      Head head = catalog.read(request.dictionary(), log -> log.headOf(record));
      changes.add(record.change(head, request.shards()));
    }
    Lineage lineage = catalog.lineage(request.dictionary());
    return new Reply.Changes(
        changes,
        changes.isEmpty() ? lineage : lineage.through(changes.getLast().head()),
        catalog.lastErasure(request.dictionary()),
        Optional.of(catalog.read(request.dictionary(), Facts::kindOf)));
  }

  public Reply.Changes change(CatalogRequest.ChangeWithCode request) {
    long[] version = {catalog.read(request.dictionary(), log -> log.versionOf(request.code()))};
    return history(
        new CatalogRequest.History(request.dictionary(), version, new int[] {request.shard()}));
  }

  /** It reads no record, so it costs the same at any age. */
  public Reply.ShardDigests digests(CatalogRequest.DigestsAtHead request) {
    return catalog.read(
        request.dictionary(),
        log -> {
          if (request.version() > log.head().version()) {
            throw noSuchVersion(request.version(), log);
          }
          return new Reply.ShardDigests(
              log.digestsOf(request.shards()),
              log.lineage(),
              catalog.lastErasure(request.dictionary()),
              kindOf(log));
        });
  }

  private static Reply.KindAsOf kindOf(VersionLog log) {
    return new Reply.KindAsOf(log.rules.now().rule().kind(), log.head().version());
  }

  public Reply.Erased erased(CatalogRequest.ListErased request) {
    long dictionary = request.dictionary();
    long through = record(dictionary, request.upTo()).version().version();
    List<Long> versions =
        catalog.read(dictionary, log -> List.copyOf(log.erasures.tailSet(request.after(), false)));
    IntStream.Builder shards = IntStream.builder();
    LongStream.Builder positions = LongStream.builder();
    List<Reply.ErasureTerm> terms = new ArrayList<>();
    List<Reply.Awaited> awaited = new ArrayList<>();
    for (int next = 0, count = 0, bytes = 0;
        next < versions.size() && versions.get(next) <= through;
        next++) {
      VersionRecord record = record(dictionary, versions.get(next));
      ErasedPlaces places = record.erased().orElseThrow();
      for (int i = 0; i < places.shards().length; i++) {
        if (Arrays.binarySearch(request.shards(), places.shards()[i]) >= 0) {
          shards.add(places.shards()[i]);
          positions.add(places.positions()[i]);
          count++;
        }
      }
      places.awaiting().map(Facts::awaitedOf).ifPresent(awaited::add);
      long within = places.term().map(PurgeTerm::withinMillis).orElse(0L);
      terms.add(new Reply.ErasureTerm(versions.get(next), count, within, record.purgeByMillis()));
      bytes += record.weight();
      through = bytes < MAX_RECORD_BYTES ? through : versions.get(next);
    }
    Lineage lineage = catalog.lineage(dictionary).through(catalog.head(dictionary, through));
    long last = through;
    long[] lists =
        catalog.read(
            dictionary,
            log ->
                log.lists.entrySet().stream()
                    .filter(it -> it.getValue() > request.after() && it.getValue() <= last)
                    .mapToLong(Map.Entry::getKey)
                    .toArray());
    return new Reply.Erased(
        shards.build().toArray(), positions.build().toArray(), lineage, lists, terms, awaited);
  }

  private static Reply.Awaited awaitedOf(ErasedPlaces.Kept kept) {
    ErasureList.Values all = kept.list().values().orElseThrow();
    return new Reply.Awaited(
        all.kind().toKind(), Arrays.stream(kept.awaited()).mapToObj(all.prints()::get).toList());
  }

  /** Empty unless the dictionary awaits erased values. */
  public Optional<Sweep> sweep(long dictionary) {
    return catalog.read(dictionary, log -> log.sweep);
  }

  public Reply.Records records(CatalogRequest.ReadRecords request) {
    RuleRecord rules = catalog.read(request.dictionary(), VersionLog::savedRules);
    if (!catalog.knows(request.dictionary(), request.through())) {
      throw request.through().notInThisHistory();
    }
    LongStream versions = LongStream.rangeClosed(request.from(), request.through().version());
    return new Reply.Records(
        rules.frame(),
        page(request.dictionary(), versions, false).stream()
            .map(record -> Frame.encode(VersionRecord.class, record, FormatLevel.newest()))
            .toList());
  }

  /** The records of as many of the versions as one reply has room for. */
  private List<VersionRecord> page(long dictionary, LongStream versions, boolean isForReader) {
    long[] wanted = versions.limit(MAX_VERSIONS).toArray();
    List<VersionRecord> page = new ArrayList<>();
    for (int bytes = 0; page.size() < wanted.length && hasRoom(page, bytes); ) {
      int from = page.size();
      int count = 1;
      while (count < Math.min(READ_TOGETHER, wanted.length - from)
          && wanted[from + count] == wanted[from] + count) {
        count++;
      }
      for (VersionRecord record : read(dictionary, wanted[from], count, isForReader)) {
        if (hasRoom(page, bytes)) {
          page.add(record);
          bytes += record.weight();
        }
      }
    }
    return page;
  }

  private static boolean hasRoom(List<?> versions, int bytes) {
    return versions.size() < MAX_VERSIONS && bytes < MAX_RECORD_BYTES;
  }

  private VersionRecord record(long dictionary, long version) {
    return read(dictionary, version, 1, false).getFirst();
  }

  /** To a reader, a stopped dictionary can't deny a later version, which it may have lost. */
  private List<VersionRecord> read(long dictionary, long version, int most, boolean isForReader) {
    if (isForReader && version > catalog.head(dictionary).version()) {
      catalog.refuseIfClosed(dictionary);
    }
    return catalog.read(
        dictionary,
        log -> {
          if (version < 1 || version > log.head().version()) {
            throw noSuchVersion(version, log);
          }
          return log.read(version, most);
        });
  }

  private static PermacodeException noSuchVersion(long version, VersionLog log) {
    return new PermacodeException(
        Kind.NOT_FOUND,
        "There is no version %d; the newest is %d.".formatted(version, log.head().version()));
  }
}
