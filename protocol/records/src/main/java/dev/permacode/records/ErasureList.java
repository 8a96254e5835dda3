package dev.permacode.records;

import dev.permacode.core.Digests;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * One erasure, as a file of the witness. It fits every copy and history of its dictionary, since it
 * tells a string by its fingerprint, and the codes say where to look. But an import may spell a
 * value in another way, so a code that either copy has imported is enough by itself.
 *
 * @param codes rising
 * @param fingerprints of each code's string, keyed by the dictionary's seed, which the witness
 *     lacks; and then of the values that its history did not have, and may have lost
 * @param retired the codes that its history had given up. Under one of those, a copy of the lost
 *     history may have the same string.
 * @param term as in {@link ErasedPlaces}
 * @param imported those of the codes that its history had imported
 */
public record ErasureList(
    @Tag(value = 1, since = 6) long[] codes,
    @Tag(value = 2, since = 6) long[] fingerprints,
    @Tag(value = 3, since = 6) List<Retired> retired,
    @Tag(value = 4, since = 6) Optional<PurgeTerm> term,
    @Tag(value = 980, since = 6) long[] imported) {
  /** The codes above one and up to another. */
  public record Retired(@Tag(1) long after, @Tag(2) long upTo) {}

  public ErasureList withAbsent(long[] absent) {
    return new ErasureList(
        codes,
        LongStream.concat(Arrays.stream(fingerprints), Arrays.stream(absent)).toArray(),
        retired,
        term,
        imported);
  }

  /** The list as it was when its history had retired only the first few ranges. */
  public ErasureList withFirstRetired(int ranges) {
    return new ErasureList(codes, fingerprints, retired.subList(0, ranges), term, imported);
  }

  /**
   * Lists with one digest are taken for the same. It leaves out which codes were imported, so that
   * a copy that has imported them in the same spelling can write the list again.
   */
  public long digest() {
    long digest = Digests.fold(Digests.fold(0, codes), fingerprints);
    for (Retired range : retired) {
      digest = Digests.fold(digest, range.after(), range.upTo());
    }
    return term.isPresent() ? Digests.fold(digest, term.get().withinMillis()) : digest;
  }
}
