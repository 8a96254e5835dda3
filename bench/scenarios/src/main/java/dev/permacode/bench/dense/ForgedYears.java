package dev.permacode.bench.dense;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.ForgedRestore;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Gives a dictionary years of hourly loads in minutes, with no searches. The past is too large to
 * hold, so each version's strings are spelled twice: for its record, and when a node asks for them.
 */
final class ForgedYears {
  private static final int STRINGS_PER_BLOCK = 49_152;
  private static final int ROW_BITS = 20;

  /** Blocks are made ahead of the nodes' requests, so that all cores work. */
  private static final int VERSIONS_AHEAD = 8;

  private static final int MOST_STRINGS_HELD = 4 << 20;

  private final Past past;
  private final SampledCodes codes;
  private final ForgedRestore restore;
  private final DictionarySpec spec;
  private final Map<Segment, CompletableFuture<Strings>> lately = new LinkedHashMap<>();

  /**
   * By version, each id's shard. Nodes ask for a few shards at a time, and only those are spelled.
   */
  private final byte[][] shardsOfIds;

  private record Segment(int version, int shard) {}

  /** The dictionary lends its seed and its shards. It is dropped, and restored with the past. */
  ForgedYears(Permacode client, String name, Past past, SampledCodes codes) {
    this.past = past;
    this.codes = codes;
    this.restore = new ForgedRestore(client, name);
    this.spec = restore.spec();
    this.shardsOfIds = new byte[past.versions()][past.each()];
    if (past.shards() > 1 << Byte.SIZE) {
      throw new BenchException("A forged dictionary has at most 256 shards.");
    }
  }

  void forge() {
    List<ForgedRestore.Segments> segments =
        IntStream.range(0, past.versions())
            .parallel()
            .mapToObj(version -> restore.segmentsOf(sortWhole(version)))
            .toList();
    restore.run(past.versions(), segments::get, this::supply);
  }

  /** A version's strings in the order of their codes. */
  private Strings sortWhole(int version) {
    long first = (long) version * past.each();
    Strings spelled = past.spell(LongStream.range(first, first + past.each()).toArray());
    long[] hashes = spec.hash().ofAll(spelled);
    int[] rows = inOrder(hashes);
    for (int place = 0; place < rows.length; place++) {
      shardsOfIds[version][place] = (byte) spec.shardOf(hashes[place]);
      codes.note(first + rows[place], place);
    }
    return select(spelled, rows);
  }

  private Strings sort(Segment segment) {
    byte[] shards = shardsOfIds[segment.version];
    LongStream.Builder ids = LongStream.builder();
    for (int row = 0; row < shards.length; row++) {
      if (shards[row] == (byte) segment.shard) {
        ids.add((long) segment.version * past.each() + row);
      }
    }
    Strings spelled = past.spell(ids.build().toArray());
    return select(spelled, inOrder(spec.hash().ofAll(spelled)));
  }

  private static Strings select(Strings all, int[] rows) {
    Strings chosen = new Strings();
    for (int row : rows) {
      chosen.add(all, row);
    }
    return chosen;
  }

  /** Sorts by the hashes' top bits, and then settles the rare ties by the rest. */
  private static int[] inOrder(long[] hashes) {
    long mask = (1L << ROW_BITS) - 1;
    long[] keys = new long[hashes.length];
    Arrays.setAll(keys, row -> ((hashes[row] ^ Long.MIN_VALUE) & ~mask) | row);
    Arrays.sort(keys);
    int[] rows = new int[keys.length];
    for (int i = 0; i < rows.length; i++) {
      int row = (int) (keys[i] & mask);
      int at = i;
      for (; at > 0 && Long.compareUnsigned(hashes[row], hashes[rows[at - 1]]) < 0; at--) {
        rows[at] = rows[at - 1];
      }
      rows[at] = row;
    }
    return rows;
  }

  /** The shard's strings from the wanted code on, through as many versions as fill a block. */
  private NodeRequest.Supply supply(Reply.Wanted wanted) {
    Strings block = new Strings();
    int version = (int) ((wanted.code() - 1) / past.each());
    int from = (int) ((wanted.code() - 1) % past.each());
    for (byte shard : shardsOfIds[version]) {
      from -= Byte.toUnsignedInt(shard) < wanted.shard() ? 1 : 0;
    }
    for (; version < past.versions() && block.count() < STRINGS_PER_BLOCK; version++, from = 0) {
      Strings sorted = sortedSoon(version, wanted.shard()).join();
      block.addAll(
          sorted, from, Math.min(sorted.count(), from + STRINGS_PER_BLOCK - block.count()));
    }
    return new NodeRequest.Supply(wanted.code(), 0, Packer.pack(block));
  }

  private synchronized CompletableFuture<Strings> sortedSoon(int version, int shard) {
    int end = Math.min(past.versions(), version + VERSIONS_AHEAD);
    CompletableFuture<Strings> wanted = startSorting(new Segment(version, shard));
    for (int later = version + 1; later < end; later++) {
      var _ = startSorting(new Segment(later, shard));
    }
    long fitting = (long) MOST_STRINGS_HELD * past.shards() / past.each();
    while (lately.size() > Math.max(2 * VERSIONS_AHEAD, fitting)) {
      lately.remove(lately.keySet().iterator().next());
    }
    return wanted;
  }

  private CompletableFuture<Strings> startSorting(Segment segment) {
    return lately.computeIfAbsent(segment, it -> CompletableFuture.supplyAsync(() -> sort(it)));
  }
}
