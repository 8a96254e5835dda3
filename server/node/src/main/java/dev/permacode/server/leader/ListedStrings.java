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
import dev.permacode.core.values.ValueKind;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.server.catalog.Facts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Asks the nodes about the strings of one version, for an erasure's list. Places are those of one
 * history, while a list fits all.
 */
final class ListedStrings {
  private static final int MOST_IN_A_REQUEST = 8192;
  private static final int REQUESTS_AT_ONCE = 16;
  private static final Duration PATIENCE = Duration.ofSeconds(5);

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

  /** In the order of the places. */
  List<Reply.Printed> printsOf(int[] shards, long[] positions) {
    Reply.Printed[] found = new Reply.Printed[positions.length];
    ask(
        shards,
        rows -> new NodeRequest.Print(dictionary, at, pick(shards, rows), pick(positions, rows)),
        (rows, answer) ->
            IntStream.range(0, rows.length).forEach(i -> found[rows[i]] = answer.strings().get(i)));
    return List.of(found);
  }

  /**
   * The strings above a position that the nodes would hide, as in {@link NodeRequest.FindErased}.
   */
  List<Reply.Printed> find(long after, long[] lists, ValueKind kind) {
    long[] reached = new long[office.catalog.topology().layout(dictionary).spec().shards()];
    Arrays.fill(reached, after);
    Queue<Reply.Printed> hits = new ConcurrentLinkedQueue<>();
    while (true) {
      int[] shards =
          IntStream.range(0, reached.length).filter(it -> reached[it] < at.size()).toArray();
      if (shards.length == 0) {
        return List.copyOf(hits);
      }
      ask(
          shards,
          rows ->
              new NodeRequest.FindErased(
                  dictionary,
                  at,
                  pick(shards, rows),
                  pick(reached, pick(shards, rows)),
                  lists,
                  kind),
          (rows, answer) -> {
            hits.addAll(answer.strings());
            put(answer.reached(), pick(shards, rows), reached);
          });
    }
  }

  static ErasedPlaces placesOf(Collection<Reply.Printed> strings) {
    SortedMap<Long, Integer> shards = new TreeMap<>();
    strings.forEach(it -> shards.put(it.position(), it.shard()));
    return new ErasedPlaces(
        shards.values().stream().mapToInt(shard -> shard).toArray(),
        shards.keySet().stream().mapToLong(position -> position).toArray());
  }

  /** In rising order, of those rising codes that are in use. */
  long[] positionsOf(long[] codes) {
    Lineage history = office.catalog.lineage(dictionary);
    long firstCode = office.catalog.topology().layout(dictionary).spec().firstCode();
    long[] given =
        Arrays.stream(codes)
            .filter(code -> code >= firstCode && code <= at.size() && !history.isRetired(code))
            .toArray();
    long[] inImports =
        Arrays.stream(given).filter(code -> history.importOf(code) != null).toArray();
    int[] listing = shardsOf(inImports, true);
    int[] listed = IntStream.range(0, listing.length).filter(row -> listing[row] >= 0).toArray();
    long[] imported = pick(inImports, listed);
    int[] shards = pick(listing, listed);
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
   * A code in an import's last gap may be in no listing, and gets -1.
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
      while (byListing && row < keys.length && keys[row] <= version.version().size()) {
        shards[row++] = -1;
      }
      if (row < keys.length && keys[row] <= version.version().size()) {
        throw PermacodeException.damaged(
            "Code %d is in no shard of its version.".formatted(keys[row]));
      }
    }
    return shards;
  }

  ErasedPlaces placesOf(long[] positions) {
    return new ErasedPlaces(shardsOf(positions, false), positions);
  }

  Reply.Fingerprints fingerprintsOf(ErasedPlaces places) {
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

  static long[] pick(long[] all, int[] rows) {
    return Arrays.stream(rows).mapToLong(row -> all[row]).toArray();
  }

  private static void put(long[] answers, int[] rows, long[] into) {
    for (int i = 0; i < rows.length; i++) {
      into[rows[i]] = answers[i];
    }
  }
}
