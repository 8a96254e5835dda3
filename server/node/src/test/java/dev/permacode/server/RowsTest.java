package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every row gets the code that the definition gives it, however rows are batched or spilled. */
class RowsTest {
  private final Map<String, Long> codes = new HashMap<>();

  /** Skewed, with nulls, an empty value, and now and then the longest. */
  private static String row(Random random, int distinct) {
    int id =
        random.nextBoolean() ? random.nextInt(distinct) : random.nextInt(1 + random.nextInt(30));
    if (id % 5000 == 4999) {
      return "%065535d".formatted(id);
    }
    return switch (id % 6) {
      case 0 -> id == 0 ? null : id == 6 ? "" : "é" + id + "@example.com";
      case 1 -> Integer.toString(id);
      default -> new UUID(id * 0x9E3779B97F4A7C15L, id * 0xBF58476D1CE4E5B9L).toString();
    };
  }

  private static List<List<String>> files(Random random, int distinct) {
    return IntStream.of(0, 1, random.nextInt(3000), distinct, 2 * distinct)
        .mapToObj(rows -> Stream.generate(() -> row(random, distinct)).limit(rows).toList())
        .toList();
  }

  private static List<RowStream> fill(Supplier<RowStream> newStream, List<List<String>> files) {
    return files.parallelStream()
        .map(
            rows -> {
              Random random = new Random(rows.size());
              RowStream stream = newStream.get();
              for (int from = 0, to; from < rows.size(); from = to) {
                to = Math.min(rows.size(), from + random.nextInt(1 << random.nextInt(17)));
                stream.add(Strings.of(rows.subList(from, to)));
              }
              stream.end();
              return stream;
            })
        .toList();
  }

  private void number(List<List<String>> files, KeyedHash hash, long firstCode) {
    List<String> fresh =
        files.stream()
            .flatMap(List::stream)
            .filter(value -> value != null && !codes.containsKey(value))
            .distinct()
            .toList();
    Strings strings = Strings.of(fresh);
    long[] hashes = hash.ofAll(strings);
    IntStream.range(0, fresh.size())
        .boxed()
        .sorted(
            Comparator.<Integer, Long>comparing(i -> hashes[i], Long::compareUnsigned)
                .thenComparing((a, b) -> strings.compare(a, strings, b)))
        .forEachOrdered(i -> codes.put(fresh.get(i), firstCode + codes.size()));
  }

  private long[] expected(List<String> rows) {
    return rows.stream().mapToLong(value -> codes.getOrDefault(value, Codes.NONE)).toArray();
  }

  private void assertCodes(List<RowStream> streams, List<List<String>> files) {
    for (int file = 0; file < files.size(); file++) {
      LongStream.Builder read = LongStream.builder();
      for (Codes next; (next = streams.get(file).nextCodes()) != null; ) {
        LongStream.of(next.array()).forEach(read);
      }
      assertThat(read.build().toArray()).isEqualTo(expected(files.get(file)));
    }
  }

  @ParameterizedTest
  @CsvSource({
    // shards, hash bits, first code, memory in MiB, distinct values
    "1, 64, 1, 512, 100000",
    "7, 64, 4294960000, 2, 40000",
    "256, 64, 2147480000, 16, 40000",
    "3000, 64, 1, 64, 10000",
    "3, 10, 1, 4, 10000"
  })
  void loadsAndReadsAgreeWithTheDefinition(
      int shards,
      int hashBits,
      long firstCode,
      long mebibytes,
      int distinct,
      @TempDir Path folder) {
    Random random = new Random(shards);
    try (SoloNode node = new SoloNode(folder, mebibytes << 20)) {
      DictionaryOptions options =
          DictionaryOptions.defaults()
              .withReplicas(1)
              .withShards(shards)
              .withSeed(shards)
              .withKind(ValueKind.BYTES);
      Dictionary users =
          node.client(ClientOptions.defaults().withMemoryBytes(mebibytes << 20))
              .create("users", options.withHashBits(hashBits).withFirstCode(firstCode));
      for (int version = 1; version <= 2; version++) {
        List<List<String>> files = files(random, distinct * version / 2);
        try (BulkEncoder before = users.latest().bulkEncoder()) {
          List<RowStream> streams = fill(before::newStream, files);
          before.finish();
          assertCodes(streams, files);
        }
        number(files, new KeyedHash(shards, hashBits), firstCode);
        try (Load load = users.begin(LoadOptions.defaults())) {
          List<RowStream> streams = fill(load::newStream, files);
          assertThat(load.commit().size()).isEqualTo(firstCode - 1 + codes.size());
          assertCodes(streams, files);
        }
        List<String> rows = files.getLast();
        Codes found = users.latest().encode(Strings.of(rows));
        assertThat(found.array()).isEqualTo(expected(rows));
        Strings decoded = users.latest().decode(found);
        assertThat(IntStream.range(0, decoded.count()).mapToObj(decoded::text).toList())
            .isEqualTo(rows);
      }
    }
  }
}
