package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Prints;
import dev.permacode.server.lease.HiddenStrings;
import dev.permacode.storage.Chain;
import dev.permacode.storage.Finder;
import dev.permacode.storage.Holdings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes and decodes in one dictionary's shards on this node. */
final class ReplicaLookups {
  /** Bounds the reply: a few bytes can stand for a whole block of equal strings. */
  private static final int MAX_STRINGS_TO_ENCODE = 1 << 22;

  /** One answer to a search reads about this much, so that it comes well within its time. */
  private static final long BYTES_OF_A_SEARCH = 32 << 20;

  private static final long BYTES_FOR_A_STRING = 128;
  private static final int STRINGS_AT_A_TIME = 2048;

  /** Gives a shard's chain only if it is whole through the version (R4). */
  interface Proof {
    Chain proven(int shard, Head version);
  }

  private final DictionarySpec spec;
  private final KeyedHash hash;
  private final KeyedHash secondHash;
  private final int secondShardCount;
  private final Holdings holdings;
  private final ShardHistory history;
  private final Proof proof;

  ReplicaLookups(Holdings holdings, ShardHistory history, Proof proof) {
    this.history = history;
    this.holdings = holdings;
    this.spec = holdings.spec();
    this.secondHash = spec.hash();
    this.secondShardCount = spec.shards();
    this.hash = spec.hash();
    this.proof = proof;
  }

  long[] find(Finder finder, int shard, Chain chain, Head version, Strings strings) {
    Finder.Part all = new Finder.Part(shard, chain, 0, strings.count());
    return finder.find(List.of(all), version.size(), OpenBlock.of(strings), hash.ofAll(strings));
  }

  Reply.Blocks encode(NodeRequest.Encode encode) {
    Finder finder = holdings.newFinder();
    Strings forKeys = new Strings(0, 0);
    Strings forStrings = new Strings(0, 0);
    List<byte[]> answers = new ArrayList<>();
    int total = 0;
    for (byte[] block : encode.blocks()) {
      OpenBlock strings = OpenBlock.of(block, forKeys, forStrings);
      total += strings.count();
      if (total > MAX_STRINGS_TO_ENCODE) {
        throw PermacodeException.invalid(
            "A request has over " + MAX_STRINGS_TO_ENCODE + " strings.");
      }
      long[] hashes = strings.hashes(hash);
      List<Finder.Part> parts = byShard(hashes, encode.at());
      // Several blocks are pieces of a file.
      long[] codes =
          encode.blocks().size() == 1
              ? finder.findForRead(parts, encode.at().size(), strings, hashes)
              : finder.find(parts, encode.at().size(), strings, hashes);
      confirmMisses(finder, encode.at(), strings, codes);
      answers.add(PackedCodes.pack(codes));
    }
    return new Reply.Blocks(answers);
  }

  /** A miss is worked out twice (R4). A hit is its own proof. */
  private void confirmMisses(Finder finder, Head version, OpenBlock strings, long[] codes) {
    if (spec.shards() != secondShardCount) {
      throw PermacodeException.damaged(
          "The shard count of '%s' has changed in memory. Restart this node, and test its memory."
              .formatted(spec.name()));
    }
    Strings misses = new Strings(0, 0);
    for (int i = 0; i < codes.length; i++) {
      if (codes[i] == Codes.NONE) {
        strings.unpack(i, misses);
      }
    }
    long[] hashes = secondHash.ofAll(misses);
    finder.confirmMisses(byShard(hashes, version), version.size(), OpenBlock.of(misses), hashes);
  }

  private List<Finder.Part> byShard(long[] hashes, Head version) {
    List<Finder.Part> parts = new ArrayList<>();
    for (int from = 0, to; from < hashes.length; from = to) {
      to = endOfShard(hashes, from);
      int shard = spec.shardOf(hashes[from]);
      parts.add(new Finder.Part(shard, proof.proven(shard, version), from, to));
    }
    return parts;
  }

  private int endOfShard(long[] hashes, int from) {
    int shard = spec.shardOf(hashes[from]);
    int to = from;
    while (to < hashes.length && spec.shardOf(hashes[to]) == shard) {
      to++;
    }
    return to;
  }

