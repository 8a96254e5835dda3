package dev.permacode.bench.lab;

import dev.permacode.bench.Parallel;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Traffic;
import dev.permacode.client.Permacode;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.Digests;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.Frame;
import dev.permacode.records.StoredHead;
import dev.permacode.records.VersionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Ages a cluster in minutes. It works out the versions that many small loads of the ids would have
 * committed, and gives them to the cluster as a restore does. The voters log and seal every record,
 * and the nodes check every segment against its digest.
 */
final class ForgedHistory {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int VERSIONS_PER_BLOCK = 1024;
  private static final int FEEDS_PER_NODE = 4;

  private final ClientContext context;
  private final Traffic traffic;
  private final DictionarySpec spec;
  private final byte[] rules;
  private final int versions;
  private final int[] idOfCode;
  private final int[][] codesOfShard;
  private final Head target;
  private volatile boolean restored;

  /** Takes the seed, the shards and the rule of a dictionary that has the first so many ids. */
  ForgedHistory(Permacode client, String name, Traffic traffic, int ids, int versions) {
    this.context = client.context();
    this.traffic = traffic;
    this.versions = versions;
    DictionarySpec old =
        context.ask(new CatalogRequest.Describe(name, 0)).layouts().getFirst().spec();
    this.rules = context.ask(new CatalogRequest.ReadRecords(old.id(), 1, old.emptyHead())).rules();
    this.spec =
        new DictionarySpec(
                old.id() + 1, name, old.seed(), old.shards(), old.replicas(), old.hashBits(), 1)
            .restoredAs(old.id() + 2, name, old.replicas());
    this.idOfCode = new int[ids + 1];
    char[] shardOfCode = new char[ids + 1];
    IntStream.range(0, versions).parallel().forEach(version -> number(version, shardOfCode));
    List<IntStream.Builder> codes =
        Stream.generate(IntStream::builder).limit(spec.shards()).toList();
    IntStream.rangeClosed(1, ids).forEach(code -> codes.get(shardOfCode[code]).add(code));
    this.codesOfShard = codes.stream().map(it -> it.build().toArray()).toArray(int[][]::new);
    Records all = new Records();
    while (all.head.version() < versions) {
      all.next();
    }
    this.target = all.head;
  }

  private int sizeAfter(long version) {
    return (int) ((idOfCode.length - 1L) * version / versions);
  }

  private Strings spell(IntStream ids) {
    Speller speller = traffic.speller();
    Strings strings = new Strings();
    ids.mapToObj(speller::spell).forEach(bytes -> strings.add(bytes, 0, bytes.length));
    return strings;
  }

  /** The ids that follow a version get their codes in the order of their hashes. */
  private void number(int parent, char[] shardOfCode) {
    int first = sizeAfter(parent);
    long[] hashes = spec.hash().ofAll(spell(IntStream.range(first, sizeAfter(parent + 1))));
    List<Integer> order =
        IntStream.range(0, hashes.length)
            .boxed()
            .sorted((a, b) -> Long.compareUnsigned(hashes[a], hashes[b]))
            .toList();
    for (int rank = 0; rank < hashes.length; rank++) {
      idOfCode[first + 1 + rank] = first + order.get(rank);
      shardOfCode[first + 1 + rank] = (char) spec.shardOf(hashes[order.get(rank)]);
    }
  }

  int idOf(int code) {
    return idOfCode[code];
  }

  /** Makes the records in turn, since a week's take gigabytes. */
  private final class Records {
    private final long[] shardDigests = new long[spec.shards()];
    private final KeyedHash hash = spec.hash();
    private Head head = spec.emptyHead();

    VersionRecord next() {
      int first = (int) head.size() + 1;
      Strings strings =
          spell(
              IntStream.rangeClosed(first, sizeAfter(head.version() + 1))
                  .map(code -> idOfCode[code]));
      long[] hashes = hash.ofAll(strings);
      int[] shards = LongStream.of(hashes).mapToInt(spec::shardOf).distinct().toArray();
      int[] counts = new int[shards.length];
      for (int i = 0, row = 0; i < shards.length; i++) {
        long sum = 0;
        for (; row < hashes.length && spec.shardOf(hashes[row]) == shards[i]; row++, counts[i]++) {
          sum += hash.digestTerm(strings, row, hashes[row]);
        }
        shardDigests[shards[i]] =
            Digests.extendShard(shardDigests[shards[i]], first + row - counts[i], counts[i], sum);
      }
      long run = Digests.mix(head.version());
      VersionRecord record =
          new VersionRecord(
              VersionRecord.Kind.LOAD,
              StoredHead.of(head),
              new UUID(run, ~run).toString(),
              head.version() + 1,
              new long[] {run},
              run,
              1,
              shards,
              counts,
              IntStream.of(shards).mapToLong(shard -> shardDigests[shard]).toArray(),
              1,
              0,
              new long[0],
              System.currentTimeMillis(),
              "",
              Optional.empty());
      head = record.version().head();
      return record;
    }

    List<byte[]> nextPage() {
      List<byte[]> page = new ArrayList<>();
      for (int bytes = 0;
          bytes < PAGE_BYTES && head.version() < versions;
          bytes += page.getLast().length) {
        page.add(Frame.encode(VersionRecord.class, next()));
      }
      return page;
    }
  }

  /** The name must be free. Loads are held afterwards. */
  void restore() {
    ShardMap nodes =
        new ShardMap(context, context.ask(new CatalogRequest.BeginRestore(spec, target, rules)));
    for (Records records = new Records(); records.head.version() < versions; ) {
      context.ask(new CatalogRequest.ContinueRestore(spec.id(), records.nextPage()));
    }
    int[] holders = nodes.layout().nodes();
    Parallel.allAtOnce(
        1 + FEEDS_PER_NODE * holders.length,
        task -> {
          try {
            if (task == 0) {
              awaitNodes();
            } else {
              feed(nodes, holders[task % holders.length]);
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

  private void feed(ShardMap nodes, int node) {
    for (Optional<NodeRequest.Supply> supply = Optional.empty(); !restored; ) {
      Reply.Wanted wanted =
          nodes.call(node, new NodeRequest.Feed(spec.id(), supply)).await(Duration.ofMinutes(1));
      supply = Optional.of(wanted).filter(it -> it.code() != 0).map(this::supply);
    }
  }

  private NodeRequest.Supply supply(Reply.Wanted wanted) {
    int[] codes = codesOfShard[wanted.shard()];
    IntStream ids =
        Arrays.stream(codes, Arrays.binarySearch(codes, (int) wanted.code()), codes.length)
            .takeWhile(
                code -> code <= wanted.code() + sizeAfter(Math.min(versions, VERSIONS_PER_BLOCK)))
            .limit(4 * VERSIONS_PER_BLOCK)
            .map(code -> idOfCode[code]);
    return new NodeRequest.Supply(wanted.code(), 0, Packer.pack(spell(ids)));
  }
}
