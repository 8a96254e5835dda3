package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.lab.Meter;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Further dictionaries of 1,000 strings each. */
final class SmallDictionaries {
  private static final int STRINGS = 1000;
  private static final int CLIENTS = 8;

  final double firstLoadsSeconds;
  private final List<Dictionary> all;
  private final long[][] codes;

  SmallDictionaries(Permacode client, int count) throws IOException {
    all = IntStream.rangeClosed(1, count).mapToObj(i -> client.create("small_" + i)).toList();
    codes = new long[count][];
    long start = System.nanoTime();
    Parallel.run(count, CLIENTS, i -> codes[i] = load(i, STRINGS));
    firstLoadsSeconds = Meter.secondsSince(start);
  }

  /** Doubles each, and checks that its old codes stand and the new ones follow them. */
  void loadMore() throws IOException {
    Parallel.run(all.size(), CLIENTS, this::loadMore);
  }

  private void loadMore(int index) {
    long[] now = load(index, 2 * STRINGS);
    if (!Arrays.equals(codes[index], Arrays.copyOf(now, STRINGS))
        || !Arrays.equals(
            Arrays.stream(now).sorted().toArray(),
            LongStream.rangeClosed(1, now.length).toArray())) {
      throw new BenchException("The codes of " + all.get(index).name() + " are wrong.");
    }
  }

  private long[] load(int index, int count) {
    Strings values = Strings.of(IntStream.range(0, count).mapToObj(i -> "user-" + i).toList());
    return all.get(index).load(values).codes().array();
  }
}
