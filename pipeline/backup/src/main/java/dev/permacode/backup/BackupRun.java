package dev.permacode.backup;

import dev.permacode.client.Permacode;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.values.Spellings;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.Frame;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.StoredHead;
import dev.permacode.records.StoredSpec;
import dev.permacode.records.VersionRecord;
import dev.permacode.store.Location;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Adds to a backup the versions that it lacks, from one replica of each shard, while loads go on.
 */
public final class BackupRun {

  private record Records(RuleRecord rules, List<VersionRecord> versions) {
    boolean hasOtherRules(BackupManifest last) {
      return !Arrays.equals(rules.frame(), last.rules().frame());
    }
  }

  private final ClientContext context;
  private final ShardMap shardMap;
  private final DictionarySpec spec;
  private final BackupFolder folder;
  private final int run;
  private final Carrier.Maker carrier;
  private long strings;
  private long bytes;

  private BackupRun(ShardMap shardMap, BackupFolder folder, Carrier.Maker carrier) {
    this.carrier = carrier;
    this.context = shardMap.context;
    this.shardMap = shardMap;
    this.spec = shardMap.spec;
    this.folder = folder;
    this.run = folder.lastRun() + 1;
  }

  /** Backs up the latest version. After a failure the folder holds the backup that it had. */
  public static Summary backUp(Permacode cluster, String dictionary, Location to, Watcher watcher) {
    return backUp(cluster, dictionary, to, LocalCarrier.of(to), watcher);
  }

  public static Summary backUp(
      Permacode cluster, String dictionary, Location to, Carrier.Maker carrier, Watcher watcher) {
    // It fails if this client has seen versions that the cluster has lost.
    var _ = cluster.dictionary(dictionary).latest();
    ClientContext context = cluster.context();
    Topology topology = context.ask(new CatalogRequest.Describe(dictionary, Long.MAX_VALUE));
    return new BackupRun(new ShardMap(context, topology), new BackupFolder(to), carrier)
        .run(watcher);
  }

  private Summary run(Watcher watcher) {
    Lineage history =
        context.ask(new CatalogRequest.Latest(spec.id(), false, 0, spec.name())).lineage();
    Head head = history.head();
    folder.requireNoRunAbove(run);
    Optional<BackupManifest> last =
        run == 1 ? Optional.empty() : Optional.of(folder.manifest(run - 1));
    last.ifPresent(it -> requireExtensible(it, history));
    last.ifPresent(it -> folder.requireAllFiles(run - 1, it));
    last.ifPresent(it -> folder.deleteLeftovers(run - 1, it));

    Records news = recordsAfter(last.map(it -> it.head().version()).orElse(0L), head);
    int runWithHead = run;
    if (last.isPresent()
        && (news.versions().stream().anyMatch(it -> it.erased().isPresent())
            || mayQuoteErasedValues(last.get()))) {
      // A few thousand erased values are in nearly every file.
      write(Optional.empty(), recordsAfter(0, head), head, watcher);
    } else if (last.isEmpty() || !news.versions().isEmpty() || news.hasOtherRules(last.get())) {
      write(last, news, head, watcher);
    } else {
      runWithHead = run - 1;
    }
    folder.requireKept(runWithHead);
    context.ask(new CatalogRequest.NoteBackup(spec.id()));
    return Summary.of(spec, head, strings, bytes);
  }

  /** Format 4 left prefixes and domains in its manifests. */
  private boolean mayQuoteErasedValues(BackupManifest last) {
    if (!mayBeOfFormatFour(last)) {
      return false;
    }
    BackupManifest first = folder.manifest(last.firstRun());
    return mayBeOfFormatFour(first)
        && folder.versionsOf(first).anyMatch(it -> it.erased().isPresent());
  }

  /** Its blocks have no keys, unless the cluster was upgraded while it ran. */
  private static boolean mayBeOfFormatFour(BackupManifest run) {
    return !hasKeys(run)
        || !Arrays.equals(
            run.rules().frame(), run.rules().withSpellings(Spellings::sealed).frame());
  }

