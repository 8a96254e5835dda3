package dev.permacode.records;

import dev.permacode.core.Digests;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;

/**
 * One erasure, as a file of the witness. It fits every copy and history of its dictionary, since a
 * string is erased only where it has both the code and the fingerprint.
 *
 * @param codes rising
 * @param fingerprints of each code's string, keyed by the dictionary's seed, which the witness
 *     lacks
 */
public record ErasureList(
    @Tag(value = 1, since = 6) long[] codes, @Tag(value = 2, since = 6) long[] fingerprints) {
  public long digest() {
    return Digests.fold(Digests.fold(0, codes), fingerprints);
  }

  public boolean has(long code, long fingerprint) {
    int index = Arrays.binarySearch(codes, code);
    return index >= 0 && fingerprints[index] == fingerprint;
  }
}
