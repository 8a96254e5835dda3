package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.data.Speller;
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
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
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
  private final Speller speller;
  private final Zipf returning;
  private final Queue<Answer> unchecked = new ArrayDeque<>();
  private long nextId;
  private long draws;
  private @Nullable LoadResult slowest;

  private record Answer(long[] ids, Loaded loaded) {}

  SmallLoader(Lab lab) throws IOException {
    this.lab = lab;
    client = lab.cluster().connect();
    dictionary = client.dictionary(Lab.DICTIONARY);
    speller = lab.traffic().speller();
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
    Latencies latencies = new Latencies();
    for (int load = 0; load < loads; load++) {
      load(latencies);
    }
    checkBefore(Long.MAX_VALUE);
    return latencies.figures().with(takeSlowest());
  }

  void load(Latencies latencies) {
    long first = reserve(NEW_ROWS);
    long[] ids = new long[ROWS];
    Arrays.setAll(ids, row -> row < NEW_ROWS ? first + row : returning.draw(draws++));
    Strings strings = speller.spellAll(ids);
    long start = System.nanoTime();
    Loaded loaded = dictionary.load(strings);
    latencies.addSince(start);
    if (slowest == null || time(loaded.result()).compareTo(time(slowest)) > 0) {
      slowest = loaded.result();
    }
    unchecked.add(new Answer(ids, loaded));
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
      if (codes.length != ROWS) {
        throw new BenchException("A load of " + ROWS + " rows got " + codes.length + " codes.");
      }
      Ledger.Version next = lab.ledger().nextVersion(nextId, answer.loaded().result().size());
      for (int row = 0; row < ROWS; row++) {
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
