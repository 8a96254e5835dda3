package dev.permacode.bench.lab;

import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Traffic;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Ages a cluster in minutes. It works out the versions that many small loads of the ids would have
 * committed, and gives them to a {@link ForgedRestore}.
 */
final class ForgedHistory {
  private static final int VERSIONS_PER_BLOCK = 1024;

  private final ForgedRestore restore;
  private final Traffic traffic;
  private final DictionarySpec spec;
  private final int versions;
  private final int[] idOfCode;
  private final int[][] codesOfShard;

  /** Takes the seed, the shards and the rule of a dictionary that has the first so many ids. */
  ForgedHistory(Permacode client, String name, Traffic traffic, int ids, int versions) {
    this.restore = new ForgedRestore(client, name);
    this.traffic = traffic;
    this.versions = versions;
    this.spec = restore.spec();
    this.idOfCode = new int[ids + 1];
    char[] shardOfCode = new char[ids + 1];
    IntStream.range(0, versions).parallel().forEach(version -> number(version, shardOfCode));
    List<IntStream.Builder> codes =
        Stream.generate(IntStream::builder).limit(spec.shards()).toList();
    IntStream.rangeClosed(1, ids).forEach(code -> codes.get(shardOfCode[code]).add(code));
    this.codesOfShard = codes.stream().map(it -> it.build().toArray()).toArray(int[][]::new);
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

  /** Replaces the dictionary. Loads are held afterwards. */
  void restore() {
    restore.run(versions, this::segmentsAfter, this::supply);
  }

  private ForgedRestore.Segments segmentsAfter(int parent) {
    IntStream codes = IntStream.rangeClosed(sizeAfter(parent) + 1, sizeAfter(parent + 1));
    return restore.segmentsOf(spell(codes.map(code -> idOfCode[code])));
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
