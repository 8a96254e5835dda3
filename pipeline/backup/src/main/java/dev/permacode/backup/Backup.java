package dev.permacode.backup;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.VersionRecord;
import dev.permacode.store.Location;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A finished backup, as far as one of its versions. It needs no cluster. */
public final class Backup {
  /** Where a block is, and the rank in its shard of its first string. */
  private record Placed(String part, long offset, BackupManifest.Block block, long rank) {}

  final DictionarySpec spec;
  final RuleRecord rules;
  final List<VersionRecord> versions;
  final Head head;

  /** How many versions after the head erased strings. Only tombstones stand for those. */
  final long laterErasures;

  private final long earlierReleasesErasures;
  private final BackupFolder folder;
  private final List<ShardSegments> shards;
  private final List<NavigableMap<Long, Placed>> blocks;

  private Backup(BackupFolder folder, List<BackupManifest> runs, OptionalLong wanted) {
    this.folder = folder;
    this.spec = runs.getLast().spec().toSpec();
    this.rules = runs.getLast().rules();
    long newest = runs.getLast().head().version();
    long version = wanted.orElse(newest);
    if (version < 0 || version > newest) {
      throw new PermacodeException(
          Kind.NOT_FOUND,
          "The backup has no version %d; its newest is %d.".formatted(version, newest));
    }
    List<VersionRecord> all = runs.stream().flatMap(folder::versionsOf).toList();
    if (!headAfter(all).equals(runs.getLast().head().toHead())) {
      throw folder.damaged("some of its versions have gone");
    }
    this.versions = all.subList(0, (int) version);
    this.head = headAfter(versions);
    this.laterErasures = all.stream().skip(version).filter(it -> it.erased().isPresent()).count();
    this.earlierReleasesErasures =
        all.stream().flatMap(it -> it.erased().stream()).filter(it -> it.list() == 0).count();
    this.shards = ShardSegments.byShard(spec, versions);
    this.blocks =
        Stream.<NavigableMap<Long, Placed>>generate(TreeMap::new).limit(spec.shards()).toList();
    runs.forEach(run -> run.parts().forEach(this::place));
  }

  /** Reads its manifests. With no version, it takes the newest. */
  public static Backup open(Location from, OptionalLong version) {
    BackupFolder folder = new BackupFolder(from);
    if (folder.lastRun() == 0) {
      throw new PermacodeException(Kind.NOT_FOUND, from + " has no finished backup.");
    }
    List<BackupManifest> runs = new ArrayList<>();
    for (int run = folder.lastRun(); runs.isEmpty() || run >= runs.getFirst().firstRun(); run--) {
      runs.add(folder.manifest(run));
    }
    return new Backup(folder, runs.reversed(), version);
  }

  private Head headAfter(List<VersionRecord> records) {
    Head reached = spec.emptyHead();
    for (VersionRecord record : records) {
      if (!record.parent().toHead().equals(reached) || !record.fits(spec)) {
        throw folder.damaged(
            "what follows version " + reached.version() + " is from another backup");
      }
      reached = record.version().head();
    }
    return reached;
  }

  private void place(BackupManifest.Part part) {
    long offset = 0;
    for (BackupManifest.Block block : part.blocks()) {
      NavigableMap<Long, Placed> shard = blocks.get(block.shard());
      long rank =
          shard.isEmpty() ? 0 : shard.lastKey() + shard.lastEntry().getValue().block().count();
      shard.put(rank, new Placed(part.name(), offset, block, rank));
      offset += block.length();
    }
  }

  /** As many as the dictionary had. */
  public int replicas() {
    return spec.replicas();
  }

  public Location location() {
    return folder.location();
  }

  /** How many of its erasures are by releases that wrote no lists. */
  long erasures() {
    return earlierReleasesErasures;
  }

  long strings() {
    return shards.stream().mapToLong(ShardSegments::count).sum();
  }

  private byte[] read(Placed placed) {
    return folder.block(placed.part(), placed.offset(), placed.block());
  }

  /** Every block, decrypted, for a search for erased bytes. */
  public Stream<byte[]> plainBlocks() {
    return blocks.stream().flatMap(shard -> shard.values().stream()).map(this::read);
  }

  /** The block that has this code's string. */
  Carrier.Delivery find(int shard, long code) {
    long rank = shards.get(shard).rankOf(code);
    Placed placed =
        Optional.ofNullable(blocks.get(shard).floorEntry(rank))
            .map(Map.Entry::getValue)
            .filter(it -> rank < it.rank() + it.block().count())
            .orElseThrow(() -> wrongStringsIn(shard));
    return new Carrier.Delivery(
        code, (int) (rank - placed.rank()), placed.part(), placed.offset(), placed.block());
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
          ShardCheck check = new ShardCheck(spec, shard, 0, shards.get(shard).all());
          for (Iterator<Placed> rest = blocks.get(shard).values().iterator();
              !check.isComplete(); ) {
            if (!rest.hasNext()) {
              throw wrongStringsIn(shard);
            }
            Placed placed = rest.next();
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

  private PermacodeException wrongStringsIn(int shard) {
    return folder.damaged("the strings of shard " + shard + " are not those that were committed");
  }
}
