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
 * @param kept the list itself, if the tombstones at these places would not give all of it
 */
public record ErasedPlaces(
    @Tag(1) int[] shards,
    @Tag(2) long[] positions,
    @Tag(value = 810, since = 6) long list,
    @Tag(value = 820, since = 6) Optional<PurgeTerm> term,
    @Tag(value = 3, since = 7) Optional<Kept> kept) {
  /**
   * A list that travels with its version.
   *
   * @param awaited the indexes of those of its values that a later load may yet bring
   * @param searchedSize no other string up to this position is one of its values
   */
  public record Kept(@Tag(1) ErasureList list, @Tag(2) int[] awaited, @Tag(3) long searchedSize) {
    /** About its bytes. */
    int weight() {
      return 16 * list.codes().length
          + list.values().orElseThrow().prints().stream().mapToInt(it -> it.length + 4).sum();
    }
  }

  public ErasedPlaces(int[] shards, long[] positions) {
    this(shards, positions, 0, Optional.empty(), Optional.empty());
  }

  public ErasedPlaces ofList(long id) {
    return new ErasedPlaces(shards, positions, id, term, kept);
  }

  public ErasedPlaces withTerm(Optional<PurgeTerm> other) {
    return new ErasedPlaces(shards, positions, list, other, kept);
  }

  public ErasedPlaces keeping(Kept whole) {
    return new ErasedPlaces(shards, positions, list, term, Optional.of(whole));
  }

  /** Its list, if that has values which are awaited. */
  public Optional<Kept> awaiting() {
    return kept.filter(it -> it.awaited.length > 0);
  }

  public long digest() {
    return Digests.fold(Digests.fold(0, positions), Arrays.stream(shards).asLongStream().toArray());
  }

  /** So that the same erasure commits once. */
  public String loadId() {
    return Version.Kind.ERASE.loadId(list == 0 ? digest() : list);
  }
}
