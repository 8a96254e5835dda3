package dev.permacode.client.read;

import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.security.Identity;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Deduplicator;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.strings.UniformSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes batches: each distinct key is asked about once, in one request a node. */
public final class Lookups {
  private static final int ROW_BITS = 16;
  private static final int MAX_RESERVED_BYTES = 8 << 20;

  private static final int[] IN_ORDER = IntStream.range(0, 1 << ROW_BITS).toArray();

  private final ShardMap shardMap;
  private final Router router;
  private final CodeMap codeMap;
  private final ImportedCodes imported;

  private final Purpose purpose;

  /** From the last answer, so that the next one's list need not grow. */
  private final AtomicInteger usualStringBytes;

  /**
   * What its requests say of themselves, as in {@link NodeRequest.Decode} and {@link
   * NodeRequest.Encode}.
   */
  private record Purpose(
      boolean isForAudit, Optional<Identity> onBehalfOf, boolean isExport, String name) {}

  public Lookups(ShardMap shardMap, Router router, PageCache pages) {
    this.shardMap = shardMap;
    this.router = router;

    this.codeMap = new CodeMap(shardMap, pages);
    this.imported = new ImportedCodes(shardMap, router, codeMap);
    this.purpose = new Purpose(false, Optional.empty(), false, "");
    this.usualStringBytes = new AtomicInteger();
  }

  private Lookups(Lookups shared, Purpose purpose) {
    this.shardMap = shared.shardMap;
    this.router = shared.router;

    this.codeMap = shared.codeMap;
    this.imported = shared.imported;
    this.usualStringBytes = shared.usualStringBytes;
    this.purpose = purpose;
  }

  /** Its strings must not be handed to the caller. See {@link NodeRequest.Decode}. */
  public Lookups forAudit() {
    return new Lookups(this, new Purpose(true, purpose.onBehalfOf, purpose.isExport, purpose.name));
  }

  public Lookups onBehalfOf(Optional<Identity> who) {
    return who.isEmpty()
        ? this
        : new Lookups(this, new Purpose(purpose.isForAudit, who, purpose.isExport, purpose.name));
  }

  /** Whom it reads for, if that is not the client itself. */
  public Optional<Identity> caller() {
    return purpose.onBehalfOf;
  }

  public Lookups forExport() {
    return new Lookups(
        this, new Purpose(purpose.isForAudit, purpose.onBehalfOf, true, purpose.name));
  }

  /** Each encode fails with {@code NOT_FOUND} unless a node vouches for the dictionary's name. */
  public Lookups checkingName() {
    return new Lookups(
        this,
        new Purpose(
            purpose.isForAudit, purpose.onBehalfOf, purpose.isExport, shardMap.requiredName));
  }

  /**
   * For a read in bulk, which would otherwise wait afresh for a node that is known to be silent.
   */
  public Router newBulkRouter() {
    Router bulk = Router.forBulk(shardMap);
    bulk.choice.shareWith(router.choice);
    return bulk;
  }

  public Codes encode(Head version, Strings values) {
    if (!purpose.name.isEmpty() && values.nullCount() == values.count()) {
      throw new PermacodeException(
          PermacodeException.Kind.NOT_FOUND, "No node is asked, so none can check the name.");
    }
    long[] codes = new long[values.count()];
    List<Integer> starts = new ArrayList<>(List.of(0));
    for (int row = 1, start = 0; row < values.count(); row++) {
      if (row - start == PackedBlock.MAX_COUNT
          || values.start(row) - values.start(start) >= PackedBlock.TARGET_BYTES) {
        starts.add(row);
        start = row;
      }
    }
    starts.add(values.count());
    shardMap
        .context
        .scheduler()
        .parallel(
            starts.size() - 1,
            i -> encode(version, values, starts.get(i), starts.get(i + 1), codes));
    return new Codes(codes);
  }

  private void encode(Head version, Strings values, int from, int to, long[] codes) {
    Strings strings = withoutNulls(values, from, to);
    long[] hashes = shardMap.hash.ofAll(strings);
    Deduplicator deduplicator = new Deduplicator();
    int count = deduplicator.run(strings, hashes);
    int[] distinct = deduplicator.distinct();
    List<Stretch> stretches = new ArrayList<>();
    for (int start = 0, end = 0; start < count; start = end) {
      int shard = shardMap.spec.shardOf(hashes[distinct[start]]);
      while (end < count && shardMap.spec.shardOf(hashes[distinct[end]]) == shard) {
        end++;
      }
      stretches.add(new Stretch(shard, start, end));
    }
    long[] found = new long[count];
    Keys keys = Keys.of(strings);
    router.deliver(
        stretches, some -> encoding(version, keys, distinct, Stretch.places(some), found));
    for (int row = from, next = 0; row < to; row++) {
      if (!values.isNull(row)) {
        codes[row] = found[deduplicator.ranks()[next++]];
      }
    }
  }