  private static boolean hasKeys(BackupManifest run) {
    return run.parts().stream()
        .flatMap(it -> it.blocks().stream())
        .anyMatch(it -> !it.key().isEmpty());
  }

  private Records recordsAfter(long version, Head head) {
    List<VersionRecord> versions = new ArrayList<>();
    Reply.Records page;
    do {
      page =
          context.ask(
              new CatalogRequest.ReadRecords(spec.id(), version + versions.size() + 1, head));
      page.versions()
          .forEach(it -> versions.add(Frame.decode(VersionRecord.class, it, "A version")));
    } while (version + versions.size() < head.version());
    return new Records(Frame.decode(RuleRecord.class, page.rules(), "A rule"), versions);
  }

  private void requireExtensible(BackupManifest last, Lineage history) {
    if (last.spec().toSpec().origin() != spec.origin()) {
      throw PermacodeException.invalid(
          "%s holds the backup of another dictionary, which was named '%s'. Use another folder."
              .formatted(folder, last.spec().name()));
    } else if (!history.contains(last.head().toHead())) {
      throw PermacodeException.invalid(
          "%s holds a version %d that '%s' lacks, so it is from another history. Keep it, and use another folder."
              .formatted(folder, last.head().version(), spec.name()));
    }
  }

  private void write(Optional<BackupManifest> last, Records records, Head head, Watcher watcher) {
    folder.claim();
    // A run that stalled may have written values that were erased meanwhile.
    try {
      writeFiles(last, records, head, watcher);
    } catch (RuntimeException failure) {
      try {
        folder.tidyAfter(run);
      } catch (PermacodeException alsoFailed) {
        failure.addSuppressed(alsoFailed);
      }
      throw failure;
    }
    folder.tidyAfter(run);
  }

  private void writeFiles(
      Optional<BackupManifest> last, Records records, Head head, Watcher watcher) {
    List<VersionRecord> versions = records.versions();
    long[] digests = last.map(BackupManifest::shardDigests).orElse(new long[spec.shards()]);
    List<Carrier.Addition> additions = additionsOf(versions, digests);
    strings = additions.stream().mapToLong(Carrier.Addition::strings).sum();
    AtomicLong copied = new AtomicLong();
    watcher.watch(copied::get, strings);
    List<BackupManifest.Part> parts = carrier.of(shardMap).copy(run, additions, copied::addAndGet);
    bytes =
        parts.stream()
            .flatMap(it -> it.blocks().stream())
            .mapToLong(BackupManifest.Block::length)
            .sum();
    folder.requireWritten(run, parts);
    long partsDigest =
        last.map(BackupManifest::partsDigest).orElse(0L)
            + BackupFolder.digestOf(parts.stream().map(BackupManifest.Part::name).toList());
    BackupManifest manifest =
        new BackupManifest(
            StoredSpec.of(spec),
            records.rules(),
            StoredHead.of(head),
            versions,
            digests,
            parts,
            partsDigest,
            last.map(BackupManifest::firstRun).orElse(run));
    folder.addManifest(run, folder.pageVersions(run, manifest, context.scheduler()::randomLong));
  }

  /** Takes each shard's digest from its parent's to its own. */
  private List<Carrier.Addition> additionsOf(List<VersionRecord> versions, long[] digests) {
    List<LongStream.Builder> erased =
        Stream.generate(LongStream::builder).limit(spec.shards()).toList();
    for (ErasedPlaces places : versions.stream().flatMap(it -> it.erased().stream()).toList()) {
      for (int i = 0; i < places.shards().length; i++) {
        erased.get(places.shards()[i]).add(places.positions()[i]);
      }
    }
    List<ShardSegments> shards = ShardSegments.byShard(spec, versions);
    List<Carrier.Addition> additions = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      List<Carrier.Segment> segments = shards.get(shard).all();
      if (!segments.isEmpty()) {
        additions.add(
            new Carrier.Addition(
                shard, digests[shard], segments, erased.get(shard).build().distinct().toArray()));
        digests[shard] = segments.getLast().shardDigest();
      }
    }
    return additions;
  }
}
