package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.data.Zipf;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Latencies;
import dev.permacode.client.Dictionary;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Loaded;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A running client that loads 1,000 rows at a time, 400 of them new. Its answers wait until they
 * can be checked in the order of their versions.
 */
final class SmallLoader implements AutoCloseable {
  private static final int ROWS = 1000;
  private static final int NEW_ROWS = 400;

  private final Lab lab;
  private final Permacode client;
  private final Dictionary dictionary;
  private final Zipf returning;
  private final Queue<Answer> unchecked =
      new PriorityQueue<>(Comparator.comparingLong(it -> it.loaded.result().version()));
  private long nextId;
  private long draws;
  private @Nullable LoadResult slowest;

  private record Answer(long[] ids, Loaded loaded) {}

  SmallLoader(Lab lab) throws IOException {
    this.lab = lab;
    client = lab.cluster().connect();
    dictionary = client.dictionary(Lab.DICTIONARY);
    nextId = lab.ledger().size();
    returning = new Zipf(nextId, nextId);
  }

  /** Sets ids aside for another load, and returns the first. */
  long reserve(long ids) {
    nextId += ids;
    return nextId - ids;
  }

  /** Runs loads one after another, and checks them. */
  Figures loadAndCheck(int loads) throws IOException {
    return loadAndCheck(loads, ROWS, 1);
  }

  /** The same for bursts of so many loads at once, each of so many rows. */
  Figures loadAndCheck(int bursts, int rows, int atOnce) throws IOException {
    Latencies latencies = new Latencies();
    double before = lab.cluster().nodesCoreSeconds();
    for (int burst = 0; burst < bursts; burst++) {
      List<long[]> ids = Stream.generate(() -> nextIds(rows)).limit(atOnce).toList();
      if (atOnce == 1) {
        load(ids.getFirst(), latencies);
      } else {
        Parallel.allAtOnce(atOnce, each -> load(ids.get(each), latencies));
      }
    }
    double coreMillis = 1000 * (lab.cluster().nodesCoreSeconds() - before) / bursts / atOnce;
    checkBefore(Long.MAX_VALUE);
    return latencies.figures().with("nodes_core_ms", coreMillis).with(takeSlowest());
  }

  private long[] nextIds(int rows) {
    int fresh = Math.ceilDiv(NEW_ROWS * rows, ROWS);
    long first = reserve(fresh);
    long[] ids = new long[rows];
    Arrays.setAll(ids, row -> row < fresh ? first + row : returning.draw(draws++));
    return ids;
  }

  void load(Latencies latencies) {
    load(nextIds(ROWS), latencies);
  }

  private void load(long[] ids, Latencies latencies) {
    Strings strings = lab.traffic().speller().spellAll(ids);
    long start = System.nanoTime();
    Loaded loaded = dictionary.load(strings);
    latencies.addSince(start);
    note(new Answer(ids, loaded));
  }

  private synchronized void note(Answer answer) {
    LoadResult result = answer.loaded.result();
    if (slowest == null || time(result).compareTo(time(slowest)) > 0) {
      slowest = result;
    }
    unchecked.add(answer);
  }

  private static Duration time(LoadResult load) {
    return load.phases().values().stream().reduce(Duration.ZERO, Duration::plus);
  }

  /** Where the time went in the slowest load since the last call. */
  Figures takeSlowest() {
    Figures figures = new Figures();
    if (slowest != null) {
      slowest
          .phases()
          .forEach(
              (name, time) -> figures.with("slowest_" + name + "_ms", (double) time.toMillis()));
      figures.with("slowest_strikes", slowest.strikes());
    }
    slowest = null;
    return figures;
  }

  void checkBefore(long version) throws IOException {
    while (!unchecked.isEmpty() && unchecked.element().loaded().result().version() < version) {
      Answer answer = unchecked.remove();
      long[] codes = answer.loaded().codes().array();
      if (codes.length != answer.ids().length) {
        throw new BenchException("A load got " + codes.length + " codes.");
      }
      Ledger.Version next = lab.ledger().nextVersion(nextId, answer.loaded().result().size());
      for (int row = 0; row < codes.length; row++) {
        next.record(answer.ids()[row], codes[row]);
      }
      lab.accept(answer.loaded().result().version(), next);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
