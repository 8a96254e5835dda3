package dev.permacode.backup;

import dev.permacode.client.Permacode;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.Frame;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.StoredHead;
import dev.permacode.records.StoredSpec;
import dev.permacode.records.VersionRecord;
import dev.permacode.storage.Erased;
import dev.permacode.store.Location;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds to a backup the versions that it lacks, from one replica of each shard, while loads go on.
 */
public final class BackupRun {
  private static final int PART_BYTES = 14 << 20;
  private static final int MOST_THREADS = 32;
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private record Records(RuleRecord rules, List<VersionRecord> versions) {
    boolean hasOtherRules(BackupManifest last) {
      return !Arrays.equals(
          Frame.encode(RuleRecord.class, rules), Frame.encode(RuleRecord.class, last.rules()));
    }
  }

  private final ClientContext context;
  private final ShardMap shardMap;
  private final DictionarySpec spec;
  private final BackupFolder folder;
  private final int run;
  private final AtomicInteger nextShard = new AtomicInteger();
  private final AtomicLong strings = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();

  /** They are asked last, so that a dead one doesn't cost each block a timeout. */
  private final Set<Integer> failedNodes = ConcurrentHashMap.newKeySet();

  private volatile Erased erased = Erased.NONE;

  private BackupRun(ShardMap shardMap, BackupFolder folder) {
    this.context = shardMap.context;
    this.shardMap = shardMap;
    this.spec = shardMap.spec;
    this.folder = folder;
    this.run = folder.lastRun() + 1;
  }

  /** Backs up the latest version. After a failure the folder holds the backup that it had. */
  public static Summary backUp(Permacode cluster, String dictionary, Location to, Watcher watcher) {
    ClientContext context = cluster.context();
    Topology topology = context.ask(new CatalogRequest.Describe(dictionary, Long.MAX_VALUE));
    return new BackupRun(new ShardMap(context, topology), new BackupFolder(to)).run(watcher);
  }