  private static Strings withoutNulls(Strings values, int from, int to) {
    if (to - from == values.count() && values.nullCount() == 0) {
      return values;
    }
    Strings strings = new Strings(to - from, values.start(to) - values.start(from));
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        strings.add(values, row);
      }
    }
    return strings;
  }

  private Router.Shipment<Stretch> encoding(
      Head version, Keys keys, int[] distinct, int[] ranks, long[] found) {
    int[] chosen = new int[ranks.length];
    Arrays.setAll(chosen, i -> distinct[ranks[i]]);
    byte[] block = new Packer(keys, chosen, 0, chosen.length, Integer.MAX_VALUE).block();
    return new Router.Shipment<>(
        new NodeRequest.Encode(shardMap.spec.id(), version, List.of(block), purpose.name),
        (blocks, route) -> {
          long[] codes = PackedCodes.unpack(blocks.get(0), ranks.length);
          for (int i = 0; i < codes.length; i++) {
            found[ranks[i]] = codes[i];
          }
          return List.of();
        });
  }

  /** The codes must all be in the version, or none. Empty if the strings exceed the limit. */
  public Optional<Strings> decode(Lineage version, long[] codes, long maxBytes) {
    return AnswerLimit.within(maxBytes, limit -> decode(version, codes, limit));
  }

  private Strings decode(Lineage version, long[] codes, AnswerLimit allowance) {
    Strings[] parts = new Strings[Math.max(1, (codes.length + (1 << ROW_BITS) - 1) >> ROW_BITS)];
    shardMap
        .context
        .scheduler()
        .parallel(
            parts.length,
            i ->
                parts[i] =
                    decode(
                        version,
                        codes,
                        i << ROW_BITS,
                        (int) Math.min(codes.length, (i + 1L) << ROW_BITS),
                        allowance));
    for (int i = 1; i < parts.length; i++) {
      parts[0].addAll(parts[i], 0, parts[i].count());
    }
    return parts[0];
  }

  /** Rising codes, and which of them each row has, if it has one. */
  private record Distinct(long[] codes, int count, int[] rankOfRow) {}

  private Distinct distinct(long[] codes, int from, int to) {
    int rising = from;
    for (long last = Codes.NONE; rising < to && codes[rising] > last; rising++) {
      last = codes[rising];
    }
    if (rising == to) {
      return new Distinct(
          to - from == codes.length ? codes : Arrays.copyOfRange(codes, from, to),
          to - from,
          IN_ORDER);
    }
    long[] keys = new long[to - from];
    int count = 0;
    for (int row = from; row < to; row++) {
      if (codes[row] != Codes.NONE) {
        keys[count++] = ((codes[row] - shardMap.spec.firstCode()) << ROW_BITS) | (row - from);
      }
    }
    long[] sorted = new UniformSort().sort(keys, count);
    long[] distinct = new long[count];
    int[] rankOfRow = new int[to - from];
    int ranks = 0;
    for (int i = 0; i < count; i++) {
      long code = (sorted[i] >>> ROW_BITS) + shardMap.spec.firstCode();
      if (ranks == 0 || distinct[ranks - 1] != code) {
        distinct[ranks++] = code;
      }
      rankOfRow[(char) sorted[i]] = ranks - 1;
    }
    return new Distinct(distinct, ranks, rankOfRow);
  }

  private Strings decode(Lineage version, long[] codes, int from, int to, AnswerLimit allowance) {
    Distinct wanted = distinct(codes, from, to);
    long[] positions =
        hasImported(version, wanted) ? positionsOf(version, wanted.codes, wanted.count) : null;
    return decode(version, codes, from, to, wanted, positions, allowance);
  }

  Strings decodeAt(Lineage version, long[] codes, long[] positions, AnswerLimit allowance) {
    Distinct wanted = new Distinct(codes, codes.length, IN_ORDER);
    return decode(version, codes, 0, codes.length, wanted, positions, allowance);
  }

  private Strings decode(
      Lineage version,
      long[] codes,
      int from,
      int to,
      Distinct wanted,
      long @Nullable [] stored,
      AnswerLimit allowance) {
    int ranks = wanted.count;
    Distinct positions = stored == null ? null : distinct(stored, 0, stored.length);
    long[] distinct = positions == null ? wanted.codes : positions.codes;
    Strings found =
        new Strings(
            ranks, (int) Math.min(MAX_RESERVED_BYTES, (long) ranks * usualStringBytes.get()));
    int[] indexOfRank = new int[ranks];

    router.deliver(
        codeMap.stretches(version, distinct, ranks),
        some -> {
          allowance.check(found.totalBytes());
          return decoding(version.head(), some, distinct, found, indexOfRank);
        });
    usualStringBytes.set(found.totalBytes() / Math.max(1, ranks) + 1);
    int[] indexOfCode =
        positions == null ? indexOfRank : match(wanted, positions, indexOfRank, found);
    for (int i = 0; found.hasLabels() && i < ranks; i++) {
      indexOfCode[i] = found.isErased(indexOfCode[i]) ? -1 : indexOfCode[i];
    }
    found.dropLabels();
    if (ranks == to - from && isInOrder(wanted.rankOfRow, ranks)) {
      return inRowOrder(found, indexOfCode, allowance);
    }
    int[] indexOfRow = new int[to - from];
    for (int row = from; row < to; row++) {
      indexOfRow[row - from] =
          codes[row] == Codes.NONE ? -1 : indexOfCode[wanted.rankOfRow[row - from]];
    }
    return inRowOrder(found, indexOfRow, allowance);
  }

  private static boolean hasImported(Lineage version, Distinct wanted) {
    return !version.imports().isEmpty()
        && Arrays.stream(wanted.codes, 0, wanted.count)
            .anyMatch(code -> version.importOf(code) != null);
  }

  /** Those of the codes that the version has given to a string, in rising order. */
  public long[] inUse(Lineage version, long[] codes) {
    long[] given =
        Arrays.stream(codes)
            .filter(code -> code <= version.head().size() && !version.isRetired(code))
            .sorted()
            .toArray();
    long[] positions = imported.positionsOf(version, given, given.length);
    return IntStream.range(0, given.length)
        .filter(i -> positions[i] != Codes.NONE)
        .mapToLong(i -> given[i])
        .toArray();
  }

  long[] positionsOf(Lineage version, long[] codes, int count) {
    long[] positions = imported.positionsOf(version, codes, count);
    requireNoGap(codes, positions);
    return positions;
  }

  private void requireNoGap(long[] codes, long[] positions) {
    for (int i = 0; i < positions.length; i++) {
      if (positions[i] == Codes.NONE) {
        throw new PermacodeException(
            PermacodeException.Kind.MISSING,
            "Code %d is retired in '%s': it was a gap among the imported codes."
                .formatted(codes[i], shardMap.spec.name()));
      }
    }
  }

  /** The request to erase the strings of these rising codes. */
  public CatalogRequest.Erase toErase(Lineage version, long[] codes) {
    long[] positions = positionsOf(version, codes, codes.length);
    Arrays.sort(positions);
    int[] shards = Stretch.shards(codeMap.stretches(version, positions, positions.length));
    return new CatalogRequest.Erase(shardMap.spec.id(), version.head(), shards, positions, "");
  }

  /** Where each code's string is. That has the code in its label, so both ways must agree. */
  private static int[] match(
      Distinct wanted, Distinct positions, int[] indexOfRank, Strings found) {
    int[] indexOfCode = new int[wanted.count];
    for (int i = 0; i < wanted.count; i++) {
      int rank = positions.rankOfRow[i];
      indexOfCode[i] = indexOfRank[rank];
      if (found.label(indexOfCode[i]).codeAt(positions.codes[rank]) != wanted.codes[i]) {
        throw PermacodeException.damaged("A node answered with the string of another code.");
      }
    }
    return indexOfCode;
  }

  /**
   * For rising positions, the codes that have the same ranks. Only an import with gaps has others.
   */
  public long[] codesRankedAs(Lineage version, long[] positions) {
    return imported.listedAt(version, positions);
  }

  private static boolean isInOrder(int[] indexes, int count) {
    return Arrays.equals(indexes, 0, count, IN_ORDER, 0, count);
  }

  /** A negative index gives a null. */
  private static Strings inRowOrder(Strings found, int[] indexOfRow, AnswerLimit allowance) {
    if (isInOrder(indexOfRow, indexOfRow.length)) {
      allowance.spend(found.totalBytes());
      return found;
    }
    long bytes = 0;
    for (int row = 0; row < indexOfRow.length; row++) {
      bytes += indexOfRow[row] < 0 ? 0 : found.length(indexOfRow[row]);
    }
    allowance.spend(bytes);

    Strings values = new Strings(indexOfRow.length, (int) Math.min(MAX_RESERVED_BYTES, bytes));
    for (int row = 0, run; row < indexOfRow.length; row += run) {
      int index = indexOfRow[row];
      run = 1;
      while (index >= 0 && row + run < indexOfRow.length && indexOfRow[row + run] == index + run) {
        run++;
      }
      if (index < 0) {
        values.addNull();
      } else if (run == 1) {
        values.add(found, index);
      } else {
        values.addAll(found, index, index + run);
      }
    }
    return values;
  }

  private Router.Shipment<Stretch> decoding(
      Head version, List<Stretch> stretches, long[] distinct, Strings found, int[] indexOfRank) {

    int[] shards = new int[stretches.size()];
    int[] counts = new int[shards.length];
    Arrays.setAll(shards, i -> stretches.get(i).shard());
    Arrays.setAll(counts, i -> stretches.get(i).count());
    byte[] codes = PackedCodes.pack(Stretch.members(stretches, distinct));
    return new Router.Shipment<>(
        new NodeRequest.Decode(
            shardMap.spec.id(),
            version,
            shards,
            counts,
            codes,
            purpose.isForAudit,
            purpose.onBehalfOf.map(Identity::name).orElse(""),
            purpose.isExport),
        (blocks, route) -> {
          int first = found.count();
          blocks.forEach(block -> PackedBlock.unpack(block, found));
          int answered = found.count() - first;
          if (answered > PackedCodes.count(codes)) {
            throw PermacodeException.damaged("A node answered with too many strings.");
          }
          // Those that were not answered are numbered again when they are.
          Stretch.number(stretches, first, indexOfRank);
          return Stretch.without(stretches, answered);
        });
  }
}
