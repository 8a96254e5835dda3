package dev.permacode.bench.dense;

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
  private final Map<Integer, CompletableFuture<Sorted>> lately = new LinkedHashMap<>();

  /** A version's strings and their hashes, in the order of their codes. */
  private record Sorted(Strings strings, long[] hashes) {}

  /** The dictionary lends its seed and its shards. It is dropped, and restored with the past. */
  ForgedYears(Permacode client, String name, Past past, SampledCodes codes) {
    this.past = past;
    this.codes = codes;
    this.restore = new ForgedRestore(client, name);
    this.spec = restore.spec();
  }

  void forge() {
    List<ForgedRestore.Segments> segments =
        IntStream.range(0, past.versions())
            .parallel()
            .mapToObj(version -> restore.segmentsOf(sort(version).strings))
            .toList();
    restore.run(past.versions(), segments::get, this::supply);
  }

  private Sorted sort(int version) {
    long first = (long) version * past.each();
    Strings spelled = past.spell(LongStream.range(first, first + past.each()).toArray());
    long[] hashes = spec.hash().ofAll(spelled);
    int[] rows = inOrder(hashes);
    Sorted sorted = new Sorted(new Strings(), new long[rows.length]);
    for (int place = 0; place < rows.length; place++) {
      sorted.strings.add(spelled, rows[place]);
      sorted.hashes[place] = hashes[rows[place]];
      codes.note(first + rows[place], place);
    }
    return sorted;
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
    int end = Math.min(past.versions(), version + Math.ceilDiv(STRINGS_PER_BLOCK, past.each()));
    for (; version < end; version++, from = 0) {
      Sorted sorted = sortedSoon(version).join();
      for (int i = from; i < past.each() && block.count() < STRINGS_PER_BLOCK; i++) {
        if (spec.shardOf(sorted.hashes[i]) == wanted.shard()) {
          block.add(sorted.strings, i);
        }
      }
    }
    return new NodeRequest.Supply(wanted.code(), 0, Packer.pack(block));
  }

  private synchronized CompletableFuture<Sorted> sortedSoon(int version) {
    int end = Math.min(past.versions(), version + VERSIONS_AHEAD);
    CompletableFuture<Sorted> wanted = startSorting(version);
    for (int later = version + 1; later < end; later++) {
      var _ = startSorting(later);
    }
    while (lately.size() > Math.max(2 * VERSIONS_AHEAD, MOST_STRINGS_HELD / past.each())) {
      lately.remove(lately.keySet().iterator().next());
    }
    return wanted;
  }

  private CompletableFuture<Sorted> startSorting(int version) {
    return lately.computeIfAbsent(version, it -> CompletableFuture.supplyAsync(() -> sort(it)));
  }
}
