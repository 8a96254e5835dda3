package dev.permacode.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Every shard of a dictionary on one disk, driven as a node drives them. */
final class TestReplica {
  final MemoryDisk disk = new MemoryDisk();
  PackHoldings holdings;
  private final Reference reference;
  private final DictionarySpec spec;
  private final InlineScheduler scheduler;

  TestReplica(Reference reference, long seed) {
    this.reference = reference;
    this.spec = reference.spec;
    this.scheduler = new InlineScheduler(seed);
    this.holdings = open();
  }

  private PackHoldings open() {
    return new PackHoldings(
        scheduler, disk.newCache(), spec, IntStream.range(0, spec.shards()).toArray());
  }

  void restart() {
    holdings.close();
    holdings = open();
    holdings.confirm(
        _ -> true,
        claim ->
            reference.steps(claim.shard()).stream()
                .anyMatch(step -> step.segment().shardDigest() == claim.digest()));
    follow();
  }

  /** Stages what this disk lacks of the load. */
  void stage(Reference.Load load) {
    stage(load, this);
  }

  /** As if copied from the server, on whose chain the strings are found to be new. */
  void stage(Reference.Load load, TestReplica server) {
    stage(load, server, _ -> {});
  }

  void stage(Reference.Load load, TestReplica server, Consumer<PackWriter> beforeSeal) {
    try (PackWriter pack = new PackWriter(scheduler, holdings.cache(), spec, Priority.LOAD)) {
      List<StagedSegment> segments = new ArrayList<>();
      for (ShardHolding holding : holdings.shards()) {
        if (holding.staged(load.id()).isEmpty()) {
          Strings strings = Reference.toStrings(load.candidates().get(holding.shard()));
          long[] hashes = spec.hash().ofAll(strings);
          SegmentWriter writer = new SegmentWriter(pack, holding.shard());
          writer.add(OpenBlock.of(strings), hashes);
          Finder.Found found = server.findNew(holding.shard(), load.base(), strings);
          assertThat(found.missCount).isEqualTo(hashes.length);
          segments.add(writer.finish(load.id(), found.checked));
        }
      }
      beforeSeal.accept(pack);
      holdings.addStaged(pack.seal(), segments);
    }
  }

  Finder.Found findNew(int shard, Head version, Strings strings) {
    Chain chain = holdings.shard(shard).provenThrough(version);
    return holdings
        .newFinder()
        .findNew(shard, chain, version.size(), open(strings), spec.hash().ofAll(strings));
  }

  /** Packed, as in a request, unless they are too many for a block. */
  static OpenBlock open(Strings strings) {
    return PackedBlock.isFull(strings)
        ? OpenBlock.of(strings)
        : OpenBlock.of(Packer.pack(strings), new Strings(), new Strings());
  }

  /** The second search alone. */
  void confirmMisses(int shard, Collection<String> values) {
    Strings strings = Reference.toStrings(values);
    Finder.Part all = new Finder.Part(shard, holdings.shard(shard).chain(), 0, strings.count());
    holdings
        .newFinder()
        .confirmMisses(
            List.of(all), reference.head().size(), open(strings), spec.hash().ofAll(strings));
  }

  /** Builds, saves and merges runs until nothing is due. */
  void index() {
    for (int passes = 0; ; passes++) {
      scheduler.sleep(Duration.ofMinutes(1));
      holdings.indexes().sweep();
      if (!holdings.indexUpkeep().isDue()) {
        return;
      }
      assertThat(passes).as("passes in a row").isLessThan(100);
      holdings.indexUpkeep().run(1, _ -> {});
    }
  }

  /** Indexes, and then folds every shard that is due. */
  void fold(FoldPolicy policy) {
    index();
    Folds folds = holdings.indexUpkeep().folds();
    while (folds.areDue(policy)) {
      folds.runSome(policy, _ -> true, 2, _ -> {});
    }
    index();
  }

