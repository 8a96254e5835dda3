package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.show;
import static dev.permacode.bench.lab.Latencies.P99;

import dev.permacode.bench.Parallel;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Latencies;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Many analysts at once. Their keys are made and checked on the same machine. */
@Command(
    name = "reads",
    description = "Pinned encode and decode: flat out, then at a steady rate during loads.")
public final class Reads extends Scenario {
  private static final String THROUGHPUT = "million_keys_a_second";

  @Option(names = "--clients", description = "Threads that make calls. Default: 600.")
  private int clients = 600;

  @Option(names = "--connections", description = "Client objects that they share. Default: 8.")
  private int connections = 8;

  @Option(names = "--seconds", description = "For each flat-out run. Default: 10.")
  private double seconds = 10;

  @Option(names = "--rate", description = "Calls a second during loads. Default: 2000.")
  private double rate = 2000;

  @Option(names = "--hours", description = "Loads to read through. Default: 3.")
  private int hours = 3;

  @Option(
      names = "--idle-worker",
      description = "Then as many again, with the worker at the least priority, as it is deployed.")
  private boolean idleWorker;

  @Override
  String run(Lab lab, Report report) throws IOException {
    List<Permacode> open = new ArrayList<>();
    try {
      List<Snapshot> snapshots = new ArrayList<>();
      for (int connection = 0; connection < connections; connection++) {
        open.add(lab.cluster().connect());
        snapshots.add(open.getLast().dictionary(Lab.DICTIONARY).at(lab.version()));
      }
      List<PinnedReader> readers = new ArrayList<>();
      for (int client = 0; client < clients; client++) {
        readers.add(new PinnedReader(lab, snapshots.get(client % connections), client));
      }
      report.add("encode, warming up", flatOut(lab, readers, Reads::encoding, seconds / 2));
      Figures encode = report.add("encode", flatOut(lab, readers, Reads::encoding, seconds));
      report.add("decode, warming up", flatOut(lab, readers, Reads::decoding, seconds / 2));
      Figures decode = report.add("decode", flatOut(lab, readers, Reads::decoding, seconds));
      report.add("making the keys alone", flatOut(lab, readers, Reads::keysAlone, seconds / 5));
      Figures duringLoads = report.add("during loads", duringLoads(lab, report, readers));
      if (idleWorker) {
        lab.cluster().lowerWorker();
        report.add("with an idle worker", duringLoads(lab, report, readers));
      }
      return "encode %s and decode %s million keys/s; p99 %s ms during loads"
          .formatted(
              show(encode.get(THROUGHPUT)),
              show(decode.get(THROUGHPUT)),
              show(duringLoads.get(P99)));
    } finally {
      open.forEach(Permacode::close);
    }
  }

  private static Runnable encoding(PinnedReader reader) {
    return reader.prepare(true);
  }

  private static Runnable decoding(PinnedReader reader) {
    return reader.prepare(false);
  }

  private static Runnable keysAlone(PinnedReader reader) {
    var _ = reader.prepare(true);
    return () -> {};
  }

  private Figures flatOut(
      Lab lab,
      List<PinnedReader> readers,
      Function<PinnedReader, Runnable> prepare,
      double duration)
      throws IOException {
    Latencies latencies = new Latencies();
    Figures cost =
        lab.measure(
                () -> {
                  long begin = System.nanoTime();
                  Parallel.allAtOnce(
                      clients,
                      client -> {
                        while (Meter.secondsSince(begin) < duration) {
                          Runnable call = prepare.apply(readers.get(client));
                          long start = System.nanoTime();
                          call.run();
                          latencies.addSince(start);
                        }
                      });
                  return latencies;
                })
            .figures();
    Figures calls = latencies.figures();
    double keys = calls.get("calls") * PinnedReader.KEYS_A_CALL;
    return new Figures()
        .with(THROUGHPUT, keys / 1e6 / cost.get(Figures.WALL))
        .with(calls)
        .with("nodes_core_s", cost.get("nodes_core_s"));
  }

  private Figures duringLoads(Lab lab, Report report, List<PinnedReader> readers)
      throws IOException {
    Latencies latencies = new Latencies();
    for (int hour = 1; hour <= hours; hour++) {
      Input input = lab.writeNextHour();
      // Or the readers would be stopped to collect what the generator and the checker left.
      System.gc();
      Latencies calls = new Latencies();
      Latencies wakings = new Latencies();
      Measured<JsonNode> load =
          lab.measure(
              () -> lab.loadBeside(input, loaded -> steady(readers, loaded, wakings, calls)));
      lab.check(input, load.result());
      report.add("hour " + hour, lab.describe(load));
      report.add("its reads", calls.figures().with("waking_p99_ms", wakings.figures().get(P99)));
      latencies.addAll(calls);
      lab.clearScratch();
    }
    return latencies.figures();
  }

  /**
   * Encodes and decodes by turns, on a timetable that no slow answer changes. Calls that were due
   * during the load are all made, even if the readers have fallen behind. A call's time includes
   * that of waking its thread, which no server could spare it.
   */
  private void steady(
      List<PinnedReader> readers, BooleanSupplier loaded, Latencies wakings, Latencies calls) {
    AtomicLong tickets = new AtomicLong();
    AtomicLong end = new AtomicLong(Long.MAX_VALUE);
    long begin = System.nanoTime();
    Parallel.allAtOnce(
        clients,
        client -> {
          while (true) {
            long ticket = tickets.getAndIncrement();
            long due = begin + (long) ((double) ticket * 1e9 / rate);
            Runnable call = readers.get(client).prepare(ticket % 2 == 0);
            Meter.pause(Duration.ofNanos(due - System.nanoTime()));
            if (loaded.getAsBoolean()) {
              end.compareAndSet(Long.MAX_VALUE, System.nanoTime());
            }
            if (due >= end.get()) {
              return;
            }
            wakings.addSince(due);
            call.run();
            calls.addSince(due);
          }
        });
  }
}
