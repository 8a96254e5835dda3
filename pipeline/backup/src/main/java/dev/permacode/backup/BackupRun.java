package dev.permacode.backup;

import dev.permacode.client.Permacode;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.Frame;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.StoredHead;
import dev.permacode.records.StoredSpec;
import dev.permacode.records.VersionRecord;
import dev.permacode.store.Location;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds to a backup the versions that it lacks, from one replica of each shard, while loads go on.
 */
public final class BackupRun {
  /**
   * Where a backup goes, and what carries its strings there.
   *
   * @param isSoleWriter the user's word that no other run overlaps this one
   */
  public record Destination(Location folder, Carrier.Maker carrier, boolean isSoleWriter) {
    public static Destination of(Location folder) {
      return new Destination(folder, LocalCarrier.of(folder), false);
    }
  }

  private final ClientContext context;
  private final ShardMap shardMap;
  private final DictionarySpec spec;
  private final BackupFolder folder;
  private final int run;
  private final Carrier.Maker carrierMaker;
  private final BackupSizes sizes;

  /** The last of the new versions that erased strings. */
  private @Nullable Head erasure;

  private long strings;

  private BackupRun(
      ShardMap shardMap, BackupFolder folder, Carrier.Maker carrierMaker, BackupSizes sizes) {
    this.sizes = sizes;
    this.carrierMaker = carrierMaker;
    this.context = shardMap.context;
    this.shardMap = shardMap;
    this.spec = shardMap.spec;
    this.folder = folder;
    this.run = folder.lastRun() + 1;
  }

  /** Backs up the latest version. After a failure the folder holds the backup that it had. */
  public static Summary backUp(Permacode cluster, String dictionary, Location to, Watcher watcher) {
    return backUp(cluster, dictionary, to, BackupSizes.DEFAULT, watcher);
  }

  public static Summary backUp(
      Permacode cluster, String dictionary, Location to, BackupSizes sizes, Watcher watcher) {
    return backUpLatest(
        cluster,
        dictionary,
        new Destination(to, LocalCarrier.of(to, sizes), false),
        sizes,
        watcher);
  }

  public static Summary backUp(
      Permacode cluster, String dictionary, Destination to, Watcher watcher) {
    return backUpLatest(cluster, dictionary, to, BackupSizes.DEFAULT, watcher);
  }

  private static Summary backUpLatest(
      Permacode cluster, String dictionary, Destination to, BackupSizes sizes, Watcher watcher) {
    // It fails if this client has seen versions that the cluster has lost.
    var _ = cluster.dictionary(dictionary).latest();
    BackupRun run = start(cluster, dictionary, to, sizes);
    return run.run(run.latest(), watcher);
  }

  /** Backs up a stopped dictionary, which has no latest version, as far as it was confirmed. */
  public static Summary backUpStopped(
      Permacode cluster, String dictionary, Destination to, Watcher watcher) {
    BackupRun run = start(cluster, dictionary, to, BackupSizes.DEFAULT);
    DictionaryInfo stopped =
        cluster.list().stream()
            .filter(it -> it.id() == run.spec.id() && it.state() == DictionaryInfo.State.STOPPED)
            .findAny()
            .orElseThrow(
                () ->
                    PermacodeException.invalid(
                        "'%s' is not stopped, so leave out --stopped.".formatted(dictionary)));
    return run.run(run.lastConfirmedUpTo(stopped.version()), watcher);
  }

  private static BackupRun start(
      Permacode cluster, String dictionary, Destination to, BackupSizes sizes) {
    ClientContext context = cluster.context();
    Topology topology = context.ask(new CatalogRequest.Describe(dictionary, Long.MAX_VALUE));
    BackupFolder folder = new BackupFolder(to.folder, to.isSoleWriter);
    return new BackupRun(new ShardMap(context, topology), folder, to.carrier, sizes);
  }

  private Lineage latest() {
    return context.ask(new CatalogRequest.Latest(spec.id(), false, 0, spec.name())).lineage();
  }

  /** The catalog shows no version of a stopped dictionary that may be unconfirmed. */
  private Lineage lastConfirmedUpTo(long head) {
    for (long version = head; version > 0; version--) {
      try {
        return context
            .ask(new CatalogRequest.ListVersions(spec.id(), version, version, spec.name()))
            .lineage();
      } catch (PermacodeException unconfirmed) {
        unconfirmed.rethrowUnless(PermacodeException.Kind.HALTED);
      }
    }
    return Lineage.empty(spec);
  }

