package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Zipf;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.GatewayProcess;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Latencies;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Loaded;
import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** How many rows many small callers get through, with a load each and with joined loads. */
@Command(
    name = "joined-loads",
    description = "Many callers with 1,000 rows at a time, 400 of them new: load, and getOrAssign.")
public final class JoinedLoads extends Scenario {
  private static final String RATE = "rows_a_second";

  @Option(names = "--callers", description = "Default: 64.")
  private int callers = 64;

  @Option(names = "--rows", description = "Of each call. Default: 1000.")
  private int rows = 1000;

  @Option(names = "--seconds", description = "Of each run. Default: 10.")
  private double seconds = 10;

  @Option(names = "--runs", description = "Of each way, after one to warm up. Default: 3.")
  private int runs = 3;

  private record Answer(long version, long size, long[] codes) {
    Answer(Mark mark, Codes codes) {
      this(mark.version(), mark.size(), codes.array());
    }
  }

  private record Call(long[] ids, Answer answer) {}

  private interface Way {
    Answer call(Strings values) throws IOException;
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    try (Permacode client = lab.cluster().connect();
        GatewayProcess gateway = new GatewayProcess(lab.cluster(), List.of("--memory", "4g"))) {
      Dictionary dictionary = client.dictionary(Lab.DICTIONARY);
      Map<String, Way> ways = new LinkedHashMap<>();
      ways.put(
          "load",
          values -> {
            Loaded loaded = dictionary.load(values);
            return new Answer(loaded.result().mark(), loaded.codes());
          });
      ways.put(
          "joined",
          values -> {
            Assigned assigned = dictionary.getOrAssign(values);
            return new Answer(assigned.mark(), assigned.codes());
          });
      ways.put("joined by a gateway", values -> asJson(gateway, values));
      Map<String, List<Figures>> figures = new LinkedHashMap<>();
      for (int run = 0; run <= runs; run++) {
        for (Map.Entry<String, Way> way : ways.entrySet()) {
          Figures one = time(lab, way.getValue());
          report.add(way.getKey() + (run == 0 ? " warm-up" : " " + run), one);
          if (run > 0) {
            figures.computeIfAbsent(way.getKey(), _ -> new ArrayList<>()).add(one);
          }
        }
      }
      figures.forEach(report::addSpread);
      return figures.entrySet().stream()
          .map(way -> way.getKey() + " " + Math.round(Figures.median(way.getValue()).get(RATE)))
          .collect(Collectors.joining(", ", "rows a second: ", ""));
    }
  }

  private static Answer asJson(GatewayProcess gateway, Strings values) throws IOException {
    List<@Nullable String> texts = new ArrayList<>();
    for (int row = 0; row < values.count(); row++) {
      texts.add(values.text(row));
    }
    JsonNode answer =
        gateway.post("get_or_assign", Map.of("dictionary", Lab.DICTIONARY, "values", texts));
    return new Answer(
        answer.required("version").asLong(),
        answer.required("size").asLong(),
        answer.required("codes").valueStream().mapToLong(JsonNode::asLong).toArray());
  }

  private Figures time(Lab lab, Way way) throws IOException {
    long known = lab.ledger().size();
    AtomicLong nextId = new AtomicLong(known);
    Zipf returning = new Zipf(known, known);
    int fresh = Math.ceilDiv(2 * rows, 5);
    Latencies latencies = new Latencies();
    Queue<Call> calls = new ConcurrentLinkedQueue<>();
    long start = System.nanoTime();
    Parallel.allAtOnce(
        callers,
        _ -> {
          Speller speller = lab.traffic().speller();
          while (Meter.secondsSince(start) < seconds) {
            long first = nextId.getAndAdd(fresh);
            long[] ids = new long[rows];
            Arrays.setAll(ids, row -> row < fresh ? first + row : returning.draw(3 * first + row));
            Strings values = speller.spellAll(ids);
            long called = System.nanoTime();
            calls.add(new Call(ids, way.call(values)));
            latencies.addSince(called);
          }
        });
    double wall = Meter.secondsSince(start);
    long before = lab.version();
    check(lab, calls, nextId.get());
    return latencies
        .figures()
        .with(RATE, (double) calls.size() * rows / wall)
        .with("versions", (double) (lab.version() - before));
  }

  /** Every call has new ids, so it is part of the load that made its version. */
  private static void check(Lab lab, Queue<Call> calls, long idLimit) throws IOException {
    Map<Long, List<Call>> byVersion =
        calls.stream()
            .collect(
                Collectors.groupingBy(it -> it.answer.version, TreeMap::new, Collectors.toList()));
    for (List<Call> joined : byVersion.values()) {
      Answer first = joined.getFirst().answer;
      Ledger.Version next = lab.ledger().nextVersion(idLimit, first.size);
      for (Call call : joined) {
        if (call.answer.codes.length != call.ids.length) {
          throw new BenchException("A call got " + call.answer.codes.length + " codes.");
        }
        for (int row = 0; row < call.ids.length; row++) {
          next.record(call.ids[row], call.answer.codes[row]);
        }
      }
      lab.accept(first.version, next);
    }
  }
}
