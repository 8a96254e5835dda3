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
import dev.permacode.records.BackupManifest;
import dev.permacode.storage.Erased;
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
  private static final int PART_BYTES = 14 << 20;
  private static final int SMALL_PART_BYTES = 1 << 20;
  private static final int BYTES_PER_THREAD = 3 * PART_BYTES;
  private static final int MOST_THREADS = 64;
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final ClientContext context;
  private final ShardMap shardMap;
  private final DictionarySpec spec;
  private final BackupFolder folder;

  /** They are asked last, so that a dead one doesn't cost each block a timeout. */
  private final Set<Integer> failedNodes = ConcurrentHashMap.newKeySet();

  private LocalCarrier(ShardMap shardMap, Location backup) {
    this.context = shardMap.context;
    this.shardMap = shardMap;
    this.spec = shardMap.spec;
    this.folder = new BackupFolder(backup);
  }

  public static Maker of(Location backup) {
    return dictionary -> new LocalCarrier(dictionary, backup);
  }

  @Override
  public List<BackupManifest.Part> copy(int run, List<Addition> additions, LongConsumer copied) {
    int threads =
        Math.clamp(
            Math.min(
                2L * context.scheduler().parallelism(),
                context.options().memoryBytes() / BYTES_PER_THREAD),
            1,
            MOST_THREADS);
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
                writers.get(i).finishPartOver(SMALL_PART_BYTES);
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
    int[] shards = new int[addition.erased().length];
    Arrays.fill(shards, shard);
    Erased erased = Erased.NONE.plus(shards, addition.erased());
    ShardCheck check = new ShardCheck(spec, shard, addition.parentDigest(), addition.segments());
    while (!check.isComplete()) {
      byte[] block = fetch(check.requestForRest(), erased);
      if (!check.add(block)) {
        throw PermacodeException.damaged(
            "A copy of shard %d does not match the catalog's digest. Run 'permacode verify %s', and then this again."
                .formatted(shard, spec.name()));
      }
      writer.add(shard, block);
    }
  }

  private byte[] fetch(NodeRequest.Salvage request, Erased erased) {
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
          if (PackedBlock.countOf(block) > 0 && hidesAll(erased, request, block)) {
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

  /** A node may not have heard of an erasure yet. */
  private boolean hidesAll(Erased erased, NodeRequest.Salvage request, byte[] block) {
    BitSet due =
        erased.among(
            PackedBlock.countOf(block), request.shard(), request.firstCodes(), request.counts());
    return due.isEmpty() || due.stream().allMatch(PackedBlock.unpack(block)::isErased);
  }

  @Override
  public Optional<Reply.Wanted> feed(int node, Optional<Delivery> delivery) {
    Optional<NodeRequest.Supply> supply =
        delivery.map(
            it ->
                new NodeRequest.Supply(
                    it.code(), it.skip(), folder.block(it.part(), it.offset(), it.block())));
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
      finishPartOver(PART_BYTES);
    }

    void giveRestTo(PartWriter other) {
      for (int i = 0; i < blocks.size(); i++) {
        other.add(index.get(i), blocks.get(i));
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
