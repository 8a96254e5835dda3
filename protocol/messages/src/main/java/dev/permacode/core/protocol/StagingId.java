package dev.permacode.core.protocol;

import dev.permacode.core.Digests;

/** An attempt at a load, with the one run of each part that it fixed for all shards (R5). */
public record StagingId(long attempt, long roster) {
  public static StagingId of(long attempt, long[] runs) {
    return new StagingId(attempt, Digests.fold(0, runs));
  }
}
