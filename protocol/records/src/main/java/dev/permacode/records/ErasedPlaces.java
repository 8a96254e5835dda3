package dev.permacode.records;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.Optional;

/**
 * The strings that one version erases, by their rising positions and their shards. No values.
 *
 * @param list the id of the {@link ErasureList} that it carries out, or 0 before format 6
 * @param term empty if the bytes must go at once
 */
public record ErasedPlaces(
    @Tag(1) int[] shards,
    @Tag(2) long[] positions,
    @Tag(value = 810, since = 6) long list,
    @Tag(value = 820, since = 6) Optional<PurgeTerm> term) {
  public ErasedPlaces(int[] shards, long[] positions) {
    this(shards, positions, 0, Optional.empty());
  }

  public ErasedPlaces ofList(long id) {
    return new ErasedPlaces(shards, positions, id, term);
  }

  public ErasedPlaces withTerm(Optional<PurgeTerm> other) {
    return new ErasedPlaces(shards, positions, list, other);
  }

  public long digest() {
    return Digests.fold(Digests.fold(0, positions), Arrays.stream(shards).asLongStream().toArray());
  }

  /** So that the same erasure commits once. */
  public String loadId() {
    return Version.Kind.ERASE.loadId(list == 0 ? digest() : list);
  }
}
