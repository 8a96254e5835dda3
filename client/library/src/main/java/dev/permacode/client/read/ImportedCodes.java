package dev.permacode.client.read;

import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.PackedCodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Asks the nodes what only an import's labels tell: which codes it has, and at which positions. */
final class ImportedCodes {
  private static final int MOST_SHARDS_KEPT = 1 << 20;

  private final ShardMap shardMap;
  private final Router router;
  private final CodeMap codeMap;

  /** Those of imports with gaps, by version. */
  private final Map<Long, Reply.Spread> spreads = new ConcurrentHashMap<>();

  ImportedCodes(ShardMap shardMap, Router router, CodeMap codeMap) {
    this.shardMap = shardMap;
    this.router = router;
    this.codeMap = codeMap;
  }

  /** Of rising codes. A gap has none, and a code that was not imported is its own position. */
  long[] positionsOf(Lineage version, long[] codes, int count) {
    List<Stretch> stretches = new ArrayList<>();
    forEachImport(
        version,
        codes,
        count,
        (each, from, to) ->
            stretches.addAll(
                each.retired() == 0
                    ? byPosition(version, codes, from, to)
                    : byListing(spreadOf(version, each), codes, from, to)));
    return ask(version, stretches, codes, count, false);
  }

  /** For rising positions, the codes that have the same ranks among all codes. */
  long[] listedAt(Lineage version, long[] positions) {
    List<Stretch> stretches = new ArrayList<>();
    forEachImport(
        version,
        positions,
        positions.length,
        (each, from, to) ->
            stretches.addAll(
                each.retired() == 0 ? List.of() : byPosition(version, positions, from, to)));
    return ask(version, stretches, positions, positions.length, true);
  }

  private interface Visitor {
    void visit(Lineage.Import version, int from, int to);
  }

  private static void forEachImport(Lineage version, long[] codes, int count, Visitor visitor) {
    for (int from = 0, to; from < count; from = to) {
      Lineage.Import found = version.importOf(codes[from]);
      to = from + 1;
      if (found != null) {
        int last = Arrays.binarySearch(codes, from, count, found.size());
        to = last >= 0 ? last + 1 : -last - 1;
        visitor.visit(found, from, to);
      }
    }
  }

  private List<Stretch> byPosition(Lineage version, long[] positions, int from, int to) {
    return codeMap.stretches(version, Arrays.copyOfRange(positions, from, to), to - from).stream()
        .map(each -> new Stretch(each.shard(), from + each.from(), from + each.to()))
        .toList();
  }

  private static List<Stretch> byListing(Reply.Spread spread, long[] codes, int first, int end) {
    List<Stretch> stretches = new ArrayList<>();
    for (int from = first, to = first; from < end; from = to) {
      int found = Arrays.binarySearch(spread.lastListed(), codes[from]);
      int index = found >= 0 ? found : -found - 1;
      while (to < end && codes[to] <= spread.lastListed()[index]) {
        to++;
      }
      stretches.add(new Stretch(spread.shards()[index], from, to));
    }
    return stretches;
  }

  private Reply.Spread spreadOf(Lineage history, Lineage.Import version) {
    Reply.Spread spread = spreads.get(version.version());
    if (spread == null || !history.contains(spread.version())) {
      spread =
          shardMap
              .context
              .ask(new CatalogRequest.Locate(shardMap.spec.id(), new long[] {version.size()}))
              .versions()
              .get(0);
      if (!history.contains(spread.version())) {
        throw history.head().notInThisHistory();
      } else if (spreads.size() >= MOST_SHARDS_KEPT / shardMap.spec.shards()) {
        spreads.clear();
      }
      spreads.put(version.version(), spread);
    }
    return spread;
  }

  /** Gives the keys, with the nodes' answers in place of those in the stretches. */
  private long[] ask(
      Lineage version, List<Stretch> stretches, long[] keys, int count, boolean byPosition) {
    long[] answers = Arrays.copyOf(keys, count);
    router.deliver(
        stretches,
        some -> {
          int[] places = Stretch.places(some);
          long[] asked = new long[places.length];
          Arrays.setAll(asked, i -> keys[places[i]]);
          return new Router.Shipment<>(
              new NodeRequest.ReadLabels(
                  shardMap.spec.id(), version.head(), Stretch.shards(some), asked, byPosition),
              (blocks, route) -> {
                long[] found = PackedCodes.unpack(blocks.get(0), places.length);
                for (int i = 0; i < found.length; i++) {
                  answers[places[i]] = found[i];
                }
                return List.of();
              });
        });
    return answers;
  }
}