  private Summary run(Lineage history, Watcher watcher) {
    Head head = history.head();
    folder.requireNoRunAbove(run);
    Optional<BackupIndex> earlier = Optional.of(folder).filter(_ -> run > 1).map(BackupIndex::new);
    earlier.ifPresent(it -> requireExtensible(it.last, history));
    if (!earlier.stream().allMatch(BackupIndex::sweep)) {
      throw folder.overtaken();
    }

    RuleRecord rules =
        Frame.decode(RuleRecord.class, recordsAfter(head.version(), head).rules(), "A rule");
    boolean isUpToDate = earlier.filter(it -> isUpToDate(it, head, rules)).isPresent();
    long bytes = isUpToDate ? 0 : write(earlier, head, rules, watcher);
    folder.requireKept(isUpToDate ? run - 1 : run);
    context.ask(new CatalogRequest.NoteBackup(spec.id()));
    return Summary.of(spec, head, strings, bytes);
  }

  private static boolean isUpToDate(BackupIndex backup, Head head, RuleRecord rules) {
    return backup.last.head().version() == head.version()
        && Arrays.equals(rules.frame(), backup.last.rules().frame())
        && !FormatFourBackups.mayQuoteErasedValues(backup);
  }

  private Reply.Records recordsAfter(long version, Head head) {
    return context.ask(new CatalogRequest.ReadRecords(spec.id(), version + 1, head));
  }

  private void forEachVersionAfter(long version, Head head, Consumer<VersionRecord> each) {
    for (long reached = version; reached < head.version(); ) {
      List<byte[]> page = recordsAfter(reached, head).versions();
      page.forEach(frame -> each.accept(Frame.decode(VersionRecord.class, frame, "A version")));
      reached += page.size();
    }
  }

  private void requireExtensible(BackupManifest last, Lineage history) {
    if (last.spec().toSpec().origin() != spec.origin()) {
      throw PermacodeException.invalid(
          "%s holds the backup of another dictionary, which was named '%s'. Use another folder."
              .formatted(folder, last.spec().name()));
    } else if (last.spec().toSpec().shards() != spec.shards()) {
      throw PermacodeException.invalid(
          "%s holds '%s' in %d shards, and it now has %d. Use another folder."
              .formatted(folder, spec.name(), last.spec().toSpec().shards(), spec.shards()));
    } else if (!history.contains(last.head().toHead())) {
      throw PermacodeException.invalid(
          "%s holds a version %d that '%s' lacks, so it is from another history. Keep it, and use another folder."
              .formatted(folder, last.head().version(), spec.name()));
    }
  }

  /** Returns the bytes of the strings that it wrote. */
  private long write(Optional<BackupIndex> earlier, Head head, RuleRecord rules, Watcher watcher) {
    folder.claim();
    long bytes;
    // A run that stalled may have written values that were erased meanwhile.
    try {
      bytes = writeFiles(earlier, head, rules, watcher);
    } catch (RuntimeException failure) {
      try {
        tidy();
      } catch (PermacodeException alsoFailed) {
        failure.addSuppressed(alsoFailed);
      }
      throw failure;
    }
    tidy();
    return bytes;
  }

  /** Until some manifest has this run's number or a later one, its own may still be on its way. */
  private void tidy() {
    BackupFolder now;
    do {
      now = folder.listedAfresh();
    } while (now.lastRun() >= run && !new BackupIndex(now).sweep());
  }

  /**
   * The new records are read twice, since the first strings must already lack the last erasure's.
   */
  private long writeFiles(
      Optional<BackupIndex> earlier, Head head, RuleRecord rules, Watcher watcher) {
    Optional<BackupManifest> last = earlier.map(it -> it.last);
    Head before = last.map(it -> it.head().toHead()).orElse(spec.emptyHead());
    NewlyErased.Later erased = new NewlyErased.Later(spec.shards(), before.size());
    forEachVersionAfter(before.version(), head, version -> survey(version, erased));
    AtomicLong copied = new AtomicLong();
    watcher.watch(copied::get, strings);

    Carrier carrier = carrierMaker.of(shardMap);
    ManifestDraft draft = new ManifestDraft(folder, run, last, sizes, context.scheduler());
    earlier
        .filter(it -> erasure != null || FormatFourBackups.mayQuoteErasedValues(it))
        .ifPresent(it -> Inheritance.pass(it, erased.finish(), carrier, draft));

    long[] digests = last.map(it -> it.shardDigests().clone()).orElse(new long[spec.shards()]);
    Additions additions =
        new Additions(
            digests,
            erasure,
            sizes.segmentsAtOnce(),
            some -> carrier.copy(run, some, copied::addAndGet).forEach(draft::addNew));
    forEachVersionAfter(
        before.version(),
        head,
        version -> {
          draft.versions.add(version);
          additions.add(version);
        });
    additions.handOver();
    draft.publish(StoredSpec.of(spec), rules, StoredHead.of(head), digests);
    return draft.bytes();
  }

  private void survey(VersionRecord version, NewlyErased.Later erased) {
    strings += version.version().added();
    version.erased().ifPresent(erased::add);
    erasure = version.erased().isPresent() ? version.version().head() : erasure;
  }
}
