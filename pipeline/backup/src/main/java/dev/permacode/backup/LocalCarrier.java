package dev.permacode.backup;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.BackupManifest;
import dev.permacode.store.Location;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Moves the strings through this process. */
public final class LocalCarrier implements Carrier {

  /**
   * The threads put their last parts together if those are less than one in so many of a full one.
   */
  private static final int SMALL_PART = 12;

  private static final long PARTS_PER_THREAD = 4;
  private static final int MOST_THREADS = 64;

  /** Enough small segments to be worth a request. */
  private static final int MOST_RANGES = 4096;

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final ClientContext context;
  private final ShardMap shardMap;
  private final DictionarySpec spec;
  private final BackupFolder folder;
  private final int partBytes;
  private final String onBehalfOf;

  /** They are asked last, so that a dead one doesn't cost each block a timeout. */
  private final Set<Integer> failedNodes = ConcurrentHashMap.newKeySet();

  private LocalCarrier(ShardMap shardMap, Location backup, BackupSizes sizes, String onBehalfOf) {
    this.onBehalfOf = onBehalfOf;
    this.partBytes = sizes.partBytes();
    this.context = shardMap.context;
    this.shardMap = shardMap;
    this.spec = shardMap.spec;
    this.folder = new BackupFolder(backup);
  }

  public static Maker of(Location backup) {
    return of(backup, BackupSizes.DEFAULT);
  }

  static Maker of(Location backup, BackupSizes sizes) {
    return dictionary -> new LocalCarrier(dictionary, backup, sizes, "");
  }

  /** For a worker, which asks the cluster as a node. */
  public static Maker onBehalfOf(String credential, Location backup) {
    return dictionary -> new LocalCarrier(dictionary, backup, BackupSizes.DEFAULT, credential);
  }

  private int threads() {
    return Math.clamp(
        Math.min(
            2L * context.scheduler().parallelism(),
            context.options().memoryBytes() / (PARTS_PER_THREAD * partBytes)),
        1,
        MOST_THREADS);
  }

  @Override
  public List<BackupManifest.Part> copy(int run, List<Addition> additions, LongConsumer copied) {
    int threads = threads();
    Queue<Addition> left = new ConcurrentLinkedQueue<>(additions);
    List<PartWriter> writers =
        Stream.generate(() -> new PartWriter(run, copied)).limit(threads).toList();
    context
        .scheduler()
        .parallel(
            threads,
            threads,
            i -> {
              try {
                for (Addition next; (next = left.poll()) != null; ) {
                  copy(next, writers.get(i));
                }
                writers.get(i).finishPartOver(partBytes / SMALL_PART);
              } finally {
                left.clear();
              }
            });
    PartWriter rest = new PartWriter(run, _ -> {});
    writers.forEach(writer -> writer.giveRestTo(rest));
    rest.finishPartOver(0);
    return Stream.concat(writers.stream(), Stream.of(rest))
        .flatMap(it -> it.parts.stream())
        .toList();
  }

  private void copy(Addition addition, PartWriter writer) {
    int shard = addition.shard();
    ShardCheck check =
        new ShardCheck(spec, shard, addition.parentDigest(), addition.segments().iterator());
    while (!check.isComplete()) {
      byte[] block = fetch(requestForRest(addition, check));
      if (!check.add(block)) {
        throw PermacodeException.damaged(
            "A copy of shard %d does not match the catalog's digest. Run 'permacode verify %s', and then this again."
                .formatted(shard, spec.name()));
      }
      writer.add(shard, block);
      writer.finishPartOver(partBytes);
    }
  }

  private NodeRequest.Salvage requestForRest(Addition addition, ShardCheck check) {
    List<Segment> all = addition.segments();
    int next = (int) check.segmentsDone();
    List<Segment> wanted = all.subList(next, Math.min(all.size(), next + MOST_RANGES));
    long[] firstCodes = wanted.stream().mapToLong(Segment::firstCode).toArray();
    int[] counts = wanted.stream().mapToInt(Segment::count).toArray();
    firstCodes[0] += check.stringsOfNextSegment();
    counts[0] -= check.stringsOfNextSegment();
    return new NodeRequest.Salvage(
        spec.id(),
        addition.shard(),
        firstCodes,
        counts,
        false,
        Optional.of(
            new NodeRequest.ForBackup(Optional.ofNullable(addition.erasure()), onBehalfOf)));
  }

