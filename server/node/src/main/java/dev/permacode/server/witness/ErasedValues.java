package dev.permacode.server.witness;

import dev.permacode.core.protocol.Lineage;
import dev.permacode.records.ErasureList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The values of some {@link ErasureList}s, as one set. A fingerprint is dear, so it first tells
 * which codes are worth one.
 */
public final class ErasedValues {
  public static final ErasedValues NONE =
      new ErasedValues(new long[0], new long[0], new long[0], List.of());

  private final long[] codes;
  private final long[] imported;
  private final long[] fingerprints;
  private final List<ErasureList.Retired> retired;

  private ErasedValues(
      long[] codes, long[] imported, long[] fingerprints, List<ErasureList.Retired> retired) {
    this.codes = codes;
    this.imported = imported;
    this.fingerprints = fingerprints;
    this.retired = retired;
  }

  public ErasedValues plus(List<ErasureList> lists) {
    return new ErasedValues(
        sortedWith(codes, lists, ErasureList::codes),
        sortedWith(imported, lists, ErasureList::imported),
        sortedWith(fingerprints, lists, ErasureList::fingerprints),
        Stream.concat(retired.stream(), lists.stream().flatMap(it -> it.retired().stream()))
            .distinct()
            .toList());
  }

  private static long[] sortedWith(
      long[] own, List<ErasureList> lists, Function<ErasureList, long[]> part) {
    return LongStream.concat(
            Arrays.stream(own), lists.stream().map(part).flatMapToLong(Arrays::stream))
        .sorted()
        .toArray();
  }

  /**
   * Whether the code is erased in that history whatever its string. An import repeats a code that
   * was given elsewhere, but stores the value as its own rule and options spell it.
   */
  public boolean hasInAnySpelling(long code, Lineage history) {
    return Arrays.binarySearch(history.importOf(code) == null ? imported : codes, code) >= 0;
  }

  public boolean mayHave(long code) {
    for (ErasureList.Retired range : retired) {
      if (code > range.after() && code <= range.upTo()) {
        return true;
      }
    }
    return Arrays.binarySearch(codes, code) >= 0;
  }

  public boolean has(long fingerprint) {
    return Arrays.binarySearch(fingerprints, fingerprint) >= 0;
  }
}
