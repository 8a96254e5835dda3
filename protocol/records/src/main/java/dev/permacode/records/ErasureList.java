package dev.permacode.records;

import dev.permacode.core.Digests;
import dev.permacode.core.values.Prints;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * One erasure, as a file of the witness. It fits every copy and history of its dictionary. From
 * format 7 on it has {@code values}, which tell each string under any code. Format 6 has 64 bits of
 * each instead, which count only where the codes and the retired ranges say to look.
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
    @Tag(value = 980, since = 6) long[] imported,
    @Tag(value = 5, since = 7) Optional<Values> values) {
  /**
   * The erased values.
   *
   * @param prints of each code's string, and then of the values that its history did not have, and
   *     may have lost. Each is a {@link Prints}.
   * @param kind the one that its history had
   * @param searched the last eras of the versions in which no other code has any of these values
   */
  public record Values(
      @Tag(1) List<byte[]> prints,
      @Tag(2) StoredKind kind,
      @Tag(3) List<WitnessEntry.Era> searched) {}

  public ErasureList(long[] codes, Optional<PurgeTerm> term, Values values) {
    this(codes, new long[0], List.of(), term, new long[0], Optional.of(values));
  }

  public int count() {
    return values.map(it -> it.prints.size()).orElse(fingerprints.length);
  }

  /** The codes above one and up to another. */
  public record Retired(@Tag(1) long after, @Tag(2) long upTo) {}

  public ErasureList withAbsent(long[] absent) {
    return new ErasureList(
        codes,
        LongStream.concat(Arrays.stream(fingerprints), Arrays.stream(absent)).toArray(),
        retired,
        term,
        imported,
        values);
  }

  /** The list as it was when its history had retired only the first few ranges. */
  public ErasureList withFirstRetired(int ranges) {
    return new ErasureList(codes, fingerprints, retired.subList(0, ranges), term, imported, values);
  }

  /**
   * Lists with one digest are taken for the same. It leaves out which codes were imported, so that
   * a copy that has imported them in the same spelling can write the list again. It also leaves out
   * the standard texts, which a repeated erasure can no longer read.
   */
  public long digest() {
    long digest = Digests.fold(Digests.fold(0, codes), fingerprints);
    for (Retired range : retired) {
      digest = Digests.fold(digest, range.after(), range.upTo());
    }
    if (values.isPresent()) {
      digest = Digests.fold(digest, values.get().kind.toKind().name().hashCode());
      for (byte[] each : values.get().prints) {
        digest = Digests.fold(digest, Prints.read(each).exact().high());
      }
    }
    return term.isPresent() ? Digests.fold(digest, term.get().withinMillis()) : digest;
  }
}
