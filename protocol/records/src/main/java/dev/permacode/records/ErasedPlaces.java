package dev.permacode.records;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;

/** The strings that one version erases, by their rising positions and their shards. No values. */
public record ErasedPlaces(@Tag(1) int[] shards, @Tag(2) long[] positions) {
  long digest() {
    return Digests.fold(Digests.fold(0, positions), Arrays.stream(shards).asLongStream().toArray());
  }

  /** So that the same erasure commits once. */
  public String loadId() {
    return Version.Kind.ERASE.loadId(digest());
  }
}
