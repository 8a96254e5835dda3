package dev.permacode.client.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.PlainStreams;
import dev.permacode.client.RowStream;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.Digests;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.wire.FormatLevel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the road from rows to pieces, and from answers to rows' codes, against a plain model. */
class WavesTest {
  private static final long ROOMY = 4L << 30;
  private static final int KINDS = 8;

  @TempDir Path folder;

  private final Queue<NodeRequest.Piece> sent = new ConcurrentLinkedQueue<>();
  private Random random;
  private DictionarySpec spec;
  private Waves waves;
  private boolean hasMisses;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void piecesHoldEachStringInOrderAndRowsGetTheirCodes(int seed) {
    random = new Random(Digests.mix(seed));
    boolean large = seed % 25 == 0;
    int hashBits = large ? 64 : oneOf(64, 64, 64, 33, 12, 1);
    int shards = oneOf(1, 1, 2, 7, 48, 1000, 5000);
    spec = new DictionarySpec(1, "ids", random.nextLong(), shards, 1, hashBits, 1);
    hasMisses = random.nextBoolean();
    long memory = large ? oneOf(ROOMY, 8L << 20) : oneOf(ROOMY, ROOMY, 8L << 20, 1L << 18);
    Scheduler scheduler = new SystemScheduler(oneOf(1, 2, 4));
    List<String> ids = ids(large ? 200_000 : oneOf(1, 30, 1000, 20_000));
    List<List<String>> columns = new ArrayList<>();
    for (int left = oneOf(1, 2, 9), rows = (large ? 800_000 : 40_000) / left; left > 0; left--) {
      columns.add(rows(ids, large ? rows : oneOf(0, 1, random.nextInt(rows), rows)));
    }

    try (Waves opened = open(scheduler, memory)) {
      waves = opened;
      List<RowStream> streams = columns.stream().map(each -> PlainStreams.into(waves)).toList();
      int batch = oneOf(1, 700, 1024, 8192, 100_000);
      boolean early = memory < ROOMY && random.nextBoolean();
      scheduler.parallel(
          streams.size(),
          oneOf(1, 9),
          i -> {
            fill(streams.get(i), columns.get(i), batch);
            if (early) {
              waves.sendEarly();
            }
          });
      waves.seal();
      waves.sendLastWave(true);
      waves.handOutCodes();

      checkNumbers();
      checkStrings(columns, memory == ROOMY);
      for (int i = streams.size() - 1; i >= 0; i--) {
        checkCodes(streams.get(i), columns.get(i));
      }
    }
  }

  private Waves open(Scheduler scheduler, long memory) {
    ClientContext context =
        new ClientContext(
            scheduler,
            null,
            new LocalDisk(folder),
            Optional.empty(),
            List.of(),
            null,
            ClientOptions.defaults().withMemoryBytes(memory),
            Tree.FAN_OUT);
    List<Layout> layouts = List.of(new Layout(spec, 1, new int[spec.shards()], List.of()));
    List<Member> members = List.of(new Member(0, new Address("node", 1), "", false));
    ShardMap map =
        new ShardMap(context, new Topology(1, 1, members, layouts, FormatLevel.newest()));
    return new Waves(
        map, Router.forBulk(map), context.newSpool(), true, frame -> frame.forEach(this::answer));
  }

  /** Without misses, half of the codes come later, as those of new strings do. */
  private void answer(Piece piece) {
    sent.add(piece.onWire());
    long[] codes = textsOf(piece.strings()).stream().mapToLong(this::codeOf).toArray();
    if (hasMisses) {
      piece.answered(PackedCodes.pack(codes), waves.spool);
      return;
    }
    long[] odd = LongStream.of(codes).map(code -> code * (code % 2)).toArray();
    long[] even = LongStream.of(codes).filter(code -> code % 2 == 0).toArray();
    piece.answered(PackedCodes.pack(odd), waves.spool);
    piece.resolved(PackedCodes.pack(even), waves.spool);
  }

  /** Of 20 to 62 bits, by the seed. */
  private long codeOf(String id) {
    if (id == null) {
      return Codes.NONE;
    }
    long bits = Digests.mix(id.hashCode() * 31L + id.length());
    return hasMisses && bits % 997 == 0
        ? Codes.NONE
        : 1 + (bits >>> (2 + 6 * (int) (spec.seed() & 7)));
  }

  private void checkNumbers() {
    Map<Integer, List<NodeRequest.Piece>> byShard =
        sent.stream()
            .sorted(Comparator.comparingInt(NodeRequest.Piece::number))
            .collect(Collectors.groupingBy(NodeRequest.Piece::shard));
    assertThat(byShard.size()).isEqualTo(spec.shards());
    for (List<NodeRequest.Piece> pieces : byShard.values()) {
      for (int i = 0; i < pieces.size(); i++) {
        assertThat(pieces.get(i).number()).isEqualTo(i);
        assertThat(pieces.get(i).last()).isEqualTo(i == pieces.size() - 1);
      }
    }
  }