  Reply.Blocks decode(NodeRequest.Decode decode) {
    long[] codes = PackedCodes.unpack(decode.codes(), decode.count());
    int[] shards = new int[codes.length];
    for (int i = 0, from = 0; i < decode.shards().length; from += decode.counts()[i++]) {
      Arrays.fill(shards, from, from + decode.counts()[i], decode.shards()[i]);
    }
    return new Reply.Blocks(holdings.decode(chainsOf(shards, codes, decode.at()), shards, codes));
  }

  Reply.Fingerprints fingerprint(NodeRequest.Fingerprint wanted) {
    long[] positions = wanted.positions();
    long[] codes = new long[positions.length];
    long[] fingerprints = new long[positions.length];
    readEach(
        chainsOf(wanted.shards(), positions, wanted.at()),
        positions,
        (index, strings, row, code) -> {
          codes[index] = code;
          fingerprints[index] = hash.fingerprint(strings, row);
        });
    return new Reply.Fingerprints(codes, fingerprints);
  }

  Reply.Found print(NodeRequest.Print wanted) {
    long[] positions = wanted.positions();
    List<Reply.Printed> all = new ArrayList<>();
    readEach(
        chainsOf(wanted.shards(), positions, wanted.at()),
        positions,
        (index, strings, row, code) ->
            all.add(
                new Reply.Printed(
                    wanted.shards()[index],
                    positions[index],
                    code,
                    Prints.of(hash, strings, row).toBytes())));
    return new Reply.Found(all, new long[0]);
  }

  /** {@code chains} has each of the search's shards. */
  Reply.Found find(NodeRequest.FindErased search, Chain[] chains, HiddenStrings.Test test) {
    List<Reply.Printed> hits = new ArrayList<>();
    long[] reached = search.after().clone();
    long size = search.at().size();
    boolean wantsTombstones = search.lists().length > 0;
    long bytesLeft = BYTES_OF_A_SEARCH;
    for (int i = 0; i < chains.length; i++) {
      int shard = search.shards()[i];
      while (reached[i] < size && bytesLeft > 0) {
        long[] positions = chains[i].codesBetween(reached[i], size, STRINGS_AT_A_TIME);
        Chain[] same = new Chain[positions.length];
        Arrays.fill(same, chains[i]);
        long bytes =
            readEach(
                same,
                positions,
                (index, strings, row, code) -> {
                  if ((wantsTombstones || !strings.isErased(row))
                      && test.hits(strings, row, code)) {
                    byte[] prints = Prints.of(hash, strings, row).toBytes();
                    hits.add(new Reply.Printed(shard, positions[index], code, prints));
                  }
                });
        bytesLeft -= bytes + BYTES_FOR_A_STRING * positions.length;
        reached[i] = positions.length < STRINGS_AT_A_TIME ? size : positions[positions.length - 1];
      }
    }
    return new Reply.Found(hits, reached);
  }

  private interface Reader {
    void take(int index, Strings strings, int row, long code);
  }

  /** Hands over each position's string as it is stored, and returns how many bytes they have. */
  private long readEach(Chain[] chains, long[] positions, Reader reader) {
    long bytes = 0;
    for (int done = 0; done < positions.length; ) {
      Strings some =
          holdings.readStored(
              Arrays.copyOfRange(chains, done, chains.length),
              Arrays.copyOfRange(positions, done, positions.length));
      for (int row = 0; row < some.count(); row++, done++) {
        reader.take(done, some, row, some.label(row).codeAt(positions[done]));
      }
      bytes += some.totalBytes();
    }
    return bytes;
  }

  Reply.Blocks readLabels(NodeRequest.ReadLabels read) {
    Chain[] chains = chainsOf(read.shards(), read.codes(), read.at());

    long[] found =
        read.byPosition()
            ? holdings.listedAt(history.lineage(), chains, read.codes())
            : holdings.positionsOf(history.lineage(), chains, read.codes());
    return new Reply.Blocks(List.of(PackedCodes.pack(found)));
  }

  private Chain[] chainsOf(int[] shardOfRow, long[] codes, Head version) {
    Chain[] chains = new Chain[codes.length];
    for (int i = 0; i < codes.length; i++) {
      boolean sameShard = i > 0 && shardOfRow[i] == shardOfRow[i - 1];
      chains[i] = sameShard ? chains[i - 1] : proof.proven(shardOfRow[i], version);
      if (codes[i] > version.size()) {
        throw Chain.notInShard();
      }
    }
    return chains;
  }
}
