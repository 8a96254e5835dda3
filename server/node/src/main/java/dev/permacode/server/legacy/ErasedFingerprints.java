package dev.permacode.server.legacy;

import dev.permacode.core.protocol.Lineage;
import dev.permacode.records.ErasureList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The values of some {@link ErasureList}s of format 6, as one set. Their 64 bits would in time hit
 * a wrong string, so they count only under the codes that a list names.
 */
public final class ErasedFingerprints {
  public static final ErasedFingerprints NONE =
      new ErasedFingerprints(new long[0], new long[0], new long[0], List.of());

  private final long[] codes;
  private final long[] imported;
  private final long[] fingerprints;
  private final List<ErasureList.Retired> retired;

  private ErasedFingerprints(
      long[] codes, long[] imported, long[] fingerprints, List<ErasureList.Retired> retired) {
    this.codes = codes;
    this.imported = imported;
    this.fingerprints = fingerprints;
    this.retired = retired;
  }

  /** It passes over the lists of later formats. */
  public ErasedFingerprints plus(List<ErasureList> any) {
    List<ErasureList> lists = any.stream().filter(it -> it.values().isEmpty()).toList();
    return new ErasedFingerprints(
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
   * The one test, for hiding and for purging. A code that either copy has imported is enough by
   * itself, since an import stores a value as its own rule and options spell it.
   */
  public boolean hits(long code, LongSupplier fingerprint, Lineage history) {
    return mayHave(code)
        && (Arrays.binarySearch(history.importOf(code) == null ? imported : codes, code) >= 0
            || has(fingerprint.getAsLong()));
  }

  private boolean mayHave(long code) {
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
