package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.ErasureList;
import dev.permacode.server.catalog.Facts;
import dev.permacode.server.witness.ErasedValues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Asks the nodes for what leads from an erasure's places to its list, and back. Places are those of
 * one history, while a list fits all.
 */
final class ListedStrings {
  private static final int MOST_IN_A_REQUEST = 8192;
  private static final int CODES_AT_A_TIME = 1 << 18;
  private static final int REQUESTS_AT_ONCE = 16;
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A string that has the fingerprint of an erased one. */
  private record Hit(long position, long code) {}

  private final Office office;
  private final Pulses pulses;
  private final long dictionary;
  private final Head at;

  ListedStrings(Office office, Pulses pulses, long dictionary, Head at) {
    this.office = office;
    this.pulses = pulses;
    this.dictionary = dictionary;
    this.at = at;
  }

  ErasureList listOf(ErasedPlaces places) {
    Reply.Fingerprints found = fingerprintsOf(places);
    int[] byCode =
        IntStream.range(0, found.codes().length)
            .boxed()
            .sorted(Comparator.comparingLong(row -> found.codes()[row]))
            .mapToInt(row -> row)
            .toArray();
    long[] codes = pick(found.codes(), byCode);
    Lineage history = office.catalog.lineage(dictionary);
    return new ErasureList(
        codes,
        pick(found.fingerprints(), byCode),
        history.resumptions().stream()
            .filter(it -> it.retired() > 0)
            .map(it -> new ErasureList.Retired(it.sizeBefore(), it.size()))
            .toList(),
        places.term(),
        Arrays.stream(codes).filter(code -> history.importOf(code) != null).toArray());
  }

  /**
   * Gives, for each of these lists, the places of its strings that this history has: under the same
   * codes, or under ones that the list's history had retired. Each retired range is read only once.
   */
  Function<ErasureList, ErasedPlaces> placesOf(List<ErasureList> lists) {
    ErasedValues erased = ErasedValues.NONE.plus(lists);
    Lineage history = office.catalog.lineage(dictionary);
    Map<Long, List<Hit>> byFingerprint = new HashMap<>();
    long[] codes =
        lists.stream().flatMapToLong(it -> Arrays.stream(it.codes())).sorted().distinct().toArray();
    long[] listed = positionsOf(codes);
    long[] codesOfListed = findAmong(listed, erased, byFingerprint);
    Map<Long, Long> byCode = new HashMap<>();
    IntStream.range(0, listed.length).forEach(row -> byCode.put(codesOfListed[row], listed[row]));
    for (ErasureList.Retired range :
        lists.stream().flatMap(it -> it.retired().stream()).distinct().toList()) {
      long end = Math.min(range.upTo(), at.size());
      // An imported string's position may be below its code.
      Lineage.Import cut = history.importOf(range.after() + 1);
      long first = positionAbove(history, cut == null ? range.after() : cut.sizeBefore());
      while (first <= end) {
        long[] some =
            LongStream.iterate(first, it -> it <= end, it -> positionAbove(history, it))
                .limit(CODES_AT_A_TIME)
                .toArray();
        findAmong(some, erased, byFingerprint);
        first = positionAbove(history, some[some.length - 1]);
      }
    }
    return list -> placesAmong(byFingerprint, byCode, history, list);
  }

  private ErasedPlaces placesAmong(
      Map<Long, List<Hit>> byFingerprint,
      Map<Long, Long> byCode,
      Lineage history,
      ErasureList list) {
    ErasedValues own = ErasedValues.NONE.plus(List.of(list));
    LongStream spelledAlike =
        Arrays.stream(list.fingerprints())
            .mapToObj(it -> byFingerprint.getOrDefault(it, List.of()))
            .flatMap(List::stream)
            .filter(it -> own.mayHave(it.code))
            .mapToLong(Hit::position);
    LongStream imported =
        Arrays.stream(list.codes())
            .filter(code -> own.hasInAnySpelling(code, history))
            .map(code -> byCode.getOrDefault(code, Codes.NONE))
            .filter(position -> position != Codes.NONE);
    long[] positions = LongStream.concat(spelledAlike, imported).sorted().distinct().toArray();
    return new ErasedPlaces(shardsOf(positions, false), positions).withTerm(list.term());
  }

  /** The next one that has a string, or is beyond the head. An import's gaps can be vast. */
  private static long positionAbove(Lineage history, long position) {
    long next = history.firstInUseAbove(position);
    for (Lineage.Import it = history.importOf(next);
        it != null && next > it.sizeBefore() + it.count();
        it = history.importOf(next)) {
      next = history.firstInUseAbove(it.size());
    }
    return next;
  }

  /** Adds to the hits, and returns the code at each position. */
  private long[] findAmong(long[] positions, ErasedValues erased, Map<Long, List<Hit>> hits) {
    Reply.Fingerprints found =
        fingerprintsOf(new ErasedPlaces(shardsOf(positions, false), positions));
    long[] fingerprints = found.fingerprints();
    for (int row = 0; row < positions.length; row++) {
      if (erased.has(fingerprints[row])) {
        hits.computeIfAbsent(fingerprints[row], _ -> new ArrayList<>(1))
            .add(new Hit(positions[row], found.codes()[row]));
      }
    }
    return found.codes();
  }

