package dev.permacode.core.protocol;

import dev.permacode.core.Digests;
import dev.permacode.core.wire.Tag;

/** An attempt at a load, with the one run of each part that it fixed for all shards (R5). */
public record StagingId(@Tag(1) long attempt, @Tag(2) long roster) {
  public static StagingId of(long attempt, long[] runs) {
    return new StagingId(attempt, Digests.fold(0, runs));
  }
}