  private void checkStrings(List<List<String>> columns, boolean oneWave) {
    KeyedHash hash = spec.hash();
    List<String> all = new ArrayList<>();
    for (NodeRequest.Piece piece : sent) {
      Strings strings = PackedBlock.unpack(piece.strings());
      int places = 0;
      boolean inOrder = true;
      for (int i = 0; i < strings.count(); i++) {
        long own = hash.of(strings, i);
        places += (int) KeyedHash.placeInRange(own, spec.shards());
        inOrder &= spec.shardOf(own) == piece.shard();
        inOrder &=
            i == 0
                || KeyedHash.compare(hash.of(strings, i - 1), strings, i - 1, own, strings, i) < 0;
        all.add(Cells.of(strings, i));
      }
      assertThat(inOrder).isTrue();
      assertThat(piece.places()).isEqualTo(places);
    }
    Set<String> wanted = new HashSet<>();
    columns.forEach(wanted::addAll);
    wanted.remove(null);
    assertThat(new HashSet<>(all).equals(wanted)).isTrue();
    if (oneWave) {
      assertThat(all.size()).isEqualTo(wanted.size());
    }
  }

  private void checkCodes(RowStream stream, List<String> rows) {
    long[] wanted = rows.stream().mapToLong(this::codeOf).toArray();
    assertThat(stream.firstMiss())
        .isEqualTo(
            IntStream.range(0, wanted.length)
                .filter(row -> rows.get(row) != null && wanted[row] == Codes.NONE)
                .asLongStream()
                .findFirst());
    LongStream.Builder found = LongStream.builder();
    LongStream.of(stream.nextCodes(random.nextInt(rows.size() + 1)).array()).forEach(found);
    for (Codes codes; (codes = stream.borrowNextCodes()) != null; ) {
      LongStream.of(codes.array()).forEach(found);
    }
    assertThat(Arrays.mismatch(found.build().toArray(), wanted)).isEqualTo(-1);
  }

  private static void fill(RowStream stream, List<String> rows, int batchRows) {
    Strings batch = new Strings();
    for (int row = 0; row < rows.size(); row++) {
      if (rows.get(row) == null) {
        batch.addNull();
      } else {
        Cells.add(rows.get(row), batch);
      }
      if (batch.count() == batchRows || row == rows.size() - 1) {
        stream.add(batch);
        batch.clear();
      }
    }
    stream.end();
  }

  private static List<String> textsOf(byte[] block) {
    Strings strings = PackedBlock.unpack(block);
    return IntStream.range(0, strings.count()).mapToObj(i -> Cells.of(strings, i)).toList();
  }

  private List<String> rows(List<String> ids, int count) {
    int skew = oneOf(1, 1, 3, 20);
    double nulls = oneOf(0.0, 0.0, 0.001, 0.9);
    List<String> rows = new ArrayList<>();
    while (rows.size() < count) {
      int id = (int) (Math.pow(random.nextDouble(), skew) * ids.size());
      rows.add(random.nextDouble() < nulls ? null : ids.get(id));
    }
    return rows;
  }

  /** Some differ from the one before in a single byte, or by a zero at the end. */
  private List<String> ids(int count) {
    int kind = random.nextInt(KINDS);
    int length = random.nextInt(1, 45);
    double odd = oneOf(0.0, 0.0, 0.001, 1.0);
    List<String> ids = new ArrayList<>();
    while (ids.size() < count) {
      boolean isOdd = random.nextDouble() < odd;
      String id = id(isOdd ? random.nextInt(KINDS) : kind, length);
      ids.add(id);
      if (isOdd && id.length() < Strings.MAX_VALUE_BYTES && random.nextInt(8) == 0) {
        int at = oneOf(id.length(), random.nextInt(id.length() + 1));
        ids.add(new StringBuilder(id).replace(at, at + 1, oneOf("\0", "g", "7")).toString());
      }
    }
    return ids;
  }

  private String id(int kind, int length) {
    return switch (kind) {
      case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
      case 1 -> HexFormat.of().formatHex(bytes(length));
      case 2 -> "urn:" + HexFormat.of().formatHex(bytes(length)).toUpperCase(Locale.ROOT) + "/0";
      case 3 -> Long.toString(random.nextLong() >> random.nextInt(64));
      case 4 -> "https://example.org/".repeat(length / 2) + text(3) + random.nextInt(100_000);
      case 5 -> text(length);
      case 6 -> text(random.nextInt(70));
      default ->
          text(random.nextInt(3000) == 0 ? Strings.MAX_VALUE_BYTES : 185 + random.nextInt(9));
    };
  }

  private String text(int length) {
    return new String(bytes(length), ISO_8859_1);
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