  /** In rising order, of those rising codes that are in use. */
  private long[] positionsOf(long[] codes) {
    Lineage history = office.catalog.lineage(dictionary);
    long firstCode = office.catalog.topology().layout(dictionary).spec().firstCode();
    long[] given =
        Arrays.stream(codes)
            .filter(code -> code >= firstCode && code <= at.size() && !history.isRetired(code))
            .toArray();
    long[] imported = Arrays.stream(given).filter(code -> history.importOf(code) != null).toArray();
    int[] shards = shardsOf(imported, true);
    long[] found = new long[imported.length];
    ask(
        shards,
        rows ->
            new NodeRequest.ReadLabels(
                dictionary, at, pick(shards, rows), pick(imported, rows), false),
        (rows, answer) ->
            put(PackedCodes.unpack(answer.blocks().getFirst(), rows.length), rows, found));
    return LongStream.concat(
            Arrays.stream(given).filter(code -> history.importOf(code) == null),
            Arrays.stream(found).filter(position -> position != Codes.NONE))
        .sorted()
        .toArray();
  }

  /**
   * The shards that hold rising positions or, {@code byListing}, whose labels list imported codes.
   */
  private int[] shardsOf(long[] keys, boolean byListing) {
    Facts facts = new Facts(office.catalog);
    int[] shards = new int[keys.length];
    for (int row = 0; row < keys.length; ) {
      Reply.Spread version =
          facts
              .locate(new CatalogRequest.Locate(dictionary, new long[] {keys[row]}))
              .versions()
              .getFirst();
      long lastPosition = version.firstCode() - 1;
      for (int i = 0; i < version.shards().length; i++) {
        lastPosition += version.counts()[i];
        long last =
            byListing && version.lastListed().length > 0 ? version.lastListed()[i] : lastPosition;
        while (row < keys.length && keys[row] <= last) {
          shards[row++] = version.shards()[i];
        }
      }
      if (row < keys.length && keys[row] <= version.version().size()) {
        throw PermacodeException.damaged(
            "Code %d is in no shard of its version.".formatted(keys[row]));
      }
    }
    return shards;
  }

  private Reply.Fingerprints fingerprintsOf(ErasedPlaces places) {
    long[] codes = new long[places.positions().length];
    long[] fingerprints = new long[codes.length];
    ask(
        places.shards(),
        rows ->
            new NodeRequest.Fingerprint(
                dictionary, at, pick(places.shards(), rows), pick(places.positions(), rows)),
        (rows, answer) -> {
          put(answer.codes(), rows, codes);
          put(answer.fingerprints(), rows, fingerprints);
        });
    return new Reply.Fingerprints(codes, fingerprints);
  }

  /** Asks about each row at one holder of its shard after another, until one has answered. */
  private <R extends Reply> void ask(
      int[] shards, Function<int[], NodeRequest<R>> request, BiConsumer<int[], R> receiver) {
    record Share(int node, int[] rows) {}
    Topology topology = office.catalog.topology();
    Layout layout = topology.layout(dictionary);
    int[] left = IntStream.range(0, shards.length).toArray();
    if (Arrays.stream(shards).anyMatch(shard -> shard < 0 || shard >= layout.spec().shards())) {
      throw PermacodeException.invalid("The dictionary has no such shard.");
    }
    Map<Integer, List<Integer>> holders = new HashMap<>();
    AtomicReference<PermacodeException> failure = new AtomicReference<>();
    for (int turn = 0; turn < layout.spec().replicas() && left.length > 0; turn++) {
      Map<Integer, List<Integer>> byNode = new TreeMap<>();
      for (int row : left) {
        int node =
            holders
                .computeIfAbsent(shards[row], shard -> upFirst(layout.holdersOf(shard)))
                .get(turn);
        byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(row);
      }
      List<Share> shares = new ArrayList<>();
      byNode.forEach(
          (node, rows) ->
              rows.stream()
                  .gather(Gatherers.windowFixed(MOST_IN_A_REQUEST))
                  .forEach(
                      some ->
                          shares.add(
                              new Share(node, some.stream().mapToInt(row -> row).toArray()))));
      Queue<Share> failed = new ConcurrentLinkedQueue<>();
      office.scheduler.parallel(
          shares.size(),
          REQUESTS_AT_ONCE,
          i -> {
            Share share = shares.get(i);
            try {
              receiver.accept(
                  share.rows(),
                  office.call(topology, share.node(), request.apply(share.rows())).await(PATIENCE));
            } catch (PermacodeException e) {
              failure.set(e);
              failed.add(share);
            }
          });
      left = failed.stream().flatMapToInt(it -> Arrays.stream(it.rows())).sorted().toArray();
    }
    if (left.length > 0) {
      PermacodeException last = Objects.requireNonNull(failure.get());
      throw last.kind() == PermacodeException.Kind.INVALID
          ? last
          : PermacodeException.unavailable(
              "No replica of shard %d of '%s' can read the strings to erase. %s"
                  .formatted(shards[left[0]], layout.spec().name(), last.getMessage()));
    }
  }

  private List<Integer> upFirst(int[] nodes) {
    return Arrays.stream(nodes)
        .boxed()
        .sorted(Comparator.comparing(node -> !pulses.isUp(node)))
        .toList();
  }

  private static int[] pick(int[] all, int[] rows) {
    return Arrays.stream(rows).map(row -> all[row]).toArray();
  }

  private static long[] pick(long[] all, int[] rows) {
    return Arrays.stream(rows).mapToLong(row -> all[row]).toArray();
  }

  private static void put(long[] answers, int[] rows, long[] into) {
    for (int i = 0; i < rows.length; i++) {
      into[rows[i]] = answers[i];
    }
  }
}
