package dev.permacode.bench.scenario;

import dev.permacode.bench.Parallel;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Zipf;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.GatewayProcess;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Latencies;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What a service that looks up one id at a time gets from a gateway, and from the Java client. */
@Command(
    name = "single-lookups",
    description = "Pinned encodes of one key each, from the Java client and as JSON. Not with TLS.")
public final class SingleLookups extends Scenario {
  private static final String RATE = "calls_a_second";

  @Option(names = "--callers", description = "Default: 16.")
  private int callers = 16;

  @Option(names = "--seconds", description = "Of each run. Default: 10.")
  private double seconds = 10;

  @Option(names = "--runs", description = "Of each way, after two to warm up. Default: 3.")
  private int runs = 3;

  private final AtomicLong draws = new AtomicLong();

  private interface Way {
    long codeOf(Strings value) throws IOException;
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    try (Permacode client = lab.cluster().connect();
        GatewayProcess gateway = new GatewayProcess(lab.cluster(), List.of("--memory", "4g"))) {
      Snapshot pinned = client.dictionary(Lab.DICTIONARY).latest();
      Map<String, Way> ways = new LinkedHashMap<>();
      ways.put("java", value -> pinned.encode(value).get(0));
      ways.put("json", value -> asJson(gateway, pinned.version(), value));
      Map<String, List<Figures>> figures = new LinkedHashMap<>();
      for (int run = -1; run <= runs; run++) {
        for (Map.Entry<String, Way> way : ways.entrySet()) {
          Figures one = time(lab, way.getValue());
          if (run > 0) {
            report.add(way.getKey() + " " + run, one);
            figures.computeIfAbsent(way.getKey(), _ -> new ArrayList<>()).add(one);
          }
        }
      }
      List<Double> rates =
          figures.values().stream().map(it -> Figures.median(it).get(RATE)).toList();
      return "the gateway's share of the Java client's rate: "
          + Figures.show(rates.getLast() / rates.getFirst());
    }
  }

  private static long asJson(GatewayProcess gateway, long version, Strings value)
      throws IOException {
    List<String> values = List.of(Objects.requireNonNull(value.text(0)));
    return gateway
        .post("encode", Map.of("dictionary", Lab.DICTIONARY, "version", version, "values", values))
        .required("codes")
        .required(0)
        .asLong();
  }

  private Figures time(Lab lab, Way way) throws IOException {
    Zipf popular = new Zipf(lab.ledger().size(), lab.traffic().seed());
    Latencies latencies = new Latencies();
    double before = lab.cluster().nodesCoreSeconds();
    long start = System.nanoTime();
    Parallel.allAtOnce(
        callers,
        _ -> {
          Speller speller = lab.traffic().speller();
          while (Meter.secondsSince(start) < seconds) {
            long id = popular.draw(draws.getAndIncrement());
            Strings value = speller.spellAll(new long[] {id});
            long called = System.nanoTime();
            long code = way.codeOf(value);
            latencies.addSince(called);
            lab.ledger().expect(id, code);
          }
        });
    Figures figures = latencies.figures();
    double calls = figures.get("calls");
    return figures
        .with(RATE, calls / Meter.secondsSince(start))
        .with("nodes_core_ms", 1000 * (lab.cluster().nodesCoreSeconds() - before) / calls);
  }
}
