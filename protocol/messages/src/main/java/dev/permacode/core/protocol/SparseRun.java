package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.BitSet;

/**
 * A writer's word that its own run has pieces for only some shards. The others need no empty piece
 * as proof (R5).
 */
public record SparseRun(@Tag(1) long run, @Tag(2) byte[] bitmap) {
  public static SparseRun of(long run, BitSet shards) {
    return new SparseRun(run, shards.toByteArray());
  }

  public boolean touches(int shard) {
    return shard / Byte.SIZE < bitmap.length
        && (bitmap[shard / Byte.SIZE] & (1 << (shard % Byte.SIZE))) != 0;
  }
}
