package dev.permacode.server.witness;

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
  public static final ErasedValues NONE = new ErasedValues(new long[0], new long[0], List.of());

  private final long[] codes;
  private final long[] fingerprints;
  private final List<ErasureList.Retired> retired;

  private ErasedValues(long[] codes, long[] fingerprints, List<ErasureList.Retired> retired) {
    this.codes = codes;
    this.fingerprints = fingerprints;
    this.retired = retired;
  }

  public ErasedValues plus(List<ErasureList> lists) {
    return new ErasedValues(
        sortedWith(codes, lists, ErasureList::codes),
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
