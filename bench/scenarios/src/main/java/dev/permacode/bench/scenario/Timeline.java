package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Share;
import dev.permacode.bench.lab.DiskTrial;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.LabOptions;
import dev.permacode.bench.lab.LoopbackTrial;
import dev.permacode.bench.lab.PinnedMachine;
import dev.permacode.bench.lab.Proc;
import dev.permacode.bench.lab.Report;
import dev.permacode.bench.timeline.HourRecord;
import dev.permacode.bench.timeline.MachineRecord;
import dev.permacode.bench.timeline.MachineWatch;
import dev.permacode.bench.timeline.TimeTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Hours on machines that are played on this one, with an account of where their time went. */
@Command(
    name = "timeline",
    description =
        "Load hours on --nodes machines of a node and a worker, and show where the time goes.")
public final class Timeline extends Scenario {
  private static final int TRIALS = 3;

  /** About what an hour writes, and sends, for each of its rows. */
  private static final int TRIAL_BYTES_A_ROW = 24;

  @Option(names = "--cores", description = "Of each machine. Default: 2.")
  private int cores = 2;

  @Option(names = "--worker-memory", paramLabel = "<size>", description = "Default: 2g.")
  private String workerMemory = "2g";

  @Option(names = "--warm-up", paramLabel = "<hours>", description = "Default: 4.")
  private int warmUpHours = 4;

  @Option(names = "--hours", description = "Those that count. Default: 5.")
  private int hours = 5;

  @Option(
      names = "--records",
      paramLabel = "<folder>",
      description = "Keep every load's records here, for merge-timelines.")
  private @Nullable Path records;

  private List<PinnedMachine> machines = List.of();

  /** A load's answer, and when its command started and exited. */
  private record Timed(JsonNode answer, double start, double exit) {}

  @Override
  void adjust(LabOptions options) throws IOException {
    if (cores < 1 || hours < 1) {
      throw new BenchException("--cores and --hours must be above 0.");
    }
    options.defaultToNodes(Math.max(1, Proc.allowedCores().size() / cores));
  }

  @Override
  void prepare(Lab lab, Report report) throws IOException {
    int files = lab.traffic().hour(lab.baseSize()).files();
    if (files < lab.cluster().size()) {
      throw new BenchException("Each machine needs a file. Raise --files, which is " + files + ".");
    }
    if (lab.isBuilt()) {
      lab.resume();
    }
    machines =
        PinnedMachine.startAll(
            lab.cluster(), cores, workerMemory, i -> List.of(inputOf(lab, i), lab.scratch("all")));
  }

  private static Path inputOf(Lab lab, int machine) {
    return lab.scratch("machine-" + machine);
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    MachineRecord.Host host = tryHardware(lab, report);
    String firstLoad = "";
    if (!lab.isBuilt()) {
      lab.create(Lab.DICTIONARY);
      HourRecord load =
          load("first-load", lab.traffic().distinct(0, lab.baseSize()), lab, host, report);
      firstLoad =
          "first load %s s, %d strikes; "
              .formatted(
                  Figures.show(load.command().exit() - load.command().start()),
                  load.command().strikes());
    }
    for (int hour = 1; hour <= warmUpHours; hour++) {
      load("warm-up-" + hour, nextHour(lab), lab, host, report);
    }
    List<HourRecord> counted = new ArrayList<>();
    for (int hour = 1; hour <= hours; hour++) {
      counted.add(load("hour-" + hour, nextHour(lab), lab, host, report));
    }
    return "%s\n%swarm-up hours: %d".formatted(new TimeTable(counted), firstLoad, warmUpHours);
  }

  private static Rows nextHour(Lab lab) {
    return lab.traffic().hour(lab.ledger().size());
  }

  /** A limit is the least that is possible, so the best of some trials counts. */
  private MachineRecord.Host tryHardware(Lab lab, Report report) throws IOException {
    long bytes = TRIAL_BYTES_A_ROW * lab.traffic().hour(lab.baseSize()).count();
    List<Figures> trials = new ArrayList<>();
    for (int trial = 1; trial <= TRIALS; trial++) {
      Figures figures =
          DiskTrial.run(lab.scratch("disk"), bytes)
              .with("loopback_mb_s", LoopbackTrial.bytesASecond(machines.size(), bytes) / 1e6);
      trials.add(report.add("trial " + trial, figures));
    }
    Figures highest = Figures.worst(trials);
    return new MachineRecord.Host(
        "local", 1e6 * highest.get(DiskTrial.WRITING), 1e6 * highest.get("loopback_mb_s"));
  }

  private HourRecord load(String name, Rows rows, Lab lab, MachineRecord.Host host, Report report)
      throws IOException {
    Input input = new Input(rows, lab.format(), lab.scratch("all").resolve(name));
    int count = machines.size();
    Parallel.allAtOnce(
        count, i -> input.in(inputOf(lab, i)).write(lab.traffic(), new Share(i, count)));
    if (!lab.isBuilt()) {
      lab.restDisk();
    }
    lab.awaitIdleNodes();

    List<MachineWatch> watches = new ArrayList<>();
    List<MachineRecord> recorded = new ArrayList<>();
    Timed load;
    try {
      for (PinnedMachine machine : machines) {
        watches.add(new MachineWatch(machine, host));
      }
      load = loadWatched(lab, input, watches);
      for (MachineWatch watch : watches) {
        recorded.add(watch.toRecord());
      }
    } finally {
      for (MachineWatch watch : watches) {
        watch.close();
      }
    }
    lab.check(input, load.answer());
    lab.clearScratch();

    int strikes = load.answer().path("strikes").asInt(0);
    HourRecord hour =
        new HourRecord(
            new HourRecord.CommandRun(load.start(), load.exit(), count, strikes), recorded);
    if (records != null) {
      hour.write(records.resolve(name));
    }
    TimeTable table = new TimeTable(List.of(hour));
    report.add(name, table.totals().with(table.shares()).with(table.limit()));
    report.note(table.toString().indent(2).stripTrailing());
    for (MachineRecord machine : recorded) {
      machine.notes().forEach(note -> report.note("  machine " + machine.name() + ": " + note));
    }
    return hour;
  }

  private static Timed loadWatched(Lab lab, Input input, List<MachineWatch> watches) {
    CompletableFuture<Timed> load = new CompletableFuture<>();
    Parallel.allAtOnce(
        watches.size() + 1,
        task -> {
          if (task < watches.size()) {
            watches.get(task).sampleUntil(load::isDone);
            return;
          }
          try {
            double start = MachineWatch.now();
            load.complete(new Timed(loadOwnFiles(lab, input), start, MachineWatch.now()));
          } finally {
            load.cancel(false);
          }
        });
    return load.join();
  }

  private static JsonNode loadOwnFiles(Lab lab, Input input) throws IOException {
    int count = lab.cluster().size();
    return lab.cluster()
        .run(
            "load",
            Lab.DICTIONARY,
            IntStream.range(0, count).mapToObj(i -> inputOf(lab, i)).toList(),
            List.of("--on-workers", "--own-files", "--expect-workers", count),
            List.of("--codes-only", "--out", Lab.outputOf(input).folder()));
  }
}
