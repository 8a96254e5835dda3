package dev.permacode.backup;

import dev.permacode.client.ClientOptions;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.VersionRecord;
import dev.permacode.store.Location;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A finished backup, as far as one of its versions. It needs no cluster. */
public final class Backup implements AutoCloseable {
  private static final long SPOOLED_IN_MEMORY = 8 << 20;

  final DictionarySpec spec;
  final RuleRecord rules;

  private final BackupIndex index;
  private final long wanted;
  private final Spool spool;
  private final BlockMap blocks;

  /** What reads each page of versions again, by its last version. */
  private final NavigableMap<Long, Supplier<List<VersionRecord>>> pages = new TreeMap<>();

  private Head head;
  private Head reached;
  private long laterErasures;
  private long earlierReleasesErasures;

  private Backup(BackupIndex index, OptionalLong version, Spool spool) {
    this.index = index;
    this.spool = spool;
    this.spec = index.last.spec().toSpec();
    this.rules = index.last.rules();
    this.blocks = new BlockMap(spec.shards(), spool);
    this.head = spec.emptyHead();
    this.reached = head;
    long newest = index.last.head().version();
    this.wanted = version.orElse(newest);
    if (wanted < 0 || wanted > newest) {
      throw new PermacodeException(
          Kind.NOT_FOUND,
          "The backup has no version %d; its newest is %d.".formatted(wanted, newest));
    }
  }

  /** Reads its lists. With no version, it takes the newest. */
  public static Backup open(Location from, OptionalLong version) {
    return open(from, version, ClientOptions.defaults().spillFolder());
  }

  /** The same. Long lists spill to the folder, in files that have no name. */
  public static Backup open(Location from, OptionalLong version, Path spillFolder) {
    BackupFolder folder = new BackupFolder(from);
    if (folder.lastRun() == 0) {
      throw new PermacodeException(Kind.NOT_FOUND, from + " has no finished backup.");
    }
    Spool spool =
        new Spool(new SystemScheduler(), new LocalDisk(spillFolder), new Budget(SPOOLED_IN_MEMORY));
    try {
      return new Backup(new BackupIndex(folder), version, spool).readLists();
    } catch (RuntimeException e) {
      spool.close();
      throw e;
    }
  }

  private Backup readLists() {
    index.runs().forEach(this::readRun);
    if (!reached.equals(index.last.head().toHead())) {
      throw index.folder.damaged("some of its versions have gone");
    }
    return this;
  }

  private void readRun(int run) {
    BackupManifest manifest = index.manifest(run);
    for (String file : manifest.versionFiles()) {
      addPage(index.folder.versionsIn(file), () -> index.folder.versionsIn(file));
    }
    addPage(manifest.versions(), () -> index.manifest(run).versions());
    index.forEachPartOf(manifest, blocks::add);
  }

  private void addPage(List<VersionRecord> versions, Supplier<List<VersionRecord>> again) {
    versions.forEach(this::add);
    pages.putIfAbsent(reached.version(), again);
  }

  private void add(VersionRecord record) {
    if (!record.parent().toHead().equals(reached) || !record.fits(spec)) {
      throw index.folder.damaged(
          "what follows version " + reached.version() + " is from another backup");
    }
    reached = record.version().head();
    if (reached.version() <= wanted) {
      head = reached;
      blocks.add(record);
    } else if (record.erased().isPresent()) {
      laterErasures++;
    }
    if (record.erased().filter(it -> it.list() == 0).isPresent()) {
      earlierReleasesErasures++;
    }
  }

  /** As many as the dictionary had. */
  public int replicas() {
    return spec.replicas();
  }

  public Location location() {
    return index.folder.location();
  }

  public Head head() {
    return head;
  }

  /** How many versions after the head erased strings. Only tombstones stand for those. */
  long laterErasures() {
    return laterErasures;
  }

  /** How many of its erasures are by releases that wrote no lists. */
  long erasures() {
    return earlierReleasesErasures;
  }

  long strings() {
    return blocks.strings();
  }

  /** The records of some of the next versions, up to the head at most. */
  List<VersionRecord> versionsAfter(long version) {
    if (version >= head.version()) {
      return List.of();
    }
    return pages.tailMap(version, false).firstEntry().getValue().get().stream()
        .filter(it -> it.parent().version() >= version && it.parent().version() < head.version())
        .toList();
  }

  /** One of its versions, up to the head. */
  Head head(long version) {
    return version == 0 ? spec.emptyHead() : versionsAfter(version - 1).getFirst().version().head();
  }

  /** A shard's digest before the segment that has this first code. */
  long digestBefore(int shard, long firstCode) {
    return blocks.digestBefore(shard, firstCode);
  }

  Strings stringsOf(Carrier.Delivery found) {
    return PackedBlock.unpack(index.folder.block(found.part(), found.offset(), found.block()));
  }

  private byte[] read(BlockMap.Placed placed) {
    return index.folder.block(placed.part(), placed.offset(), placed.block());
  }

  /** Every block, decrypted, for a search for erased bytes. */
  public Stream<byte[]> plainBlocks() {
    return IntStream.range(0, spec.shards()).boxed().flatMap(blocks::blocksOf).map(this::read);
  }

  /** The block that has this code's string. */
  Carrier.Delivery find(int shard, long code) {
    return blocks.find(shard, code).orElseThrow(() -> wrongStringsIn(shard));
  }

  boolean has(int shard, long code) {
    return blocks.find(shard, code).isPresent();
  }

  /** Reads every string, and holds it and its code against the versions' digests. */
  public Summary check(Scheduler scheduler, Watcher watcher) {
    long total = strings();
    AtomicLong done = new AtomicLong();
    AtomicLong bytes = new AtomicLong();
    watcher.watch(() -> Math.min(done.get(), total), total);
    scheduler.parallel(
        spec.shards(),
        2 * scheduler.parallelism(),
        shard -> {
          ShardCheck check = new ShardCheck(spec, shard, 0, blocks.segmentsOf(shard));
          for (Iterator<BlockMap.Placed> rest = blocks.blocksOf(shard).iterator();
              !check.isComplete(); ) {
            if (!rest.hasNext()) {
              throw wrongStringsIn(shard);
            }
            BlockMap.Placed placed = rest.next();
            byte[] block = read(placed);
            if (PackedBlock.countOf(block) != placed.block().count() || !check.add(block)) {
              throw wrongStringsIn(shard);
            }
            done.addAndGet(placed.block().count());
            bytes.addAndGet(placed.block().length());
          }
        });
    return Summary.of(spec, head, total, bytes.get());
  }

  PermacodeException wrongStringsIn(int shard) {
    return index.folder.damaged(
        "the strings of shard " + shard + " are not those that were committed");
  }

  @Override
  public void close() {
    spool.close();
  }
}