  private byte[] fetch(NodeRequest.Salvage request) {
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
          // Rounds that failed at once must not earn a wait far past the deadline.
          Duration patience =
              Collections.min(
                  List.of(PATIENCE.multipliedBy(round), PATIENCE.plus(deadline.left())));
          byte[] block = shardMap.call(node, request).await(patience).blocks().getFirst();
          if (PackedBlock.countOf(block) > 0) {
            return block;
          }
        } catch (PermacodeException e) {
          throwIfFinal(e);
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

  /** A node may be behind, so only the catalog can say that the dictionary is gone. */
  private void throwIfFinal(PermacodeException ofNode) {
    if (ofNode.kind() == Kind.DENIED) {
      throw ofNode;
    } else if (ofNode.kind() == Kind.NOT_FOUND) {
      shardMap.refetch();
    }
  }

  @Override
  public List<BackupManifest.Part> rewrite(int run, List<Rewrite> parts) {
    BackupManifest.Part[] written = new BackupManifest.Part[parts.size()];
    context
        .scheduler()
        .parallel(parts.size(), threads(), i -> written[i] = rewrite(run, parts.get(i)));
    return List.of(written);
  }

  /** Every block gets a new key, so that nothing left opens the old file. */
  private BackupManifest.Part rewrite(int run, Rewrite old) {
    PartWriter writer = new PartWriter(run, _ -> {});
    BitSet rows = new BitSet();
    Arrays.stream(old.rows()).forEach(rows::set);
    long offset = 0;
    int before = 0;
    for (BackupManifest.Block block : old.part().blocks()) {
      byte[] plain = folder.block(old.part().name(), offset, block);
      Tombstones.put(spec.hash(), plain, rows.get(before, before + block.count()))
          .forEach(packed -> writer.add(block.shard(), packed));
      offset += block.length();
      before += block.count();
    }
    writer.finishPartOver(0);
    return writer.parts.getFirst();
  }

  @Override
  public Optional<Reply.Wanted> feed(int node, Optional<Delivery> delivery) {
    Optional<NodeRequest.Supply> supply = delivery.map(this::supply);
    try {
      return Optional.of(
          shardMap
              .call(node, new NodeRequest.Feed(spec.id(), supply))
              .await(PATIENCE.multipliedBy(2)));
    } catch (PermacodeException anotherHolderTakesOver) {
      throwIfFinal(anotherHolderTakesOver);
      shardMap.refreshSoon();
      return Optional.empty();
    }
  }

  private NodeRequest.Supply supply(Delivery wanted) {
    byte[] block = folder.block(wanted.part(), wanted.offset(), wanted.block());
    Integer shard = wanted.onlyShard();
    if (shard == null) {
      return new NodeRequest.Supply(wanted.code(), wanted.skip(), block);
    }
    Strings all = PackedBlock.unpack(block);
    long[] hashes = shardMap.hash.ofAll(all);
    Strings own = new Strings();
    for (int row = wanted.skip(); row < all.count(); row++) {
      if (spec.shardOf(hashes[row]) == shard) {
        own.add(all, row);
      }
    }
    return new NodeRequest.Supply(
        wanted.code(), 0, own.count() == all.count() ? block : Packer.pack(own));
  }

  @Override
  public int feedsAtOnce() {
    return 2 * context.scheduler().parallelism();
  }

  /** One thread's files. */
  private final class PartWriter {
    final List<BackupManifest.Part> parts = new ArrayList<>();
    private final int run;
    private final LongConsumer copied;
    private final List<BackupManifest.Block> index = new ArrayList<>();
    private final List<byte[]> blocks = new ArrayList<>();
    private int bytes;

    PartWriter(int run, LongConsumer copied) {
      this.run = run;
      this.copied = copied;
    }

    void add(int shard, byte[] block) {
      int count = PackedBlock.countOf(block);
      String key = BlockKeys.next(context.scheduler());
      copied.accept(count);
      add(
          new BackupManifest.Block(
              shard, count, block.length, Bytes.checksum(block, 0, block.length), key),
          BlockKeys.apply(key, block));
    }

    private void add(BackupManifest.Block entry, byte[] stored) {
      index.add(entry);
      blocks.add(stored);
      bytes += stored.length;
    }

    void giveRestTo(PartWriter other) {
      for (int i = 0; i < blocks.size(); i++) {
        other.add(index.get(i), blocks.get(i));
        other.finishPartOver(partBytes);
      }
    }

    void finishPartOver(int leastBytes) {
      if (bytes > leastBytes) {
        ByteBuffer whole = ByteBuffer.allocate(bytes);
        blocks.forEach(whole::put);
        blocks.clear();
        String name = folder.addPart(run, context.scheduler().randomLong(), whole.array());
        parts.add(new BackupManifest.Part(name, List.copyOf(index)));
        index.clear();
        bytes = 0;
      }
    }
  }
}
