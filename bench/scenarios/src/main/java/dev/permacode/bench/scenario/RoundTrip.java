package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.lab.Meter;
import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A load of rows in memory, an encode of them and a decode of their codes, which all agreed.
 *
 * @param seconds of each of the three calls
 */
record RoundTrip(long version, long size, long[] codes, Map<String, Double> seconds) {
  static final List<String> CALLS = List.of("load", "encode", "decode");
  private static final int BATCH_ROWS = 1 << 15;

  /** With the Java client, on all cores. */
  static RoundTrip inBulk(Dictionary dictionary, Traffic traffic, Rows rows) {
    int count = Math.toIntExact(rows.count());
    Strings[] batches = new Strings[Math.ceilDiv(count, BATCH_ROWS)];
    Parallel.onAllCores(
        batches.length,
        i ->
            batches[i] =
                spell(
                    traffic,
                    rows,
                    (long) i * BATCH_ROWS,
                    Math.min(BATCH_ROWS, count - i * BATCH_ROWS)));
    long[] codes = new long[count];
    long[] encoded = new long[count];
    Strings[] decoded = new Strings[batches.length];

    long start = System.nanoTime();
    LoadResult result;
    try (Load load = dictionary.begin(LoadOptions.defaults())) {
      List<RowStream> streams = fill(batches, load::newStream);
      result = load.commit();
      drain(streams, codes);
    }
    double loadSeconds = Meter.secondsSince(start);

    start = System.nanoTime();
    Snapshot snapshot = dictionary.latest();
    try (BulkEncoder encoder = snapshot.bulkEncoder()) {
      List<RowStream> streams = fill(batches, encoder::newStream);
      encoder.finish();
      drain(streams, encoded);
    }
    double encodeSeconds = Meter.secondsSince(start);

    start = System.nanoTime();
    Parallel.onAllCores(
        batches.length,
        i -> {
          int first = i * BATCH_ROWS;
          decoded[i] =
              snapshot.decode(
                  new Codes(Arrays.copyOfRange(codes, first, first + batches[i].count())));
        });
    double decodeSeconds = Meter.secondsSince(start);

    Parallel.onAllCores(batches.length, i -> checkSame(batches[i], decoded[i]));
    return checked(result, codes, encoded, loadSeconds, encodeSeconds, decodeSeconds);
  }

  /** With the Java client's calls for one batch. */
  static RoundTrip ofBatch(Dictionary dictionary, Strings values) {
    long start = System.nanoTime();
    var loaded = dictionary.load(values);
    double loadSeconds = Meter.secondsSince(start);
    start = System.nanoTime();
    Codes encoded = dictionary.latest().encode(values);
    double encodeSeconds = Meter.secondsSince(start);
    start = System.nanoTime();
    Strings decoded = dictionary.latest().decode(loaded.codes());
    double decodeSeconds = Meter.secondsSince(start);
    checkSame(values, decoded);
    return checked(
        loaded.result(),
        loaded.codes().array(),
        encoded.array(),
        loadSeconds,
        encodeSeconds,
        decodeSeconds);
  }

  static Strings spell(Traffic traffic, Rows rows, long first, int count) {
    Speller speller = traffic.speller();
    Strings values = new Strings();
    for (long row = first; row < first + count; row++) {
      byte[] value = speller.spell(rows.idOfRow().applyAsLong(row));
      values.add(value, 0, value.length);
    }
    return values;
  }

  private static List<RowStream> fill(Strings[] batches, Supplier<RowStream> newStream) {
    int count = Runtime.getRuntime().availableProcessors();
    List<RowStream> streams = Stream.generate(newStream).limit(count).toList();
    Parallel.allAtOnce(
        count,
        i -> {
          Arrays.stream(batches, batches.length * i / count, batches.length * (i + 1) / count)
              .forEach(streams.get(i)::add);
          streams.get(i).end();
        });
    return streams;
  }

  private static void drain(List<RowStream> streams, long[] codes) {
    Parallel.allAtOnce(
        streams.size(),
        i -> {
          int at = (int) streams.stream().limit(i).mapToLong(RowStream::rows).sum();
          for (Codes next; (next = streams.get(i).nextCodes()) != null; at += next.count()) {
            System.arraycopy(next.array(), 0, codes, at, next.count());
          }
        });
  }

  private static void checkSame(Strings values, Strings decoded) {
    if (values.count() != decoded.count()
        || !IntStream.range(0, values.count()).allMatch(row -> values.equal(row, decoded, row))) {
      throw new BenchException("A code was decoded to another string.");
    }
  }

  private static RoundTrip checked(
      LoadResult result, long[] codes, long[] encoded, double load, double encode, double decode) {
    if (!Arrays.equals(codes, encoded)) {
      throw new BenchException("Encode gave other codes than the load.");
    }
    return new RoundTrip(
        result.version(),
        result.size(),
        codes,
        Map.of("load", load, "encode", encode, "decode", decode));
  }
}
