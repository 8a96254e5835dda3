package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.show;
import static java.util.stream.Collectors.joining;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.GatewayProcess;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Latencies;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What it costs not to be a Java program. */
@Command(
    name = "gateway",
    description =
        "Load, encode and decode from pyarrow through a gateway, and from the Java client.")
public final class Gateway extends Scenario {
  @Option(names = "--small-rows", description = "Of each small call. Default: 1000.")
  private int smallRows = 1000;

  @Option(
      names = "--runs",
      description = "Hours for each client, after one to warm up. Default: 3.")
  private int runs = 3;

  @Option(names = "--streams", description = "The Python package's connections. Default: 4.")
  private int streams = 4;

  @Option(names = "--small-calls", description = "After each hour. Default: 100.")
  private int smallCalls = 100;

  @Option(names = "--python", description = "Default: $PERMACODE_PYTHON, or python3.")
  private String python = System.getenv().getOrDefault("PERMACODE_PYTHON", "python3");

  @Option(names = "--gateway-arg", paramLabel = "<word>", description = "Passed on to gateway.")
  private List<String> gatewayArguments = new ArrayList<>();

  /** Small loads go to a dictionary of their own, which the ledger need not follow. */
  private final String small = "small-" + UUID.randomUUID();

  private final Map<String, Latencies> latencies = new LinkedHashMap<>();

  @Override
  String run(Lab lab, Report report) throws IOException {
    lab.cluster()
        .run("create", small, "--replicas", lab.replicas(), lab.traffic().workload().rule());
    List<Figures> java = new ArrayList<>();
    List<Figures> flight = new ArrayList<>();
    try (Permacode client = lab.cluster().connect();
        GatewayProcess gateway = new GatewayProcess(lab.cluster(), gatewayArguments)) {
      report.add("java warm-up", fromJava(lab, client));
      report.add("flight warm-up", fromPython(lab, gateway));
      latencies.clear();
      for (int run = 1; run <= runs; run++) {
        java.add(report.add("java " + run, fromJava(lab, client)));
        flight.add(report.add("flight " + run, fromPython(lab, gateway)));
      }
    }
    report.addSpread("java", java);
    report.addSpread("flight", flight);
    latencies.forEach(
        (name, times) ->
            report.add(String.format(Locale.ROOT, "%s of %,d", name, smallRows), times.figures()));
    return RoundTrip.CALLS.stream()
        .map(call -> call + " " + show(median(java, call) / median(flight, call)))
        .collect(joining(", ", "Flight's share of the Java client's rate: ", ""));
  }

  private static double median(List<Figures> runs, String call) {
    return Figures.median(runs).get(call + "_s");
  }

  private Rows nextHour(Lab lab) {
    Rows rows = lab.traffic().hour(lab.ledger().size());
    if (rows.count() < 2L * smallCalls * smallRows) {
      throw new BenchException("An hour has too few rows. Raise --scale or lower --small-calls.");
    }
    return rows;
  }

  private Figures fromJava(Lab lab, Permacode client) throws IOException {
    Rows rows = nextHour(lab);
    Dictionary dictionary = client.dictionary(Lab.DICTIONARY);
    RoundTrip bulk = RoundTrip.inBulk(dictionary, lab.traffic(), rows);
    Dictionary forSmall = client.dictionary(small);
    for (long call = 0; call < smallCalls; call++) {
      var values = RoundTrip.spell(lab.traffic(), rows, call * smallRows, smallRows);
      note("java", RoundTrip.ofBatch(forSmall, values).seconds());
    }
    return checked(lab, rows, bulk);
  }

  private Figures fromPython(Lab lab, GatewayProcess gateway) throws IOException {
    Input hour = lab.write("hour", nextHour(lab), Format.PARQUET);
    Path codesFile = lab.scratch("codes");
    JsonNode result =
        gateway.call(
            python,
            Map.of(
                "dictionary", Lab.DICTIONARY,
                "folder", hour.folder().toString(),
                "codes", codesFile.toString(),
                "streams", streams,
                "small", small,
                "small_rows", smallRows,
                "small_calls", smallCalls));
    for (String port : List.of("flight", "json")) {
      result.required(port).forEach(trip -> note(port, seconds(trip)));
    }
    long[] codes = new long[Math.toIntExact(hour.rows().count())];
    ByteBuffer.wrap(Files.readAllBytes(codesFile))
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .get(codes);
    lab.clearScratch();
    return checked(
        lab,
        hour.rows(),
        new RoundTrip(
            result.required("version").asLong(),
            result.required("size").asLong(),
            codes,
            seconds(result.required("seconds"))));
  }

  private static Map<String, Double> seconds(JsonNode byCall) {
    return JsonMapper.shared().convertValue(byCall, new TypeReference<>() {});
  }

  private void note(String client, Map<String, Double> seconds) {
    seconds.forEach(
        (call, time) ->
            latencies.computeIfAbsent(client + " " + call, _ -> new Latencies()).add(1000 * time));
  }

  private static Figures checked(Lab lab, Rows rows, RoundTrip trip) throws IOException {
    Ledger.Version version = lab.ledger().nextVersion(rows.idLimit(), trip.size());
    IntStream.range(0, trip.codes().length)
        .parallel()
        .forEach(row -> version.record(rows.idOfRow().applyAsLong(row), trip.codes()[row]));
    lab.accept(trip.version(), version);
    Figures figures = new Figures().with("rows", (double) rows.count());
    RoundTrip.CALLS.forEach(
        call -> figures.with(call + "_s", trip.seconds().getOrDefault(call, Double.NaN)));
    return figures;
  }
}
