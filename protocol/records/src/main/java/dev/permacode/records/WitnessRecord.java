package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import dev.permacode.records.WitnessEntry.Reached;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A cluster's one record in the witness, which changes only by compare-and-set.
 *
 * @param nonce random, so that no two writes are alike
 * @param label the id of the file without which it counts for nothing, or 0 if it needs none
 * @param term no leader of an earlier one may write
 * @param at the last entry of the log that anything may rest on. Until there is one, the record is
 *     only being founded.
 * @param entry all that has been confirmed
 * @param claim what is to be confirmed, once other clusters have been made to look at it
 * @param evictions by other clusters, of their own claims
 * @param fence the last one
 */
public record WitnessRecord(
    @Tag(value = 1, since = 6) long nonce,
    @Tag(value = 2, since = 6) long label,
    @Tag(value = 3, since = 6) long term,
    @Tag(value = 4, since = 6) Optional<StoredPosition> at,
    @Tag(value = 5, since = 6) WitnessEntry entry,
    @Tag(value = 6, since = 6) Optional<WitnessEntry> claim,
    @Tag(value = 7, since = 6) List<Eviction> evictions,
    @Tag(value = 840, since = 6) Fence fence) {
  public static final WitnessRecord BLANK =
      new WitnessRecord(
          1,
          0,
          0,
          Optional.empty(),
          new WitnessEntry(List.of(), List.of(), new long[0]),
          Optional.empty(),
          List.of(),
          Fence.NONE);

  /** Another cluster has taken a dictionary over. Its copy was then that far. */
  public record Eviction(@Tag(1) long cluster, @Tag(2) Reached copy) {}

  /** The contents of an owner file: who took the dictionary over under the file's number. */
  public record Owner(
      @Tag(value = 1, since = 6) long cluster, @Tag(value = 2, since = 6) long dictionary) {}

  public WitnessRecord withNonce(long fresh) {
    return new WitnessRecord(fresh, label, term, at, entry, claim, evictions, fence);
  }

  public WitnessRecord fenced(long later, Fence made) {
    return new WitnessRecord(nonce, label, later, at, entry, claim, evictions, made);
  }

  public WitnessRecord claiming(WitnessEntry next) {
    return new WitnessRecord(nonce, label, term, at, entry, Optional.of(next), evictions, fence);
  }

  /** It ends any claim. */
  public WitnessRecord confirming(WitnessEntry next, StoredPosition position, long ofLabel) {
    return new WitnessRecord(
        nonce,
        ofLabel,
        position.term(),
        Optional.of(position),
        next,
        Optional.empty(),
        evictions,
        fence);
  }

  /** Each takes the place of any earlier one for the same copy. */
  public WitnessRecord withEvictions(List<Eviction> more) {
    Stream<Eviction> kept =
        evictions.stream()
            .filter(
                old ->
                    more.stream()
                        .noneMatch(
                            it ->
                                it.cluster == old.cluster
                                    && it.copy.dictionary() == old.copy.dictionary()));
    return new WitnessRecord(
        nonce, label, term, at, entry, claim, Stream.concat(kept, more.stream()).toList(), fence);
  }

  /** As other clusters must take it, since the claim may be confirmed with no further word. */
  public WitnessEntry entryWithClaim() {
    return claim
        .map(
            next ->
                new WitnessEntry(
                        Stream.concat(entry.dictionaries().stream(), next.dictionaries().stream())
                            .distinct()
                            .toList(),
                        Stream.concat(entry.lost().stream(), next.lost().stream())
                            .distinct()
                            .toList(),
                        next.apart())
                    .withFloors(
                        Stream.concat(entry.floors().stream(), next.floors().stream()).toList()))
        .orElse(entry);
  }
}
