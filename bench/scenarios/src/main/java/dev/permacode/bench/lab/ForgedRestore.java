package dev.permacode.bench.lab;

import dev.permacode.bench.Parallel;
import dev.permacode.client.Permacode;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.Digests;
import dev.permacode.core.protocol.AnchoredLoadId;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.Frame;
import dev.permacode.records.StoredHead;
import dev.permacode.records.VersionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Gives a cluster versions that no load made, as a restore does. The voters log and seal every
 * record, and the nodes check every segment against its digest.
 */
public final class ForgedRestore {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int FEEDS_PER_NODE = 4;

  /** One version's part of each shard that it touches: its strings' count, and their sum. */
  public static final class Segments {
    private final int[] shards;
    private final int[] counts;
    private final long[] sums;

    private Segments(int[] shards) {
      this.shards = shards;
      this.counts = new int[shards.length];
      this.sums = new long[shards.length];
    }
  }

  private final Permacode client;
  private final ClientContext context;
  private final DictionarySpec spec;
  private final byte[] rules;
  private volatile boolean restored;

  /** Takes the seed, the shards and the rule of a dictionary, which {@link #run} replaces. */
  public ForgedRestore(Permacode client, String name) {
    this.client = client;
    this.context = client.context();
    DictionarySpec old =
        context.ask(new CatalogRequest.Describe(name, 0)).layouts().getFirst().spec();
    this.rules = context.ask(new CatalogRequest.ReadRecords(old.id(), 1, old.emptyHead())).rules();
    this.spec =
        new DictionarySpec(
                old.id() + 1, name, old.seed(), old.shards(), old.replicas(), old.hashBits(), 1)
            .restoredAs(old.id() + 2, name, old.replicas());
  }

  public DictionarySpec spec() {
    return spec;
  }

  /** For a version's strings, in the order of their hashes. */
  public Segments segmentsOf(Strings strings) {
    KeyedHash hash = spec.hash();
    long[] hashes = hash.ofAll(strings);
    Segments all = new Segments(LongStream.of(hashes).mapToInt(spec::shardOf).distinct().toArray());
    for (int i = 0, row = 0; row < hashes.length; row++) {
      i += spec.shardOf(hashes[row]) == all.shards[i] ? 0 : 1;
      all.counts[i]++;
      all.sums[i] += hash.digestTerm(strings, row, hashes[row]);
    }
    return all;
  }

  /** Makes the records in turn, since a week of small loads' take gigabytes. */
  private final class Records {
    private final long[] shardDigests = new long[spec.shards()];
    private final IntFunction<Segments> segmentsAfter;
    private Head head = spec.emptyHead();

    Records(IntFunction<Segments> segmentsAfter) {
      this.segmentsAfter = segmentsAfter;
    }

    VersionRecord next() {
      Segments added = segmentsAfter.apply((int) head.version());
      long code = head.size() + 1;
      for (int i = 0; i < added.shards.length; code += added.counts[i++]) {
        int shard = added.shards[i];
        shardDigests[shard] =
            Digests.extendShard(shardDigests[shard], code, added.counts[i], added.sums[i]);
      }
      long run = Digests.mix(head.version());
      VersionRecord record =
          new VersionRecord(
              VersionRecord.Kind.LOAD,
              StoredHead.of(head),
              AnchoredLoadId.of(head.version(), run, ~run),
              head.version() + 1,
              new long[] {run},
              run,
              1,
              added.shards,
              added.counts,
              IntStream.of(added.shards).mapToLong(shard -> shardDigests[shard]).toArray(),
              1,
              0,
              new long[0],
              System.currentTimeMillis(),
              "",
              Optional.empty(),
              0);
      head = record.version().head();
      return record;
    }

    List<byte[]> nextPage(int versions) {
      List<byte[]> page = new ArrayList<>();
      for (int bytes = 0;
          bytes < PAGE_BYTES && head.version() < versions;
          bytes += page.getLast().length) {
        page.add(Frame.encode(VersionRecord.class, next()));
      }
      return page;
    }
  }

  /**
   * Drops the dictionary, and restores it with these versions. Loads are held afterwards.
   *
   * @param segmentsAfter gives the segments of the version that follows so many
   */
  public void run(
      int versions,
      IntFunction<Segments> segmentsAfter,
      Function<Reply.Wanted, NodeRequest.Supply> supplier) {
    Records all = new Records(segmentsAfter);
    while (all.head.version() < versions) {
      all.next();
    }
    client.drop(spec.name());
    ShardMap nodes =
        new ShardMap(context, context.ask(new CatalogRequest.BeginRestore(spec, all.head, rules)));
    for (Records records = new Records(segmentsAfter); records.head.version() < versions; ) {
      context.ask(new CatalogRequest.ContinueRestore(spec.id(), records.nextPage(versions)));
    }
    int[] holders = nodes.layout().nodes();
    Parallel.allAtOnce(
        1 + FEEDS_PER_NODE * holders.length,
        task -> {
          try {
            if (task == 0) {
              awaitNodes();
            } else {
              feed(nodes, holders[task % holders.length], supplier);
            }
          } finally {
            restored = true;
          }
        });
  }

  private void awaitNodes() {
    CatalogRequest.ContinueRestore ask = new CatalogRequest.ContinueRestore(spec.id(), List.of());
    while (!restored && !context.ask(ask).waitingFor().isEmpty()) {
      Meter.pause(Duration.ofSeconds(1));
    }
  }

  private void feed(ShardMap nodes, int node, Function<Reply.Wanted, NodeRequest.Supply> supplier) {
    for (Optional<NodeRequest.Supply> supply = Optional.empty(); !restored; ) {
      Reply.Wanted wanted =
          nodes.call(node, new NodeRequest.Feed(spec.id(), supply)).await(Duration.ofMinutes(1));
      supply = Optional.of(wanted).filter(it -> it.code() != 0).map(supplier);
    }
  }
}
