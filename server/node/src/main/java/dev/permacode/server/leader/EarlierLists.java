package dev.permacode.server.leader;

import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.ErasureList;
import dev.permacode.server.legacy.ErasedFingerprints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Leads from an erasure's places to a list of format 6, and back. A cluster writes those until it
 * is upgraded, and the witness keeps them for ever.
 */
final class EarlierLists {
  private static final int CODES_AT_A_TIME = 1 << 18;

  private record Seen(long position, long code, long fingerprint) {}

  private final ListedStrings strings;
  private final Lineage history;
  private final Head at;

  EarlierLists(Office office, Pulses pulses, long dictionary, Head at) {
    this.strings = new ListedStrings(office, pulses, dictionary, at);
    this.history = office.catalog.lineage(dictionary);
    this.at = at;
  }

  ErasureList listOf(ErasedPlaces places) {
    Reply.Fingerprints found = strings.fingerprintsOf(places);
    int[] byCode =
        IntStream.range(0, found.codes().length)
            .boxed()
            .sorted(Comparator.comparingLong(row -> found.codes()[row]))
            .mapToInt(row -> row)
            .toArray();
    long[] codes = ListedStrings.pick(found.codes(), byCode);
    return new ErasureList(
        codes,
        ListedStrings.pick(found.fingerprints(), byCode),
        history.resumptions().stream()
            .filter(it -> it.retired() > 0)
            .map(it -> new ErasureList.Retired(it.sizeBefore(), it.size()))
            .toList(),
        places.term(),
        Arrays.stream(codes).filter(code -> history.importOf(code) != null).toArray(),
        Optional.empty());
  }

  /**
   * Gives, for each of these lists, the places of its strings that this history has: under the same
   * codes, or under ones that the list's history had retired. Each retired range is read only once.
   */
  Function<ErasureList, ErasedPlaces> placesOf(List<ErasureList> lists) {
    ErasedFingerprints all = ErasedFingerprints.NONE.plus(lists);
    Map<Long, Seen> byCode = new HashMap<>();
    Map<Long, List<Seen>> byFingerprint = new HashMap<>();
    long[] codes =
        lists.stream().flatMapToLong(it -> Arrays.stream(it.codes())).sorted().distinct().toArray();
    Stream.concat(
            Stream.of(strings.positionsOf(codes)),
            lists.stream()
                .flatMap(it -> it.retired().stream())
                .distinct()
                .flatMap(this::positionsIn))
        .flatMap(this::read)
        .filter(it -> all.hits(it.code, it::fingerprint, history))
        .forEach(
            it -> {
              byCode.put(it.code, it);
              byFingerprint.computeIfAbsent(it.fingerprint, _ -> new ArrayList<>(1)).add(it);
            });
    return list -> {
      ErasedFingerprints own = ErasedFingerprints.NONE.plus(List.of(list));
      long[] positions =
          Stream.concat(
                  Arrays.stream(list.codes())
                      .boxed()
                      .flatMap(it -> Stream.ofNullable(byCode.get(it))),
                  Arrays.stream(list.fingerprints())
                      .boxed()
                      .flatMap(it -> byFingerprint.getOrDefault(it, List.of()).stream()))
              .filter(it -> own.hits(it.code, it::fingerprint, history))
              .mapToLong(Seen::position)
              .sorted()
              .distinct()
              .toArray();
      return strings.placesOf(positions).withTerm(list.term());
    };
  }

  /**
   * In batches, every position that may have a code of the range. An import's strings lie in the
   * order of their hashes, so all of an import counts if any of it does.
   */
  private Stream<long[]> positionsIn(ErasureList.Retired range) {
    Lineage.Import first = history.importOf(range.after() + 1);
    Lineage.Import last = history.importOf(range.upTo());
    long end = Math.min(last == null ? range.upTo() : last.size(), at.size());
    return Stream.iterate(
        batchAbove(first == null ? range.after() : first.sizeBefore(), end),
        some -> some.length > 0,
        some -> batchAbove(some[some.length - 1], end));
  }

  private long[] batchAbove(long position, long end) {
    return LongStream.iterate(positionAbove(position), it -> it <= end, this::positionAbove)
        .limit(CODES_AT_A_TIME)
        .toArray();
  }

  /** The next one that has a string, or is beyond the head. An import's gaps can be vast. */
  private long positionAbove(long position) {
    long next = history.firstInUseAbove(position);
    for (Lineage.Import it = history.importOf(next);
        it != null && next > it.sizeBefore() + it.count();
        it = history.importOf(next)) {
      next = history.firstInUseAbove(it.size());
    }
    return next;
  }

  private Stream<Seen> read(long[] positions) {
    Reply.Fingerprints found = strings.fingerprintsOf(strings.placesOf(positions));
    return IntStream.range(0, positions.length)
        .mapToObj(row -> new Seen(positions[row], found.codes()[row], found.fingerprints()[row]));
  }
}
