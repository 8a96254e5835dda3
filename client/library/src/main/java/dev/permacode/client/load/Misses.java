package dev.permacode.client.load;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;

/** A stand-in is cold, and each string that has its code already would cost it a read. */
final class Misses {
  private Misses() {}

  /** The piece as it is sent: whole, or without the strings that an answer gave codes. */
  static NodeRequest.Piece of(Piece piece, ShardMap shardMap) {
    NodeRequest.Piece whole = piece.onWire();
    return piece
        .stored()
        .answer()
        .filter(unused -> piece.misses() < piece.count())
        .map(codes -> without(PackedCodes.unpack(codes, piece.count()), whole, shardMap))
        .orElse(whole);
  }

  private static NodeRequest.Piece without(
      long[] codes, NodeRequest.Piece whole, ShardMap shardMap) {
    Strings all = new Strings();
    Keys keys = PackedBlock.unpack(whole.strings(), new Strings(), all);
    long[] hashes = shardMap.hash.ofAll(all);
    int[] misses = new int[codes.length];
    int count = 0;
    // From the first sum, so that the node still finds a string that has changed since (R4).
    int places = whole.places();
    for (int i = 0; i < codes.length; i++) {
      if (codes[i] == Codes.NONE) {
        misses[count++] = i;
      } else {
        places -= (int) KeyedHash.placeInRange(hashes[i], shardMap.spec.shards());
      }
    }
    byte[] block = new Packer(keys, misses, 0, count, Integer.MAX_VALUE).block();
    return new NodeRequest.Piece(whole.shard(), whole.number(), whole.last(), block, places);
  }
}