  private Summary run(Watcher watcher) {
    Lineage history =
        context.ask(new CatalogRequest.Latest(spec.id(), false, 0, spec.name())).lineage();
    Head head = history.head();
    Optional<BackupManifest> last =
        run == 1 ? Optional.empty() : Optional.of(folder.manifest(run - 1));
    last.ifPresent(it -> requireExtensible(it, history));
    last.ifPresent(it -> folder.deleteLeftovers(run - 1, it));

    Records news = recordsAfter(last.map(it -> it.head().version()).orElse(0L), head);
    if (last.isPresent() && news.versions().stream().anyMatch(it -> it.erased().isPresent())) {
      // A few thousand erased values are in nearly every file.
      write(Optional.empty(), recordsAfter(0, head), head, watcher);
    } else if (last.isEmpty() || !news.versions().isEmpty() || news.hasOtherRules(last.get())) {
      write(last, news, head, watcher);
    }
    context.ask(new CatalogRequest.NoteBackup(spec.id()));
    return Summary.of(spec, head, strings.get(), bytes.get());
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
    } else if (folder.filesFrom(last.firstRun()) < last.filesInAll()) {
      throw folder.damaged("some of its files have gone. Use another folder");
    }
  }

  private void write(Optional<BackupManifest> last, Records records, Head head, Watcher watcher) {
    folder.claim();
    List<VersionRecord> versions = records.versions();
    versions.stream()
        .flatMap(it -> it.erased().stream())
        .forEach(places -> erased = erased.plus(places.shards(), places.positions()));
    List<Segments> shards = Segments.byShard(spec, versions);
    watcher.watch(strings::get, shards.stream().mapToLong(Segments::count).sum());
    long[] digests = last.map(BackupManifest::shardDigests).orElse(new long[spec.shards()]);
    int threads = Math.min(2 * context.scheduler().parallelism(), MOST_THREADS);
    List<PartWriter> writers = Stream.generate(PartWriter::new).limit(threads).toList();
    context
        .scheduler()
        .parallel(threads, threads, i -> copyShards(shards, digests, writers.get(i)));

    List<BackupManifest.Part> parts = writers.stream().flatMap(it -> it.parts.stream()).toList();
    long files = last.map(BackupManifest::filesInAll).orElse(0L) + parts.size() + 1;
    BackupManifest manifest =
        new BackupManifest(
            StoredSpec.of(spec),
            records.rules(),
            StoredHead.of(head),
            versions,
            digests,
            parts,
            files,
            last.map(BackupManifest::firstRun).orElse(run));
    if (!folder.addManifest(run, manifest)) {
      throw new PermacodeException(
          Kind.EXISTS, "Another backup to " + folder + " has just finished. Run this again.");
    }
    folder.deleteLeftovers(run, manifest);
  }

  /** Takes shards until none is left. Each one's digest goes from its parent's to its own. */
  private void copyShards(List<Segments> shards, long[] digests, PartWriter writer) {
    try {
      for (int shard; (shard = nextShard.getAndIncrement()) < shards.size(); ) {
        Segments.Check check = shards.get(shard).new Check(digests[shard]);
        while (!check.isComplete()) {
          copyBlock(check, writer);
        }
        digests[shard] = check.digest();
      }
      writer.finishPart();
    } finally {
      nextShard.set(shards.size());
    }
  }

  private void copyBlock(Segments.Check check, PartWriter writer) {
    NodeRequest.Salvage request = check.requestForRest();
    byte[] block = fetch(request, writer.unpacked);
    if (!check.add(writer.unpacked)) {
      throw PermacodeException.damaged(
          "A copy of shard %d does not match the catalog's digest. Run 'permacode verify %s', and then this again."
              .formatted(request.shard(), spec.name()));
    }
    writer.add(request.shard(), writer.unpacked.count(), block);
  }

  private byte[] fetch(NodeRequest.Salvage request, Strings unpacked) {
    Deadline deadline = context.newDeadline();
    String trouble = "";
    for (int round = 1; round == 1 || !deadline.passed(); round++) {
      Set<Integer> failed = Set.copyOf(failedNodes);
      for (int node :
          Arrays.stream(shardMap.layout().holdersOf(request.shard()))
              .boxed()
              .sorted(Comparator.comparing(failed::contains))
              .toList()) {
        try {
          byte[] block =
              shardMap.call(node, request).await(PATIENCE.multipliedBy(round)).blocks().getFirst();
          unpacked.clear();
          PackedBlock.unpack(block, unpacked);
          if (unpacked.count() > 0 && hidesAllErased(request, unpacked)) {
            return block;
          }
        } catch (PermacodeException e) {
          if (e.kind() == Kind.NOT_FOUND || e.kind() == Kind.DENIED) {
            throw e;
          }
          failedNodes.add(node);
          trouble = e.getMessage();
        }
      }
      shardMap.refreshSoon();
      context.scheduler().sleep(PAUSE);
    }
    throw PermacodeException.unavailable(
        "No running node has code %d, of shard %d of '%s'. %s"
            .formatted(request.firstCodes()[0], request.shard(), spec.name(), trouble)
            .strip());
  }

  /** A node may not have heard of an erasure yet. */
  private boolean hidesAllErased(NodeRequest.Salvage request, Strings found) {
    return erased.isEmpty()
        || tombstonesIn(found)
            == tombstonesIn(
                erased.applyTo(
                    found, spec.hash(), request.shard(), request.firstCodes(), request.counts()));
  }

  private static long tombstonesIn(Strings strings) {
    return IntStream.range(0, strings.count()).filter(strings::isErased).count();
  }

  /** One thread's files. */
  private final class PartWriter {
    final Strings unpacked = new Strings();
    final List<BackupManifest.Part> parts = new ArrayList<>();
    private final List<BackupManifest.Block> index = new ArrayList<>();
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

    void add(int shard, int count, byte[] block) {
      index.add(
          new BackupManifest.Block(
              shard, count, block.length, Bytes.checksum(block, 0, block.length)));
      buffer.writeBytes(block);
      strings.addAndGet(count);
      if (buffer.size() >= PART_BYTES) {
        finishPart();
      }
    }

    void finishPart() {
      if (!index.isEmpty()) {
        String name = folder.addPart(run, context.scheduler().randomLong(), buffer.toByteArray());
        parts.add(new BackupManifest.Part(name, List.copyOf(index)));
        bytes.addAndGet(buffer.size());
        index.clear();
        buffer.reset();
      }
    }
  }
}