  List<String> files(String suffix) {
    return disk.list().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  Acknowledgement rebase(Reference.Load load, int shard) {
    ShardHolding holding = holdings.shard(shard);
    return holding.staged(load.id()).orElseThrow().rebase(holding.chain(), reference.head().size());
  }

  /** Commits the values as one version, held by these replicas. */
  static void load(Collection<String> values, TestReplica... replicas) {
    Reference.Load load = replicas[0].reference.begin(values);
    List.of(replicas).forEach(replica -> replica.stage(load, replicas[0]));
    replicas[0].reference.commit(load);
    List.of(replicas).forEach(TestReplica::follow);
  }

  /** Returns whether every shard reached the head. */
  boolean follow() {
    boolean whole = true;
    for (ShardHolding holding : holdings.shards()) {
      whole &= holding.follow(spec.emptyHead(), reference.head(), reference.steps(holding.shard()));
    }
    return whole;
  }

  void noteErased(int[] shards, long[] positions) {
    holdings.replaceErased(holdings.erased().plus(shards, positions));
  }

  boolean merge() {
    Optional<Compaction> due =
        Compaction.claim(
            disk, holdings, MergePolicy.DEFAULT, Compaction.MAX_FILE_BYTES, false, false);
    due.ifPresent(merge -> merge.run(scheduler, _ -> {}));
    return due.isPresent();
  }

  void sweep() {
    holdings.sweep(reference.progress(), reference.progress().lastAttempt());
    PackCheck.readReplacements(holdings);
    holdings.sweep(reference.progress(), reference.progress().lastAttempt());
    scheduler.sleep(Duration.ofMinutes(1));
    holdings.sweep(reference.progress(), reference.progress().lastAttempt());
  }

  void tidy() {
    for (int merges = 0; merge(); merges++) {
      assertThat(merges).as("merges in a row").isLessThan(100);
    }
    sweep();
  }

  List<String> scrub() {
    return holdings.files().stream()
        .flatMap(file -> PackCheck.findDamage(holdings, file, _ -> {}).stream())
        .toList();
  }

  /** Fetches what it can from these, and returns whether every shard is then whole. */
  boolean repairFrom(TestReplica... sources) {
    while (!follow()) {
      try (PackWriter pack = new PackWriter(scheduler, holdings.cache(), spec, Priority.LOAD)) {
        for (ShardHolding holding : holdings.shards()) {
          holding
              .gap(spec.emptyHead(), reference.steps(holding.shard()))
              .ifPresent(
                  gap -> fill(new RepairWriter(pack, gap, Erased.NONE), gap.shard(), sources));
        }
        Optional<PackFile> file = pack.sealChecked();
        if (file.isEmpty()) {
          return false;
        }
        holdings.addMerged(file.get());
      }
    }
    return true;
  }

  private static void fill(RepairWriter writer, int shard, TestReplica[] sources) {
    for (int turn = 0, misses = 0; !writer.isComplete(); turn++) {
      PackHoldings source = sources[turn % sources.length].holdings;
      byte[] read = Salvage.read(source, shard, writer.wantedFirstCodes(), writer.wantedCounts());
      writer.add(read);
      misses = PackedBlock.countOf(read) > 0 ? 0 : misses + 1;
      if (misses == sources.length) {
        return;
      }
    }
    writer.finish();
  }

  /** Encodes values of one shard, and decodes the codes that they should have. */
  void assertAnswers(Head version, int shard, List<String> values) {
    Chain chain = holdings.shard(shard).provenThrough(version);
    Strings strings = Reference.toStrings(values);
    long[] codes = findNew(shard, version, strings).codes;
    assertThat(codes)
        .isEqualTo(values.stream().mapToLong(value -> reference.codeAt(version, value)).toArray());

    List<String> known =
        IntStream.range(0, codes.length).filter(i -> codes[i] != 0).mapToObj(values::get).toList();
    assertThat(decode(chain, Arrays.stream(codes).filter(code -> code != 0).toArray()))
        .isEqualTo(known);
  }

  /** From the middle on, so that the scan may start inside a slab. */
  private void assertRanks(Head version, int shard, List<String> values) {
    List<String> byCode =
        values.stream()
            .filter(value -> reference.codeAt(version, value) != 0)
            .sorted(Comparator.comparingLong(value -> reference.codeAt(version, value)))
            .toList();
    Strings expected = Reference.toStrings(byCode);
    Ranks ranks = new Ranks(holdings.shard(shard).chain());
    assertThat(ranks.countThrough(version.size())).isEqualTo(byCode.size());
    int[] next = {byCode.size() / 2};
    ranks.scan(
        spec.hash(),
        next[0],
        byCode.size(),
        (strings, _, from, to, firstRank) -> {
          assertThat(firstRank).isEqualTo(next[0]);
          for (int i = from; i < to; i++) {
            int rank = next[0]++;
            assertThat(expected.equal(rank, strings, i)).isTrue();
            assertThat(ranks.codeOf(rank)).isEqualTo(reference.codeAt(version, byCode.get(rank)));
          }
        });
    assertThat(next[0]).isEqualTo(byCode.size());
  }

  static List<String> decode(Chain chain, long[] codes) {
    List<String> values = new ArrayList<>();
    while (values.size() < codes.length) {
      long[] rest = Arrays.copyOfRange(codes, values.size(), codes.length);
      Chain[] chains = new Chain[rest.length];
      Arrays.fill(chains, chain);
      Decoded decoded = new Decoded(null);
      // Both ways get their share of the tests.
      assertThat(new ChainReader(rest.length % 2 == 0).decode(chains, rest, decoded)).isTrue();
      Strings block = new Strings();
      decoded.blocks().forEach(each -> PackedBlock.unpack(each, block));
      for (int i = 0; i < block.count(); i++) {
        values.add(new String(block.bytes(), block.start(i), block.length(i), ISO_8859_1));
      }
    }
    return values;
  }

  /** Every string ever committed and some that never were, in segment order and against it. */
  void assertAnswers(Head version) {
    List<String> asked = new ArrayList<>(reference.codes.keySet());
    asked.addAll(List.of("never", "loaded", "user-", "\0"));
    List<List<String>> byShard = reference.byShard(asked);
    long verified = 0;
    for (int shard = 0; shard < spec.shards(); shard++) {
      assertAnswers(version, shard, byShard.get(shard));
      assertAnswers(version, shard, byShard.get(shard).reversed());
      assertRanks(version, shard, byShard.get(shard));
      verified += holdings.checks().verify(holdings.shard(shard).chain(), version.size());
    }
    assertThat(verified).isEqualTo(version.size() - spec.emptyHead().size());
  }
}
